package rollback

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/raftlog"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file is the shorter check after a warm restart: that of a process whose machine has stayed up, and whose restart
// token (wal.Token) shows that its log is the last that ran there. spec/warm.pml checks it.
//
// Such a replica has forgotten nothing, unless a copy of its disk has counted on another machine since. That copy booted
// cold, so it began a new lineage and made the full check. The voters that reported to it meet every majority, and each
// forgot the old lineage first (package liveness). So the replica resumes once it has reports from a majority of the
// voters that it had when it last counted, itself included. If its record or any report names the voters of the next
// generation, it needs a majority of those too. Each of the voters in these majorities
//
//   - still knows its lineage;
//   - has no away note in this replica's log, for the copy may have been checked without it (spec/awaywarm.pml);
//   - has no plan beyond that next generation, for the copy may have been checked by later voters; and
//   - is trusted, or else could itself resume, from no earlier voters, in a lineage that all the rest know.
//
// The full check runs beside this one, on the same reports. Neither is needed once the system group has vouched for the
// whole boot (package liveness), which is how data groups usually resume.

// Recall gives a check that is asking the record that its replica has counted in this node's present lineage.
func (c *Check) Recall(counted raftlog.Counted) {
	if c.Asking() {
		c.counted = counted
	}
}

// Counted returns that record, until the check has passed. It is zero if the replica cannot resume.
func (c Check) Counted() raftlog.Counted { return c.counted }

// Warm reports whether the replica may yet resume.
func (c Check) Warm() bool { return c.counted.Lineage != 0 && !c.Trusted() }

// Resumed reports whether the replica has been shown to have forgotten nothing in its node's last restart.
func (c Check) Resumed() bool { return c.resumed }

// Vouch ends the check of a replica that has forgotten nothing, and is in a term. An earlier boot's check may have barred
// votes up to that.
func (c *Check) Vouch(term uint64) {
	if !c.Trusted() {
		c.votedUpTo = max(c.votedUpTo, term)
	}
	*c = Check{votedUpTo: c.votedUpTo, resumed: true}
}

// ForSplit returns the check of a group that splits off from the replica's. A split after all that the replica can have
// missed makes a group that is new to every copy of its disk.
func (c Check) ForSplit() Check {
	if c.Passed() {
		return Check{resumed: c.resumed}
	}
	return Check{stage: asking, counted: c.counted, notesAtBoot: c.notesAtBoot}
}

// Resume trusts a Warm replica if the reports allow, given the one that it would make itself, and the voters that a plan
// in its log notes as away. It returns the term that the replica must then enter.
func (c *Check) Resume(self plan.NodeID, own *wire.LogReport, away plan.Nodes) (term uint64, resumed bool) {
	// A store that is older than its log has earlier plans than the record.
	if !c.vouches(own, own) || own.Witness.Generation < c.counted.Generation {
		return 0, false
	}
	reports := append([]report{{self, own}}, c.reports...)
	incoming := c.incoming(reports)
	reports = slices.DeleteFunc(reports, func(r report) bool {
		votes := c.counted.Voters.Has(r.from) || incoming.Has(r.from)
		return r.from != self && (!votes || away.Has(r.from)) || !c.vouches(r.LogReport, own)
	})
	var sound plan.Nodes
	best := own.Last
	for _, r := range reports {
		doubts := func(other report) bool { return !slices.Contains(other.Witness.Knows, r.Witness.Lineage) }
		if r.Trusted || !slices.ContainsFunc(reports, doubts) {
			sound, term = sound.With(r.from), max(term, r.Term)
			if r.Last.Compare(best) > 0 {
				best = r.Last
			}
		}
	}
	most := func(voters plan.Nodes) bool { return len(voters) == 0 || plan.MajorityOf(voters).Met(sound.Has) }
	if !most(c.counted.Voters) || !most(incoming) {
		return 0, false
	}
	// An earlier boot's check may have barred votes up to the replica's own term.
	*c = Check{stage: applying, best: best, votedUpTo: max(c.votedUpTo, term), counted: c.counted, resumed: true}
	return term, true
}

// incoming returns the voters of the generation after the record's, or nil if none are known. Reports agree on them,
// since a generation is logged only after the joint configuration that leads to it has been committed.
func (c *Check) incoming(reports []report) plan.Nodes {
	for _, r := range reports {
		if r.Witness != nil && r.Witness.Generation == c.counted.Generation+1 {
			return r.Witness.Voters
		}
	}
	return c.counted.Incoming
}

func (c *Check) vouches(r, own *wire.LogReport) bool {
	w, counted := r.Witness, c.counted
	if w == nil || !slices.Contains(w.Knows, own.Witness.Lineage) {
		return false
	}
	return w.Generation <= counted.Generation+1 && (r.Trusted || w.CountedIn >= counted.Generation)
}
