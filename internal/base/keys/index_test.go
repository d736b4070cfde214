package keys

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func numbered(i int) string { return fmt.Sprintf("k%05d", i) }

func TestALargeIndexFindsJustTheSetsThatOverlap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() Set {
		var spans []Span
		for range 1 + random.IntN(3) {
			if from := random.IntN(2000); random.IntN(3) > 0 {
				spans = append(spans, Point(numbered(from)))
			} else {
				spans = append(spans, Span{numbered(from), numbered(from + 1<<random.IntN(9))})
			}
		}
		return NewSet(spans...)
	}
	var x Index[int]
	sets, searches := make(map[int]Set), make(map[bool]int)
	for step := range 20_000 {
		if item := random.IntN(500); sets[item] == nil {
			sets[item] = draw()
			x.Add(sets[item], item)
		} else {
			x.Remove(sets[item], item)
			delete(sets, item)
		}
		if step%2000 > 200 { // so the tree of single keys comes and goes
			continue
		}
		wanted, found := draw(), make(map[int]bool)
		for item := range x.Overlapping(wanted) {
			found[item] = true
		}
		overlap := make(map[int]bool)
		for item, set := range sets {
			if set.Overlaps(wanted) {
				overlap[item] = true
			}
		}
		if distinct := slices.Sorted(x.Distinct(wanted)); !slices.Equal(distinct, slices.Sorted(maps.Keys(overlap))) {
			t.Fatalf("at step %d, %q gave the distinct items %v, want %v", step, wanted, distinct, overlap)
		}
		if searches[x.pointTree != nil]++; !maps.Equal(found, overlap) {
			t.Fatalf("at step %d, %q gave %v, want %v", step, wanted, found, overlap)
		}
	}
	if searches[true] < 1000 || searches[false] < 100 {
		t.Errorf("%d searches had a tree of the single keys, and %d had none", searches[true], searches[false])
	}
}

func TestATreeStaysShallowWhenKeysComeAndGoInOrder(t *testing.T) {
	var root *tree
	for i := range 10_000 {
		if root = root.with(Point(numbered(i))); i >= 4096 {
			root = root.without(Point(numbered(i - 4096)))
		}
		if root.depth() > 17 {
			t.Fatalf("after %d keys the depth is %d", i+1, root.depth())
		}
	}
}
