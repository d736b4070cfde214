package backup

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// renumbered returns the records of some pages as a restore would load them, given the order in which it checks the pages.
func renumbered(t *testing.T, pages []page, checked []int, memory int) (all page) {
	t.Helper()
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	rk, err := newRanking()
	must(err)
	defer rk.close()
	for _, nth := range checked {
		text, err := revisionsOf(pages[nth]).MarshalText()
		var sent revisions
		must(errors.Join(err, sent.UnmarshalText(text)))
		must(rk.add(nth, sent))
	}
	must(rk.merge(t.Context(), memory))
	for nth, p := range pages {
		p = slices.Clone(p)
		ranks, err := rk.of(nth)
		must(errors.Join(err, p.renumber(5000, ranks)))
		all = append(all, p...)
	}
	return all
}

func TestKeysKeepBothOrdersInBoundedMemory(t *testing.T) {
	rng, pages := rand.New(rand.NewPCG(1, 0)), make([]page, 6) // of which the last is empty
	for i := range 1000 {
		created := 1 + rng.Int64N(2000)
		pages[i%5] = append(pages[i%5], record{created: created, modified: created + rng.Int64N(2)*rng.Int64N(500), lease: rng.Int64N(2)})
	}
	both := func(p page) (all []int64) {
		for _, r := range p {
			all = append(all, r.created, r.modified)
		}
		return all
	}
	saved, got := both(slices.Concat(pages...)), both(renumbered(t, pages, rng.Perm(6), 1))
	if !slices.Equal(got, both(renumbered(t, pages, rng.Perm(6), rankingMemory))) {
		t.Error("another run gives other revisions")
	}
	for i := range saved {
		for j := range saved {
			if cmp.Compare(saved[i], saved[j]) != cmp.Compare(got[i], got[j]) {
				t.Fatalf("%d and %d become %d and %d", saved[i], saved[j], got[i], got[j])
			}
		}
	}
	if different := slices.Compact(slices.Sorted(slices.Values(saved))); slices.Min(got) != 5001 || slices.Max(got) != 5000+int64(len(different)) {
		t.Errorf("%d revisions span from %d to %d", len(different), slices.Min(got), slices.Max(got))
	}
}

// BenchmarkRanking ranks so many different revisions, which are dealt to pages as far apart as can be. Give -benchtime 1x.
func BenchmarkRanking(b *testing.B) {
	const count = 80_000_000
	for _, pages := range []int{400, 20_000} {
		b.Run(fmt.Sprint(pages, " pages"), func(b *testing.B) {
			for b.Loop() {
				rk, err := newRanking()
				list := make(revisions, count/pages)
				for nth := 0; nth < pages && err == nil; nth++ {
					for i := range list {
						list[i] = 1<<53 + 1000*int64(i*pages+nth)
					}
					err = rk.add(nth, list)
				}
				if err = cmp.Or(err, rk.merge(b.Context(), rankingMemory)); err != nil {
					b.Fatal(err)
				}
				for nth := range pages {
					ranks, err := rk.of(nth)
					for i, rank := range ranks {
						if err != nil || rank != int64(i*pages+nth+1) {
							b.Fatalf("revision %d of page %d has the rank %d (%v)", i, nth, rank, err)
						}
					}
				}
				rk.close()
			}
		})
	}
}

func TestAnOldIncrementalBackupShowsWhenItsKeysWereCreated(t *testing.T) {
	last := selection{Revision: 20}.last(page{
		{key: []byte("b"), change: &change{revision: 11}},
		{key: []byte("a"), change: &change{revision: 12}},
		{key: []byte("b"), change: &change{revision: 13, replaces: priorOf(nil, 0)}},
		{key: []byte("c"), change: &change{revision: 14, replaces: priorOf(nil, 0)}},
	})
	if got := []int64{last[0].created, last[1].created, last[2].created}; !slices.Equal(got, []int64{12, 11, 0}) {
		t.Errorf("they were created at %v", got)
	}
}

func TestTheKeysOfAnOldBackupTieOnlyWithinALease(t *testing.T) {
	pages := []page{{{lease: 7}, {lease: 8}, {}}, {{lease: 9}}}
	var created []int64
	for _, r := range renumbered(t, pages, []int{0, 1}, 1) {
		created = append(created, r.created)
	}
	if !slices.Equal(created, []int64{5001, 5002, 5004, 5003}) {
		t.Errorf("they are created at %v", created)
	}
}
