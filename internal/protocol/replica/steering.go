package replica

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
)

const (
	// maxPendingSplits bounds the splits that wait at a leader. More are refused.
	maxPendingSplits = 64

	// steerEvery is how often a group that is merely being written to looks for a step to take.
	steerEvery = 4*Soon - Soon/2
	// A node that is down may only have a hiccup for this long. Then it stops being a reader even of an idle group, and is
	// noted as away if it votes.
	hiccupLasts = 2 * time.Second
)

// Steering changes a group's plan, span and leader. Only a leader does that, and it takes one step at a time: each is
// checked against the applied state, so the next waits until that one has been applied. Any other replica refuses.
//
// Changes that have been asked for and not yet logged end with the term. A goal that is in the log outlasts it, and
// any leader carries on towards it. plan.Next chooses those steps.
type Steering struct {
	*history
	around Surroundings
	rand   *rand.Rand
	steeringTerm
}

// steeringTerm is the part of Steering that ends with a leadership.
type steeringTerm struct {
	lead *Leadership // nil unless this replica leads

	goal     *plan.Layout // asked for, and not yet logged
	isSwitch bool
	splits   []string // likewise, in rising order

	due       bool // there may be a step to take
	held      bool // when it last looked, plan.Need.Permits forbade the next step
	putOff    bool // it found only readers to change, and had no turn, or its membership was stale
	steeredAt clock.Instant
	durableAt clock.Instant // when it first found that a provisional plan could be confirmed
	pauses    pauses
}

// SetGoal has a leader take the group to a layout. It reports whether the change was accepted.
func (s *Steering) SetGoal(goal plan.Layout) bool {
	if !s.lead.accepting() || !goal.Valid() || s.state.Frozen() {
		return false
	}
	s.goal, s.due, s.out.Wake = &goal, true, true
	return true
}

// Switch is SetGoal for a layout that changes the protocol, or the sites that lead or read. It differs only in being
// counted and reported as a switch. Neither logs anything: step does that, at the next Flush.
func (s *Steering) Switch(goal plan.Layout) {
	if s.SetGoal(goal) {
		s.isSwitch = true
	}
}

// Goal returns the layout that the group is heading for, logged or not.
func (s *Steering) Goal() plan.Layout {
	if s.goal != nil {
		return *s.goal
	}
	return s.Newest().Goal
}

// SetBackground has a leader feed some replicas with only the bandwidth that other traffic leaves, for the
// rest of its term. None of them reads meanwhile. It affects only speed.
func (s *Steering) SetBackground(nodes plan.Nodes) {
	if s.lead != nil && s.lead.flow.SetBackground(nodes) {
		s.due, s.out.Wake = true, true
		s.lead.closer.review(nodes)
	}
}

// Switching reports whether a leader has yet to carry out all that has been asked of it.
func (s *Steering) Switching() bool { return s.busy() || !s.state.Plan.Reached(s.node.Self) }

// InForce reports whether a leader has carried that out, but for readers that are impaired or in the background.
func (s *Steering) InForce() bool {
	if s.busy() {
		return false
	}
	p := *s.state.Plan
	p.Goal.Readers = slices.DeleteFunc(slices.Clone(p.Goal.Readers), func(id plan.NodeID) bool {
		_, reads := p.Reader(id)
		return !reads && (s.node.Peers.Health(id).Impaired() || s.lead.flow.Background().Has(id))
	})
	return p.Reached(s.node.Self)
}

// busy reports whether a change is pending or in flight. It is true of a replica that does not lead.
func (s *Steering) busy() bool {
	return !s.canReshape() || s.goal != nil || len(s.splits) > 0 || s.state.Frozen()
}

// canReshape reports whether this replica leads, and the applied plan and span are the last in the log, for good.
func (s *Steering) canReshape() bool {
	return s.lead.accepting() && s.lead.established() && len(s.tail.reshapes) == 0
}

// reshape proposes a change of plan or span.
func (s *Steering) reshape(command group.Command) {
	_, declines := command.(*group.Decline)
	invariant.Check(declines || s.canReshape(), "a change of plan or span is proposed only when none is in flight")
	if replan, ok := command.(*group.Replan); ok {
		if need := s.need(); !need.Permits(s.state.Plan, replan.Plan, s.standing) {
			invariant.Failf("group %d, which needs %+v, may not go from %+v to %+v",
				s.state.ID, need, *s.state.Plan, *replan.Plan)
		}
	}
	s.out.Reshapes = append(s.out.Reshapes, command)
	s.lead.Propose(command)
}

// need returns what the policies ask of the voters. They may forbid a site a second voter, so that the group can lose
// that site. A provisional plan that has no other site to turn to is excused from that, or it would stay on one disk.
func (s *Steering) need() plan.Need {
	need := s.node.Need(s.state.Span)
	if p := s.state.Plan; p.Provisional && need.Sites > 1 {
		if _, sites := s.node.Peers.Membership().Attainable(s.state.Span, p.Expected); len(sites) == 1 {
			need.Sites = 1
		}
	}
	return need
}

// tick returns when a leader wants its next tick. busy says that its leadership has something under way.
func (s *Steering) tick(busy bool) time.Duration {
	p := s.state.Plan
	reached := p.Reached(s.node.Self)
	if !busy || !reached || s.node.Clock.Since(s.steeredAt) >= steerEvery {
		s.due, s.steeredAt = true, s.node.Clock.Now()
	}
	switch {
	case busy:
		return Soon
	case !reached || p.Provisional || len(p.Away) > 0, liveness.AnyDown(s.node.Peers, p.Replicas):
		return Seldom
	case !s.lead.closer.pace.idle:
		return idleAfter / 8
	}
	return 0
}

// step takes the next step towards the goal, or failing that makes the next split. A new goal is logged with its first
// step, or by itself if no step can be taken yet.
func (s *Steering) step() {
	if s.lead == nil || !s.due || s.transferUrgently() || !s.canReshape() || s.state.Frozen() {
		return
	}
	s.due, s.putOff = false, false
	s.lead.flow.Prune()
	s.lead.readers.prune()
	p := s.state.Plan
	if s.goal != nil && !s.goal.Equal(p.Goal) {
		p = p.Aim(*s.goal, s.isSwitch)
	}
	s.goal, s.isSwitch = nil, false
	// A leader that is to escape a full link logs only the goal. Any step would wait in that link's queue.
	var next plan.Step
	if p == s.state.Plan || plan.Escape(p, s.node.Self, s.condition) == 0 {
		next = plan.Next(p, s.node.Self, s.need(), s.conditions())
	}
	if next.Plan != nil && s.dropsDisputant(next.Plan) {
		next = plan.Step{Held: true}
	}
	if next.Plan != nil && s.node.Peers.MembershipIsStale() && slices.ContainsFunc(next.Plan.Replicas, s.inNewSite) {
		next, s.putOff, s.out.Wake = plan.Step{}, true, true // the policy that it lacks may bar that site
	}
	if s.held = next.Held; s.held && !s.onlyTidies(p) {
		s.await(s.awaited(plan.VoterChange).Nodes)
	}
	if p == s.state.Plan {
		next = s.withNotes(p, next)
	}
	switch {
	case p.Provisional && s.mayConfirm():
		confirmed := *p
		confirmed.Epoch, confirmed.Provisional, confirmed.Expected = p.Epoch+1, false, nil
		s.reshape(&group.Replan{Plan: &confirmed})
		s.due = true
	case next.Plan != nil && p == s.state.Plan && len(s.splits) == 0 && sameMembers(p, next.Plan) && !s.around.HasTurn():
		s.putOff, s.out.Wake = true, true // for the next tick
	case next.Plan != nil:
		s.reshape(&group.Replan{Plan: next.Plan})
	case p != s.state.Plan:
		p.Epoch++
		s.reshape(&group.Replan{Plan: p})
	case len(p.Outgoing) == 0 && s.split():
	case next.Handover != 0:
		if stranded := s.lead.follower(next.Handover).WouldStrand(); len(stranded) > 0 {
			s.await(stranded)
		} else {
			s.transferTo(next.Handover, "goal")
		}
	}
}

// sameMembers reports whether two plans have the same replicas and voters.
func sameMembers(a, b *plan.Plan) bool {
	return slices.Equal(a.Replicas, b.Replicas) && slices.Equal(a.Voters, b.Voters) && slices.Equal(a.Outgoing, b.Outgoing) &&
		slices.Equal(a.Gone, b.Gone)
}

// await notes that a change cannot go on until some replicas have caught up.
func (s *Steering) await(replicas plan.Nodes) {
	for _, id := range replicas {
		if f := s.lead.follower(id); f != nil {
			f.Await()
		}
	}
}

// dropsDisputant reports whether a plan would drop a replica that may be the only sound one, and is not lost already.
func (s *Steering) dropsDisputant(next *plan.Plan) bool {
	return s.state.InDispute(s.node.Self) && slices.ContainsFunc(s.state.Comparison.Disputed, func(id plan.NodeID) bool {
		return s.state.Plan.Replicas.Has(id) && !next.Replicas.Has(id) && !s.node.Peers.Membership().Removed(id)
	})
}

// transferUrgently sees to the leader transfers that cannot wait for the steps before them, and reports whether one is
// under way. Those steps would be as slow as the leader is: its node is degraded, or it is behind a full link and has
// logged a goal that names another leader. It does not wait even for that entry to commit.
func (s *Steering) transferUrgently() bool {
	l, self, p, applied := s.lead, s.node.Self, s.Newest(), s.state.Plan
	if t := &l.transfer; t.draining() {
		l.transferTo(t.target, t.reason)
		return true
	}
	if !l.accepting() {
		return true
	}
	if s.node.Peers.Health(self) == liveness.Degraded {
		// This node may be in a minority only because the target is swamped.
		if target := plan.TransferTarget(p, self, s.condition); s.node.Peers.KeepsUp(target) && s.transferTo(target, "degraded") {
			return true
		}
	}
	sameVoters := slices.Equal(p.Voters, applied.Voters) && slices.Equal(p.Outgoing, applied.Outgoing)
	settled := l.established() && s.goal == nil && !s.state.Frozen() && sameVoters
	return settled && s.transferTo(plan.Escape(p, self, s.condition), fullLink)
}

// transferTo begins a leader transfer, unless target is zero or this is a bad moment. It reports whether it did.
func (s *Steering) transferTo(target plan.NodeID, reason string) bool {
	if target == 0 || !s.pauses.mayTransfer(s.node, s.around, s.lead.transfer.stepAt) {
		return false
	}
	s.lead.transferTo(target, reason)
	s.due = true // to carry on with it
	return true
}

// conditions returns condition, worked out only once for each node. It is good until the replica or its node changes.
func (s *Steering) conditions() func(plan.NodeID) plan.Condition {
	nodes, known := make([]plan.NodeID, 0, 8), make([]plan.Condition, 0, 8)
	return func(id plan.NodeID) plan.Condition {
		i := slices.Index(nodes, id)
		if i < 0 {
			i, nodes, known = len(nodes), append(nodes, id), append(known, s.condition(id))
		}
		return known[i]
	}
}

// condition is what plan.Next is told of a node. The node is then watched, so that a change of its health wakes this
// replica.
func (s *Steering) condition(id plan.NodeID) plan.Condition {
	s.out.Watch(id)
	l, peers, p := s.lead, s.node.Peers, s.state.Plan
	c := s.standing(id)
	c.Quarantined, c.Thin = peers.Health(id).Impaired(), s.node.Links.ThinUplink(id)
	c.Stays = l.flow.ShortOfHistory() && !c.Removed
	if !c.Quarantined && !l.readers.backedOff(id) {
		c.Session = s.node.Leases.Session(id)
	}
	if f := l.follower(id); f != nil && f.Direct() {
		c.Queueing = f.Queueing()
	}
	if reader, reads := p.Reader(id); reads {
		c.Dropped = l.readers.Excused(reader, p) || peers.DownFor(id) > hiccupLasts
	}
	if f := l.follower(id); f != nil && f.Rebuilding() {
		c.Session, c.Dropped = 0, true
	}
	c.Quarantined = c.Quarantined || l.unfitToLead(id) // it may still read
	return c
}

// standing is the part of a node's condition by which a change of plan is judged. A node that is in the plan counts as
// barred only while that is provisional.
func (s *Steering) standing(id plan.NodeID) plan.Condition {
	c, p := s.lead.memberCondition(id), s.state.Plan
	c.Barred = (!p.Replicas.Has(id) || p.Provisional) && s.barred(c.Site)
	return c
}

// barred reports whether the group may add no replica in a site. A goal can name such a site: it may be that of the
// first key's policy while a split is pending, or be inherited from before one. A site that still votes has the keys
// already, and its voter must be replaced if it fails before the group can leave.
func (s *Steering) barred(site plan.Site) bool {
	return !s.votesIn(site) && !s.node.Peers.Membership().Policies.Permits(s.state.Span, site)
}

func (s *Steering) votesIn(site plan.Site) bool {
	known := s.node.Peers.Membership()
	return slices.ContainsFunc(s.state.Plan.Voters, func(id plan.NodeID) bool { return known.SiteOf(id) == site })
}

// inNewSite reports whether a node is one that some policy could bar.
func (s *Steering) inNewSite(id plan.NodeID) bool {
	return !s.state.Plan.Replicas.Has(id) && !s.votesIn(s.node.Peers.Membership().SiteOf(id))
}
