package plan

import "slices"

// A Condition is what a group's leader knows of one node.
type Condition struct {
	Site        Site
	Alive       bool    // it answers heartbeats, and is not shutting down
	CaughtUp    bool    // it is alive, and its replica keeps up with the log
	Lagging     bool    // it is alive and has caught up before, but is behind for now
	Removed     bool    // it is gone for good
	Quarantined bool    // it has been slow or silent of late, so it should not lead
	Session     Session // the session in which it would read; zero if writes should not wait for it
	Dropped     bool    // it is a reader of the plan, and writes have stopped waiting for it or should
	Thin        bool    // its site can send only so much to the others
	Queueing    bool    // its entries are queueing on the way from the leader
	Gap         bool    // its replica lacks retained history, so it is given no vote
	Stays       bool    // its replica may have retained history that most voters lack, so it is not removed
	Barred      bool    // a policy keeps some of the group's keys from its site, so it is given no replica
}

// Holds reports whether the node can be counted on now for the group's data.
func (c Condition) Holds() bool { return c.member() && (c.CaughtUp || c.Lagging) }

func (c Condition) member() bool { return !c.Removed }

// A Step is the next thing that a leader should do to reach its goal. At most one field is set.
type Step struct {
	Plan     *Plan  // log this
	Handover NodeID // or transfer leadership to this voter
	Held     bool   // or wait, since Need.Permits forbids the change of voters or replicas that is due
}

// Next returns the step that takes p towards its goal, if one can be taken now.
//
// Only replicas that have caught up read, voters change through a joint configuration, and a replica is
// removed only once it does neither. Whatever the goal, no step breaks the rule of Need.Permits, or adds a replica
// on a node that is barred.
func Next(p *Plan, leader NodeID, need Need, condition func(NodeID) Condition) Step {
	next := *p
	next.Epoch++
	next.Readers = nextReaders(p, leader, condition)
	next.Gone = nextGone(p, condition)
	newlyGone := slices.ContainsFunc(next.Gone, func(id NodeID) bool { return !p.Gone.Has(id) })
	if newlyGone || !slices.Equal(next.Readers, p.Readers) {
		// Readers go first, so that a new leader can read from the moment that it is elected.
		if len(p.Outgoing) == 0 || TransferTarget(p, leader, condition) == 0 {
			changeMembers(&next, leader, need, condition)
		}
		return Step{Plan: &next}
	}
	if target := TransferTarget(p, leader, condition); target != 0 {
		return Step{Handover: target}
	}
	if changed, held := changeMembers(&next, leader, need, condition); !changed {
		return Step{Held: held}
	}
	return Step{Plan: &next}
}

// Reached reports whether a group led by leader is laid out as its goal says.
func (p *Plan) Reached(leader NodeID) bool {
	actual := Layout{p.Goal.Protocol, leader, p.Replicas, p.Voters, p.ReaderNodes(), p.Goal.Timing, p.Goal.Sites}
	return len(p.Outgoing) == 0 && actual.Equal(p.Goal)
}

// nextGone returns the voters that p or its leader knows to have been removed.
func nextGone(p *Plan, condition func(NodeID) Condition) (gone Nodes) {
	for _, id := range p.Replicas {
		if p.Votes(id) && (p.Gone.Has(id) || condition(id).Removed) {
			gone = append(gone, id)
		}
	}
	return gone
}

// nextReaders returns the readers of the next plan: those of the goal that are fit to read. Unless the goal is Quorum
// the present leader is wanted too, so on the way to another owner it reads until it has transferred leadership.
func nextReaders(p *Plan, leader NodeID, condition func(NodeID) Condition) []Reader {
	awaitingReplica := slices.ContainsFunc(p.Goal.Readers, func(id NodeID) bool {
		c := condition(id)
		return c.Alive && !c.CaughtUp
	})
	var readers []Reader
	for _, id := range p.Replicas {
		c := condition(id)
		current, reads := p.Reader(id)
		wanted := p.Goal.Readers.Has(id) || (id == leader && p.Goal.Protocol != Quorum)
		// A replica that is being moved reads on until its replacement can.
		wanted = wanted || (reads && awaitingReplica && !p.Goal.Replicas.Has(id))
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

// TransferTarget returns the voter to transfer leadership to, or zero.
func TransferTarget(p *Plan, leader NodeID, condition func(NodeID) Condition) NodeID {
	canLead := func(id NodeID) bool { return id != leader && p.canLead(id, condition(id)) }
	if canLead(p.Goal.Leader) {
		return p.Goal.Leader
	}
	if c := condition(leader); p.Voters.Has(leader) && c.Alive && !c.Quarantined {
		return 0
	}
	if i := slices.IndexFunc(p.Voters, canLead); i >= 0 {
		return p.Voters[i]
	}
	return 0
}

func (p *Plan) canLead(id NodeID, c Condition) bool {
	return p.Voters.Has(id) && c.CaughtUp && !c.Quarantined
}

// Escape returns the voter to transfer leadership to before any step of Next, or zero.
//
// A leader that is to leave its site, and whose entries are queueing, goes first, because every other step would
// wait in the same queue. If the goal's leader is not ready and the leader's own link is thin, any voter with a
// better link will do. That one can bring the rest up to date and transfer leadership again. It has no thin link
// itself, so leadership cannot go round in circles.
func Escape(p *Plan, leader NodeID, condition func(NodeID) Condition) NodeID {
	if p.Goal.Leader == leader {
		return 0
	}
	self, wanted := condition(leader), condition(p.Goal.Leader)
	queueing := func(id NodeID) bool { return condition(id).Queueing }
	switch {
	case wanted.Site == self.Site || !wanted.Alive:
	case !wanted.Queueing && !slices.ContainsFunc(p.Voters, queueing):
	case p.canLead(p.Goal.Leader, wanted):
		return p.Goal.Leader
	case self.Thin:
		for _, id := range p.Voters {
			if c := condition(id); p.canLead(id, c) && !c.Thin {
				return id
			}
		}
	}
	return 0
}

// changeMembers makes one change to the voters or replicas of p, if it finds one that the rule permits.
// It also reports whether the rule forbade any.
func changeMembers(p *Plan, leader NodeID, need Need, condition func(NodeID) Condition) (changed, held bool) {
	try := func(voters, outgoing, replicas Nodes) bool {
		next := *p
		next.Voters, next.Outgoing, next.Replicas = voters, outgoing, replicas
		if len(p.Outgoing) > 0 && len(outgoing) == 0 {
			next.Generation++
		}
		if !need.Permits(p, &next, condition) {
			held = true
			return false
		}
		*p = next
		return true
	}
	switch {
	case len(p.Outgoing) > 0:
		changed = p.Voters.Has(leader) && try(p.Voters, nil, p.Replicas)
	case !slices.Equal(p.Voters, p.Goal.Voters) && try(p.Goal.Voters, p.Voters, p.Replicas):
		changed = true
	default:
		changed = changeReplicas(p, leader, condition, func(replicas Nodes) bool { return try(p.Voters, nil, replicas) })
		if id := stopgap(p, need, condition); !changed && id != 0 {
			changed = try(p.Voters.With(id), p.Voters, p.Replicas)
		}
	}
	return changed, held
}

// stopgap returns a learner whose vote would bring a provisional plan nearer to the need, or zero. Writes are held
// meanwhile, so they must not wait for the goal: one of its voters may be slow, or the rule may never permit it.
func stopgap(p *Plan, need Need, condition func(NodeID) Condition) NodeID {
	if !p.Provisional {
		return 0
	}
	met := count(p.Voters, condition, Condition.member)
	for _, id := range p.Replicas {
		with := count(p.Voters.With(id), condition, Condition.Holds)
		adds := with.Sites > met.Sites
		if met.Sites >= need.Sites {
			adds = with.Voters > met.Voters && met.Voters < min(need.Voters, 2)
		}
		if adds && condition(id).CaughtUp {
			return id
		}
	}
	return 0
}

// changeReplicas tries to add or remove one replica, and reports whether it did.
//
// Evicting a silent reader takes half of all the replicas, learners included. So that the loss of a
// site leaves that many, a dead replica is removed as soon as the rule allows, and a site is not given
// a third replica if one of its others can be removed first.
func changeReplicas(p *Plan, leader NodeID, condition func(NodeID) Condition, try func(Nodes) bool) bool {
	drop := func(fits func(NodeID) bool) bool {
		for _, id := range p.Replicas {
			_, reads := p.Reader(id)
			// A leader that was elected just before it stopped being a voter must transfer leadership first.
			idle := !p.Goal.Replicas.Has(id) && !p.Voters.Has(id) && !reads && id != leader
			if idle && !condition(id).Stays && fits(id) && try(p.Replicas.Without(id)) {
				return true
			}
		}
		return false
	}
	if drop(func(id NodeID) bool { return !condition(id).Alive }) {
		return true
	}
	for _, id := range p.Goal.Replicas {
		if c := condition(id); c.Alive && !c.Barred && !p.Replicas.Has(id) {
			mates := slices.DeleteFunc(slices.Clone(p.Replicas), func(n NodeID) bool { return condition(n).Site != c.Site })
			lagging := func(n NodeID) bool { return mates.Has(n) && !condition(n).CaughtUp }
			return len(mates) > 1 && (drop(lagging) || drop(mates.Has)) || try(p.Replicas.With(id))
		}
	}
	return drop(func(NodeID) bool { return true })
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
