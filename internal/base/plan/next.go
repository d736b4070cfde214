package plan

import "slices"

// A Condition is what a group's leader knows of one node.
type Condition struct {
	Site     Site
	Alive    bool    // it answers heartbeats, and is not shutting down
	CaughtUp bool    // it is alive, and its copy keeps up with the log
	Resting  bool    // it has been slow or silent of late, so it should not lead
	Session  Session // the session in which it would read; zero if it should not be waited for
	Dropped  bool    // it is a reader of the plan, and writes have stopped waiting for it or should
}

// A Step is the next thing that a leader should do to reach its goal. At most one field is set.
type Step struct {
	Plan     *Plan  // log this
	Handover NodeID // or let this voter lead
}

// Next returns the step that takes p towards its goal, if one can be taken now.
//
// Every plan on the way is as safe and as available as the two ends: only copies that have caught
// up vote or read, voters change through a joint configuration, and a copy is removed only once it
// does neither.
func Next(p *Plan, leader NodeID, condition func(NodeID) Condition) Step {
	next := *p
	next.Epoch++
	next.Readers = nextReaders(p, leader, condition)
	if !slices.Equal(next.Readers, p.Readers) {
		// Readers go first, so that a new leader can read from the moment that it is elected.
		if len(p.Outgoing) == 0 || Heir(p, leader, condition) == 0 {
			changeMembers(&next, leader, condition)
		}
		return Step{Plan: &next}
	}
	if heir := Heir(p, leader, condition); heir != 0 {
		return Step{Handover: heir}
	}
	if changeMembers(&next, leader, condition) {
		return Step{Plan: &next}
	}
	return Step{}
}

// Reached reports whether a group led by leader is laid out as its goal says.
func (p *Plan) Reached(leader NodeID) bool {
	actual := Layout{p.Goal.Protocol, leader, p.Copies, p.Voters, p.ReaderNodes()}
	return len(p.Outgoing) == 0 && actual.Equal(p.Goal)
}

func nextReaders(p *Plan, leader NodeID, condition func(NodeID) Condition) []Reader {
	awaitingCopy := slices.ContainsFunc(p.Goal.Readers, func(id NodeID) bool {
		c := condition(id)
		return c.Alive && !c.CaughtUp
	})
	var readers []Reader
	for _, id := range p.Copies {
		c := condition(id)
		current, reads := p.Reader(id)
		wanted := p.Goal.Readers.Has(id) || (id == leader && p.Goal.Protocol != Quorum)
		// A copy that is being moved reads on until its replacement can.
		wanted = wanted || (reads && awaitingCopy && !p.Goal.Copies.Has(id))
		switch {
		case !wanted:
		case reads && !c.Dropped && c.Session <= current.Session:
			readers = append(readers, current)
		case c.CaughtUp && c.Session != 0:
			readers = append(readers, Reader{Node: id, Session: c.Session, Since: p.Epoch + 1})
		}
	}
	return readers
}

// Heir returns the voter to hand over to, or zero.
func Heir(p *Plan, leader NodeID, condition func(NodeID) Condition) NodeID {
	canLead := func(id NodeID) bool {
		c := condition(id)
		return id != leader && p.Voters.Has(id) && c.CaughtUp && !c.Resting
	}
	if canLead(p.Goal.Leader) {
		return p.Goal.Leader
	}
	if c := condition(leader); p.Voters.Has(leader) && c.Alive && !c.Resting {
		return 0
	}
	if i := slices.IndexFunc(p.Voters, canLead); i >= 0 {
		return p.Voters[i]
	}
	return 0
}

// changeMembers makes one change to the voters or copies of p, and reports whether it found one.
func changeMembers(p *Plan, leader NodeID, condition func(NodeID) Condition) bool {
	if len(p.Outgoing) > 0 {
		if !p.Voters.Has(leader) {
			return false
		}
		p.Outgoing = nil
		return true
	}
	if !slices.Equal(p.Voters, p.Goal.Voters) && readyToVote(p, condition) {
		p.Outgoing, p.Voters = p.Voters, p.Goal.Voters
		return true
	}
	return changeCopies(p, leader, condition)
}

// changeCopies adds or removes one copy, and reports whether it did.
//
// It takes half of all the copies, standbys too, to be rid of a silent reader. So that the loss of a
// site leaves that many, no copy is added beside a dead one, or as a site's third, if one can go first.
func changeCopies(p *Plan, leader NodeID, condition func(NodeID) Condition) bool {
	drop := func(fits func(NodeID) bool) bool {
		for _, id := range p.Copies {
			_, reads := p.Reader(id)
			// A leader that was elected just before it lost its vote must hand over first.
			if !p.Goal.Copies.Has(id) && !p.Voters.Has(id) && !reads && id != leader && fits(id) {
				p.Copies = p.Copies.Without(id)
				return true
			}
		}
		return false
	}
	if drop(func(id NodeID) bool { return !condition(id).Alive }) {
		return true
	}
	complete := true
	for _, id := range p.Goal.Copies {
		c := condition(id)
		if c.Alive && !p.Copies.Has(id) {
			mates := slices.DeleteFunc(slices.Clone(p.Copies), func(n NodeID) bool { return condition(n).Site != c.Site })
			lagging := func(n NodeID) bool { return mates.Has(n) && !condition(n).CaughtUp }
			if len(mates) < 2 || !drop(lagging) && !drop(mates.Has) {
				p.Copies = p.Copies.With(id)
			}
			return true
		}
		complete = complete && (c.CaughtUp || (!c.Alive && p.Copies.Has(id)))
	}
	return complete && drop(func(NodeID) bool { return true })
}

// readyToVote reports whether the goal's voters could commit at once, newcomers included.
func readyToVote(p *Plan, condition func(NodeID) Condition) bool {
	ready := 0
	for _, id := range p.Goal.Voters {
		switch {
		case p.Copies.Has(id) && condition(id).CaughtUp:
			ready++
		case !p.Voters.Has(id):
			return false
		}
	}
	return ready >= p.Goal.Voters.Majority()
}

// Aim returns a copy of p, in the same epoch, with another goal. A change of protocol is always a
// switch. Otherwise only the caller can tell one from a move between nodes of the same sites.
func (p *Plan) Aim(goal Layout, isSwitch bool) *Plan {
	next := *p
	next.Goal = goal
	if isSwitch || goal.Protocol != p.Goal.Protocol {
		next.Switches++
	}
	return &next
}
