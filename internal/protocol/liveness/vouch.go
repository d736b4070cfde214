package liveness

import (
	"cmp"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file has the system group's voters vouch for a warm restart, in all the node's groups at once. spec/vouch.pml checks it.
//
// Such a boot has forgotten nothing, unless a copy of its disk has taken part on another machine. No copy takes part in a
// data group without a membership lease, nor in the system group without the full rollback check. For either, voters that meet
// every majority of some generation have first forgotten this lineage. So the boot is vouched for once
//
//   - a majority of the newest plan's voters has no later plan in its logs; and
//   - in each generation since the disk was last known to be whole, a majority of the voters still knows the lineage.
//
// The node may be one of each majority, but never all of it. hearsay.go lets voters count that are new, or have rebooted.

// maxRolls is how many generations of the system group a node remembers.
const maxRolls = 8

// vouching is a MemberLease's part in that.
type vouching struct {
	rolls []wire.Roll // oldest first
	// While awaited, this boot may yet be vouched for. Its disk was whole in the generation since.
	awaited bool
	since   uint64
}

// Rolls returns the voters of the last generations that the node has heard of. They are never modified.
func (l *MemberLease) Rolls() []wire.Roll { return l.rolls }

// LearnRolls adds to those.
func (l *MemberLease) LearnRolls(rolls ...wire.Roll) {
	for _, roll := range rolls {
		if i, known := l.findRoll(roll.Generation); !known {
			l.rolls = slices.Insert(slices.Clone(l.rolls), i, roll)
			l.rolls = l.rolls[max(len(l.rolls)-maxRolls, 0):]
		}
	}
}

func (l *MemberLease) findRoll(generation uint64) (int, bool) {
	return slices.BinarySearchFunc(l.rolls, generation, func(r wire.Roll, g uint64) int { return cmp.Compare(r.Generation, g) })
}

// AwaitVouching takes it that this boot is warm, and that its disk was whole in a generation of the system group.
func (l *MemberLease) AwaitVouching(since uint64) { l.awaited, l.since = true, since }

// AwaitsVouching reports whether this boot may yet be vouched for, and the generation that it was given.
func (l *MemberLease) AwaitsVouching() (since uint64, awaited bool) { return l.since, l.awaited }

// ForgoVouching ends that wait if the voters have had time to answer, and reports whether it is over. It must be before the
// lineage is confirmed in any other way, since voters then learn it afresh.
func (l *MemberLease) ForgoVouching() bool {
	l.awaited = l.awaited && !l.pollHasEnded()
	return !l.awaited
}

func (l *MemberLease) pollHasEnded() bool {
	return l.firstAt != 0 && l.peers.clock.Since(l.firstAt) > pollTakes
}

// Vouch reports, only once, that the voters have vouched for this boot. logged is the epoch of the newest plan in the log
// of its own replica of the system group, or zero unless that has counted with this log.
func (l *MemberLease) Vouch(logged plan.Epoch) bool {
	self, s := l.peers.self, l.system
	current := func(id plan.NodeID) bool {
		return l.answers[id].current.Sent != 0 || id == self && logged != 0 && logged <= s.Epoch
	}
	if !l.awaited || len(s.Voters) == 0 || !plan.MajorityOf(s.Voters).Met(current) {
		return false
	}
	last := max(s.Generation, l.since)
	if len(s.Outgoing) > 0 {
		if last++; !plan.MajorityOf(s.Outgoing).Met(current) {
			return false
		}
	}
	for generation := l.since; generation <= last; generation++ {
		i, known := l.findRoll(generation)
		if !known || slices.Equal(l.rolls[i].Voters, plan.Nodes{self}) || !plan.MajorityOf(l.rolls[i].Voters).Met(l.knowsLineage) {
			return false
		}
	}
	l.awaited = false
	l.peers.Rollback.vouch()
	return true
}

func (l *MemberLease) knowsLineage(id plan.NodeID) bool {
	return id == l.peers.self || l.answers[id].knows
}

// strangers returns the voters that should be asked again soon: they may yet vouch for this boot, or have to learn its lineage.
func (l *MemberLease) strangers(renewing bool) (nodes plan.Nodes) {
	if l.awaited && (renewing || !l.pollHasEnded()) {
		first, _ := l.findRoll(l.since)
		for _, roll := range l.rolls[first:] {
			nodes = append(nodes, roll.Voters...)
		}
	} else if l.peers.Rollback.lineageConfirmed {
		nodes = slices.DeleteFunc(l.voters(), func(id plan.NodeID) bool { return l.answers[id].sent == 0 || !l.recent(l.answers[id].heardAt) })
	}
	return slices.DeleteFunc(nodes, func(id plan.NodeID) bool { return id == l.peers.self || l.answers[id].knows })
}

// Address returns a query from Poll as it is to be sent to one node.
func (l *MemberLease) Address(query wire.MemberQuery, to plan.NodeID) *wire.MemberQuery {
	check := &l.peers.Rollback
	query.Lineage, query.Unconfirmed = check.lineage, !check.lineageConfirmed
	if check.lineageConfirmed {
		query.WholeIn = l.system.Generation
	}
	query.LastStay = l.lastStay
	query.Echo, query.EchoNonce = l.answers[to].sent, l.answers[to].nonce
	if query.RollsFrom = l.since; !l.awaited && len(l.rolls) > 0 {
		query.RollsFrom = l.rolls[len(l.rolls)-1].Generation + 1
	}
	return &query
}

// HearQuery takes in the lineage in another node's query. It returns how many lineages this boot had forgotten when it
// last forgot one of that node's. The disk must have done so too before the query is answered.
func (l *MemberLease) HearQuery(from plan.NodeID, q *wire.MemberQuery) (forgotten int) {
	check := &l.peers.Rollback
	if from != l.peers.self {
		check.hearLineage(from, q.Lineage, !q.Unconfirmed, q.Echo, q.EchoNonce)
		check.noteWhole(wire.LineageRecord{Node: from, Lineage: q.Lineage, WholeIn: q.WholeIn})
	}
	return check.known(from).forgotten
}

// Testify adds to a report what its receiver needs to be vouched for. resumed says that this node's replica of the system
// group has, so that no copy of this disk has granted a lease.
func (l *MemberLease) Testify(to plan.NodeID, report *wire.MemberReport, resumed bool) {
	p := l.peers
	first, _ := l.findRoll(report.Query.RollsFrom)
	report.Sent, report.Reading, report.Rolls = p.clock.Now(), max(p.clock.Earliest(), 1), l.rolls[first:]
	report.Knows = p.Lineage(to) == report.Query.Lineage && (resumed || !p.Inherited(to))
	if report.Knows {
		report.WholeIn = p.Rollback.known(to).wholeIn
	}
	for _, id := range report.Query.About {
		if peer := p.Rollback.known(id); peer.lineage != 0 && (resumed || !peer.inherited) {
			report.Records = append(report.Records, wire.LineageRecord{Node: id, Lineage: peer.lineage, WholeIn: peer.wholeIn})
		}
	}
}
