package backup

import (
	"cmp"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

func TestKeysKeepTheirOrderInBoundedMemory(t *testing.T) {
	rng, pages := rand.New(rand.NewPCG(1, 0)), make([]page, 10)
	for i := range 500 {
		pages[i%10] = append(pages[i%10], record{created: 1 + rng.Int64N(2000), lease: rng.Int64N(2)})
	}
	restored := func(most int) (all page) {
		o := order{pages: make(map[int]births), base: 5000}
		for _, nth := range rng.Perm(len(pages)) {
			o.add(nth, birthsOf(pages[nth], 0), most)
		}
		o.rank()
		for nth, p := range pages {
			p = slices.Clone(p)
			if err := o.of(nth).apply(p); err != nil || o.others > most {
				t.Fatalf("it keeps %d revisions, and gave %v", o.others, err)
			}
			all = append(all, p...)
		}
		return all
	}
	for most, exact := range map[int]bool{500: true, 50: false} {
		saved, got := slices.Concat(pages...), restored(most)
		if !reflect.DeepEqual(got, restored(most)) {
			t.Error("another run gives other revisions")
		}
		for i, a := range saved {
			for j, b := range saved {
				was, is := cmp.Compare(a.created, b.created), cmp.Compare(got[i].created, got[j].created)
				if was != is && (exact || a.lease == b.lease && (a.lease != 0 || is != 0)) {
					t.Fatalf("with room for %d, %+v and %+v become %+v and %+v", most, a, b, got[i], got[j])
				}
			}
		}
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
	o := order{pages: make(map[int]births), base: 5000}
	for nth, p := range pages {
		o.add(nth, birthsOf(p, 0), maxBirths)
	}
	o.rank()
	var created []int64
	for nth, p := range pages {
		if err := o.of(nth).apply(p); err != nil {
			t.Fatal(err)
		}
		for _, r := range p {
			created = append(created, r.created)
		}
	}
	if !slices.Equal(created, []int64{5001, 5002, 5004, 5003}) {
		t.Errorf("they are created at %v", created)
	}
}
