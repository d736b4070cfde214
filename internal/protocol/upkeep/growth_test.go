package upkeep

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// loaded returns the growth of so many batches of 128 rows of 1 kB. A batch is applied in key order.
func loaded(batches int, key func(batch, i int) string) *Growth {
	g := new(Growth)
	for batch := range batches {
		var keys []string
		for i := range 128 {
			keys = append(keys, key(batch, i))
		}
		slices.Sort(keys)
		for _, key := range keys {
			g.add(key, 1024)
		}
	}
	g.tick(time.Second)
	return g
}

func TestTheTrailOfALoadAtRandomIsAFairSample(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, batches := range []int{240, 700, 2000} {
		g := loaded(batches, func(int, int) string { return fmt.Sprintf("%016x", random.Uint64()) })
		if sampled := len(g.Trail()) * g.Spacing() >> 17; !g.Random() || sampled < min(batches, 1024)*9/10 || sampled > batches*11/10 {
			t.Errorf("the trail of %d batches stands for %d, and Random is %v", batches, sampled, g.Random())
		}
		quarter := g.part(func(key string) bool { return key >= "4" })
		if share := 100 * len(quarter.Trail()) / len(g.Trail()); share < 20 || share > 30 {
			t.Errorf("after %d batches, a quarter of the keys has %d%% of the trail", batches, share)
		}
	}
}

func TestOrderedLoadsAreNotTakenForRandom(t *testing.T) {
	shuffled := rand.New(rand.NewPCG(1, 2)).Perm(240)
	for name, key := range map[string]func(batch, i int) string{
		"one front":        func(batch, i int) string { return fmt.Sprintf("%04d%03d", batch, i) },
		"five fronts":      func(batch, i int) string { return fmt.Sprintf("%d/%04d%03d", batch%5, batch, i) },
		"shuffled batches": func(batch, i int) string { return fmt.Sprintf("%04d%03d", shuffled[batch], i) },
	} {
		if loaded(len(shuffled), key).Random() {
			t.Error(name)
		}
	}
}
