package control

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

const (
	// A replica is dormant when nothing has happened to it for dormantAfter. It is then only checked for changes, once
	// in dormantRounds, and its group is evaluated once in dormantAfter. So thousands cost next to nothing.
	dormantAfter  = 15 * time.Second
	dormantRounds = 5
)

// A member is one of the node's replicas, as the Controller schedules it.
type member struct {
	Replica
	Counter
	planner *planner // nil unless this node leads

	added      clock.Instant // when the node booted with it, or got it
	staysUntil clock.Instant // see Controller.Stay

	dormant bool // as of the last check
	seen    fingerprint
	active  clock.Instant // when that last changed, or it had a request or a message
}

// A fingerprint changes when something has happened to a replica, or to the cluster.
type fingerprint struct {
	applied, version uint64
	epoch            plan.Epoch
	leader           plan.NodeID
}

// Dormant reports whether nothing has happened to the replica for a long time.
func (m *member) Dormant() bool { return m.dormant && m.used <= m.active }

func (m *member) wake() { m.dormant, m.active = false, m.view.Clock.Now() }

// due reports whether the replica needs a visit in this round. Each is given a different numbering of the rounds,
// so that the dormant ones are not all checked in the same.
func (m *member) due(round uint64) bool {
	if m.Dormant() && m.seen.version == m.view.Version && round%dormantRounds != 0 {
		return false
	}
	now := fingerprint{m.Applied(), m.view.Version, m.Epoch(), m.Leader()}
	if now != m.seen || m.planner != nil && !m.planner.idle() {
		m.seen = now
		m.wake()
	}
	m.active = max(m.active, m.used)
	m.dormant = m.view.Clock.Since(m.active) > dormantAfter
	return !m.dormant || m.planner != nil && m.view.Clock.Since(m.planner.evaluated) >= dormantAfter
}
