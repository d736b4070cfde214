package liveness

import (
	"cmp"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file lets a node learn the lineage of one that is away, by hearsay from the system group's voters. A voter that is
// new, or has rebooted, can then vouch for it (vouch.go). spec/hearsay.pml checks the rules.
//
// The listener has had a lease, and asks after it has heard of the newest voters. It goes through the generations since the
// absent node's disk was whole. Each in which a majority knows the lineage, not counting that node, need never be asked
// again. If that holds of the newest too, the listener learns the lineage, unless this boot has heard another from that node.
//
// A copy of the absent disk may be collecting answers meanwhile. A voter could answer it, reboot, and learn the old lineage
// from those that the copy has yet to reach. So a boot first announces its lineage. There must be an instant, after it has
// heard of the voters, at which running boots that have heard of it meet every majority that leaves it out, of the outgoing
// voters too. None of those can then learn the old lineage, in that boot or a later one, and so nor can anybody who asks
// later. The boot's first lease, and its full check in the system group, use only queries that were sent since that instant.

// hearsay is a MemberLease's part in that.
type hearsay struct {
	votersKnownBy clock.Instant // the newest voters and generation were heard of before any query that was sent since
	queriedAt     clock.Instant // when the last was sent
	wanted        plan.Nodes    // those whose records were lacking at the last poll
	wantedAt      clock.Instant // when one was last added
	inquiredAt    clock.Instant // when informants were last asked
}

// NoteAnswer takes in that a peer's boot has answered a message with this boot's lineage, which was sent at some time or later.
func (p *Peers) NoteAnswer(from plan.NodeID, sent clock.Instant) {
	if from != p.self {
		peer := p.Rollback.peer(from)
		peer.toldBy = cmp.Or(peer.toldBy, p.clock.Now()+1) // a query may have gone at this very reading of the clock
		peer.ranAt = max(peer.ranAt, sent)
	}
}

// AnnouncedAt implements View.
func (p *Peers) AnnouncedAt(since clock.Instant, voters, outgoing, gone plan.Nodes) (clock.Instant, bool) {
	instants := []clock.Instant{since}
	for _, id := range slices.Concat(voters, outgoing) {
		instants = append(instants, max(since, p.Rollback.known(id).toldBy))
	}
	slices.Sort(instants)
	for _, at := range instants {
		told := func(id plan.NodeID) bool {
			if id == p.self || gone.Has(id) || p.DiskLost(id) {
				return true
			}
			peer := p.Rollback.known(id)
			return peer.toldBy != 0 && peer.toldBy <= at && at <= peer.ranAt
		}
		if plan.MajorityOf(voters).Blocking().Met(told) && plan.MajorityOf(outgoing).Blocking().Met(told) {
			return at, true
		}
	}
	return since, false
}

// announcedBy reports whether queries that were sent at some time may give this boot its first lease.
func (l *MemberLease) announcedBy(sent clock.Instant) bool {
	at, ok := l.peers.AnnouncedAt(l.votersKnownBy, l.system.Voters, l.system.Outgoing, nil)
	return ok && at <= sent
}

// askAgainSoon makes a poll due at the next reading of the clock, if a voter has first answered since the last.
func (l *MemberLease) askAgainSoon() {
	if slices.ContainsFunc(l.voters(), func(id plan.NodeID) bool { return l.peers.Rollback.known(id).toldBy > l.queriedAt }) {
		l.repeats.dueAt = min(l.repeats.dueAt, l.peers.clock.Now()+1)
	}
}

func (l *MemberLease) listens() bool { return l.firstAt != 0 }

// inquire returns the nodes that a query should be about, and those to ask even if no renewal is due. Any node may become a
// voter, so each keeps up with the voters' lineages. A voter needs everybody's.
func (l *MemberLease) inquire() (about, informants plan.Nodes) {
	if !l.listens() {
		return nil, nil
	}
	p, voters := l.peers, l.voters()
	votes := voters.Has(p.self)
	var wanted plan.Nodes
	for i := range p.members.Members {
		id := p.members.Members[i].ID
		if !votes && !voters.Has(id) || id == p.self || p.Health(id).Alive() || p.members.Removed(id) {
			continue
		}
		if l.lacksRecord(p.Rollback.known(id), votes) {
			wanted = append(wanted, id)
			if !l.wanted.Has(id) {
				l.wantedAt = p.clock.Now()
			}
		} else if voters.Has(id) {
			about = append(about, id)
		}
	}
	l.wanted = plan.NewNodes(wanted...)
	since := max(l.wantedAt, l.votersKnownBy, l.pollingSince)
	if len(wanted) > 0 && p.clock.Since(since) <= pollTakes && p.clock.Since(l.inquiredAt) >= Interval {
		l.inquiredAt = p.clock.Now()
		for _, roll := range l.rolls {
			informants = append(informants, roll.Voters...)
		}
		informants = slices.DeleteFunc(informants, func(id plan.NodeID) bool {
			return id == p.self || p.members.Removed(id) || l.answers[id].recordsAsked >= since
		})
	}
	return plan.NewNodes(append(about, wanted...)...), informants
}

// lacksRecord reports whether hearsay could add to what this node needs to know of a peer.
func (l *MemberLease) lacksRecord(peer peerBoot, votes bool) bool {
	if peer.lineage == 0 || peer.inherited {
		return !peer.heardSeveral
	}
	return votes && peer.wholeIn < l.system.Generation
}

// hearRecords takes in what a report says of lineages, this node's included.
func (l *MemberLease) hearRecords(from plan.NodeID, report *wire.MemberReport) {
	l.since = max(l.since, report.WholeIn)
	a := l.answers[from]
	if len(report.Query.About) == 0 || report.Query.Sent < a.recordsAsked {
		return
	}
	a.records, a.recordsAsked = report.Records, report.Query.Sent
	l.answers[from] = a
	for _, record := range report.Records {
		l.weighRecord(record)
	}
}

// weighRecord concludes what it can about the lineage in a record.
func (l *MemberLease) weighRecord(r wire.LineageRecord) {
	check := &l.peers.Rollback
	peer := check.peer(r.Node)
	knowing := make([]plan.NodeID, 0, 32)
	if peer.lineage == r.Lineage && !peer.inherited {
		knowing, r.WholeIn = append(knowing, l.peers.self), max(r.WholeIn, peer.wholeIn)
	}
	for id, a := range l.answers {
		i, found := slices.BinarySearchFunc(a.records, r.Node, func(r wire.LineageRecord, id plan.NodeID) int { return cmp.Compare(r.Node, id) })
		if found && a.records[i].Lineage == r.Lineage && a.recordsAsked >= l.votersKnownBy {
			knowing, r.WholeIn = append(knowing, id), max(r.WholeIn, a.records[i].WholeIn)
		}
	}
	mostKnow := func(generation uint64) bool {
		i, known := l.findRoll(generation)
		return known && plan.MajorityOf(l.rolls[i].Voters).Met(func(id plan.NodeID) bool { return slices.Contains(knowing, id) })
	}
	for r.WholeIn < l.system.Generation && mostKnow(r.WholeIn) {
		r.WholeIn++
	}
	heardAnother := peer.heardSeveral || peer.heard != 0 && peer.heard != r.Lineage
	if mostKnow(r.WholeIn) && !heardAnother {
		check.forgetAllBut(peer, r.Lineage)
		peer.lineage, peer.inherited = r.Lineage, false
	}
	check.noteWhole(r)
}

// noteWhole takes in a record's generation, if its lineage is the one that is known.
func (r *RollbackCheck) noteWhole(record wire.LineageRecord) {
	if peer := r.peer(record.Node); peer.lineage == record.Lineage {
		peer.wholeIn = max(peer.wholeIn, record.WholeIn)
	}
}
