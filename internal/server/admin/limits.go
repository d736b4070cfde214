package admin

import (
	"context"

	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
)

// These calls change nothing. A restore makes them to find out whether it can finish.

// Limits is what one node can take.
type Limits struct {
	MaxRequestBytes int    `json:"max_request_bytes"`
	RoomBytes       *int64 `json:"room_bytes,omitempty"` // of data, before it refuses puts; left out if that is not known
}

func (s *server) limits(_ context.Context, l *loop.Loop) (Limits, error) {
	return s.Limits(l), nil
}

// checkPolicies returns the refusal that setting some policies, whole and in order, would meet.
func checkPolicies(ctx context.Context, l *loop.Loop, listed []Policy) error {
	r := freshMembership(ctx, l)
	table := r.Policies
	for _, each := range listed {
		p, err := each.Parse()
		if err != nil {
			return err
		}
		if err := checkVersion(ctx, l, p); err != nil {
			return err
		}
		table = table.With(p)
	}
	if err := policy.CheckChange(r.Policies, table, r.Census(), r.Census()); err != nil {
		return registry.Refusal(err.Error())
	}
	return nil
}

// Request returns the request that sets a policy whole.
func (p Policy) Request() PolicyRequest {
	return PolicyRequest{
		Prefix: p.Prefix, Survive: &p.Survive, Protocols: &p.Protocols, Sites: &p.Sites, Copies: &p.Copies,
		Pin: p.Pin, PinLeader: p.PinLeader,
	}
}

// Parse returns the policy that is listed.
func (p Policy) Parse() (policy.Policy, error) {
	parsed, err := p.Request().parse()
	if err == nil {
		parsed.Prefix, err = p.Prefix.Bytes()
	}
	return parsed, err
}
