package node

import (
	"cmp"
	"errors"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
)

// This file says how far an incarnation is from serving clients. Each method may be called on a nil incarnation.

// running returns the loop, and why it does not run.
func (l *incarnation) running() (*loop.Loop, error) {
	if l == nil {
		return nil, errStarting
	}
	if running := l.loop.Load(); running != nil {
		return running, running.Err()
	}
	return nil, l.entrance.whyWaiting()
}

// ready returns why the node does not serve clients, or nil if it does.
func (l *incarnation) ready() error {
	if l == nil {
		return errStarting
	}
	return cmp.Or(l.port.Load().check(), l.working())
}

// working is ready, but for a new store's wait for a client port.
func (l *incarnation) working() error {
	running, err := l.connected()
	if err != nil {
		return err
	}
	status := running.Status()
	if why := l.readiness.outage.Load(); why != nil && status.Stranded {
		return *why
	}
	if !status.Founding {
		return nil
	}
	awaited := sumBlocked(status.Blocked, plan.Provisional)
	awaited.Kind = plan.Provisional
	return errors.New("the cluster is being founded: " + status.Membership.Explain(awaited.Blocker))
}

// counts is ready, but also waits until the next node of a rolling restart may be stopped.
func (l *incarnation) counts() error {
	if err := l.ready(); err != nil {
		return err
	}
	if why := l.readiness.uncounted.Load(); why != nil {
		return *why
	}
	if l.readiness.succeeding.Load() {
		return errSucceeding
	}
	return nil
}

// connected is ready, but for the wait of a new cluster for its voters, and for an outage of every group.
func (l *incarnation) connected() (*loop.Loop, error) {
	running, err := l.running()
	switch {
	case err != nil:
	case l.leaving.Load():
		err = loop.ErrStopped
	case running.Stalled() != nil:
		err = running.Stalled()
	case l.rivals.err() != nil:
		err = l.rivals.err()
	case registry.Unrecorded(running.Membership()):
		err = errStarting
	case !running.Status().Serving:
		err = whyNotServing(running.Status().Waiting, running.Membership())
	case running.Status().Unchecked:
		err = errors.New("the node is waiting for another to check its clock; " +
			"if the others are gone for good, give them up with `shapeshift recover`")
	}
	return running, err
}
