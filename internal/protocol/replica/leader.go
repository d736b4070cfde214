package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/election"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/flow"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// A reader that answers heartbeats is asked to stop once it is this much later than its round
	// trip explains, and is evicted if it does not even answer that.
	releaseAfter = 300 * time.Millisecond
	evictAfter   = 400 * time.Millisecond

	// A reader that had to be released is not taken back for this long, and then for ever longer.
	minBackoff, maxBackoff = time.Second, 16 * time.Second

	steerEvery = 4*Soon - Soon/2
)

// leadership is what a replica keeps for one term as leader.
type leadership struct {
	flow       *flow.Leader
	notes      []*followerNotes // only on those of flow's followers that have needed any
	proposals  []*raftpb.Entry  // in the tail, but not yet given to Raft
	gatherTill clock.Instant    // they wait for more until then
	promised   uint64           // the index of an entry that a read is waiting to see stable
	// pace is about the latency of a write. Revisions are stamped that far ahead, so that a write
	// which a reader has not heard of yet will take a revision above the header of that reader's reads.
	pace time.Duration

	reshaped  bool // every replica should hear at once of what has just been applied
	restless  bool // steer may have something to do
	held      bool // when it last looked, the rule forbade its next step
	steeredAt clock.Instant
	pending   pendingChanges

	successor      plan.NodeID // the only follower that is fed, while a leader transfer waits for a full link
	transferTarget plan.NodeID // once it has been asked to campaign
	handoverAt     clock.Instant
	stayUntil      clock.Instant // it hands over before this only to leave

	deferredSince, deferredAt clock.Instant // it has been ready to stop the group from the one to the other
}

// followerNotes is what a leader knows of a follower apart from its progress through the log.
type followerNotes struct {
	id        plan.NodeID
	queriedAt clock.Instant // its rollback check last asked about the log then

	chasedAt     clock.Instant // when it was first asked to stop reading
	released     plan.Epoch    // it has promised that its readers up to this one have stopped
	backoffUntil clock.Instant
	backoff      time.Duration
}

func (l *leadership) notesOn(id plan.NodeID) *followerNotes {
	for _, n := range l.notes {
		if n.id == id {
			return n
		}
	}
	l.notes = append(l.notes, &followerNotes{id: id})
	return l.notes[len(l.notes)-1]
}

func (n *followerNotes) noteReleased(since plan.Epoch, now clock.Instant) {
	if since <= n.released {
		return
	}
	if now.Sub(n.backoffUntil) > 2*maxBackoff {
		n.backoff = 0
	}
	n.backoff = min(max(2*n.backoff, minBackoff), maxBackoff)
	n.released, n.backoffUntil = since, now.Add(n.backoff)
}

func (r *Replica) takeLead() {
	if r.Term() > election.FirstTerm {
		r.out.Report(event.Event{Kind: event.ElectionWon, Group: r.state.ID, Details: []any{"term", r.Term()}})
	}
	r.lead = &leadership{flow: r.sender.Lead(), restless: true}
	if r.election.Attempts() > 0 {
		r.lead.stayUntil = r.node.Clock.Now().Add(stayAfterFailover)
	}
	r.lead.flow.Add(r.state.Plan.Replicas)
	for _, p := range r.tail.plans() {
		r.lead.flow.Add(p.Replicas)
	}
	if r.election.Transferred() {
		// Its first entries may be long on their way, over connections that have been idle. Voters who
		// heard nothing meanwhile would take the election to have failed, and start another.
		for _, f := range r.lead.flow.Followers() {
			r.out.Send(f.ID, wire.Control, r.notice(false))
		}
	}
}

// Leads reports whether this replica leads, and takes proposals.
func (r *Replica) Leads() bool { return r.lead != nil && r.lead.transferTarget == 0 }

// established reports whether this replica leads, and has applied all that earlier leaders committed.
func (r *Replica) established() bool { return r.lead != nil && r.state.Applied.Term == r.Term() }

// Backlog returns how many entries of the log have not been applied, and their size.
func (r *Replica) Backlog() (entries, bytes int) { return len(r.tail.entries), r.tail.bytes }

// Propose appends a command, whose footprint is given, to the log. The replica must lead. The entry
// will be applied unless the term changes.
func (r *Replica) Propose(command group.Command, footprint kv.Footprint) group.Position {
	position, err := r.ProposeFor(0, command, footprint)
	if err != nil {
		invariant.Failf("group %d: the leader's own %T does not decode: %v", r.state.ID, command, err)
	}
	return position
}

// ProposeFor is Propose for a client's command, which another replica may wait for. If that is in another
// site, the entry is made direct. A command that would not decode is refused, since it would stop every
// follower that it reached.
func (r *Replica) ProposeFor(
	waiter plan.NodeID, command group.Command, footprint kv.Footprint,
) (group.Position, error) {
	content := group.Entry{Stamp: r.node.Clock.Stamp(r.lead.pace), Command: command}
	if members := r.node.Peers.Membership(); r.follower(waiter) != nil && members.SiteOf(waiter) != members.SiteOf(r.node.Self) {
		content.Direct = waiter
	}
	entry := r.encode(&content)
	decoded, err := decode(entry)
	if err != nil {
		return group.Position{}, err
	}
	position := group.Position{Term: r.Term(), Index: r.tail.last() + 1}
	if content.Direct != 0 {
		r.follower(waiter).Expedite(position.Index)
	}
	if replan, ok := command.(*group.Replan); ok {
		r.lead.flow.Replan(replan.Plan.Replicas)
	}
	r.lead.proposals = append(r.lead.proposals, entry)
	r.tail.push(&Entry{
		Position: position, Entry: decoded, Footprint: footprint, At: r.node.Clock.Now(), Size: len(entry.Data),
	})
	r.out.Wake = true
	return position, nil
}

// encode returns an entry for Raft. A plan that changes the voters or learners rides in Raft's own kind.
func (r *Replica) encode(content *group.Entry) *raftpb.Entry {
	size := 96
	if request, ok := content.Command.(group.Request); ok {
		size += group.Size(request)
	}
	entry := &raftpb.Entry{Data: codec.Append(make([]byte, 0, size), content)}
	if replan, ok := content.Command.(*group.Replan); ok {
		if change := confChange(r.state.Plan, replan.Plan); change != nil {
			change.Context = entry.Data
			entry.Type = raftpb.EntryConfChangeV2.Enum()
			entry.Data, _ = proto.Marshal(change) // a failure leaves an entry that does not decode
		}
	}
	return entry
}

// Promise returns the position of the leader's next entry, which it will make before it hands over.
func (r *Replica) Promise() group.Position {
	r.lead.promised = r.tail.last() + 1
	return group.Position{Term: r.Term(), Index: r.lead.promised}
}

// Owes reports whether this replica leads, and has promised an entry that it has not made.
func (r *Replica) Owes() bool { return r.lead != nil && r.lead.promised > r.tail.last() }

// Gathering reports whether proposals are being held back, for Flush to send with later ones.
// Nothing is held behind a change of plan, which may take the lead away.
func (r *Replica) Gathering() bool {
	l := r.lead
	return l != nil && len(l.proposals) > 0 && r.node.Clock.Now() < l.gatherTill && len(r.tail.reshapes) == 0
}

// submitProposals gives Raft an iteration's proposals in one message, which costs far less than one each.
func (r *Replica) submitProposals() {
	if r.lead == nil || len(r.lead.proposals) == 0 || r.Gathering() {
		return
	}
	m := &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(r.node.Self)), Entries: r.lead.proposals}
	r.lead.proposals = nil
	// All of a node's groups stop gathering at the same instants, and so share packets and syncs. The
	// wait is to be lost in the distance, so it is kept to a small part of a round trip.
	if gather := min(r.node.Load.Gather(), (r.lead.pace / 4).Truncate(time.Millisecond)); gather > 0 {
		now := r.node.Clock.Now()
		r.lead.gatherTill = now.Add(gather - time.Duration(now)%gather)
	}
	if err := r.raft.Step(m); err != nil {
		panic("replica: Raft dropped a leader's proposals: " + err.Error())
	}
}

// advanceStable applies the rule in the package comment, once an entry of this term is committed. Until
// then the leader before could still get a new entry committed, which would vouch for its stale reads.
func (r *Replica) advanceStable() {
	header := r.log.Header()
	stable, inForce := header.Stable, r.state.Plan
	if stable >= header.Commit || r.log.At(header.Commit).Term != header.Term {
		return
	}
	for index, next := range r.tail.plans() {
		if index > stable {
			if index > r.acknowledgedBy(inForce, header.Commit) {
				break
			}
			stable = index
		}
		inForce = next
	}
	r.setStable(r.rebuildable(max(stable, r.acknowledgedBy(inForce, header.Commit))))
}

// acknowledgedBy returns how far, up to an index, no reader of p is waited for.
func (r *Replica) acknowledgedBy(p *plan.Plan, upTo uint64) uint64 {
	for _, reader := range p.Readers {
		if reader.Node == r.node.Self {
			continue
		}
		if f := r.follower(reader.Node); f.Match() < upTo && !r.excused(reader, p) {
			upTo = f.Match()
		}
	}
	return upTo
}

// excused reports whether a reader of p can never read again. A lease that has merely lapsed is
// not enough, because it can be renewed.
func (r *Replica) excused(reader plan.Reader, p *plan.Plan) bool {
	released := r.node.Leases.Released(r.state.ID, reader.Since)
	if reader.Node != r.node.Self {
		released = r.lead.notesOn(reader.Node).released >= reader.Since
	}
	return released || r.node.Leases.Ended(reader.Node, reader.Session, p.Replicas)
}

// stablePlan returns the plan in force after the last stable entry.
func (r *Replica) stablePlan() *plan.Plan {
	inForce := r.state.Plan
	for index, p := range r.tail.plans() {
		if index <= r.log.Header().Stable {
			inForce = p
		}
	}
	return inForce
}

// chaseReaders gets rid of the readers that hold up writes: by asking if they listen, and by having
// their sessions ended if they do not.
func (r *Replica) chaseReaders() {
	p, now := r.stablePlan(), r.node.Clock.Now()
	for _, reader := range p.Readers {
		f := r.follower(reader.Node)
		if f == nil {
			continue
		}
		excused, notes := r.excused(reader, p), r.lead.notesOn(f.ID)
		release := &wire.Release{Group: r.state.ID, Since: reader.Since}
		if !excused && r.lead.flow.Background().Has(f.ID) {
			r.out.Send(f.ID, wire.Control, release)
		}
		if f.Match() >= r.tail.last() || excused {
			notes.chasedAt = 0
			continue
		}
		rtt := r.node.Peers.RTT(f.ID)
		late := f.Lateness()
		if late <= releaseAfter || r.lead.successor != 0 {
			notes.chasedAt = 0
		} else if f.Match() < r.log.Header().Commit {
			if notes.chasedAt == 0 {
				notes.chasedAt = now
			}
			r.out.Send(f.ID, wire.Control, release)
		}
		unanswered := notes.chasedAt != 0 && now.Sub(notes.chasedAt) > rtt+evictAfter
		if (unanswered || r.node.Peers.Health(f.ID) == liveness.Down) && r.couldEvict(p.Replicas) {
			r.out.Evict(reader)
		}
	}
}

// couldEvict keeps a leader that is itself cut off from blaming everybody else.
func (r *Replica) couldEvict(nodes plan.Nodes) bool {
	fresh := 0
	for _, id := range nodes {
		if r.node.Peers.Contact(id) == liveness.Fresh {
			fresh++
		}
	}
	return fresh >= nodes.Half()
}

func (r *Replica) tickLeader() time.Duration {
	l, p := r.lead, r.state.Plan
	r.expireHandover()
	busy := len(r.tail.entries) > 0 || l.transferTarget != 0 || l.successor != 0
	catchingUp, replicated := l.flow.Tick()
	busy = busy || catchingUp
	r.log.Trim(replicated)
	r.chaseReaders()
	l.pace = r.expectedPace()
	// A group that is merely being written to need not think again at every tick. The last one does.
	if !busy || r.node.Clock.Since(l.steeredAt) >= steerEvery || !p.Reached(r.node.Self) {
		l.restless, l.steeredAt = true, r.node.Clock.Now()
	}
	switch {
	case busy:
		return Soon
	case !p.Reached(r.node.Self) || liveness.AnyDown(r.node.Peers, p.Replicas):
		return Seldom
	}
	return 0
}

// roundTrips returns those to some nodes, the shortest first.
func (r *Replica) roundTrips(nodes plan.Nodes) []time.Duration {
	rtts := make([]time.Duration, 0, 8)
	for _, id := range nodes {
		rtts = append(rtts, r.node.Peers.RTT(id))
	}
	slices.Sort(rtts)
	return rtts
}

func (r *Replica) expectedPace() time.Duration {
	p := r.state.Plan
	pace := r.roundTrips(p.Voters)[p.Voters.Majority()-1]
	for _, reader := range p.Readers {
		pace = max(pace, r.node.Peers.RTT(reader.Node))
	}
	return min(pace, clock.MaxLead)
}
