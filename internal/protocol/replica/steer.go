package replica

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/election"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// MaxSplitKey is the longest key, with its namespace, at which a group may start.
	MaxSplitKey = 257
	maxCuts     = 64

	// A silent reader is left in an idle group's plan for this long, in case it is only a hiccup.
	dropIdleReaderAfter = 2 * time.Second
	// handoverBackoff is the time that a group has to itself after a leader transfer has failed.
	handoverBackoff = 2 * time.Second
	// drainLasts bounds the wait for a full link to carry the transfer target's entries. With election.TransferLasts, it is
	// the longest that a leader transfer holds a write.
	drainLasts = 800 * time.Millisecond
	// Requests that have waited out a failover get this long to finish, before a leader transfer stops them again.
	stayAfterFailover = 1200 * time.Millisecond
	// A leader transfer or a freeze waits this long for a moment at which no request is short of time.
	longestDeferral = 2 * time.Second
)

// pendingChanges are the changes that have been asked of a leader and not yet logged. They end with its term.
type pendingChanges struct {
	goal     *plan.Layout
	isSwitch bool
	cuts     []string // in rising order
}

// SetGoal has a leader take the group to a layout. It reports whether the change was accepted.
func (r *Replica) SetGoal(goal plan.Layout) bool {
	if !r.Leads() || !goal.Valid() || r.state.Frozen() {
		return false
	}
	r.lead.pending.goal, r.lead.restless = &goal, true
	r.out.Wake = true
	return true
}

// Switch is SetGoal for a layout that counts as a switch.
func (r *Replica) Switch(goal plan.Layout) {
	if r.SetGoal(goal) {
		r.lead.pending.isSwitch = true
	}
}

// Goal returns the layout that the group is heading for, logged or not.
func (r *Replica) Goal() plan.Layout {
	if r.lead != nil && r.lead.pending.goal != nil {
		return *r.lead.pending.goal
	}
	return r.Newest().Goal
}

// Split has a leader start a new group at key. It reports whether the change was accepted.
func (r *Replica) Split(key string) bool {
	if !r.Leads() || !r.canCutAt(key) || len(r.lead.pending.cuts) >= maxCuts {
		return false
	}
	w := &r.lead.pending
	if i, found := slices.BinarySearch(w.cuts, key); !found {
		w.cuts = slices.Insert(w.cuts, i, key)
	}
	r.lead.restless = true
	r.out.Wake = true
	return true
}

func (r *Replica) canCutAt(key string) bool {
	span := r.state.Span
	return key > span.Start && span.Contains(key) && keys.Users.Contains(key) && len(key) <= MaxSplitKey
}

// Switching reports whether a leader has yet to carry out all that has been asked of it.
func (r *Replica) Switching() bool { return r.hasOrders() || !r.state.Plan.Reached(r.node.Self) }

// InForce reports whether a leader has carried that out, but for any readers that are quarantined or in the background.
func (r *Replica) InForce() bool {
	p := *r.state.Plan
	absent := func(id plan.NodeID) bool {
		_, reads := p.Reader(id)
		return !reads && (r.node.Peers.Health(id).Impaired() || r.lead != nil && r.lead.flow.Background().Has(id))
	}
	p.Goal.Readers = slices.DeleteFunc(slices.Clone(p.Goal.Readers), absent)
	return !r.hasOrders() && p.Reached(r.node.Self)
}

func (r *Replica) hasOrders() bool {
	return !r.canReshape() || r.lead.pending.goal != nil || len(r.lead.pending.cuts) > 0 || r.state.Frozen()
}

// atRest reports whether a leader has done all that it can towards its goal, and has the goal's replicas.
// A role that the goal gives to a quarantined node may stay unfilled for many seconds.
func (r *Replica) atRest() bool {
	p := r.state.Plan
	return !r.hasOrders() && len(p.Outgoing) == 0 && slices.Equal(p.Replicas, p.Goal.Replicas) &&
		plan.Next(p, r.node.Self, r.node.Need(r.state.Span), r.condition) == plan.Step{}
}

// canReshape reports whether the applied plan and span are the last in the log, for good.
func (r *Replica) canReshape() bool {
	return r.Leads() && r.established() && len(r.tail.reshapes) == 0
}

// Freeze has a leader stop the group, to be merged into its left neighbour. That is declined, and
// the group thawed, unless both have the same replicas. It reports whether the freeze was proposed.
func (r *Replica) Freeze() bool {
	p := r.state.Plan
	lagging := func(id plan.NodeID) bool { return !r.condition(id).CaughtUp || r.node.Peers.Disk(id).StillSlow }
	hasLeft := r.state.Span.Start > keys.Users.Start
	if !r.atRest() || r.node.Peers.Shaken() || !hasLeft || slices.ContainsFunc(p.Replicas, lagging) || r.defersStop() {
		return false
	}
	r.reshape(&group.Freeze{})
	return true
}

// FreezesIn returns the epoch in which the group is frozen, or is about to be, or else zero.
func (r *Replica) FreezesIn() plan.Epoch {
	if r.state.Frozen() {
		return r.state.Plan.Epoch
	}
	if len(r.tail.reshapes) > 0 {
		if _, next := r.tail.reshapes[0].Command.(*group.Freeze); next {
			return r.state.Plan.Epoch + 1
		}
	}
	return 0
}

// Thaw restarts a group whose merge, as frozen in an epoch, has been declined. It reports whether
// that was proposed.
func (r *Replica) Thaw(frozenIn plan.Epoch) bool {
	if !r.canReshape() || !r.state.Frozen() || r.state.Plan.Epoch != frozenIn {
		return false
	}
	r.reshape(&group.Thaw{})
	return true
}

// Stopped reports whether an entry proposed now would find the group frozen.
func (r *Replica) Stopped() bool { return r.state.Frozen() && !reshaping[*group.Thaw](&r.tail) }

// reshaping reports whether a tail has a command of that type.
func reshaping[T group.Command](t *tail) bool {
	return slices.ContainsFunc(t.reshapes, func(e *Entry) bool {
		_, is := e.Command.(T)
		return is
	})
}

// Absorb has a leader merge its frozen right neighbour, or else decline it. It reports whether the
// neighbour has been declined, which is then a lasting fact.
func (r *Replica) Absorb(offer *wire.Absorb) (declined bool) {
	s, right := r.state, offer.Right
	switch {
	case s.Right != right.Group:
	case s.Declined >= right.Epoch:
		return true
	case s.Frozen() || reshaping[*group.Merge](&r.tail) || reshaping[*group.Decline](&r.tail):
	case offer.FrozenAt.Index == 0 || !slices.Equal(s.Plan.Replicas, right.Replicas) || !r.established() ||
		!r.node.Need(right.Span).KeptBy(offer.Voters, s.Plan.Voters, r.standing):
		// The neighbour is stopped until it hears, so this does not wait its turn among the reshapes.
		r.reshape(&group.Decline{Right: right.Group, Epoch: right.Epoch})
	case r.canReshape():
		r.reshape(&group.Merge{Right: right.Group, FrozenAt: offer.FrozenAt})
	}
	return false
}

func (r *Replica) reshape(command group.Command) {
	if replan, ok := command.(*group.Replan); ok {
		r.checkRule(replan.Plan)
	}
	r.out.Reshapes = append(r.out.Reshapes, command)
	r.Propose(command, footprintOf(command))
}

// steer takes the next step towards the goal, or failing that makes the next split.
func (r *Replica) steer() {
	l, p := r.lead, r.state.Plan
	if l.successor != 0 && l.transferTarget == 0 {
		r.handOver(l.successor)
		return
	}
	if r.abdicate() || r.escape() || !r.canReshape() || r.state.Frozen() {
		return
	}
	l.restless = false
	l.flow.Prune()
	l.notes = slices.DeleteFunc(l.notes, func(n *followerNotes) bool { return l.flow.Follower(n.id) == nil })
	if goal := l.pending.goal; goal != nil && !goal.Equal(p.Goal) {
		p = p.Aim(*goal, l.pending.isSwitch)
	}
	l.pending.goal, l.pending.isSwitch = nil, false
	var step plan.Step
	if p == r.state.Plan || plan.Escape(p, r.node.Self, r.condition) == 0 {
		step = plan.Next(p, r.node.Self, r.node.Need(r.state.Span), r.condition)
	}
	l.held = step.Held
	switch {
	case step.Plan != nil:
		r.reshape(&group.Replan{Plan: step.Plan})
	case p != r.state.Plan:
		p.Epoch++
		r.reshape(&group.Replan{Plan: p})
	case len(p.Outgoing) == 0 && r.cut():
	case step.Handover != 0 && r.mayHandOver():
		r.handOver(step.Handover)
	}
}

// abdicate has a leader that is degraded hand over at once, since any other step would wait for it. It
// reports whether it did.
func (r *Replica) abdicate() bool {
	if r.node.Peers.Health(r.node.Self) != liveness.Degraded || !r.Leads() || !r.mayHandOver() {
		return false
	}
	target := plan.TransferTarget(r.Newest(), r.node.Self, r.condition)
	if target != 0 {
		r.handOver(target)
	}
	return target != 0
}

// escape has a leader behind a full link hand over as soon as it has logged a goal that wants it gone, without
// waiting for even that entry to commit. It reports whether it did.
func (r *Replica) escape() bool {
	p, applied := r.Newest(), r.state.Plan
	sameVoters := slices.Equal(p.Voters, applied.Voters) && slices.Equal(p.Outgoing, applied.Outgoing)
	settled := r.Leads() && r.established() && r.lead.pending.goal == nil && !r.state.Frozen()
	if !settled || !sameVoters {
		return false
	}
	target := plan.Escape(p, r.node.Self, r.condition)
	if target == 0 || !r.mayHandOver() {
		return false
	}
	r.handOver(target)
	return true
}

func (r *Replica) mayHandOver() bool {
	l, now := r.lead, r.node.Clock.Now()
	rested := l.handoverAt == 0 || now.Sub(l.handoverAt) > handoverBackoff
	return rested && (now >= l.stayUntil && !r.node.Peers.Shaken() && !r.defersStop() ||
		!r.node.Peers.Health(r.node.Self).Well())
}

// defersStop reports whether a leader that is ready to stop its group of its own accord should wait.
// The slowest requests are those that meet one stop after another. On a saturated node no good moment comes,
// and it is the transfer that will relieve them.
func (r *Replica) defersStop() bool {
	l, now := r.lead, r.node.Clock.Now()
	if now.Sub(l.deferredAt) > Seldom {
		l.deferredSince = now
	}
	l.deferredAt = now
	return now.Sub(l.deferredSince) < longestDeferral && !r.node.Load.Saturated() && r.around.Pressed()
}

// cut makes the last of the pending splits, so that the others stay with this group.
func (r *Replica) cut() bool {
	w := &r.lead.pending
	w.cuts = slices.DeleteFunc(w.cuts, func(key string) bool { return !r.canCutAt(key) })
	if len(w.cuts) == 0 {
		return false
	}
	// IDs are random, so that no split needs anything central. They stay below 2^53 for JSON's sake.
	id := plan.FirstGroup + 1 + plan.GroupID(r.rand.Uint64N(1<<48))
	r.reshape(&group.Split{Key: w.cuts[len(w.cuts)-1], Right: id, FirstLeader: r.node.Self})
	return true
}

// handOver transfers leadership to target, in two steps if its entries are queueing on the way. Then the leader first
// holds back new writes and feeds nobody else, until the transfer message would arrive in time.
func (r *Replica) handOver(target plan.NodeID) {
	l := r.lead
	if !r.follower(target).Queueing() {
		r.startTransfer(target)
	} else if l.restless = true; l.successor == 0 {
		l.successor, l.handoverAt = target, r.node.Clock.Now()
	}
}

// expireHandover ends the wait for a link to empty, and has a leader carry on if the transfer target has not taken
// over in time.
func (r *Replica) expireHandover() {
	l := r.lead
	to, limit := l.successor, drainLasts
	if l.transferTarget != 0 {
		to, limit = l.transferTarget, election.TransferLasts
	}
	if to == 0 || r.node.Clock.Since(l.handoverAt) <= limit && r.node.Peers.Health(to) != liveness.Down {
		return
	}
	transferring, f := l.transferTarget != 0, r.follower(to)
	if !transferring && f != nil && f.Drained() && r.Leads() {
		// The queue is all but empty. The target may still seem late, since lag is known only a round trip after.
		r.startTransfer(to)
		return
	}
	if l.successor, l.transferTarget = 0, 0; transferring {
		r.out.LeaderChanged = true
	}
}

// startTransfer stops taking proposals, and asks target to campaign. The message follows the last
// entry down the same lane, which saves the round trip of waiting for that to be acknowledged.
func (r *Replica) startTransfer(target plan.NodeID) {
	if r.Owes() {
		r.Propose(&group.Advance{}, kv.Footprint{})
	}
	r.flushFollowers()
	r.announce()
	r.lead.transferTarget, r.lead.handoverAt = target, r.node.Clock.Now()
	transfer := &wire.Handover{Group: r.state.ID, Term: r.Term(), Last: r.tail.last()}
	transfer.Until = r.node.Clock.Reading() + clock.Revisions(election.TransferLasts)
	r.out.Send(target, wire.Log, transfer)
	r.out.LeaderChanged = true
}

func (r *Replica) condition(id plan.NodeID) plan.Condition {
	peers, p := r.node.Peers, r.state.Plan
	r.out.Watch(id)
	c := r.standing(id)
	c.Session, c.Quarantined = r.node.Leases.Session(id), peers.Health(id).Impaired()
	f := r.follower(id)
	if c.Quarantined || f != nil && (r.node.Clock.Now() < r.lead.notesOn(id).backoffUntil || r.lead.flow.Background().Has(id)) {
		c.Session = 0
	}
	c.Thin = r.node.Links.ThinUplink(id)
	if f != nil && f.Direct() {
		c.Queueing = f.Queueing()
	}
	if reader, reads := p.Reader(id); reads {
		c.Dropped = r.excused(reader, p) || peers.DownFor(id) > dropIdleReaderAfter
	}
	return c
}

// HandingOver reports whether this replica still leads, but has asked another to take over.
func (r *Replica) HandingOver() bool { return r.lead != nil && r.lead.transferTarget != 0 }
