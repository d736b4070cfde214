package liveness

import (
	"cmp"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// MemberLeaseTerm is how long a membership lease lasts, from when it was asked for.
	MemberLeaseTerm = 30 * time.Second
	// renewAfter is the age at which it is renewed.
	renewAfter = 5 * time.Second
	// pollTakes is longer than a poll of voters that can be reached.
	pollTakes = time.Second
)

// A MemberLease is a node's right to take part in data groups and to answer clients. Its invariant is:
//
//	MemberLeaseTerm after the system group has committed a fence, every node that holds a lease has that fence.
//
// So by then a fenced node holds none, and a node that has booted from an old disk does not deal with the fenced.
//
// A lease is a quorum read of the fences, which takes one round trip and no leader. The node polls the system group's
// voters, and needs Current reports from a majority of the newest plan that it has heard of. No later plan had been
// committed when it asked, since that would be in one of their logs. Nor had any fence that the reports lack.
// spec/member.pml checks this.
type MemberLease struct {
	peers   *Peers
	system  wire.System // the newest plan reported, and all the fences
	answers map[plan.NodeID]answer

	askedAt   clock.Instant // when the lease was asked for; zero until this boot has had one
	askedWall kv.Revision   // the same by the wall clock
	until     clock.Instant
	firstAt   clock.Instant // when this boot was granted its first

	vouching
	hearsay
	rulesPolls
	knownStays

	pollingSince clock.Instant // zero unless a renewal is due
	repeats      backoff
	unanswered   map[plan.NodeID]clock.Instant // when each was sent the first query since its last answer
	searched     int                           // how many members have been asked in turn where the system group is
}

// An answer is what one node has reported.
type answer struct {
	heardAt clock.Instant
	current wire.MemberQuery // the newest to which its report was Current
	awaits  plan.Nodes
	knows   bool
	sent    clock.Instant // by the clock of
	nonce   uint32        // this boot of it

	hadEveryStay bool // one of its Current reports lacked no stay that was in its log

	records      []wire.LineageRecord
	recordsAsked clock.Instant // when the query for those was sent
}

// Leased implements View.
func (p *Peers) Leased() bool { return p.clock.Now() < p.Lease.until }

// Certain reports whether the lease holds by both the node's clocks. No client may be answered otherwise. If only the wall
// clock says that it has ended, then either that has stepped or the machine has been frozen. The node stays Leased for
// pollTakes, so that a step deposes no leader.
func (l *MemberLease) Certain() bool { return l.Term().Certain(l.peers.clock) }

// A MemberTerm is how long a membership lease lasts. Any goroutine may use one.
type MemberTerm struct {
	Until     clock.Instant
	AskedWall kv.Revision // when it was asked for, by the wall clock
}

// Term returns that of the lease which the node has now.
func (l *MemberLease) Term() MemberTerm { return MemberTerm{l.until, l.askedWall} }

// Certain is MemberLease.Certain by a given clock.
func (t MemberTerm) Certain(c *clock.Clock) bool {
	return c.Now() < t.Until && c.Wall()-t.AskedWall < clock.Revisions(MemberLeaseTerm)
}

// ended reports whether this boot has had a lease, and has none now.
func (l *MemberLease) ended() bool { return l.askedAt != 0 && !l.peers.Leased() }

// System returns what the node has heard of the system group.
func (l *MemberLease) System() wire.System { return l.system }

// Learn takes in what the system group has committed. The caller must add its fences to the membership.
func (l *MemberLease) Learn(s wire.System) {
	fenced := plan.NewNodes(slices.Concat(l.system.Fenced, s.Fenced)...)
	generation := max(l.system.Generation, s.Generation)
	unchanged := slices.Equal(s.Voters, l.system.Voters) && slices.Equal(s.Outgoing, l.system.Outgoing)
	if s.Epoch > l.system.Epoch && !unchanged || generation > l.system.Generation {
		l.votersKnownBy = max(l.peers.clock.Now(), l.queriedAt+1)
	}
	if s.Epoch > l.system.Epoch {
		l.system, l.repeats.dueAt, l.rulesRepeats.dueAt = s, 0, 0
	}
	if l.system.Fenced, l.system.Generation = fenced, generation; fenced.Has(l.peers.self) {
		l.until = 0
	}
}

// Hear takes in a report. The caller must add its fences to the membership.
func (l *MemberLease) Hear(from plan.NodeID, report *wire.MemberReport) {
	l.LearnStays(report.Stays)
	if l.Learn(report.System); report.Query.Nonce != l.peers.Boot().Nonce || l.system.Fenced.Has(l.peers.self) {
		return
	}
	l.LearnRolls(report.Rolls...)
	a := l.answers[from]
	a.knows, a.sent, a.nonce = report.Knows, report.Sent, l.peers.Nonce(from)
	if a.heardAt, a.awaits = l.peers.clock.Now(), report.Awaits; report.Current && report.Query.Sent > a.current.Sent {
		a.current = report.Query
	}
	a.hadEveryStay = a.hadEveryStay || report.Current && !report.StaysPending
	l.answers[from] = a
	l.noteStaysRead()
	l.peers.NoteAnswer(from, report.Query.Sent)
	askedAt := reached(l, func(q wire.MemberQuery) clock.Instant { return q.Sent })
	// A first lease needs the query's lineage, if it has one, to have been announced. See hearsay.go.
	if askedAt > l.askedAt && (l.firstAt != 0 || report.Query.Lineage == 0 || l.announcedBy(askedAt)) {
		l.askedAt, l.until, l.firstAt = askedAt, askedAt.Add(MemberLeaseTerm), cmp.Or(l.firstAt, a.heardAt)
		l.askedWall = reached(l, func(q wire.MemberQuery) kv.Revision { return q.Wall })
	} else if askedAt > l.askedAt {
		l.askAgainSoon()
	}
	l.hearRecords(from, report)
	l.hearRules(from, report)
}

// reached returns the latest time, by one of the clocks, since which a majority of the voters has sent Current reports,
// and of the outgoing voters too. It is zero if there is none.
func reached[T cmp.Ordered](l *MemberLease, sent func(wire.MemberQuery) T) T {
	since := func(voters plan.Nodes) T {
		return plan.Reached(plan.MajorityOf(voters), func(id plan.NodeID) (T, bool) {
			return sent(l.answers[id].current), l.answers[id].current.Sent != 0
		})
	}
	if len(l.system.Outgoing) > 0 {
		return min(since(l.system.Voters), since(l.system.Outgoing))
	}
	return since(l.system.Voters)
}

func (l *MemberLease) advance() {
	if !l.Certain() {
		l.until = min(l.until, l.peers.clock.Now().Add(pollTakes))
	}
}

// Poll must be called at each tick. It returns a query, and the nodes to Address it to, if any.
func (l *MemberLease) Poll() (*wire.MemberQuery, plan.Nodes) {
	p, now := l.peers, l.peers.clock.Now()
	renewing := l.until.Sub(now) <= MemberLeaseTerm-renewAfter
	switch {
	case renewing && l.pollingSince == 0:
		l.pollingSince, l.repeats = now, backoff{}
	case !renewing && l.pollingSince != 0:
		l.pollingSince, l.repeats.dueAt = 0, min(l.repeats.dueAt, now.Add(Interval))
	}
	if now < l.repeats.dueAt {
		return nil, nil
	}
	switch {
	case !renewing:
		l.repeats = backoff{dueAt: now.Add(Interval)}
	case p.Leased() && l.Certain(): // there is no hurry
		l.repeats.note(now, p.members.Spaced(Interval), p.members)
	default:
		l.repeats.note(now, Interval, p.members)
	}
	about, informants := l.inquire()
	asked := append(l.strangers(renewing), informants...)
	if renewing {
		asked = append(asked, l.grantors(l.pollingSince)...)
	}
	if len(asked) == 0 && !renewing {
		return nil, nil
	}
	l.queriedAt = now
	query := &wire.MemberQuery{Nonce: p.Boot().Nonce, Sent: now, Wall: p.clock.Wall(), About: about}
	return query, slices.DeleteFunc(plan.NewNodes(asked...), p.members.Ignores)
}

// grantors returns the nodes to ask for a renewal that has been due since some time.
func (l *MemberLease) grantors(since clock.Instant) plan.Nodes {
	p := l.peers
	asked, overdue := l.voters(), l.overdue(since)
	if overdue || len(asked) == 0 { // the voters may have changed, and any node may know the new ones
		asked = append(asked, p.Linked()...)
	}
	if members := p.members.Members; overdue {
		asked = append(asked, members[(l.searched+int(p.self))%len(members)].ID)
		l.searched++
	}
	return asked
}

func (l *MemberLease) overdue(since clock.Instant) bool {
	return since != 0 && l.peers.clock.Since(since) > pollTakes
}

func (l *MemberLease) voters() plan.Nodes {
	return plan.NewNodes(slices.Concat(l.system.Voters, l.system.Outgoing)...)
}

// unheard returns the voters that have sent no Current report of late.
func (l *MemberLease) unheard() plan.Nodes {
	return slices.DeleteFunc(l.voters(), func(id plan.NodeID) bool { return l.recent(l.answers[id].current.Sent) })
}

func (l *MemberLease) recent(at clock.Instant) bool {
	return at != 0 && l.peers.clock.Since(at) <= pollTakes
}

// Blocker returns what a node without a lease is waiting for: the voters that are silent, or the nodes without which
// those that answer cannot pass their rollback checks.
func (l *MemberLease) Blocker() plan.Blocker {
	var silent, awaited plan.Nodes
	for _, id := range l.unheard() {
		if a := l.answers[id]; !l.recent(a.heardAt) {
			silent = append(silent, id)
		} else {
			awaited = append(awaited, a.awaits...)
		}
	}
	if len(awaited) > 0 {
		return plan.Blocker{Kind: plan.DiskCheck, Nodes: plan.NewNodes(awaited...)}
	}
	return plan.Blocker{Kind: plan.NoLease, Nodes: silent}
}
