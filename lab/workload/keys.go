package workload

import (
	"hash/fnv"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
)

// Chooser draws the rows for the operations that one site's clients send in one stream.
// It holds no state for each row, and is safe for concurrent use.
type Chooser struct {
	stream       *Stream
	first, count int // the slice of each home's rows
	ranks        zipf
	homes        []int
	scatter      []permutation // for each home
}

// NewChooser makes a chooser for the clients in a site. Streams on the same slice of a table agree,
// given the same seed, on which rows are hot.
func (w *Workload) NewChooser(s *Stream, site int, seed uint64) *Chooser {
	c := &Chooser{stream: s, homes: s.homes(w.Sites, site)}
	c.first, c.count = s.slice()
	c.ranks = newZipf(c.count, s.Skew)
	for _, home := range c.homes {
		name := fnv.New64a()
		name.Write(s.Table.AppendKey(nil, s.Table.Row(home, c.first)))
		c.scatter = append(c.scatter, newPermutation(c.count, mix(seed)^name.Sum64()))
	}
	return c
}

// Draw overwrites rows with those of one operation: consecutive for a scan, otherwise distinct.
func (c *Chooser) Draw(rows []Row, rng *rand.Rand) []Row {
	rows = rows[:0]
	table, keys := c.stream.Table, c.stream.Keys
	if c.stream.Op == Scan {
		home, offset := c.drawOne(rng, true)
		start := table.Row(home, c.first+min(offset, c.count-keys))
		for i := range Row(keys) {
			rows = append(rows, start+i)
		}
		return rows
	}
	// Under a steep skew nearly every draw repeats a row, so after many repeats draw evenly.
	const maxSkewedRepeats = 1000
	for repeats := 0; len(rows) < keys; {
		home, offset := c.drawOne(rng, repeats < maxSkewedRepeats)
		if row := table.Row(home, c.first+offset); slices.Contains(rows, row) {
			repeats++
		} else {
			rows = append(rows, row)
		}
	}
	return rows
}

func (c *Chooser) drawOne(rng *rand.Rand, skewed bool) (home, offset int) {
	i := rng.IntN(len(c.homes))
	if !skewed || c.stream.Skew == 0 {
		return c.homes[i], rng.IntN(c.count)
	}
	return c.homes[i], c.scatter[i].at(c.ranks.draw(rng) - 1)
}

// zipf draws rank k of 1..n with probability proportional to k^-skew, by Hörmann and Derflinger's
// rejection-inversion. The standard library's sampler cannot do a skew of 1 or less.
//
// A point is drawn evenly from the area under the curve x^-skew. Each rank owns the strip from k-0.5 to
// k+0.5, whose area is a little over k^-skew; points in the excess are drawn again.
type zipf struct {
	n, skew float64
	lo, hi  float64 // the area is drawn from here
}

func newZipf(n int, skew float64) zipf {
	z := zipf{n: float64(n), skew: skew}
	z.lo, z.hi = z.area(1.5)-1, z.area(z.n+0.5)
	return z
}

func (z zipf) draw(rng *rand.Rand) int {
	for {
		area := z.lo + rng.Float64()*(z.hi-z.lo)
		x := z.position(area)
		k := min(max(math.Round(x), 1), z.n)
		// The excess lies at the left edge of a strip, so its right half needs no test.
		if x >= k || area >= z.area(k+0.5)-math.Pow(k, -z.skew) {
			return int(k)
		}
	}
}

// area is the integral of the curve from 1 to x.
func (z zipf) area(x float64) float64 {
	if z.skew == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-z.skew)*math.Log(x)) / (1 - z.skew)
}

// position is the inverse of area.
func (z zipf) position(area float64) float64 {
	if z.skew == 1 {
		return math.Exp(area)
	}
	return math.Exp(math.Log1p(max(area*(1-z.skew), -1)) / (1 - z.skew))
}

// permutation shuffles 0..n-1 without a table. It is a Feistel network on the next power of four,
// applied again until the result is below n.
type permutation struct {
	n, seed  uint64
	halfBits int
}

func newPermutation(n int, seed uint64) permutation {
	return permutation{n: uint64(n), seed: seed, halfBits: (bits.Len(uint(n-1)) + 1) / 2}
}

func (p permutation) at(i int) int {
	mask := uint64(1)<<p.halfBits - 1
	for x := uint64(i); ; {
		left, right := x>>p.halfBits, x&mask
		for round := range uint64(4) {
			left, right = right, left^(mix(p.seed+round<<32+right)&mask)
		}
		x = left<<p.halfBits | right
		if x < p.n {
			return int(x)
		}
	}
}

// mix is SplitMix64's finaliser.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
