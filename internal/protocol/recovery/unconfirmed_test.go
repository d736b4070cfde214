package recovery

import (
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host/hosttest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
)

// The log has puts of a, b and c at revisions 10, 20 and 30, of which the first is known to be committed.
func TestWhatKeepsAnUnconfirmedWrite(t *testing.T) {
	for name, test := range map[string]struct {
		stored bool          // the put of b was applied before a crash
		want   []kv.Revision // are withheld
	}{
		"nothing":   {false, []kv.Revision{20, 30}},
		"the store": {true, []kv.Revision{30}},
	} {
		h := hosttest.New(t, 1)
		var log []*replica.Entry
		for i, key := range []string{"a", "b", "c"} {
			put := &group.Write{Txn: &kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: keys.Point(keys.User(key))}}}}
			put.Ticket.Seq = uint64(i)
			log = append(log, &replica.Entry{
				Position: at(2, uint64(i+1)), Entry: group.Entry{Stamp: kv.Revision(10 * (i + 1)), Command: put}, Footprint: put.Footprint(),
			})
		}
		if test.stored {
			h.Must(h.Store.Put(kv.Record{Key: keys.User("b"), Created: 20, Modified: 20, Version: 1}))
		}
		x, err := NewExhauster(Exhaust{Last: at(2, 3), Committed: 1, Lossy: true, Withhold: true}, log, h.Store)
		h.Must(err)
		state := group.New(2, keys.Users, plan.Quorum, 1)
		var emptied, listed []kv.Revision
		for _, e := range log {
			taken, err := x.Take(state, e)
			if h.Must(err); taken.Command == nil {
				emptied = append(emptied, e.Stamp)
			}
		}
		for _, change := range state.Exhausted.Logged {
			listed = append(listed, change.Revision)
		}
		if !slices.Equal(emptied, test.want) || !slices.Equal(listed, test.want) {
			t.Errorf("%s: %v are left out, and %v withheld", name, emptied, listed)
		}
	}
}

func TestThePlanCountsTheWritesThatItHasNoRoomToList(t *testing.T) {
	const writes = 5000
	r := surviving(1, 2, "-", 1)
	for i := range uint64(writes) {
		put := &group.Write{Txn: &kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: keys.Point(keys.User("key"))}}}}
		r.addEntry(&replica.Entry{Position: at(2, 11+i), Entry: group.Entry{Stamp: 200, Command: put}, Footprint: put.Footprint()})
	}
	if listed, omitted := newSurvey(reportsOf(r)).layOut()[1].unconfirmed(nil, new(settlement)); omitted == 0 || len(listed)+omitted != writes {
		t.Errorf("of %d writes, %d are listed and %d counted", writes, len(listed), omitted)
	}
}

func TestAMergeInANeighboursLogConfirmsAllUpToTheFreeze(t *testing.T) {
	merging := func(r *Replica) { r.Merges = []group.Merge{{Right: 7, FrozenAt: at(2, 12)}} }
	reports := reportsOf(
		surviving(1, 2, "-m", 2, under(mostLeft), before(7), logging(at(2, 11)), merging),
		surviving(1, 7, "m-", 2, logging(at(2, 12))),
	)
	if orders := decide(newSurvey(reports), false).exhausts(nil)[1]; len(orders) != 1 || orders[0].Committed != 12 {
		t.Errorf("the orders are %+v", orders)
	}
}
