package backup

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// randomChain returns the pages of a chain whose groups split and merge, in the order of their numbers, and the keys at a
// revision. No change says what it replaced.
func randomChain(rng *rand.Rand, revision int64) (c *chainSource, pages []page, want map[string]string) {
	const count = 30
	name := func(i int) string { return fmt.Sprintf("%02d", i) }
	c, want = new(chainSource), make(map[string]string)
	for round := range int64(6) {
		for first, end := 0, 0; first < count; first = end {
			end = min(first+1+rng.IntN(10), first/10*10+10)
			var p page
			for i := range int64(rng.IntN(10)) {
				r := record{key: []byte(name(first + rng.IntN(end-first))), value: fmt.Append(nil, rng.IntN(3))}
				if round > 0 {
					r.change = &change{revision: 10*round + i, deleted: rng.IntN(3) == 0}
				}
				if p = append(p, r); round > 0 && r.change.revision > revision {
					continue
				}
				if want[string(r.key)] = string(r.value); r.deletes() {
					delete(want, string(r.key))
				}
			}
			t := pieceTask{Piece: piece{Length: rng.Int64N(mergeBytes / 5)}}
			pages = append(pages, p)
			c.pieces = append(c.pieces, chained{t, round == 0, keys.Span{Start: keys.User(name(first)), End: keys.User(name(end))}})
		}
	}
	return c, pages, want
}

func TestOnlyTheLastVersionOfEachKeyIsSelected(t *testing.T) {
	for seed := range uint64(500) {
		rng := rand.New(rand.NewPCG(seed, 0))
		s := selection{Revision: 9 + rng.Int64N(52)}
		c, pages, want := randomChain(rng, s.Revision)
		got := make(map[string]string)
		for _, part := range c.parts() {
			m := newMerge()
			rng.Shuffle(len(part), func(i, j int) { part[i], part[j] = part[j], part[i] })
			for _, full := range []bool{false, true} {
				for _, nth := range part {
					if c.pieces[nth].full == full && c.pieces[nth].Digests {
						m.add(nth, s.last(slices.Clone(pages[nth])).digests(), full)
					}
				}
			}
			for _, nth := range part {
				selected, _ := selection{Superseded: m.superseded[nth]}.of(s.last(pages[nth]))
				for _, r := range selected {
					got[string(r.key)] += string(r.value) // so one that is selected twice is wrong
				}
			}
		}
		if !maps.Equal(got, want) {
			t.Fatalf("seed %d: got %v, want %v", seed, got, want)
		}
	}
}

func TestAClientsKeyIsNotTakenForARestores(t *testing.T) {
	name := mark + "17-9f86d081884c7d65"
	for key, want := range map[string][2]bool{
		"p/" + name: {true, true}, "p/key\x00" + name + "-3": {true}, "p/key\x00" + name + "-3/": {true}, "p/key\x00" + name + "-3/99-0": {true},
		mark + "notes": {}, name + "/notes": {}, mark + "17": {},
	} {
		if _, isOwn, isMarker := parseOwn([]byte(key)); want != [2]bool{isOwn, isMarker} {
			t.Errorf("%q is a restore's: %v, and a marker: %v", key, isOwn, isMarker)
		}
	}
}

func TestAClientsKeyThatIsNamedLikeARestoresIsSelected(t *testing.T) {
	name, s := mark+"17-9f86d081884c7d65", selection{Prefix: []byte("p/")}
	s.Markers = [][]byte{[]byte("p/c/" + name)}
	selected, markers := s.of(s.last(page{
		{key: []byte(name), value: []byte("outside the prefix")},
		{key: []byte("p/a/" + name), value: []byte("done")},
		{key: []byte("p/b/" + name + "-1")},
		{key: []byte("p/c/" + name), value: []byte("-1 0 false false 0 false ABCDEFGHIJKLMNOPQRSTUVWXYZ")},
		{key: []byte("p/c/key\x00" + name + "-1/")},
	}))
	var got []string
	for _, r := range selected {
		got = append(got, string(r.key))
	}
	if !slices.Equal(got, []string{"p/a/" + name, "p/b/" + name + "-1"}) || fmt.Sprintf("%s", markers) != "[p/c/"+name+"]" {
		t.Errorf("the keys are %q, and the markers are %q", got, markers)
	}
}
