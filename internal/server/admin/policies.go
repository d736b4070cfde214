package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/server/census"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
)

const (
	pollInterval = 25 * time.Millisecond
	// refreshTimeout is how long a listing waits for the system group before it uses the node's own view.
	refreshTimeout = 2 * time.Second
)

// freshMembership returns the newest membership if that can be had, and otherwise the node's own.
func freshMembership(ctx context.Context, l *loop.Loop) *membership.View {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	_, _ = registry.Registry{Node: l}.Refresh(ctx)
	return l.Membership()
}

func policies(ctx context.Context, l *loop.Loop) ([]Policy, error) {
	return describePolicies(freshMembership(ctx, l)), nil
}

func describePolicies(r *membership.View) []Policy {
	all := []Policy{}
	for _, p := range r.Policies {
		all = append(all, DescribePolicy(p))
	}
	return all
}

// DescribePolicy spells a policy as the API does.
func DescribePolicy(p policy.Policy) Policy {
	listed := Policy{
		Prefix: Quote(p.Prefix), Survive: p.Survive.String(), Sites: p.Sites, Copies: p.Copies,
		Pin: p.Pin.String(), PinLeader: p.PinLeader,
	}
	for _, protocol := range p.Protocols {
		listed.Protocols = append(listed.Protocols, protocol.String())
	}
	return listed
}

// editPolicy returns all the policies as they then are.
func editPolicy(ctx context.Context, l *loop.Loop, quoted Key, edit func(*policy.Policy)) ([]Policy, error) {
	return editPolicyIf(ctx, l, quoted, nil, edit)
}

func editPolicyIf(
	ctx context.Context, l *loop.Loop, quoted Key, provided func() ([]kv.Compare, error), edit func(*policy.Policy),
) ([]Policy, error) {
	prefix, err := quoted.Bytes()
	if err != nil {
		return nil, err
	}
	if len(prefix) > policy.MaxPrefix {
		return nil, bad("prefix: use at most %d bytes", policy.MaxPrefix)
	}
	r, err := registry.Registry{Node: l}.EditPolicyIf(ctx, prefix, provided, edit)
	if err != nil {
		return nil, err
	}
	return describePolicies(r), nil
}

// parse returns the parts of a policy that a request gives, but for its prefix.
func (request PolicyRequest) parse() (given policy.Policy, err error) {
	if request.Survive != nil && *request.Survive != "" {
		if given.Survive, err = policy.ParseSurvive(*request.Survive); err != nil {
			return given, bad("survive: %v", err)
		}
	}
	if request.Protocols != nil {
		if given.Protocols, err = policy.ParseProtocols(strings.Join(*request.Protocols, ",")); err != nil {
			return given, bad("protocols: %v", err)
		}
	}
	if request.Pin != "" || request.PinLeader != "" {
		if given.Pin, err = plan.ParseProtocol(request.Pin); err != nil {
			return given, bad("pin: %v", err)
		}
	}
	if request.Sites != nil {
		given.Sites = slices.Compact(slices.Sorted(slices.Values(*request.Sites)))
	}
	if request.Copies != nil {
		given.Copies = *request.Copies
	}
	given.PinLeader = request.PinLeader
	return given, nil
}

func setPolicy(ctx context.Context, l *loop.Loop, request PolicyRequest) ([]Policy, error) {
	if request.Survive == nil && request.Protocols == nil && request.Sites == nil && request.Copies == nil {
		return nil, bad("nothing to set; give survive, protocols, sites or copies")
	}
	given, err := request.parse()
	if err != nil {
		return nil, err
	}
	if err := checkVersion(ctx, l, given); err != nil {
		return nil, err
	}
	return editPolicy(ctx, l, request.Prefix, func(p *policy.Policy) {
		if given.Pin != 0 {
			p.Pin, p.PinLeader = given.Pin, request.PinLeader
		}
		if request.Survive != nil {
			p.Survive = given.Survive
		}
		if request.Protocols != nil {
			p.Protocols = given.Protocols
		}
		if request.Sites != nil {
			p.Sites = given.Sites
		}
		if request.Copies != nil {
			p.Copies = given.Copies
		}
	})
}

// checkVersion refuses a limit on copies while the last release may still run. Its leaders would add the others back.
func checkVersion(ctx context.Context, l *loop.Loop, p policy.Policy) error {
	if p.Copies == 0 || l.Membership().Active(version.RowChecksums) || freshMembership(ctx, l).Active(version.RowChecksums) {
		return nil
	}
	return registry.Refusal("copies: the upgrade has not been finalized: run `shapeshift finalize` first")
}

func removePolicy(ctx context.Context, l *loop.Loop, request PrefixRequest) ([]Policy, error) {
	return editPolicy(ctx, l, request.Prefix, func(p *policy.Policy) { *p = policy.Policy{} })
}

func unpin(ctx context.Context, l *loop.Loop, request PrefixRequest) ([]Policy, error) {
	return editPolicy(ctx, l, request.Prefix, func(p *policy.Policy) { p.Pin, p.PinLeader = 0, "" })
}

// pin only writes the policy. Each group's leader acts on it when the membership reaches it.
func (s *server) pin(ctx context.Context, l *loop.Loop, request PinRequest) ([]Policy, error) {
	protocol, err := plan.ParseProtocol(request.Protocol)
	if err != nil {
		return nil, bad("protocol: %v", err)
	}
	all, err := editPolicy(ctx, l, request.Prefix, func(p *policy.Policy) {
		p.Pin, p.PinLeader = protocol, request.Leader
	})
	if err != nil {
		return nil, err
	}
	prefix, _ := request.Prefix.Bytes()
	return all, awaitPin(ctx, s.Census(l), policy.Policy{Prefix: prefix}.Span())
}

// awaitPin waits until the groups in span obey the newest policies, which may include a later pin.
func awaitPin(ctx context.Context, n census.Node, span keys.Span) error {
	var obstacle error
	for {
		groups, err := n.Leaders(ctx, span)
		if err == nil {
			if err = checkPinned(groups, n.Loop.Membership()); err == nil {
				return nil
			}
		}
		if obstacle == nil || ctx.Err() == nil {
			obstacle = err
		}
		select {
		case <-time.After(pollInterval + time.Duration(len(groups))*100*time.Microsecond):
		case <-n.Loop.Stopped():
			return fmt.Errorf("the pin is set, but %w; watch it with `shapeshift groups`", n.Loop.Err())
		case <-ctx.Done():
			return fmt.Errorf("the pin is set, but after %v %v; see if `shapeshift nodes` has any down: %w",
				timeout, obstacle, ctx.Err())
		}
	}
}

func checkPinned(groups []wire.GroupStatus, r *membership.View) error {
	bounds := r.Policies.Bounds()
	for _, g := range groups {
		id, span := g.Descriptor.Group, g.Descriptor.Span
		p := r.Policies.For(span.Start)
		next, _ := slices.BinarySearch(bounds, span.Start+"\x00")
		switch {
		case next < len(bounds) && span.Contains(bounds[next]):
			return fmt.Errorf("group %d has not split at %q", id, keys.Bare(bounds[next]))
		case p.Pin == 0:
		case g.Plan.Goal.Protocol != p.Pin:
			return fmt.Errorf("group %d is still under %v", id, g.Plan.Goal.Protocol)
		case p.PinLeader != "" && r.SiteOf(g.Leader) != p.PinLeader:
			return fmt.Errorf("group %d is still led from %s", id, r.SiteOf(g.Leader))
		case !g.InForce:
			return fmt.Errorf("group %d is still switching", id)
		}
	}
	return nil
}
