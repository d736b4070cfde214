package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
	"github.com/shapeshift-kv/shapeshift/internal/server/monotonic"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
)

// This file carries a recovery's calls between nodes.

// A recoveryCall names the node that it is for, since another may have that node's address by now.
type recoveryCall struct {
	Cluster uint64
	To      plan.NodeID
	recovery.Request
	Leaving []uint64 // as in the caller's origin
}

// Code implements codec.Value.
func (r *recoveryCall) Code(c *codec.Coder) {
	codec.Uint(c, 1, &r.Cluster)
	codec.Uint(c, 2, &r.To)
	codec.Struct(c, 3, &r.Request)
	codec.Uints(c, 40, &r.Leaving)
}

// A recoveryAnswer comes only from the node that was called. So even a Problem shows that it survives.
type recoveryAnswer struct {
	Problem string
	Report  *recovery.Report
}

// Code implements codec.Value.
func (a *recoveryAnswer) Code(c *codec.Coder) {
	codec.String(c, 1, &a.Problem)
	codec.Optional(c, 2, &a.Report)
}

func (l *incarnation) answerRecovery(ctx context.Context, data []byte) ([]byte, error) {
	var call recoveryCall
	if err := codec.Unmarshal(data, &call); err != nil {
		return nil, err
	}
	a := l.entrance.admitted.Load()
	forNewID := a != nil && a.Cluster == call.Cluster && a.ID == call.To
	if forNewID && l.loop.Load() == nil {
		return codec.Marshal(&recoveryAnswer{Problem: errStarting.Error()}), nil // its files may not be there yet
	}
	identity, err := l.dir.Identity(l.Name, l.site())
	unusable := l.dir.Retired() != "" || l.entrance.applying.Load() // files that are behind their witnesses are not marked
	related := identity.Origin().Related(membership.Origin{Cluster: call.Cluster, Leaving: call.Leaving})
	if err != nil || !related || identity.ID != call.To || unusable {
		return nil, errors.New("the node at its address does not have its disk")
	}
	var answer recoveryAnswer
	if answer.Report, err = l.assist(ctx, &call.Request); err != nil {
		answer.Problem = err.Error()
	}
	return codec.Marshal(&answer), nil
}

func (l *incarnation) assist(ctx context.Context, request *recovery.Request) (*recovery.Report, error) {
	running, err := l.running()
	if err != nil {
		return nil, err
	}
	origin := l.origin()
	switch err := request.Check(origin); {
	case origin.Cluster != l.clusterID():
		return nil, errStarting
	case err != nil:
		return nil, err
	case request.Leave != nil:
		return nil, l.follow(*request.Leave)
	case len(request.Rules) > 0:
		return nil, l.services.guard.Adopt(request.Rules)
	}
	report, err := loop.Ask(ctx, running, func(h *host.Host, done func(*recovery.Report, error)) {
		h.Assist(request, done)
	})
	if report != nil {
		report.Origin, report.Ports = origin, l.port.Load().numbers()
		changes, kept := l.services.guard.Changes()
		report.RuleChanges, report.RulesLost = changes, !kept
		if request.WantRules {
			report.Rules, err = l.services.guard.Copy()
		}
	}
	for err == nil && request.Fence != nil {
		if saved := l.saver.saved.Load(); saved != nil && saved.Fences(request.Fence.Fenced) {
			break
		}
		time.Sleep(host.TickInterval)
		err = errors.Join(ctx.Err(), running.Err())
	}
	return report, err
}

// recover runs a recovery from this node. It outlasts the incarnation, if it founds a new store.
func (p *process) recover(ctx context.Context, options recovery.Options) (*recovery.Result, error) {
	running, err := p.incarnation.Load().running()
	if err != nil {
		return nil, err
	}
	options.Nonce = rand.Uint64()
	result, err := recovery.Run(survivors{p, ctx, running.Self()}, running.Membership(), options)
	if err != nil || !options.Apply {
		return result, err
	}
	for ; ctx.Err() == nil; time.Sleep(taskInterval) {
		if err = p.incarnation.Load().recordRecovery(ctx, result); err == nil {
			return result, nil
		}
	}
	return result, fmt.Errorf("the groups are back, but this node does not serve yet: %w", cmp.Or(err, ctx.Err()))
}

// recordRecovery writes the survivors' membership to the system group, and returns nil if the node then works. That
// group's leader would soon do so by itself, but the operator may add nodes at once.
func (l *incarnation) recordRecovery(ctx context.Context, result *recovery.Result) error {
	running, err := l.running()
	if err == nil {
		_, err = registry.Registry{Node: running}.Refresh(ctx)
	}
	if err == nil && len(result.Spans) > 0 { // the leases need a repair, now that the groups are back
		err = registry.Registry{Node: running}.NoteRebuilding(ctx)
	}
	return errors.Join(err, l.working())
}

// survivors is the cluster as one recovery sees it.
type survivors struct {
	*process
	ctx  context.Context
	self plan.NodeID
}

// Call implements recovery.Cluster.
func (s survivors) Call(calls []*recovery.Call) {
	var calling sync.WaitGroup
	for _, call := range calls {
		calling.Go(func() { call.Report, call.Err = s.call(call) })
	}
	calling.Wait()
}

func (s survivors) call(call *recovery.Call) (*recovery.Report, error) {
	ctx, cancel := context.WithTimeout(s.ctx, call.Timeout)
	defer cancel()
	l := s.incarnation.Load()
	running, err := l.running()
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s cannot call it: %w", s.Name, err)
	case running.Self() != s.self:
		return nil, recovery.Refusal(s.Name + " has rejoined under a new ID meanwhile; run this again")
	case call.To.ID == s.self:
		return l.assist(ctx, &call.Request)
	}
	origin := l.origin()
	request := codec.Marshal(&recoveryCall{origin.Cluster, call.To.ID, call.Request, origin.Leaving})
	response, err := l.caller(aboutRecovery)(ctx, call.To.Peer, request)
	if s.ctx.Err() != nil {
		return nil, s.ctx.Err() // which says nothing of the other node
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", recovery.ErrSilent, err)
	}
	var answer recoveryAnswer
	if err := codec.Unmarshal(response, &answer); err != nil {
		return nil, err
	}
	if answer.Problem != "" {
		return nil, errors.New(answer.Problem)
	}
	return answer.Report, nil
}

// Sleep implements recovery.Cluster.
func (s survivors) Sleep(d time.Duration) error { return monotonic.Sleep(s.ctx, d) }

// Announce implements recovery.Cluster. The log keeps what was lost, should the operator's call be cut off.
func (s survivors) Announce(result *recovery.Result) {
	for _, span := range result.Spans {
		s.Logger.Warn("recovering a group", "group", span.Group, "span", span.Keys,
			"from", result.Membership.Names(plan.Nodes{span.From}), "may_lose", !span.Complete, "kept_up_to", span.Revision,
			"unconfirmed", len(span.Unconfirmed)+span.Omitted, "dropped", len(span.Dropped))
	}
	for _, t := range result.Transactions {
		if t.Fate != recovery.Committed {
			s.Logger.Warn("recovery cannot keep all of a transaction", "fate", t.Fate, "revision", t.Revision,
				"keys", t.Keys, "without_effect_on", t.Without)
		}
	}
}
