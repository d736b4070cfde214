package observe

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
)

type oneKey string

func (k oneKey) Sample(int) (string, int) { return string(k), 10 }

func TestGetsCountAndAreSampledAsSingleReadsWouldBe(t *testing.T) {
	const rounds = 2000
	random, weights := rand.New(rand.NewPCG(1, 2)), map[string]float64{}
	counts := []int{3, 40, 7, 150}
	for range rounds {
		bulk, single := NewTally(1), NewTally(1)
		for i, n := range counts {
			bulk.AddGets(Gets{Count: n, Bytes: 80 * n, Sampled: min(n, SamplesPerKind), Samples: oneKey(rune('a' + i))}, random)
			for range n {
				single.Arrive(Op{})
				single.Finish(Op{Bytes: 80}, 0, random)
			}
		}
		got, _ := bulk.Close(clock.Instant(time.Second))
		want, _ := single.Close(clock.Instant(time.Second))
		if got.Counts != want.Counts || len(got.Samples) != len(want.Samples) {
			t.Fatalf("got %+v, and not %+v", got, want)
		}
		for _, s := range got.Samples {
			weights[s.Key] += s.Weight / rounds
		}
	}
	for i, n := range counts {
		if got := weights[string(rune('a'+i))]; math.Abs(got-float64(n)) > 1 {
			t.Errorf("%d gets were sampled as %.1f", n, got)
		}
	}
}
