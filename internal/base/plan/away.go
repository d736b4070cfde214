package plan

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
)

// This file is the away notes, by which a group goes on being able to check a restarted voter while another is down.
// Package replica has the rules for counting, and package rollback those for the check. spec/away.pml checks both.

// A Stay numbers a period of one node's membership. The system group keeps each node's stay, and raises it when the node
// comes back from being away. The first is zero.
type Stay int64

// A Note says that a voter is away in one of its stays. From the plan that has the note on, the voter counts towards no
// majority until that stay has ended. Majorities keep their size. In the system group only a later plan ends a note.
type Note struct {
	Node  NodeID
	Stay  Stay
	Since Epoch // in a data group, the epoch that added it, which tells it from an earlier note for the same stay
}

// Code implements codec.Value.
func (n *Note) Code(c *codec.Coder) {
	codec.Uint(c, 1, &n.Node)
	codec.Int(c, 2, &n.Stay)
	codec.Uint(c, 3, &n.Since)
}

// Notes has at most one note for each node, in rising order. It is never modified once made.
type Notes []Note

// Of returns the note about a node.
func (notes Notes) Of(id NodeID) (Note, bool) {
	for _, n := range notes {
		if n.Node == id {
			return n, true
		}
	}
	return Note{}, false
}

// Has reports whether there is a note about a node, for any stay.
func (notes Notes) Has(id NodeID) bool {
	_, noted := notes.Of(id)
	return noted
}

// Attendance is what a leader knows of a voter, for the sake of its note.
type Attendance struct {
	Site    Site
	Stay    Stay // the latest that the leader has heard of
	Alive   bool // it answers heartbeats
	Absent  bool // it has been down for long enough to be noted
	Commits bool // it counts, and its present boot acknowledges the leader's entries
}

// NextAway returns the notes that a data group's next plan should have, if that has the same voters as p.
//
// A note lasts until its stay has ended or its node has stopped voting. One is added only if the other voters can commit it.
func NextAway(p *Plan, attendance func(NodeID) Attendance) (notes Notes) {
	canCommit := p.Quorate(func(id NodeID) bool { return attendance(id).Commits })
	for _, id := range p.allVoters() {
		a := attendance(id)
		if n, noted := p.Away.Of(id); noted && n.Stay >= a.Stay {
			notes = append(notes, n)
		} else if a.Absent && canCommit && !p.Gone.Has(id) {
			notes = append(notes, Note{Node: id, Stay: a.Stay, Since: p.Epoch + 1})
		}
	}
	return notes
}

// NextAwayInSystem is NextAway for the system group.
//
// There a voter returns by a plan that the others commit, so it cannot return to a group that has lost them. The absent
// voters are therefore noted only while the rest could lose any one site and one more voter, and otherwise none is.
func NextAwayInSystem(p *Plan, attendance func(NodeID) Attendance) (notes Notes) {
	if !p.Quorate(func(id NodeID) bool { return attendance(id).Commits }) {
		return p.Away
	}
	voters := p.allVoters()
	for _, id := range voters {
		a := attendance(id)
		absent := a.Absent && !p.Gone.Has(id)
		stillAway := p.Away.Has(id) && !a.Alive
		if absent || stillAway {
			notes = append(notes, Note{Node: id})
		}
	}
	for _, lost := range voters {
		site := attendance(lost).Site
		remains := func(id NodeID) bool { return !notes.Has(id) && !p.Gone.Has(id) && attendance(id).Site != site }
		spares := func(voters Nodes) bool { return len(voters) == 0 || MajorityOf(voters).Surplus(remains) > 0 }
		if !spares(p.Voters) || !spares(p.Outgoing) {
			return nil
		}
	}
	return notes
}

func (p *Plan) allVoters() Nodes { return NewNodes(slices.Concat(p.Voters, p.Outgoing)...) }
