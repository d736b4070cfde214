package sim

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file is what faults, checks and scripts ask of a node, so that they need not know how its host is divided.

// These only read, and may be called at any time.

func (p *process) status() host.Status        { return p.host.Status() }
func (p *process) serving() bool              { return p.host.Serving() }
func (p *process) reading() kv.Revision       { return p.host.Reading() }
func (p *process) hosted() []*replica.Replica { return p.host.Replicas() }

// line returns the most that the node has pledged for a read that arrives now, and that read's clock.Latest.
func (p *process) line() (kv.Revision, clock.Instant) { return p.host.Pledged(p.clocks()) }

// These take effect in the node's next iteration.

// request is submit for a transaction that costs no processor time, and waits in no queue.
func (p *process) request(t *kv.Txn, done func(kv.Result, error)) {
	p.input(func() { p.host.Submit(nil, t, done) })
}

func (p *process) split(key string, done func(error)) { p.input(func() { p.host.Split(key, done) }) }
func (p *process) merge(key string, done func(error)) { p.input(func() { p.host.Merge(key, done) }) }

func (p *process) scatter(key string, turn uint32, done func(error)) {
	p.input(func() { p.host.Scatter(key, turn, "", done) })
}

func (p *process) setStoreBehind(behind bool) { p.input(func() { p.host.SetStoreBehind(behind) }) }

func (p *process) compact(rev kv.Revision) {
	p.input(func() { p.host.Compact(rev, func(kv.Revision, error) {}) })
}

// compareReplicas has the group of a key compare its replicas' checksums.
func (p *process) compareReplicas(key string, order wire.CheckOrder) {
	p.input(func() { p.host.Check(key, order, func(wire.GroupStatus, error) {}) })
}

// learn gives the node a membership view, without saving it.
func (p *process) learn(r *membership.View) { p.input(func() { p.host.SetMembership(r) }) }

func (p *process) setSpace(space host.Space) { p.input(func() { p.host.SetSpace(space) }) }

// onReplica changes a replica directly, if the node still has it, and has its owner act on the result.
func (p *process) onReplica(r *replica.Replica, change func()) {
	p.input(func() {
		if slices.Contains(p.hosted(), r) {
			change()
			p.host.Drain()
		}
	})
}

// feedInBackground has a leader feed some followers with only the bandwidth that is left.
func (p *process) feedInBackground(leader *replica.Replica, followers plan.Nodes) {
	p.onReplica(leader, func() { leader.Steering().SetBackground(followers) })
}
