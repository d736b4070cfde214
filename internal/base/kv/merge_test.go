package kv

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
)

// sortedParts returns the answers of some groups to q, and all their records in key order.
func sortedParts(rng *rand.Rand, q *Query, groups int, records func() int) (parts []Answers, all []Record) {
	for range groups {
		var a Answer
		for range records() {
			r := Record{Key: fmt.Sprintf("%08d", len(all)), Value: fmt.Append(nil, rng.Int()), Version: rng.Int64N(4)}
			a.Records, a.Count, all = append(a.Records, r), a.Count+1, append(all, r)
		}
		q.Arrange(&a)
		parts = append(parts, Answers{a})
	}
	return parts, all
}

func TestMergingGroupsIsSortingAllTheirRecords(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		q := &Query{SortBy: []Target{TargetKey, TargetVersion, TargetValue}[rng.IntN(3)]}
		q.Descending, q.Limit = rng.IntN(2) == 0, rng.Int64N(2)*rng.Int64N(30)
		parts, all := sortedParts(rng, q, rng.IntN(12), func() int { return rng.IntN(6) })
		want := Answer{Records: all, Count: int64(len(all))}
		q.Arrange(&want)
		if got := q.merge(collate(parts, nil)); !reflect.DeepEqual(got, want) {
			t.Fatalf("%+v: got %v, want %v", q, got, want)
		}
	}
}

// BenchmarkMergeSorted is how long a node's loop is held by a million records that are sorted by value.
func BenchmarkMergeSorted(b *testing.B) {
	q := &Query{SortBy: TargetValue}
	parts, _ := sortedParts(rand.New(rand.NewPCG(1, 2)), q, 8, func() int { return 125_000 })
	for b.Loop() {
		q.merge(collate(parts, nil))
	}
}
