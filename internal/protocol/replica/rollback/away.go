package rollback

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
)

// This file lets a check do without a voter that is away (plan.Note). spec/away.pml, awayjoint.pml and awayspans.pml check it.
//
// A majority of the others committed the note, and so holds all that came before it. Nothing since has been committed with that
// voter's help, and it has not led, unless it has returned. So the check needs a note in the latest committed plan, and
// proof that the voter had not returned when this node booted. Whatever happens after that uses no forgotten acknowledgement
// but that of a leader which has reported.
//
// The reporters also forget the lineage of any other copy of this disk, which stops that from resuming warm. If they do not meet
// every majority, that copy must know not to rely on the rest (warm.go). So the check then uses only the notes that were
// committed on its disk at the boot, and in the system group none, whose voters vouch for a copy in every group.
// spec/awaywarm.pml checks this.

// away returns the voters that the check does without for being away.
func (c *Check) away(node *env.Node, k Known) (away plan.Nodes) {
	latest := c.Latest(k)
	for _, note := range latest.Away {
		votes := latest.Voters.Has(note.Node) || latest.Outgoing.Has(note.Node)
		if votes && note.Node != node.Self && !c.mayHaveReturned(node, latest, note) {
			away = append(away, note.Node)
		}
	}
	if othersBlock(node, latest.Voters, away) && othersBlock(node, latest.Outgoing, away) {
		return away
	}
	return slices.DeleteFunc(away, func(id plan.NodeID) bool {
		note, _ := latest.Away.Of(id)
		return k.Group == plan.SystemGroup || !slices.Contains(c.notesAtBoot, note)
	})
}

// RecallNotes gives a check the notes of the last committed plan on the disk that its node has booted from.
func (c *Check) RecallNotes(notes plan.Notes) {
	if c.Asking() {
		c.notesAtBoot = notes
	}
}

// mayHaveReturned reports whether a note of the latest committed plan may have ended before this boot. In a data group the
// proof is a quorum read of the stays. In the system group a return would be in some reporter's log.
func (c *Check) mayHaveReturned(node *env.Node, latest Known, note plan.Note) bool {
	if latest.Group != plan.SystemGroup {
		return !node.Peers.HasReadStays() || node.Peers.Stay(note.Node) != note.Stay
	}
	return latest.Returning.Has(note.Node) || slices.ContainsFunc(c.reports, func(r report) bool {
		return r.Epoch == latest.Epoch && r.Returning.Has(note.Node)
	})
}

// othersBlock reports whether the voters that are neither away nor this node meet every majority.
func othersBlock(node *env.Node, voters, away plan.Nodes) bool {
	reports := func(id plan.NodeID) bool { return id != node.Self && !away.Has(id) }
	return len(voters) == 0 || plan.MajorityOf(voters).Blocking().Met(reports)
}
