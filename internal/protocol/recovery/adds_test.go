package recovery

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host/hosttest"
)

// The end of the log has an add within the group, which a deposed leader's log has too, and then one whose transaction
// is known to have committed. If a crash has left the second's row in the store, it is too late to withhold either.
// That holds whether its resolve has an entry of its own, or is carried by another.
func TestAnUnconfirmedAddIsWithheldOnceAndNeverMade(t *testing.T) {
	key := keys.Point(keys.User("n"))
	add := func(text string) *kv.Txn {
		return &kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: key, Value: []byte(text), IgnoreValue: true, MustExist: true}}}
	}
	for _, test := range []struct{ stored, carried bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		h, state := hosttest.New(t, 1), group.New(2, keys.Users, plan.Quorum, 1)
		h.Must(h.Store.Put(kv.Record{Key: key.Start, Value: []byte("100"), Created: 1, Modified: 1, Version: 1}))
		state.Applied = at(2, 10)
		id, done := group.RequestID{Node: 3, Seq: 7}, group.Outcome{Status: group.Done, Revision: 125, Verdicts: add("add 10").AllFound()}
		prepare := &group.Prepare{Ticket: group.Ticket{RequestID: id}, Txn: add("add 10"), Shares: true}
		log := entriesOf(&group.Write{Txn: add("add 1"), Shares: true}, prepare, done.Resolve(id, keys.Set{key}))
		log[1].Footprint, log[2].Footprint = prepare.Footprint(), kv.Footprint{All: keys.Set{key}}
		if test.carried {
			log[2].Command, log[2].Footprint = &group.Advance{}, kv.Footprint{}
			log[2].Carried = []group.Resolve{*done.Resolve(id, nil)}
		}
		if test.stored {
			h.Must(h.Store.Put(kv.Record{Key: key.Start, Value: []byte("111"), Created: 1, Modified: 125, Version: 3}))
		}

		x, err := NewExhauster(Exhaust{Last: at(2, 13), Committed: 10, Lossy: true, Withhold: true, Keep: []group.RequestID{id}}, log, h.Store)
		h.Must(err)
		for _, e := range log {
			taken, err := x.Take(state, e)
			h.Must(err)
			state.Applied = e.Position
			h.Must(state.Apply(h.Store, taken.Entry, taken.Footprint))
		}
		if !test.stored {
			deposed := state.Exhausted.Logged[0]
			deposed.Entry = at(1, 11)
			state.Exhausted.Logged = with(state.Exhausted.Logged, []group.Logged{deposed})
		}
		withhold(state, nil)
		accept := &group.Accept{Request: group.RequestID{Node: 4}, Keys: keys.Set{key}, Apply: true}
		h.Must(state.Apply(h.Store, group.Entry{Stamp: 200, Command: accept}, accept.Footprint()))
		if row, _, err := h.Store.Get(key.Start, 200); err != nil || string(row.Value) != "111" {
			t.Errorf("%+v: the key is %q, want 111 (%v)", test, row.Value, err)
		}
	}
}
