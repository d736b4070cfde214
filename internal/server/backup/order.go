package backup

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
)

// Locks, elections and queues are ordered by create_revision or by mod_revision, and a restore must give its keys new
// revisions. So it ranks the saved revisions of both kinds together (ranking.go), and each becomes its rank plus a floor.
// The cluster has passed the highest before the keys are opened, so whatever a client writes comes after them all.

// order returns the revisions by which a record is ranked.
//
// If the backup does not say when a key was created, those with leases come first, in the order of the leases. Were they to
// tie, every waiter for a lock would hold it. If it does not say when a key was last written, that counts as its creation.
func (r record) order() (created, modified int64) {
	created, modified = r.created, r.modified
	if created == 0 && r.lease != 0 {
		created = r.lease | math.MinInt64
	}
	if r.change != nil {
		modified = r.change.revision
	}
	if modified == 0 {
		modified = created
	}
	return created, modified
}

func revisionsOf(p page) revisions {
	list := make(revisions, 0, 2*len(p))
	for _, r := range p {
		created, modified := r.order()
		list = append(list, created, modified)
	}
	slices.Sort(list)
	return slices.Compact(list)
}

// renumber gives the records of a page their new revisions, given the ranks of the saved ones.
func (p page) renumber(floor int64, ranks revisions) error {
	saved := revisionsOf(p)
	if len(saved) != len(ranks) {
		return final{errors.New("the backup has changed since it was checked")}
	}
	renumbered := func(revision int64) int64 {
		at, _ := slices.BinarySearch(saved, revision)
		return floor + ranks[at]
	}
	for i, r := range p {
		created, modified := r.order()
		p[i].created, p[i].modified, p[i].change = renumbered(created), renumbered(modified), nil
	}
	return nil
}

// inferCreations fills in what the changes of an earlier release's backup show of when their keys were created. They must
// be in order of key, and then of revision.
func (p page) inferCreations() {
	for i, r := range p {
		switch {
		case r.created != 0 || r.change == nil:
		case !r.replaces().exists():
			p[i].created = r.change.revision
		case i > 0 && bytes.Equal(p[i-1].key, r.key):
			p[i].created = p[i-1].created
		}
	}
}

// unordered counts the keys whose revisions a backup lacks.
type unordered struct{ Created, Modified int64 }

func (u *unordered) add(p page) {
	for _, r := range p {
		if r.created == 0 {
			u.Created++
		}
		if r.modified == 0 && r.change == nil {
			u.Modified++
		}
	}
}

// remarkOnOrder tells the operator of any order that the backup did not save.
func (r *restore) remarkOnOrder() {
	var all unordered
	for _, page := range r.pages {
		all.Created, all.Modified = all.Created+page.Unordered.Created, all.Modified+page.Unordered.Modified
	}
	const lost = "an earlier release made the backup, and did not save the %s of %d keys, so they have lost their order by that"
	if all.Created > 0 {
		r.Doubts = append(r.Doubts, fmt.Sprintf(lost, "create_revision", all.Created))
	}
	if all.Modified > 0 {
		r.Doubts = append(r.Doubts, fmt.Sprintf(lost, "mod_revision", all.Modified))
	}
	if rivals := len(r.rivals()); rivals > 0 {
		r.Doubts = append(r.Doubts, fmt.Sprintf("%d leases were in contended locks or elections whose order is lost; "+
			"none of those was brought back unless it was alive, so that no lock has two holders", rivals))
	}
}
