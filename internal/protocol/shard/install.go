package shard

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/reconfig"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/rollback"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/snapshot"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/upkeep"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// An installer takes in snapshots. Package snapshot moves the bytes, and package reconfig says what may be replaced.
type installer struct {
	shard    *Shard
	receiver snapshot.Receiver
	underWay map[*snapshot.Incoming]installation
}

// A node that is late to apply a split is offered snapshots of the new group meanwhile, since it has no replica. The
// split gives it all that data. So it declines them for this long afterwards, by when the leader has heard, and sends
// its log. It does not wait if that is known not to reach, unless the link is thin.
const staleOffersLast = time.Second

// A deposed leader's snapshot is acknowledged only to that leader, so its successor goes on offering one. If its log
// will do, or that would throw away the history, it is declined for this long, by when the successor has heard.
const newHistoryKept = 5 * time.Second

// An installation is what the shard remembers of a snapshot while the store takes it.
type installation struct {
	*reconfig.Installation
	check    rollback.Check // that of the replica which it replaces, if any
	rebuilds bool           // it replaces a diverged replica
}

// installing reports whether the store is taking a snapshot of a group, whose replica will then be opened.
func (in *installer) installing(id plan.GroupID) bool {
	for s := range in.underWay {
		if s.State.ID == id {
			return true
		}
	}
	return false
}

// receiveOffer gives the receiver the facts on which it accepts or refuses a snapshot.
func (in *installer) receiveOffer(from plan.NodeID, offer *wire.Offer) {
	sh := in.shard
	s := in.receiver.Offer(from, offer)
	if s == nil {
		return
	}
	id, space := s.State.ID, sh.view.Disk.Space()
	terms := snapshot.Terms{Wanted: in.wants(s), Demand: sh.dispatcher.redirects.Demand(id)}
	if !terms.Wanted && !offer.Background {
		in.clearWay(s)
	}
	var replaces int64
	if rep := sh.replicas.Get(id); rep != nil {
		logWillDo := offer.LogFrom != 0 && offer.LogFrom <= rep.state().Applied.Index+1 && s.Leader != 0
		justSplit := rep.splitAt != 0 && sh.view.Clock.Since(rep.splitAt) < staleOffersLast
		unheard := s.Term > rep.state().Applied.Term && sh.view.Clock.Now() < rep.keptUntil
		needless := unheard && logWillDo && rep.inService() && rep.state().Whole()
		if needless || justSplit && (offer.Thin || logWillDo) {
			if terms.Wanted && logWillDo {
				rep.replica.Acknowledge(s.Leader, s.Term, rep.state().Applied)
				rep.drain()
			}
			terms.Wanted = false
		}
		if unheard && rep.state().Whole() && !s.State.Whole() {
			terms.Wanted = false
		}
		replaces = rep.size.Usage().TotalBytes
	}
	essential := sh.replicas.Has(id) || id == plan.SystemGroup || in.awaitsRemnant(s.State)
	terms.Room = upkeep.SnapshotRoom(space, sh.view.Disk.Room(), essential, replaces)
	if s.State.Plan.Votes(sh.view.Self) && len(sh.replicas.RemnantsIn(s.State.Span)) == 0 {
		terms.Room = max(terms.Room, upkeep.LeastVoterRoom(space))
	}
	if in.receiver.Answer(s, terms) {
		sh.output.DeclinedSnapshot = true
	}
}

// awaitsRemnant reports whether a snapshot replaces some of a remnant that cannot make room for it, since the group has no
// majority without this node.
func (in *installer) awaitsRemnant(s *group.State) bool {
	view := &in.shard.view
	works := func(id plan.NodeID) bool { return id != view.Self && view.Peers.Health(id) != liveness.Down }
	return len(in.shard.replicas.RemnantsIn(s.Span)) > 0 && !s.Plan.Quorate(works)
}

// clearWay hurries the replicas of other groups that have a snapshot's keys. One that has yet to apply a split may be in
// the background, and its leader cannot know that anybody waits for it.
func (in *installer) clearWay(s *snapshot.Incoming) {
	for _, old := range in.shard.replicas.Overlapping(s.State.Span) {
		if old.state().ID != s.State.ID {
			old.replica.InTheWay()
			old.drain()
		}
	}
}

// wants reports whether a snapshot could be installed as things stand. If not, it does what may help.
func (in *installer) wants(s *snapshot.Incoming) bool {
	sh := in.shard
	sh.host.Learn(s.State.Descriptor()) // a replica in its way may be waiting to hear of just these keys
	rep := sh.replicas.Get(s.State.ID)
	if rep != nil && sh.checker.AwaitsEvidence(rep.replica) {
		return false
	}
	if rep != nil && rep.replica.Leadership() != nil && s.Term <= rep.replica.Term() {
		return false // it has been elected since, so its log has the entry
	}
	refusal := sh.replicas.MayInstall(s.State)
	if refusal == nil {
		return true
	}
	if refusal.Acknowledge.Index != 0 {
		rep.replica.Acknowledge(s.Leader, s.Term, refusal.Acknowledge)
		rep.drain()
	}
	sh.remedy(refusal)
	return false
}

// tick moves transfers along, and ends those whose replicas have got past them some other way. With its history, the rest
// of such a snapshot could fill a thin link for minutes.
func (in *installer) tick() {
	in.receiver.Cancel(func(s *group.State) bool {
		rep := in.shard.replicas.Get(s.ID)
		return rep != nil && rep.inService() && rep.state().Applied.Compare(s.Applied) > 0
	})
	in.receiver.Tick()
}

// advance opens the replicas of the snapshots that the store has taken, and gives it those that have arrived.
func (in *installer) advance() {
	for _, s := range in.receiver.Stored() {
		in.open(s)
		in.receiver.End(s)
	}
	for _, s := range in.receiver.Arrived() {
		if in.wants(s) {
			in.install(s)
		} else {
			in.receiver.End(s)
		}
	}
}

// install takes the replicas that a snapshot replaces out of service and has it stored, unless that must wait.
func (in *installer) install(s *snapshot.Incoming) {
	sh := in.shard
	planned, displaced := sh.replicas.Prepare(s.State)
	if sh.busy(planned.Keys()) {
		return
	}
	i := installation{Installation: planned}
	if own := sh.replicas.Get(s.State.ID); own != nil {
		i.check = own.replica.RollbackCheck()
	} else if sh.newID && !s.State.Plan.Votes(sh.view.Self) {
		i.check = sh.boot.NewCheck()
	} else { // even as a learner: it may be from before a promotion
		i.check = sh.checkFor(s.State.Span.Start)
	}
	sh.save(mvcc.Change{}, displaced...)
	for _, rep := range displaced {
		rep.remove()
		rep.lack(s.State.Span)
		i.rebuilds = i.rebuilds || rep.state().Diverged
	}
	for _, rep := range displaced {
		rep.closeHandler()
	}
	sh.replicas.Begin(planned)
	in.underWay[s] = i
	in.receiver.Install(s, planned.Change)
}

// open starts the replica of a snapshot that is durable, and tells the leader how far that has got.
func (in *installer) open(s *snapshot.Incoming) {
	sh := in.shard
	i, id, applied := in.underWay[s], s.State.ID, s.State.Applied
	invariant.Check(i.Installation != nil, "the store has taken a snapshot that was never installed")
	delete(in.underWay, s)
	sh.replicas.Finish(i.Installation)
	for _, forgotten := range i.Forgotten() {
		sh.logs.Close(forgotten, s.State.Plan.Epoch)
	}
	sh.early.Take(id) // they were answered, and their answers are out of date
	rep, err := sh.open(s.State, 0, i.check)
	if err != nil {
		sh.host.Fail(err)
		return
	}
	rep.size.Installed(s.Bytes)
	rep.keptUntil = sh.view.Clock.Now().Add(newHistoryKept)
	rep.replica.Acknowledge(s.Leader, s.Term, applied)
	rep.drain()
	sh.output.Report(event.Event{Kind: event.SnapshotInstalled, Group: id, Peer: s.From, Details: []any{"bytes", s.Bytes}})
	if i.rebuilds {
		sh.output.Report(event.Event{Kind: event.Rebuilt, Group: id, Peer: s.From})
	}
}
