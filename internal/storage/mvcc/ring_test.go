package mvcc

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

// A ring may forget anything, but what it does return must be the last thing that it was given.
func TestRingIsNeverStale(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for _, size := range []int64{0, 300, 2000, 20_000} {
		r, hash, want := newRing(size, 32), secretHasher(), map[string][]byte{}
		for i := range 100_000 {
			key := fmt.Sprint(rng.IntN(1 + rng.IntN(200)))
			switch n := rng.IntN(1000); {
			case n == 0:
				r.reset()
				clear(want)
			case n < 400:
				want[key] = bytes.Repeat([]byte{byte(i), byte(i >> 8)}, 1<<rng.IntN(8))
				copy(r.reserve(hashedKey{key, hash(key)}, len(want[key])), want[key])
			default:
				if got := r.get(hashedKey{key, hash(key)}); got != nil {
					same(t, key, got, want[key])
				}
			}
		}
	}
}
