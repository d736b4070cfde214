package group

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

func randomTies(r *rand.Rand, count int) (all []Tie) {
	key := func() string {
		return keys.User(fmt.Sprint(r.IntN(4), strings.Repeat("\xff", r.IntN(2)*r.IntN(2*maxTieBound)), r.IntN(60)))
	}
	for range count {
		span := keys.Point(key())
		if other := key(); r.IntN(10) == 0 && other > span.Start {
			span.End = other
		}
		all = append(all, Tie{Span: span, Revision: kv.Revision(1 + r.IntN(100))})
	}
	return all
}

func TestTiesCoverAllThatTheyAreGivenAndStaySmall(t *testing.T) {
	for seed := range uint64(200) {
		given := randomTies(rand.New(rand.NewPCG(seed, 0)), 200)
		var ties, other Ties
		for i, tie := range given {
			[]*Ties{&ties, &other}[i%2].raise(tie.Span, tie.Revision)
		}
		ties.absorb(other)
		for _, tie := range given {
			if set := (keys.Set{tie.Span}); len(set.Without(ties.Above(tie.Revision-1, set))) > 0 {
				t.Fatalf("seed %d: %v is not in %v", seed, tie, ties)
			}
		}
		if size := len(codec.Marshal(&ties)); size > maxTies*(2*maxTieBound+24) {
			t.Fatalf("seed %d: the ties take %d bytes", seed, size)
		}
	}
}

func TestHighestGivesEachKeyExactlyItsHighestRevision(t *testing.T) {
	highest := func(all []Tie, key string) (revision kv.Revision, count int) {
		for _, tie := range all {
			if tie.Span.Contains(key) {
				revision, count = max(revision, tie.Revision), count+1
			}
		}
		return revision, count
	}
	for seed := range uint64(200) {
		given := randomTies(rand.New(rand.NewPCG(seed, 0)), 50)
		merged := Highest(slices.Clone(given))
		for _, tie := range given {
			for _, key := range []string{tie.Span.Start, tie.Span.End} {
				want, _ := highest(given, key)
				if got, count := highest(merged, key); got != want || count > 1 {
					t.Fatalf("seed %d: %q is in %d ties, at %d and not %d", seed, key, count, got, want)
				}
			}
		}
	}
}

// Groups that work go on sharing transactions after a loss. That must not put in doubt a table that has stopped.
func TestBusyTablesDoNotRaiseTheTiesOfAnother(t *testing.T) {
	ties, r := Ties{Joint: 1}.divided(keys.Users, keys.Prefix(keys.User("own/"))), rand.New(rand.NewPCG(1, 0))
	tables := []string{"ship/genoa/", "ship/oslo/", "account/", "ship/newark/"}
	for revision := range kv.Revision(10_000) {
		if revision == 5000 {
			tables = tables[:3]
		}
		ties.raise(keys.Point(keys.User(fmt.Sprint(tables[r.IntN(len(tables))], r.Uint32()))), revision)
	}
	if tied := ties.Above(4999, keys.Set{keys.Prefix(keys.User("ship/newark/"))}); len(tied) > 0 {
		t.Errorf("%v is tied, by %v", tied, ties)
	}
}

// untied is a state as it was saved before there were ties.
type untied struct{ *State }

func (u untied) Code(c *codec.Coder) {
	codec.Struct(c, 2, &u.Span)
	codec.Required(c, 3, &u.Plan)
	codec.Int(c, 6, &u.LastWrite)
}

func TestAStateThatWasSavedWithoutTiesIsTiedToAllOtherKeys(t *testing.T) {
	state := New(7, keys.Prefix(keys.User("m")), plan.Quorum, 1)
	state.LastWrite = 50
	users := keys.Set{keys.Users}
	for saved, want := range map[codec.Value]keys.Set{untied{state}: users.Without(keys.Set{state.Span}), state: nil} {
		var opened State
		if err := codec.Unmarshal(codec.Marshal(saved), &opened); err != nil {
			t.Fatal(err)
		}
		if ties := opened.Ties(); !slices.Equal(ties.Above(49, users), want) || len(ties.Above(50, users)) > 0 {
			t.Errorf("a %T opens with the ties %v", saved, ties)
		}
	}
}

func TestManyKeysInDoubtAreWidenedAndNoneIsDropped(t *testing.T) {
	var set keys.Set
	for i := range 50_000 {
		set = append(set, keys.Point(keys.User(fmt.Sprintf("account/%06d", i))))
	}
	state := New(7, keys.Users, plan.Quorum, 1)
	state.Hold(set)
	if size := len(codec.Marshal(&state.Doubt.Keys)); size > maxDoubtBytes || len(set.Without(state.Doubt.Keys)) > 0 {
		t.Errorf("the doubt has %d bytes, and lacks %v", size, set.Without(state.Doubt.Keys))
	}
}

func BenchmarkForgettingATransaction(b *testing.B) {
	r, records := rand.New(rand.NewPCG(1, 0)), make([]PrepareRecord, 1<<16)
	for i := range records {
		var all keys.Set
		for _, table := range []string{"account/", "booking/", "ship/"} {
			all = append(all, keys.Point(keys.User(fmt.Sprint(table, r.Uint32()))))
		}
		records[i] = PrepareRecord{Keys: all[:1], Everywhere: all}
	}
	var ties Ties
	for i := 0; b.Loop(); i++ {
		record := &records[i%len(records)]
		record.Outcome = Outcome{Status: Done, Revision: kv.Revision(i)}
		ties.note(record)
	}
}
