package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// firstLeadersTerm is the first term of every group. No replica but the first leader that a split names is ever
	// below it, so no other can campaign for it, and that one may count their votes without asking.
	firstLeadersTerm = 2

	// politeAttempts is how often a voter stands aside for a better candidate, which after all may
	// be unable to win.
	politeAttempts = 3

	// hearsay stands in for the leader, as far as Raft knows, when there is none to name.
	hearsay = plan.NodeID(math.MaxUint32)

	// askAfter is how long a follower waits to hear that its tail is stable before it asks.
	askAfter = 400 * time.Millisecond
	// inUseFor is how long after an entry a group is worth the haste of an early pre-vote.
	inUseFor = 2 * time.Second
	// campaignBackoff is time enough for an election.
	campaignBackoff = 500 * time.Millisecond
	// transferLasts bounds a leader transfer, during which the group takes no writes.
	transferLasts = 700 * time.Millisecond
)

// election is what a replica knows of who leads.
//
// When a leader's node is suspected, all voters campaign at once, and each stands aside when it
// hears from a better one. That wastes no time on staggered timeouts, and seldom splits the vote.
// A pre-vote disturbs nobody, so in a group that is in use it is timed to end as the suspicion begins.
type election struct {
	leader plan.NodeID
	nonce  uint32 // the leader's boot; another boot of that node does not lead

	transferred bool          // the term began while the last leader was still followed, as it does in a leader transfer
	termAt      clock.Instant // when this replica entered the term
	campaignAt  clock.Instant // while there is no leader
	solicitedAt clock.Instant // when it last asked for votes
	standing    bool          // for pre-votes or for votes
	campaigning bool          // asking for pre-votes
	yielded     bool          // and has heard from a better candidate
	attempts    int
	splitIn     uint64      // the last term in which it was the better of two candidates
	unsynced    int         // requests for votes that wait for the disk; no other campaign begins meanwhile
	favoured    plan.Nodes  // the candidates that it waits for, having voted for them or stood aside
	doubted     plan.NodeID // the last leader, if it was given up for its silence,
	doubtedIn   uint64      // and the term in which it led

	redirect   plan.Nodes // where a leader last told this replica to send reads, for being far behind
	redirectAt clock.Instant

	transfer   wire.Handover
	wantedUpTo uint64 // the entries that a diverged replica is waiting for this one to apply

	progressAt clock.Instant // when the tail last began, shrank or was asked about
}

// Leader returns the node that requests should go to, or zero if there is none for now.
func (r *Replica) Leader() plan.NodeID {
	if r.lead != nil && r.lead.transferTarget != 0 {
		return r.lead.transferTarget
	}
	return r.election.leader
}

// LikelyLeader is Leader, or during an election the candidate that this replica has voted for. Requests
// sent there arrive with the vote, a round trip before they would if they waited for the result.
func (r *Replica) LikelyLeader() plan.NodeID {
	if leader := r.Leader(); leader != 0 || r.node.Clock.Since(r.election.termAt) > transferLasts {
		return leader
	}
	return r.log.Header().Vote
}

func (r *Replica) noteLeader(leader plan.NodeID, newTerm bool) {
	e := &r.election
	if leader != 0 && (leader != e.leader || newTerm) {
		e.nonce, e.attempts = r.node.Peers.Nonce(leader), 0
	}
	if newTerm {
		e.termAt, e.transferred = r.node.Clock.Now(), e.leader != 0 && leader == 0
		// Somebody is being elected. A candidate needs one round to win; the others hear of it later.
		timeout := r.votingRound()
		e.favoured = nil
		if vote := r.log.Header().Vote; vote != r.node.Self {
			e.favour(vote)
			timeout += timeout / 2
		}
		e.campaignAt = r.node.Clock.Now().Add(timeout)
	}
	e.leader = leader
}

// electionRound returns time enough to hear from the voters, with some chance mixed in.
func (r *Replica) electionRound() time.Duration {
	if len(r.state.Plan.Replicas) == 1 {
		return 0
	}
	return r.farthestVoter() + 50*time.Millisecond + time.Duration(r.rand.Int64N(int64(100*time.Millisecond)))
}

// votingRound returns how long to wait for the votes of the present term. A transfer target has no rival, so if
// its votes are late the nodes are busy, and starting again would only lose the iterations spent so far.
func (r *Replica) votingRound() time.Duration {
	const iterations = 4 // for a voter to hear the request and sync its vote, and for the target to count it and lead

	round := r.electionRound()
	if r.election.transferred {
		round += iterations * r.node.Peers.Lateness()
	}
	return round
}

func (r *Replica) farthestVoter() time.Duration {
	return slices.Max(r.roundTrips(r.state.Plan.Voters))
}

func (r *Replica) tickFollower() time.Duration {
	e, peers, now := &r.election, r.node.Peers, r.node.Clock.Now()
	if e.leader != 0 && (peers.Suspect(e.leader) || (e.nonce != 0 && peers.Nonce(e.leader) != e.nonce)) {
		r.forgetLeader()
	}
	if e.leader != 0 && r.inUse() && peers.Fading(e.leader, r.preVoteTakes()) {
		r.forgetLeader()
	}
	if e.leader == 0 {
		if r.waitsInVain() {
			e.campaignAt = now
		}
		if now >= e.campaignAt && e.unsynced == 0 {
			r.campaign()
		}
		if e.standing && !e.campaigning {
			r.evictSuspects()
		}
		return Soon
	}
	e.nonce = peers.Nonce(e.leader)
	me, named := r.state.Plan.Reader(r.node.Self)
	released := named && r.node.Leases.Released(r.state.ID, me.Since)
	// A leader with no entry of its own here is unproven: the first leader of a split may never take over.
	applied := r.state.Applied
	behind := len(r.tail.entries) > 0 || r.log.Header().Stable > applied.Index || applied.Term < r.Term()
	if now.Sub(e.progressAt) > askAfter && (behind || released) {
		e.progressAt = now
		r.out.Send(e.leader, wire.Control, r.notice(true))
		if released { // a new leader does not know, and would never add this reader afresh
			r.out.Send(e.leader, wire.Control, &wire.Release{Group: r.state.ID, Since: me.Since, Done: true})
		}
	}
	switch {
	case r.inUse() && peers.Alive(e.leader) && !peers.Fresh(e.leader):
		return Soon
	case behind || released:
		return 4 * Soon
	case !peers.Alive(e.leader):
		return Seldom
	}
	return 0
}

func (e *election) favour(candidate plan.NodeID) {
	if candidate != 0 {
		e.favoured = e.favoured.With(candidate)
	}
}

// waitsInVain reports whether all the candidates that this replica waits for are failing.
func (r *Replica) waitsInVain() bool {
	mayWin := func(id plan.NodeID) bool {
		return !r.node.Peers.Suspect(id) && !r.node.Peers.Fading(id, r.preVoteTakes())
	}
	return len(r.election.favoured) > 0 && !slices.ContainsFunc(r.election.favoured, mayWin)
}

// inUse reports whether this replica votes in a group that has been written to of late.
func (r *Replica) inUse() bool {
	return r.node.Clock.Since(r.election.progressAt) < inUseFor && r.state.Plan.Voters.Has(r.node.Self)
}

// preVoteTakes returns the round trip to the nearest majority that leaves out the leader.
func (r *Replica) preVoteTakes() time.Duration {
	voters := r.state.Plan.Voters
	rtts := r.roundTrips(voters.Without(r.election.leader))
	if len(rtts) < voters.Majority() {
		return 0
	}
	return rtts[voters.Majority()-1]
}

// falseAlarm reports whether the leader whose silence began this campaign has been heard from again,
// and may still lead. Once the term has moved on, the campaign is needed whoever is heard from.
func (r *Replica) falseAlarm() bool {
	e := &r.election
	return e.doubted != 0 && e.doubtedIn == r.Term() && e.attempts <= 1 && r.node.Peers.Fresh(e.doubted)
}

// ignores reports whether a node is a leader that is being replaced. One that can send but not hear would
// end each campaign with its next message. If only this replica has trouble with it, it is soon followed again.
func (r *Replica) ignores(id plan.NodeID) bool {
	e, peers := &r.election, r.node.Peers
	return id == e.doubted && e.leader == 0 && peers.OutOfTouch(id) && peers.DownFor(id) < campaignBackoff
}

// evictSuspects has a candidate begin to end the sessions that would hold up its first entry.
func (r *Replica) evictSuspects() {
	p := r.state.Plan
	for _, reader := range p.Readers {
		if r.node.Peers.Suspect(reader.Node) && r.couldEvict(p.Replicas) {
			r.out.Evict(reader)
		}
	}
}

func (r *Replica) forgetLeader() {
	e := &r.election
	e.doubted = 0
	if r.node.Peers.OutOfTouch(e.leader) {
		e.doubted, e.doubtedIn = e.leader, r.Term()
	}
	_ = r.raft.ForgetLeader()
	r.election.campaignAt = r.node.Clock.Now()
	r.drain()
}

// StepDown ends this replica's term, if it leads. A leader takes nobody's word for what is committed.
func (r *Replica) StepDown() {
	if r.lead != nil {
		r.step(r.node.Self, raftMessage(raftpb.MsgAppResp, r.Term()+1)) // a later term, with no leader
	}
}

// Stand has a voter ask for votes at once, with no pre-vote.
func (r *Replica) Stand() {
	if !r.Trusted() || r.state.Diverged {
		return
	}
	if r.election.standing {
		r.follow(hearsay, r.Term(), 0) // Raft takes that order only as a follower
	}
	r.step(cmp.Or(r.election.leader, hearsay), raftMessage(raftpb.MsgTimeoutNow, r.Term()))
	if r.raft.BasicStatus().Lead == uint64(hearsay) {
		_ = r.raft.ForgetLeader() // it would not stand, and requests must not be sent to a leader that is no node
	}
}

// campaign stands for election, if this replica votes. In any case it asks the others what they know.
// That finds a leader that this replica has missed, and spreads the commit index: a group can be
// leaderless only because the voters have not heard that a change of voters is committed.
func (r *Replica) campaign() {
	e := &r.election
	e.attempts++
	e.yielded, e.favoured = false, nil
	backoff := time.Duration(min(max(e.attempts-8, 0), 8)) * 100 * time.Millisecond
	e.campaignAt = r.node.Clock.Now().Add(r.electionRound() + backoff)
	for _, id := range r.Newest().Replicas {
		if id != r.node.Self && !r.node.Peers.Suspect(id) {
			r.out.Send(id, wire.Control, r.notice(true))
		}
	}
	unfit := r.node.Peers.Slow(r.node.Self) && e.attempts <= politeAttempts
	switch {
	case unfit || !r.Trusted() || r.node.Peers.Leaving(r.node.Self):
	case e.splitIn == r.Term() && e.standing && !e.campaigning:
		r.Stand()
	default:
		_ = r.raft.Campaign()
	}
}

// Orphaned reports whether this replica has long looked for a leader in vain. It may have been removed.
func (r *Replica) Orphaned() bool { return r.election.leader == 0 && r.election.attempts > 2 }

// solicit sends a request for a vote, once the term is durable. Raft would let a candidate win on the
// others' votes alone, and after a crash it could then win the same term again, with another log.
func (r *Replica) solicit(to plan.NodeID, m *wire.Raft) {
	switch {
	case m.Term == firstLeadersTerm:
	case raftpb.MessageType(m.Type) == raftpb.MsgVote:
		r.election.unsynced++
		r.afterSync(unsynced{request: m, to: to})
	default:
		r.out.Send(to, wire.Control, m)
	}
}

func (r *Replica) solicitSynced(to plan.NodeID, m *wire.Raft) {
	e := &r.election
	e.unsynced--
	if e.standing && r.Term() == m.Term {
		e.campaignAt = max(e.campaignAt, r.node.Clock.Now().Add(r.votingRound()))
		e.solicitedAt = r.node.Clock.Now()
		r.out.Send(to, wire.Control, m)
	}
}

// inherit makes this replica the first leader of a new group.
func (r *Replica) inherit() {
	_ = r.raft.Campaign()
	r.afterSync(unsynced{inherited: raftpb.MsgPreVoteResp})
}

func (r *Replica) countInheritedVotes(kind raftpb.MessageType) {
	r.out.Wake = true
	for _, id := range r.state.Plan.Voters {
		if id != r.node.Self {
			r.step(id, raftMessage(kind, firstLeadersTerm))
		}
	}
	r.drain()
	if kind == raftpb.MsgPreVoteResp {
		// The term must be durable before the votes count, or a restart could win it a second time.
		r.afterSync(unsynced{inherited: raftpb.MsgVoteResp})
	}
}

// considerCandidate reports whether a request for a pre-vote should be answered.
func (r *Replica) considerCandidate(from plan.NodeID, m *wire.Raft) bool {
	e := &r.election
	r.drain()
	if r.lead != nil {
		return false // the candidate has also asked who leads
	}
	if r.node.Peers.Suspect(from) && e.attempts < 2*politeAttempts {
		return false // one whose disk is stuck can still win, and would only have to be deposed again
	}
	last := r.log.Last()
	asGood := last.Compare(group.Position{Term: m.LogTerm, Index: m.Index}) >= 0
	if peers := r.node.Peers; peers.Quarantined(from) && !peers.Quarantined(r.node.Self) && asGood && e.attempts < 2 {
		return false // this replica has one go first
	}
	if e.leader != 0 {
		if e.leader != from && r.node.Peers.Fresh(e.leader) && r.node.Peers.Nonce(e.leader) == e.nonce {
			return false
		}
		r.forgetLeader()
	}
	if r.node.Peers.OutOfTouch(from) {
		return true // it may never hear the answers, so this replica does not stand aside
	}
	better := r.outdoneBy(from, m)
	equalLogs := last == group.Position{Term: m.LogTerm, Index: m.Index}
	if m.Term > r.Term() && e.attempts < politeAttempts && (better || (equalLogs && !e.campaigning)) {
		e.attempts++
		e.yielded = true
		e.favour(from)
		e.campaignAt = r.node.Clock.Now().Add(2 * r.electionRound())
	}
	return true
}

// outdoneBy reports whether the sender of a request for a vote is a better candidate than this replica.
func (r *Replica) outdoneBy(from plan.NodeID, m *wire.Raft) bool {
	return cmp.Or(
		group.Position{Term: m.LogTerm, Index: m.Index}.Compare(r.log.Last()),
		cmp.Compare(r.preference(from), r.preference(r.node.Self)),
	) > 0
}

// noteRival has the worse of two candidates in one term sit out the next round. Chance alone would
// not part them, since it is less than the round trip between them. The better one tries again as
// soon as the answers are due, and needs no second pre-vote.
func (r *Replica) noteRival(from plan.NodeID, m *wire.Raft) {
	switch e := &r.election; {
	case !e.standing || m.Term != r.Term():
	case r.outdoneBy(from, m):
		e.favour(from)
		e.campaignAt = r.node.Clock.Now().Add(3 * r.electionRound())
	case !e.campaigning && e.attempts < politeAttempts:
		e.splitIn = m.Term
		e.campaignAt = min(e.campaignAt, e.termAt.Add(r.farthestVoter()+Soon))
	}
}

// preference breaks ties between candidates, differently in each group.
func (r *Replica) preference(id plan.NodeID) uint64 {
	if id == r.state.Plan.Goal.Leader {
		return 1 << 32
	}
	return (uint64(id) ^ uint64(r.state.ID)) * 0x9e3779b97f4a7c15 >> 32
}

// acceptTransfer takes over from a leader that has asked, as soon as Raft is willing. One that
// has waited out a pause or a cut would depose a leader that has moved on, and could not replace it.
func (r *Replica) acceptTransfer() {
	e := &r.election
	if e.transfer.Term != r.Term() || r.node.Clock.Reading() > e.transfer.Until {
		return
	}
	if last := r.log.Last(); last.Term == e.transfer.Term && last.Index >= e.transfer.Last {
		r.Stand()
	}
}

// notice returns what this replica knows to be committed and stable.
func (r *Replica) notice(ask bool) *wire.Notice {
	header := r.log.Header()
	n := &wire.Notice{Group: r.state.ID, Committed: r.log.At(header.Commit), Stable: header.Stable, Ask: ask}
	if r.lead != nil {
		n.Leads, n.Keep = header.Term, r.log.Base().Index
	}
	return n
}

func (r *Replica) receiveNotice(from plan.NodeID, n *wire.Notice) {
	if n.Committed.Term > r.Term() {
		r.StepDown() // Raft heeds no later term from a replica that was added behind this one's back
	}
	if n.Leads != 0 {
		if n.Leads != r.Term() || from != r.election.leader {
			r.follow(from, n.Leads, 0)
		}
		if n.Redirect != nil {
			r.election.redirect, r.election.redirectAt = n.Redirect.Readers.With(from), r.node.Clock.Now()
		}
		r.log.Trim(min(n.Keep, r.state.Applied.Index))
	} else if from == r.election.leader {
		r.forgetLeader()
	}
	r.learn(n.Committed, n.Stable)
	if !n.Ask {
		return
	}
	r.out.Send(from, wire.Control, r.notice(false))
	if f := r.follower(from); f != nil {
		f.missing = false
	}
}

// vouch notes how much of this log a committed entry vouches for. Entries of one term come from one
// leader, so an earlier one of its term is on the same branch.
func (r *Replica) vouch(committed group.Position) {
	if upTo := r.log.At(min(committed.Index, r.log.Last().Index)); upTo.Term == committed.Term {
		r.vouched = max(r.vouched, upTo.Index)
	}
}

// adoptCommit commits as much of the log as has been vouched for.
func (r *Replica) adoptCommit() {
	r.vouch(r.heard)
	commit, upTo := r.log.Header().Commit, r.vouched
	if r.lead != nil || upTo <= commit {
		return
	}
	// Telling Raft ends any campaign, which is worth it only if the voters may have changed, or if a
	// diverged voter can be rebuilt only from a state that has these entries.
	e := &r.election
	newVoters := slices.ContainsFunc(r.tail.reshapes, func(e *Entry) bool { return commit < e.Index && e.Index <= upTo })
	if e.standing && !newVoters && upTo > e.wantedUpTo {
		return
	}
	leader := e.leader
	if e.standing {
		e.campaignAt = r.node.Clock.Now()
	}
	r.follow(cmp.Or(leader, hearsay), r.Term(), upTo)
	if leader == 0 {
		_ = r.raft.ForgetLeader()
	}
	r.drain()
}
