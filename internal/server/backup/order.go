package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// Locks, elections and queues are ordered by create_revision, and keys are restored in parallel batches. So each put names
// its key's create_revision: the restore's base, plus the rank of the saved one among all that are restored. The cluster
// has passed all of those before any key is written, so a key that a client creates later comes after them.

// maxBirths bounds the revisions that a restore ranks for keys with no lease. Beyond it, those that are close together tie.
const maxBirths = 1 << 22

// births has the different revisions at which a page's keys were created, in order.
type births struct{ Leased, Others []int64 }

// birth returns the revision by which a record is ranked, given how many low bits are ignored if it has no lease.
//
// If the backup does not say, leased keys come first, in the order of their leases. Were they to tie, every waiter for a
// lock would hold it.
func (r record) birth(blur int) int64 {
	if r.lease != 0 && r.created == 0 {
		return r.lease | math.MinInt64
	}
	if r.lease != 0 {
		return r.created
	}
	return r.created >> blur << blur
}

func birthsOf(p page, blur int) (b births) {
	for _, r := range p {
		if r.lease != 0 {
			b.Leased = append(b.Leased, r.birth(blur))
		} else {
			b.Others = append(b.Others, r.birth(blur))
		}
	}
	return births{distinct(b.Leased), distinct(b.Others)}
}

func (b births) all() []int64 { return distinct(slices.Concat(b.Leased, b.Others)) }

// distinct takes over some revisions.
func distinct(revisions []int64) []int64 {
	slices.Sort(revisions)
	return slices.Clone(slices.Compact(revisions))
}

// An order is that of all a restore's pages. It is the same in whatever order they are added.
type order struct {
	pages  map[int]births
	others int // in all of those
	blur   int
	ranked []int64 // all their births, once rank has been called
	base   int64   // zero if the keys are to keep no order
}

func (o *order) add(nth int, b births, most int) {
	keep := func(nth int, b births) {
		for i, revision := range b.Others {
			b.Others[i] = record{created: revision}.birth(o.blur)
		}
		b.Others = distinct(b.Others)
		o.pages[nth], o.others = b, o.others+len(b.Others)
	}
	for keep(nth, b); o.others > most && o.blur < 63; {
		o.blur, o.others = o.blur+1, 0
		for nth, b := range o.pages {
			keep(nth, b)
		}
	}
}

func (o *order) rank() {
	for _, b := range o.pages {
		o.ranked = append(append(o.ranked, b.Leased...), b.Others...)
	}
	if o.ranked = distinct(o.ranked); len(o.ranked) == 0 || slices.Equal(o.ranked, []int64{0}) { // the backup does not say
		o.base = 0
	}
}

// A pageOrder is what one page needs of an order. The zero value keeps none.
type pageOrder struct {
	Base  int64
	Blur  int
	Ranks []int // of its births
}

func (o *order) of(nth int) pageOrder {
	if o.base == 0 {
		return pageOrder{}
	}
	po := pageOrder{Base: o.base, Blur: o.blur}
	for _, birth := range o.pages[nth].all() {
		rank, _ := slices.BinarySearch(o.ranked, birth)
		po.Ranks = append(po.Ranks, rank)
	}
	return po
}

// apply gives each record the create_revision that it is to be restored with, or zero for that of its write.
func (po pageOrder) apply(p page) error {
	own := birthsOf(p, po.Blur).all()
	if po.Base != 0 && len(own) != len(po.Ranks) {
		return final{errors.New("the backup has changed since it was checked")}
	}
	for i, r := range p {
		if p[i].created = 0; po.Base != 0 {
			at, _ := slices.BinarySearch(own, r.birth(po.Blur))
			p[i].created = po.Base + 1 + int64(po.Ranks[at])
		}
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

// chooseBase is given the revision that a whole restore advances the cluster to.
func (r *restore) chooseBase(advanced kv.Revision) int64 {
	switch {
	case len(r.prefix) > 0:
		return r.claim.created
	}
	return max(r.claim.created, int64(advanced))
}

// makeRoomForOrder ranks the births, and writes the claim until it has a revision above them all. Every batch's is later still.
func (r *restore) makeRoomForOrder(ctx context.Context) (err error) {
	o := &r.order
	for o.rank(); o.base != 0 && r.claim.renewed <= o.base+int64(len(o.ranked)) && err == nil; {
		time.Sleep(retryPause)
		err = r.cluster.renew(ctx, r.claim, r.claim.stage, r.claim.asOf)
	}
	return err
}

// remarkOnOrder tells the operator if locks may have lost theirs.
func (r *restore) remarkOnOrder() {
	why := ""
	for _, b := range r.order.pages {
		if len(b.Leased) > 0 && b.Leased[0] <= 0 {
			why = "an earlier release made the backup"
		} else if len(b.Leased) > 0 && r.order.base == 0 && why == "" {
			why = "the restore began before `shapeshift finalize`"
		}
	}
	if rivals := len(r.rivals()); rivals > 0 {
		r.Doubts = append(r.Doubts, fmt.Sprintf("%s, so keys have lost the order of their creation; %d leases were in contended "+
			"locks or elections, and none of those was brought back unless it was alive, so that no lock has two holders", why, rivals))
	} else if why != "" && len(r.leases) > 1 {
		r.Doubts = append(r.Doubts, why+", so keys have lost the order of their creation")
	}
}
