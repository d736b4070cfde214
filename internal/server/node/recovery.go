package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
)

// This file carries a recovery's calls between nodes.

// A recoveryCall names the node that it is for, since another may have that node's address by now.
type recoveryCall struct {
	Cluster uint64
	To      plan.NodeID
	recovery.Request
}

// Code implements codec.Value.
func (r *recoveryCall) Code(c *codec.Coder) {
	codec.Uint(c, 1, &r.Cluster)
	codec.Uint(c, 2, &r.To)
	codec.Struct(c, 3, &r.Request)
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
	if a := l.admitted.Load(); a != nil && a.Cluster == call.Cluster && a.ID == call.To && l.loop.Load() == nil {
		return codec.Marshal(&recoveryAnswer{Problem: errStarting.Error()}), nil // its files may not be there yet
	}
	identity, err := l.dir.Identity(l.Name, l.site())
	unusable := l.dir.Retired() != "" || l.applying.Load() // files that are behind their witnesses are not marked
	if err != nil || identity.Cluster != call.Cluster || identity.ID != call.To || unusable {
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
	report, err := loop.Ask(ctx, running, func(h *host.Host, done func(*recovery.Report, error)) {
		h.Assist(request, done)
	})
	for err == nil && request.Fence != nil {
		if saved := l.saved.Load(); saved != nil && saved.Fences(request.Fence.Fenced) {
			break
		}
		time.Sleep(host.TickInterval)
		err = errors.Join(ctx.Err(), running.Err())
	}
	return report, err
}

// recover runs a recovery from this node.
func (l *incarnation) recover(ctx context.Context, options recovery.Options) (*recovery.Result, error) {
	running, err := l.running()
	if err != nil {
		return nil, err
	}
	result, err := recovery.Run(survivors{l, ctx}, running.Membership(), options)
	if err != nil || !options.Apply {
		return result, err
	}
	// The system group's leader would soon do this by itself, but the operator may add nodes at once.
	for registry := (registry.Registry{Node: running}); ctx.Err() == nil; time.Sleep(taskInterval) {
		if _, err = registry.Refresh(ctx); err == nil && l.ready() == nil {
			return result, nil
		}
	}
	return result, fmt.Errorf("the groups are back, but this node does not serve yet: %w", errors.Join(err, l.ready()))
}

// survivors is the cluster as one recovery sees it.
type survivors struct {
	*incarnation
	ctx context.Context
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
	if call.To.ID == s.self.ID {
		return s.assist(ctx, &call.Request)
	}
	request := codec.Marshal(&recoveryCall{s.clusterID(), call.To.ID, call.Request})
	response, err := s.caller(aboutRecovery)(ctx, call.To.Peer, request)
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
func (s survivors) Sleep(d time.Duration) error {
	select {
	case <-time.After(d):
	case <-s.ctx.Done():
	}
	return s.ctx.Err()
}

// Announce implements recovery.Cluster. The log keeps what was lost, should the operator's call be cut off.
func (s survivors) Announce(result *recovery.Result) {
	for _, span := range result.Spans {
		s.Logger.Warn("recovering a group", "group", span.Group, "span", span.Keys,
			"from", result.Membership.Names(plan.Nodes{span.From}), "may_lose", !span.Complete, "kept_up_to", span.Revision,
			"dropped", len(span.Dropped)+span.Omitted)
	}
	for _, t := range result.Transactions {
		if t.Fate != recovery.Committed {
			s.Logger.Warn("recovery cannot keep all of a transaction", "fate", t.Fate, "revision", t.Revision,
				"keys", t.Keys, "without_effect_on", t.Without)
		}
	}
}
