package group_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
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
	state.Withhold(written, group.Withheld{Revision: 1, Txn: txn, Whole: true})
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

// Key a has lost a write that nobody has. An add is withheld from it, and from b, in the same transaction.
func TestAKeyThatLacksAWriteGetsItsWithheldOnesOnceAndStaysInDoubt(t *testing.T) {
	a, b := keys.Point(hotKeys[0]), keys.Point(hotKeys[1])
	for name, meanwhile := range map[string]func(*group.State) *group.State{
		"at once": func(s *group.State) *group.State { return s },
		"split and merged": func(s *group.State) *group.State {
			s.Absorb(s.Split(&group.Split{Key: a.Start, Right: 8}, s.Closed), s.Closed)
			s.Absorb(s.Split(&group.Split{Key: b.Start, Right: 9}, s.Closed), s.Closed)
			return s
		},
		"saved": func(s *group.State) *group.State {
			saved := new(group.State)
			if err := codec.Unmarshal(codec.Marshal(s), saved); err != nil {
				t.Fatal(err)
			}
			return saved
		},
	} {
		s := newSharer(t, 10)
		s.state.Hold(keys.Set{a})
		both := &kv.Txn{Then: []kv.Op{addTo(a.Start, "1"), addTo(b.Start, "1")}}
		s.state.Withhold(keys.Set{a, b}, group.Withheld{Revision: s.state.Closed, Txn: both, Whole: true})
		s.state = meanwhile(s.state)
		for range 2 {
			s.applyWithheld()
			if got := s.value(a.Start) + "; " + s.value(b.Start); got != "11, version 2; 11, version 2" {
				t.Errorf("%s: the keys are %s", name, got)
			}
			if d := s.state.Doubt; !slices.Equal(d.Keys, keys.Set{a}) || len(d.Withheld) > 0 {
				t.Errorf("%s: the doubt is %+v", name, d)
			}
		}
	}
}

// Version 14 does not say why a key is in doubt, and its replicas must still agree with the others.
func TestADoubtWithoutItsReasonIsNotMendable(t *testing.T) {
	state := group.New(plan.FirstGroup, keys.Users, plan.Quorum, 1)
	written, older := withholdPuts(state, "m"), new(group.State)
	if err := codec.Unmarshal(state.Replicated(), older); err != nil {
		t.Fatal(err)
	}
	if len(state.Doubt.Lacking()) > 0 || !slices.Equal(older.Doubt.Lacking(), written) {
		t.Errorf("%d keys lack a write, and %d without the reason", len(state.Doubt.Lacking()), len(older.Doubt.Lacking()))
	}
}
