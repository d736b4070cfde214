package replica

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
)

// This file keeps the promise of an away note (plan.Note): the voter completes no majority while the note holds. Rollback
// checks and new leaders rely on that, and do without its word. spec/away.pml checks the rules.
//
// A replica whose log has such a note
//
//   - counts neither that voter's votes nor its acknowledgements, whether it leads or waits for a direct entry;
//   - does not stand for election, if it is that voter; and
//   - closes no revision on that voter's grants (closer.quorums).
//
// The voter still takes entries and answers questions, since nothing is concluded from those that another majority would
// not show too.

// counts reports whether this replica may count a voter towards a majority.
func (h *history) counts(id plan.NodeID) bool {
	if !h.HasNotes() {
		return true
	}
	holds := func(p *plan.Plan) bool {
		note, noted := p.Away.Of(id)
		return noted && (h.state.ID == plan.SystemGroup || note.Stay >= h.node.Peers.Stay(id))
	}
	return !holds(h.Newest()) && !holds(h.committedPlan()) || h.notesAreWaived()
}

// HasNotes reports whether the applied plan or a later one has a note.
func (h *history) HasNotes() bool {
	return len(h.state.Plan.Away) > 0 || len(h.tail.plans) > 0 && len(h.Newest().Away)+len(h.committedPlan().Away) > 0
}

// notesAreWaived reports whether the system group needs the voters that are away for a majority, and an operator has just
// said that it is to go on without the silent ones.
func (h *history) notesAreWaived() bool {
	p := h.committedPlan()
	if h.state.ID != plan.SystemGroup || !slices.ContainsFunc(p.Replicas, h.node.Peers.Waived) {
		return false
	}
	return !p.Quorate(func(id plan.NodeID) bool { return !h.down(id) && !p.Away.Has(id) && !h.Newest().Away.Has(id) })
}

// welcomeBack asks for the stays to be ended of the voters that are away, and have been heard from again. Only a leader
// or a replica that has none needs to count them.
func (c *consensus) welcomeBack() {
	follows := c.lead == nil && c.election.Leader() != 0
	if follows || c.state.ID == plan.SystemGroup || !c.HasNotes() {
		c.awaitsReturn = false
		return
	}
	awaited := slices.DeleteFunc(c.noted(), func(id plan.NodeID) bool { return c.counts(id) || !c.node.Peers.Health(id).Alive() })
	if c.awaitsReturn && len(awaited) == 0 && c.lead == nil {
		c.election.Hurry() // its campaigns so far have had to do without those
	}
	c.awaitsReturn, c.out.Returned = len(awaited) > 0, append(c.out.Returned, awaited...)
}

// withNotes returns a step towards the goal from p, with the change of away notes that is due. That waits for any change of
// voters or replicas, so a note never comes or goes in the plan that gives or takes its node's vote.
func (s *Steering) withNotes(p *plan.Plan, step plan.Step) plan.Step {
	if step.Plan != nil && !sameMembers(p, step.Plan) || !s.mayHaveNotes(p) {
		return step
	}
	choose := plan.NextAway
	if s.state.ID == plan.SystemGroup {
		choose = plan.NextAwayInSystem
	}
	notes := choose(p, s.attendance)
	if slices.Equal(notes, p.Away) {
		return step
	}
	next := *p
	next.Epoch++
	if step.Plan != nil {
		next = *step.Plan
	}
	next.Away = notes
	return plan.Step{Plan: &next}
}

// mayHaveNotes reports whether a plan has notes, or may be due one.
func (s *Steering) mayHaveNotes(p *plan.Plan) bool {
	if len(p.Away) > 0 {
		return true
	}
	if p.Provisional || !slices.ContainsFunc(p.Replicas, s.absent) {
		return false
	}
	// Among three nodes a note would only delay its voter's return. One that reboots waits in the system group in any case.
	members := s.node.Peers.Membership()
	return members.Active(version.RowChecksums) && members.Size() > 3
}

func (s *Steering) absent(id plan.NodeID) bool { return s.node.Peers.DownFor(id) > hiccupLasts }

func (s *Steering) attendance(id plan.NodeID) plan.Attendance {
	peers, c := s.node.Peers, s.lead.memberCondition(id)
	acknowledges := id == s.node.Self || slices.Contains(s.lead.closer.counted, peers.Nonce(id))
	return plan.Attendance{
		Site: c.Site, Stay: peers.Stay(id), Alive: peers.Health(id).Alive(), Absent: s.absent(id),
		Commits: c.Holds() && acknowledges,
	}
}

// noted returns the voters that the committed or the newest plan has a note about, for any stay.
func (h *history) noted() (nodes plan.Nodes) {
	for _, note := range slices.Concat(h.committedPlan().Away, h.Newest().Away) {
		nodes = nodes.With(note.Node)
	}
	return nodes
}

// returning returns the voters whose notes are committed, and are dropped by the newest plan.
func (h *history) returning() (nodes plan.Nodes) {
	for _, note := range h.committedPlan().Away {
		if !h.Newest().Away.Has(note.Node) {
			nodes = append(nodes, note.Node)
		}
	}
	return nodes
}
