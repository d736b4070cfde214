package registry

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
)

// This file gives each new member a slot, which is its share of the revisions. The members' records say who has which.
// Each slot also has a key with no value, which is put whenever the slot is given. Two nodes that join at once conflict
// only if they want the same one. No such key is ever deleted, so they also show which slots have been in use, and since when.

// slotRest is how long a removed member's slot lies unused. The revisions that it gave out must all be in the past
// before another node stamps with it, and it may not have heard of its removal at once. The slot of one that a
// recovery has fenced is never used again, since no survivor knows how far its revisions went.
const slotRest = 10 * time.Minute

var slotKeys = keys.Prefix(keys.System.Start + "slot/")

func slotKey(slot clock.Slot) string { return fmt.Sprintf("%s%04d", slotKeys.Start, slot) }

func putSlot(slot clock.Slot) kv.Op { return kv.Op{Kind: kv.OpPut, Span: keys.Point(slotKey(slot))} }

// Loan reads what the node needs to know to use its part of the pool of revisions.
func (g Registry) Loan(ctx context.Context) (loan clock.Loan, err error) {
	known := g.Node.Membership()
	self, _ := known.Member(g.Node.Self())
	for _, m := range known.Members {
		loan.Highest = max(loan.Highest, m.Slot)
	}
	result, err := g.Node.Txn(ctx, &kv.Txn{Then: []kv.Op{
		{Kind: kv.OpRange, Span: keys.Point(slotKey(self.Slot))},
		{Kind: kv.OpRange, Span: keys.Span{Start: slotKey(loan.Highest + 1), End: slotKeys.End}},
	}})
	if err != nil {
		return loan, err
	}
	loan.AsOf = result.Revision
	if own := result.Ops[0].Records; len(own) > 0 {
		loan.Given = own[0].Created
	} else if self.Slot != 1 { // a founder's has no key
		return loan, errors.New("the system group has no record of this node's slot")
	}
	if higher := result.Ops[1].Records; len(higher) > 0 {
		var slot uint64
		slot, err = strconv.ParseUint(higher[len(higher)-1].Key[len(slotKeys.Start):], 10, 16)
		loan.Highest = clock.Slot(slot)
	}
	return loan, err
}

// A slotPicker offers slots to one applicant.
//
// Lower slots have larger shares, so it offers the lowest that is free. If hundreds of nodes all kept to that, only one
// would join for each round trip. So after each conflict it draws from twice as many, and 500 are through in about 15
// rounds. Later members fill the holes.
type slotPicker struct {
	free   []clock.Slot // in order, less those that have been offered
	asOf   kv.Revision  // the last change to the records, when those were free
	window int
}

// pick returns a slot, and the condition that it is still free.
func (p *slotPicker) pick(ctx context.Context, g Registry) (clock.Slot, kv.Compare, error) {
	given := make(map[clock.Slot]bool)
	for _, m := range g.Node.Membership().Members {
		given[m.Slot] = given[m.Slot] || m.Standing != membership.Removed
	}
	p.free = slices.DeleteFunc(p.free, func(slot clock.Slot) bool { return given[slot] })
	if len(p.free) == 0 {
		if err := p.read(ctx, g); err != nil {
			return 0, kv.Compare{}, err
		}
	}
	p.window = min(max(2*p.window, 1), clock.Slots)
	i := rand.IntN(min(p.window, len(p.free)))
	slot := p.free[i]
	p.free = slices.Delete(p.free, i, i+1)
	stillFree := kv.Compare{
		Span: keys.Point(slotKey(slot)), Target: kv.TargetModified, Relation: kv.Less, Number: int64(p.asOf + 1),
	}
	return slot, stillFree, nil
}

// read finds the free slots, or refuses if there is none.
func (p *slotPicker) read(ctx context.Context, g Registry) error {
	result, err := g.Node.Txn(ctx, &kv.Txn{Then: []kv.Op{
		{Kind: kv.OpRange, Span: keys.Prefix(memberPrefix)}, {Kind: kv.OpRange, Span: keys.Point(stampKey)},
	}})
	if err != nil {
		return err
	}
	for _, stamp := range result.Ops[1].Records {
		p.asOf = stamp.Modified
	}
	taken, resting := make(map[clock.Slot]bool), 0
	fenced := g.Node.Membership().Fenced
	for _, record := range result.Ops[0].Records {
		var m membership.Member
		if err := codec.Unmarshal(record.Value, &m); err != nil {
			return fmt.Errorf("the record %q: %w", record.Key, err)
		}
		// A removed member's record was last put at its removal, or later.
		if m.Standing != membership.Removed || fenced.Has(m.ID) {
			taken[m.Slot] = true
		} else if clock.Duration(result.Revision-record.Modified) < slotRest {
			taken[m.Slot] = true
			resting++
		}
	}
	for slot := clock.Slot(1); slot <= clock.Slots; slot++ {
		if !taken[slot] {
			p.free = append(p.free, slot)
		}
	}
	switch {
	case len(p.free) > 0:
		return nil
	case resting > 0:
		return refuse("a cluster has room for %d nodes, counting the %d removed in the last %v; try again later",
			clock.Slots, resting, slotRest)
	}
	return refuse("a cluster has room for %d nodes; remove one, and try again after %v", clock.Slots, slotRest)
}
