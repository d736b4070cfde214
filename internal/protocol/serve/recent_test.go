package serve

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// After a merge, one group may get two prepares of one transaction.
func TestALastPrepareChangesTheKeysOfEarlierOnesToo(t *testing.T) {
	state := group.New(plan.FirstGroup, keys.Users, plan.Quorum, 1)
	first, last := keys.Point(keys.User("h")), keys.Point(keys.User("d"))
	var store kvtest.Memory
	var r recent
	prepare := func(key keys.Span, others *group.Outcome) {
		p := &group.Prepare{
			Ticket:     group.Ticket{RequestID: group.RequestID{Node: 1, Boot: 1}},
			Txn:        &kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: key, Value: []byte("new")}}},
			Everywhere: keys.NewSet(first, last), Others: others,
		}
		e := &replica.Entry{Entry: group.Entry{Stamp: 100, Command: p}, Footprint: p.Footprint()}
		if err := state.Apply(&store, e.Entry, e.Footprint); err != nil {
			t.Fatal(err)
		}
		r.note(state, e)
	}
	prepare(first, nil)
	prepare(last, &group.Outcome{Status: group.Prepared, Revision: 100})
	for _, key := range []keys.Span{first, last} {
		confirm := &wire.Confirm{Keys: keys.Set{key}, Seen: []wire.Piece{{Span: key, At: 99}}}
		if len(r.doubts(confirm, state.LastWrite)) == 0 {
			t.Errorf("%v has changed, and is not doubted", key)
		}
	}
}
