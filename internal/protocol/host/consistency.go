package host

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file is the leader's part in a consistency check. hashing.go is every replica's, and divergence.go is
// what becomes of one that differs.

const (
	// checkRate is how many bytes a second a node's periodic checks have hashed, on all replicas together.
	// So it is also about what the average node hashes. It stretches the interval on a large cluster.
	checkRate = 4 << 20
	// checkGap is the least time between a node's periodic checks, however small its groups. Each check
	// wakes a group that would otherwise send nothing.
	checkGap = 250 * time.Millisecond
	// checkSilence is how long a leader waits for a replica that says nothing.
	checkSilence = 5 * time.Second
	// checkRetry is the wait before a group is tried again, when its check came to nothing.
	checkRetry = time.Second
	// recheckAfter takes the place of a longer interval in a group whose replicas have differed. A node also
	// waits this long after it boots, when it has better things to do.
	recheckAfter = time.Minute
)

// A consistencyChecker checks the groups that its node leads, one at a time, the most overdue first. The time of a
// group's last check is in its replicated state, so the schedule outlasts restarts and changes of leader.
type consistencyChecker struct {
	host     *Host
	interval time.Duration // zero if groups are checked only on request

	round     *checkRound // nil between checks
	restUntil clock.Instant
	requested bool // an operator may be waiting for some group
}

// consistencyNotes is a replica's notes on the checking of its group.
type consistencyNotes struct {
	order    wire.CheckOrder // the last from an operator
	triedAt  clock.Instant
	disputed bool // the last mismatch had no majority
}

// A checkRound is one check, from its first entry until its second is proposed.
type checkRound struct {
	leader  *localReplica
	entry   group.Position
	compare group.Compare
	awaited []awaitedSum
	bytes   int64
}

type awaitedSum struct {
	node    plan.NodeID
	heardAt clock.Instant
}

// SetCheckInterval sets how often the replicas of each group are compared. Zero means only on request.
func (h *Host) SetCheckInterval(interval time.Duration) {
	h.consistency.interval, h.consistency.restUntil = interval, h.node.Clock.Now().Add(min(interval, recheckAfter))
}

// Check is Inspect, and also has the group checked soon. The caller asks again until the status shows that.
func (h *Host) Check(key string, order wire.CheckOrder, done func(wire.GroupStatus, error)) {
	h.inspect(&wire.Inspect{Key: key, Check: order}, done)
}

func (k *consistencyChecker) request(rep *localReplica, order wire.CheckOrder) {
	if order.Since > max(rep.state().Comparison.At, rep.consistency.order.Since) {
		rep.consistency.order = order
	}
	k.requested = k.requested || rep.checkWanted()
}

// checkWanted reports whether an operator's order has yet to be carried out.
func (rep *localReplica) checkWanted() bool {
	return rep.consistency.order.Since > rep.state().Comparison.At
}

func (k *consistencyChecker) tick() {
	if k.round != nil {
		k.conclude()
	}
	now := k.host.node.Clock.Now()
	periodic := k.interval > 0 && now >= k.restUntil
	if k.round != nil || !periodic && !k.requested {
		return
	}
	if rep := k.next(periodic); rep != nil {
		k.start(rep)
	} else {
		k.requested, k.restUntil = false, max(k.restUntil, now.Add(min(k.interval, checkRetry)))
	}
}

// next returns a group that an operator is waiting for, or else the most overdue one, or nil.
func (k *consistencyChecker) next(periodic bool) (next *localReplica) {
	var most time.Duration
	for _, rep := range k.host.replicas.ordered {
		if !rep.replica.Leads() || rep.state().Frozen() || k.host.node.Clock.Since(rep.consistency.triedAt) < checkRetry {
			continue
		}
		wanted, overdue := rep.checkWanted(), k.overdue(rep.state())
		switch {
		case !wanted && (!periodic || overdue <= most):
		case rep.replica.Blocker().Kind.Down(): // the entry would only wait in the log
		case wanted:
			return rep
		default:
			next, most = rep, overdue
		}
	}
	return next
}

func (k *consistencyChecker) overdue(state *group.State) time.Duration {
	if len(state.Plan.Replicas) == 1 {
		return 0
	}
	interval := k.interval
	if state.Comparison.Troubled() {
		interval = min(interval, recheckAfter)
	}
	// A check in the future was timed by a clock that has since been put right.
	return k.host.node.Clock.Age(state.Comparison.At).Abs() - interval
}

func (k *consistencyChecker) start(rep *localReplica) {
	n := &k.host.node
	check := &group.Check{Leader: n.Self, At: n.Clock.Reading()}
	k.round = &checkRound{leader: rep, entry: rep.replica.Propose(check, kv.Footprint{})}
	rep.drain()
	k.round.compare.At, k.round.awaited = check.At, []awaitedSum{{n.Self, n.Clock.Now()}}
	// An operator's trust is for the dispute of that moment, and not for one that a later check may find.
	if order := rep.consistency.order; rep.checkWanted() && len(rep.state().Comparison.Disputed) > 0 {
		k.round.compare.Trusted = order.Trusted
	}
	for _, id := range rep.replica.Newest().Replicas.Without(n.Self) {
		k.round.awaited = append(k.round.awaited, awaitedSum{id, n.Clock.Now()})
	}
}

// consistencyApplied follows each entry of a consistency check, on every replica.
func (rep *localReplica) consistencyApplied(e *replica.Entry) {
	h, state := rep.host, rep.state()
	switch command := e.Command.(type) {
	case *group.Check:
		if round := h.consistency.round; round != nil && round.leader == rep && round.entry == e.Position {
			round.compare.Span, round.compare.Replicas = state.Span, state.Plan.Replicas
		}
		h.hashes.add(state, command)
	case *group.Compare:
		h.hashes.cancel(state.ID)
		if command.Mismatch() && state.Heeds(command) && h.heartbeater.begun() {
			rep.reportMismatch(command)
		}
	}
}

func (k *consistencyChecker) receive(from plan.NodeID, m *wire.Checksum) {
	round := k.round
	if round == nil || round.leader.state().ID != m.Group || round.entry != m.Entry {
		return
	}
	i := slices.IndexFunc(round.awaited, func(a awaitedSum) bool { return a.node == from })
	switch {
	case i < 0:
		return
	case m.Progress == wire.Hashing:
		round.awaited[i].heardAt = k.host.node.Clock.Now()
		return
	case m.Progress == wire.Hashed:
		round.compare.Sums = append(round.compare.Sums, group.Sum{Node: from, Value: m.Sum, Secondhand: m.Secondhand})
		round.bytes += m.Bytes
	}
	round.awaited = slices.Delete(round.awaited, i, i+1)
}

// conclude logs the checksums, once no more are to be expected.
func (k *consistencyChecker) conclude() {
	h, round := k.host, k.round
	rep, now := round.leader, h.node.Clock.Now()
	round.awaited = slices.DeleteFunc(round.awaited, func(a awaitedSum) bool {
		return now.Sub(a.heardAt) > checkSilence || h.node.Peers.Suspect(a.node)
	})
	leads := !rep.gone && rep.replica.Leads()
	if leads && len(round.awaited) > 0 {
		return
	}
	k.round, rep.consistency.triedAt = nil, now
	k.restUntil = now.Add(max(checkGap, time.Duration(float64(round.bytes)/checkRate*float64(time.Second))))
	compare, counts := &round.compare, &h.heartbeater.counts
	if !leads || len(compare.Sums) == 0 || compare.Span.Empty() {
		return
	}
	rep.replica.Propose(compare, kv.Footprint{})
	rep.drain()
	switch {
	case compare.Mismatch():
		counts.ChecksMismatched++
	case len(compare.Sums) < len(compare.Replicas):
		counts.ChecksIncomplete++
	default:
		counts.ChecksAgreed++
	}
}
