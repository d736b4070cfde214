package group_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// withholdPuts has a state withhold one transaction, which puts many long keys, and returns those.
func withholdPuts(state *group.State, prefix string) (written keys.Set) {
	txn := new(kv.Txn)
	for i := range 44 {
		key := keys.Point(keys.User(fmt.Sprint(prefix, 10+i, strings.Repeat(".", 700))))
		written, txn.Then = append(written, key), append(txn.Then, kv.Op{Kind: kv.OpPut, Span: key, Value: []byte("withheld")})
	}
	state.Hold(written, group.Withheld{Revision: 1, Txn: txn, Whole: true})
	return written
}

func TestAnAcceptedKeyThatIsInDoubtAgainGetsNoWriteThatWasWithheldBefore(t *testing.T) {
	below, above := keys.Span{Start: keys.Users.Start, End: keys.User("l")}, keys.Span{Start: keys.User("n"), End: keys.Users.End}
	neighbour := func(span keys.Span, prefix string) *group.State { // with so many keys in doubt that a merge widens them
		state := group.New(9, span, plan.Quorum, 1)
		withholdPuts(state, prefix)
		state.Hold(keys.Set{keys.Point(keys.User(prefix + strings.Repeat("9", 8000)))})
		return state
	}
	for name, doubtAgain := range map[string]func(*group.State, keys.Set) *group.State{
		"held again": func(s *group.State, accepted keys.Set) *group.State {
			s.Hold(accepted)
			return s
		},
		"absorbing": func(s *group.State, _ keys.Set) *group.State {
			s.Absorb(neighbour(above, "z"), s.Closed)
			return s
		},
		"absorbed": func(s *group.State, _ keys.Set) *group.State {
			left := neighbour(below, "a")
			left.Absorb(s, s.Closed)
			return left
		},
	} {
		store, state := newCordoner(t).store, group.New(plan.FirstGroup, keys.Span{Start: below.End, End: above.Start}, plan.Quorum, 1)
		var requests uint64
		accept := func(set keys.Set, apply bool) {
			requests++
			a := &group.Accept{Request: group.RequestID{Seq: requests}, Keys: set, Apply: apply}
			if err := state.Apply(store, group.Entry{Stamp: state.Closed + 2, Command: a}, a.Footprint()); err != nil {
				t.Fatal(err)
			}
		}
		written := withholdPuts(state, "m")
		accepted := keys.Set{written[1], written[3], written[5]}
		accept(accepted, false)
		if state = doubtAgain(state, accepted); !state.InDoubt(accepted) {
			t.Fatalf("%s: no accepted key is in doubt again", name)
		}
		accept(keys.Set{state.Span}, true)
		for i, key := range written {
			_, made, err := store.Get(key.Start, state.Closed)
			if want := !accepted.Touches(key); err != nil || made != want {
				t.Errorf("%s: write %d was made: %v, want %v (%v)", name, i, made, want, err)
			}
		}
	}
}
