// Package rollback decides when a replica that has restarted may count towards a majority again.
//
// A node that has restarted may be running on an older copy of its disk, and have forgotten entries
// that it acknowledged and votes that it cast. Its peers usually notice (see package liveness), but
// those that could may be away. So every replica that has restarted assumes the worst, and finds out
// from the other voters the most that it can have promised. This is the recovery protocol of
// Viewstamped Replication, for a replica that has lost an unknown part of its log.
//
// It has heard enough when either
//
//   - every other voter has reported, since any majority that it was part of has one of them; or
//   - half of the voters have, all of them past their own checks, and one of them leads in the
//     highest term that any has seen. Those meet every majority, and a leader that is away has then
//     been deposed, so it can make no use of acknowledgements that were forgotten.
//
// The voters are those of the latest plan that is known to be committed. But a later plan may be committed too, with only
// a new voter knowing it, and that one may lead and hold a forgotten acknowledgement. Such a plan is in the best log of the
// old voters. So "every other voter" includes the voters of the newest plan in that log (see Witnesses). A voter need not
// wait for those: it can have the old voters enter a higher term instead, as below, which deposes any such leader.
//
// A candidate that is away may still hold a vote that was forgotten. To win it needs a voter that has reported. If that
// had voted already, its report has the term. If not, it now ignores the request, which shows by the heartbeat that it
// echoes that it may be from before the restart (liveness.Peers.Predates). That takes no clock.
//
// A group with several voters in each site can also do without as many silent ones as its plan.Slack. One of those may be
// a leader that holds a forgotten acknowledgement, and could gain the rest of a majority from voters that have already
// reported. So the others must first enter a term above all that they have shown, and report again.
//
// Nobody waits for a voter whose disk is known to be lost. One whose disk is only missing may have the last copy of
// an entry that this replica has forgotten, so it is excused only if they cannot have been a majority together, as with
// one of five voters. Otherwise the replica waits for as long as it takes, and says for whom. No minority of old disks
// can then lose a committed entry, and nor can one old disk beside any number of missing ones.
//
// The disk of a voter that has been removed is only missing, until a committed plan has it as gone. A removal shows
// that the group's present voters could do without it, and the plan that a check goes by may be an earlier one.
//
// Nor does anybody wait for a voter that the group has noted as away: see away.go.
//
// A process that restarts on a machine that stayed up needs only a majority: see warm.go.
package rollback

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/raftlog"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// AskEvery is how often a check repeats its query to each node.
const AskEvery = 400 * time.Millisecond

// A Check is how far one replica has come in that protocol. Its stage only advances. The zero value has passed.
type Check struct {
	stage stage

	reports []report   // at most one from each node
	asked   plan.Nodes // since askedAt
	askedAt clock.Instant

	// demanded is the term that voters must report from if any is to be done without. It is for the plan of one epoch.
	demanded   uint64
	demandedIn plan.Epoch

	// In the system group, latest outlasts the report that it came from. Its voters were known before votersKnownBy.
	latest        Known
	votersKnownBy clock.Instant

	// best is the end of the best log reported. No entry that this replica helped to commit is after it.
	best group.Position
	// votedUpTo is the highest term in which it may have voted. It outlasts the check.
	votedUpTo uint64

	notesAtBoot plan.Notes // see RecallNotes

	counted raftlog.Counted // see Recall
	resumed bool            // it outlasts the check too
}

type stage uint8

// The stages, last first.
const (
	passed     stage = iota
	applying         // its log has reached best, so only groups that split off from it are in doubt
	catchingUp       // it acknowledges entries, and votes for candidates that have reached best
	asking           // it takes entries in, but counts towards no majority
)

type report struct {
	from plan.NodeID
	*wire.LogReport
}

// NewCheck returns a check that has yet to begin.
func NewCheck() Check { return Check{stage: asking} }

// Asking reports whether too few voters have reported, so that the replica must acknowledge nothing. It could
// otherwise count for a leader which it has helped to depose.
func (c Check) Asking() bool { return c.stage == asking }

// Outdates reports whether the reports have shown a later term. An acknowledgement in this one was then made while the
// replica was asking, and must never be sent.
func (c Check) Outdates(term uint64) bool { return term < c.votedUpTo }

// Trusted reports whether the log holds every committed entry that the replica has ever acknowledged.
func (c Check) Trusted() bool { return c.stage <= applying }

// Passed reports whether the replica has applied all that it can have forgotten.
func (c Check) Passed() bool { return c.stage == passed }

// MayVote reports whether a request for a vote or a pre-vote may be considered, by a node whose own term is given.
// If the node may already have voted in the request's term, there is also a refusal to send. Nothing else would tell
// the candidate to ask for a later term.
func (c *Check) MayVote(m *wire.Raft, term uint64) (may bool, refusal *wire.Raft) {
	if m.Term <= c.votedUpTo {
		kind := uint8(raftpb.MsgPreVoteResp)
		return false, &wire.Raft{Group: m.Group, Type: kind, Term: max(term, c.votedUpTo), Reject: true}
	}
	last := group.Position{Term: m.LogTerm, Index: m.Index}
	return c.Trusted() || c.stage == catchingUp && last.Compare(c.best) >= 0, nil
}

// Tick lets each node be asked again, if it is time.
func (c *Check) Tick(now clock.Instant) {
	if now.Sub(c.askedAt) > AskEvery {
		c.asked, c.askedAt = nil, now
	}
}

// Ask reports whether a node should be sent a query now. Reports go on mattering until there is a leader to catch up
// from, since the best log may turn out to be lost.
func (c *Check) Ask(id plan.NodeID, hasLeader bool) bool {
	if c.Trusted() || c.stage == catchingUp && hasLeader || c.asked.Has(id) {
		return false
	}
	c.asked = c.asked.With(id)
	return true
}

// Record takes in a node's report, unless it answers an earlier boot of this node.
func (c *Check) Record(node *env.Node, from plan.NodeID, m *wire.LogReport) {
	if !c.Trusted() && m.Nonce == node.Peers.Boot().Nonce {
		c.reports = slices.DeleteFunc(c.reports, func(old report) bool { return old.from == from })
		c.reports = append(c.reports, report{from, m})
	}
}

// Known is what a replica knows of its group from its own disk. It has no plan if the node has no replica.
type Known struct {
	Group                  plan.GroupID
	Epoch                  plan.Epoch // of the last committed plan,
	Voters, Outgoing, Gone plan.Nodes // which has these
	Away                   plan.Notes // and these notes,
	Returning              plan.Nodes // but for those that the newest plan in the replica's own log drops
}

// Latest returns what is known, with the voters of a later plan if one has been reported.
func (c *Check) Latest(k Known) Known {
	if c.latest.Epoch > k.Epoch {
		k = c.latest
	}
	for _, r := range c.reports {
		if r.Epoch > k.Epoch {
			k.Epoch, k.Voters, k.Outgoing, k.Gone = r.Epoch, r.Voters, r.Outgoing, r.Gone
			k.Away, k.Returning = r.Away, nil
		}
	}
	return k
}

// Voters returns the incoming and outgoing voters of the latest committed plan that the replica has heard of.
func (c *Check) Voters(k Known) plan.Nodes {
	k = c.Latest(k)
	return plan.NewNodes(slices.Concat(k.Voters, k.Outgoing)...)
}

// Witnesses returns the nodes that the check asks: the Voters, and those that may have become voters unknown to them.
func (c *Check) Witnesses(k Known) plan.Nodes {
	return plan.NewNodes(slices.Concat(c.Voters(k), c.incomingVoters(k))...)
}

// incomingVoters returns the voters of a plan that is in the best log of the Voters, and is not known to be committed.
// One that has been elected by that plan knows it to be committed, and so becomes one of the Voters by its report.
func (c *Check) incomingVoters(k Known) (incoming plan.Nodes) {
	var best group.Position
	voters := c.Voters(k)
	for _, r := range c.reports {
		switch order := r.Last.Compare(best); {
		case !voters.Has(r.from):
		case order > 0, order == 0 && len(incoming) == 0: // of two with one log, one may be of a release that names none
			best, incoming = r.Last, r.Incoming
		}
	}
	return incoming
}

// Weigh concludes what it can from the reports. The first time that they are enough, it returns the highest term in
// which the replica can have taken part, which the replica must enter before it acknowledges anything.
func (c *Check) Weigh(node *env.Node, k Known) (term uint64, rejoined bool) {
	if c.Trusted() || c.Asking() && k.Group == plan.SystemGroup && !c.announced(node, c.Latest(k)) {
		return 0, false
	}
	best, term, enough := c.summarize(node, c.Latest(k))
	if !enough && !c.spareSilent(node, c.Latest(k), term) {
		return 0, false
	}
	c.best = best
	if c.stage != asking {
		return 0, false
	}
	invariant.Check(c.votedUpTo == 0, "a rollback check stops asking only once")
	c.stage, c.votedUpTo = catchingUp, term
	return term, true
}

// announced reports whether the voters have heard enough of this boot's lineage, and drops the reports that were asked for
// before. Their senders might since have rebooted, and learned another lineage by hearsay (package liveness).
func (c *Check) announced(node *env.Node, k Known) bool {
	if !slices.Equal(k.Voters, c.latest.Voters) || !slices.Equal(k.Outgoing, c.latest.Outgoing) {
		if c.votersKnownBy = node.Clock.Now(); len(c.asked)+len(c.reports) > 0 {
			c.votersKnownBy++ // a query may have gone at this very reading of the clock
		}
	}
	c.latest = k
	since, announced := node.Peers.AnnouncedAt(c.votersKnownBy, k.Voters, k.Outgoing, k.Gone)
	c.reports = slices.DeleteFunc(slices.Clone(c.reports), func(r report) bool {
		early := r.Asked < since || !announced && node.Peers.Health(r.from) == liveness.Down
		if early {
			c.asked = c.asked.Without(r.from)
		}
		return early
	})
	return announced
}

// summarize returns the best log and the highest term reported, and whether enough voters have reported. Only
// voters count: a learner can hold an entry that no voter has, and no candidate could then be elected.
func (c *Check) summarize(node *env.Node, k Known) (best group.Position, term uint64, enough bool) {
	var ledTerm uint64
	var trusted plan.Nodes
	voters, excused := c.Voters(k), c.excused(node, k)
	for _, r := range c.reports {
		if excused.Has(r.from) || !voters.Has(r.from) && (!r.Leads || diskless(node, r.from)) {
			continue
		}
		term = max(term, r.Term)
		if r.Last.Compare(best) > 0 {
			best = r.Last
		}
		if r.Leads {
			ledTerm = max(ledTerm, r.Term)
		}
		if r.Trusted {
			trusted = trusted.With(r.from)
		}
	}
	meetsEveryMajority := func(set plan.Nodes) bool { return plan.MajorityOf(set).Blocking().Met(trusted.Has) }
	vouched := ledTerm == term && term > 0 && meetsEveryMajority(k.Voters) && meetsEveryMajority(k.Outgoing)
	return best, term, len(voters) > 0 && (vouched || len(c.Unheard(node, k)) == 0)
}

// Query returns what to send to a node that is asked.
func (c Check) Query(node *env.Node, id plan.GroupID) *wire.LogQuery {
	query := &wire.LogQuery{
		Group: id, Nonce: node.Peers.Boot().Nonce, Term: c.demanded, Lineage: node.Peers.Lineage(node.Self), Warm: c.Warm(),
	}
	if id == plan.SystemGroup {
		query.Sent = node.Clock.Now()
	}
	return query
}

// spareSilent reports whether the check can do without the voters that are silent. The first time that they are few
// enough, it demands a term above the highest that has been reported.
func (c *Check) spareSilent(node *env.Node, k Known, highest uint64) bool {
	reportedFrom := func(term uint64) bool {
		return c.fewSilent(node, k.Voters, term) && c.fewSilent(node, k.Outgoing, term)
	}
	if !c.Voters(k).Has(node.Self) || !reportedFrom(0) {
		return false
	}
	if c.demandedIn != k.Epoch {
		c.demanded, c.demandedIn, c.asked = highest+1, k.Epoch, nil
	}
	return reportedFrom(c.demanded)
}

// fewSilent reports whether the voters that have not reported from a term or later are all down, and within the slack.
func (c *Check) fewSilent(node *env.Node, voters plan.Nodes, term uint64) bool {
	silent := slices.DeleteFunc(slices.Clone(voters), func(id plan.NodeID) bool {
		spoke := func(r report) bool { return r.from == id && r.Term >= term }
		return id == node.Self || !diskless(node, id) && slices.ContainsFunc(c.reports, spoke)
	})
	running := func(id plan.NodeID) bool { return node.Peers.Health(id) != liveness.Down }
	return !slices.ContainsFunc(silent, running) && len(silent) <= plan.Slack(voters, node.Peers.Membership().SiteOf)
}

// Unheard returns the witnesses that have not reported, and are not excused.
func (c *Check) Unheard(node *env.Node, k Known) plan.Nodes {
	excused := c.excused(node, k)
	return slices.DeleteFunc(c.Witnesses(k), func(id plan.NodeID) bool {
		reported := slices.ContainsFunc(c.reports, func(r report) bool { return r.from == id })
		return reported || id == node.Self || excused.Has(id)
	})
}

// excused returns the witnesses whose word the check does without.
func (c *Check) excused(node *env.Node, k Known) plan.Nodes {
	k = c.Latest(k)
	away := c.away(node, k)
	witnessed := func(voters plan.Nodes) bool { // every majority of them has one that can report
		doubtful := slices.DeleteFunc(slices.Clone(voters), func(id plan.NodeID) bool {
			return k.Gone.Has(id) || id != node.Self && !diskless(node, id) && !away.Has(id)
		})
		return len(doubtful) < plan.MajorityOf(voters).Size()
	}
	spare := witnessed(k.Voters) && witnessed(k.Outgoing) && witnessed(c.incomingVoters(k))
	return slices.DeleteFunc(c.Witnesses(k), func(id plan.NodeID) bool {
		if away.Has(id) {
			return false
		}
		return !k.Gone.Has(id) && !node.Peers.DiskLost(id) && !(spare && node.Peers.DiskMissing(id))
	})
}

func diskless(node *env.Node, id plan.NodeID) bool {
	return node.Peers.DiskLost(id) || node.Peers.DiskMissing(id)
}

// Advance follows the replica's log, and then its applied state, up to the best log reported.
func (c *Check) Advance(last, applied group.Position) {
	if c.stage == catchingUp && last.Compare(c.best) >= 0 {
		*c = Check{stage: applying, best: c.best, votedUpTo: c.votedUpTo, counted: c.counted, notesAtBoot: c.notesAtBoot}
	}
	if c.stage == applying && applied.Passed(c.best) {
		*c = Check{votedUpTo: c.votedUpTo, resumed: c.resumed}
	}
}

// Awaited returns the nodes that a replica which is not trusted is waiting for: those that have not reported, or
// else those whose logs it has yet to catch up with.
func (c *Check) Awaited(node *env.Node, k Known) (nodes plan.Nodes) {
	if c.stage == asking {
		return c.Unheard(node, k)
	}
	for _, r := range c.reports {
		if r.Last == c.best {
			nodes = nodes.With(r.from)
		}
	}
	return nodes
}
