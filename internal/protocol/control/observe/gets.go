package observe

import (
	"math/rand/v2"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

// Gets is some reads of one key each, which were answered as they arrived.
type Gets struct {
	Count, Bytes int // Bytes is of all their answers
	Sampled      int // an even sample of so many, which is all of them up to SamplesPerKind,
	Samples      Sampler
}

// A Sampler gives the key of a sampled read, and the bytes of its value.
type Sampler interface {
	Sample(i int) (key string, bytes int)
}

// AddGets is Arrive and Finish for each of some gets, in time that does not depend on how many they are.
func (t *Tally) AddGets(g Gets, random *rand.Rand) {
	c, n, read := &t.counts, float64(g.Count), model.Mix{Reads: 1}
	t.events += 2 * g.Count
	c.Arrived, c.Finished, c.Squares = c.Arrived.Plus(n, read), c.Finished.Plus(n, read), c.Squares.Plus(n, read)
	c.Bytes = c.Bytes.Plus(float64(g.Bytes), read)

	// Draw the new reservoir from all the reads so far, without replacement, to find how many come from these.
	r := &t.reads
	old, fresh, taken := r.offered, g.Count, 0
	r.offered += g.Count
	for range min(r.offered, SamplesPerKind) {
		if random.IntN(old+fresh) < fresh {
			fresh, taken = fresh-1, taken+1
		} else {
			old--
		}
	}
	taken = min(taken, g.Sampled)
	for last := len(r.samples) - 1; last >= SamplesPerKind-taken; last-- {
		r.samples[random.IntN(last+1)] = r.samples[last]
		r.samples = r.samples[:last]
	}
	for i := 0; taken > 0; i++ {
		if random.IntN(g.Sampled-i) < taken {
			s := Sample{Weight: 1}
			s.Describe(g.Samples.Sample(i))
			r.samples, taken = append(r.samples, s), taken-1
		}
	}
}
