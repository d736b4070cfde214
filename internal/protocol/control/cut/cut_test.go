package cut

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model/modeltest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
)

var (
	world = modeltest.FiveRegions()
	judge = Judge(model.New(world, modeltest.Bounds(), model.Demand{Rates: make(model.Flows, 5)}))
)

type source struct{ *rand.Rand }

func (s source) site() plan.Site { return world.Names[s.IntN(5)] }

// skewed draws a row of n, with a few rows that are far hotter than the rest scattered among them.
func (s source) skewed(n int) int { return int(math.Pow(s.Float64(), 10)*float64(n)) * 7919 % n }

func draw(seed uint64, n int, one func(source, int) observe.Sample) []observe.Sample {
	s, samples := source{rand.New(rand.NewPCG(seed, 7))}, make([]observe.Sample, n)
	for i := range samples {
		samples[i] = one(s, i)
		samples[i].Weight = 1
	}
	return samples
}

func row(table string, n int) string { return fmt.Sprintf("%s/%09d", table, n) }

func TestRangesWithoutABoundaryAreLeftWhole(t *testing.T) {
	for name, one := range map[string]func(source, int) observe.Sample{
		"skewed reads and even writes": func(s source, _ int) observe.Sample {
			if s.IntN(2) == 0 {
				return observe.Sample{Key: row("t", s.IntN(100_000)), Site: s.site(), Write: true}
			}
			return observe.Sample{Key: row("t", s.skewed(100_000)), Site: s.site()}
		},
		"values of any size": func(s source, _ int) observe.Sample {
			return observe.Sample{Key: row("t", s.IntN(100_000)), Site: s.site(), Bytes: 1 << s.IntN(20)}
		},
		"rows appended while old ones are read": func(s source, i int) observe.Sample {
			if i%2 == 0 {
				return observe.Sample{Key: row("t", 50_000+10*i), Site: "genoa", Write: true}
			}
			return observe.Sample{Key: row("t", s.IntN(50_000+10*i)), Site: s.site()}
		},
		"the end of a load, and then reads": func(s source, i int) observe.Sample {
			if i < 400 {
				return observe.Sample{Key: row("t", 80_000+50*i), Site: "genoa", Write: true}
			}
			return observe.Sample{Key: row("t", s.IntN(100_000)), Site: s.site()}
		},
	} {
		cut := 0
		for seed := range uint64(100) {
			cut += len(Boundaries(draw(seed, observe.MaxSamples, one), judge))
		}
		if cut > 0 {
			t.Errorf("%s: %d cuts in 100 searches", name, cut)
		}
	}
}

func TestBoundariesAreFoundExactly(t *testing.T) {
	for _, test := range []struct {
		name    string
		samples int
		one     func(source, int) observe.Sample
		want    []string
	}{
		{"each site loads its rows", 100, func(_ source, i int) observe.Sample {
			site := world.Names[i%5]
			return observe.Sample{Key: row("t/"+string(site), 20*i), Site: site, Write: true}
		}, []string{"t/l", "t/n", "t/r", "t/s"}},
		{"a tenth of the reads are remote", 400, func(s source, _ int) observe.Sample {
			sample := observe.Sample{Site: s.site()}
			sample.Key = row("t/"+string(sample.Site), s.skewed(100_000))
			if s.IntN(10) == 0 {
				sample.Site = s.site()
			}
			return sample
		}, []string{"t/l", "t/n", "t/r", "t/s"}},
		{"only the size differs", 200, func(s source, i int) observe.Sample {
			return observe.Sample{Key: row("ab"[i%2:][:1], s.IntN(1000)), Site: s.site(), Bytes: 100 << (i % 2 * 6)}
		}, []string{"b"}},
		{"only the mix differs", 1000, func(s source, i int) observe.Sample {
			write := s.IntN(100) < []int{10, 60}[i%2]
			return observe.Sample{Key: row("ab"[i%2:][:1], s.IntN(100_000)), Site: s.site(), Write: write}
		}, []string{"b"}},
		{"a hot slice", 1000, func(s source, i int) observe.Sample {
			if i%4 == 0 {
				return observe.Sample{Key: row("t", s.IntN(100_000)), Site: "genoa", Write: s.IntN(2) == 0}
			}
			return observe.Sample{Key: row("t", 20_000+s.IntN(20_000)), Site: s.site(), Write: s.IntN(2) == 0}
		}, []string{"t/00002", "t/00004"}},
	} {
		exact := 0
		for seed := range uint64(100) {
			if slices.Equal(Boundaries(draw(seed, test.samples, test.one), judge), test.want) {
				exact++
			}
		}
		t.Logf("%s: exact in %d of 100 searches", test.name, exact)
		if exact < 90 {
			t.Fail()
		}
	}
}

func TestMiddleDividesOnlyTrafficThatStaysDivided(t *testing.T) {
	even := draw(1, 500, func(s source, _ int) observe.Sample { return observe.Sample{Key: row("t", s.IntN(100_000))} })
	if key, _ := Middle(even); key < "t/00004" || key > "t/00006" {
		t.Errorf("even traffic is divided at %q", key)
	}
	inOrder := draw(1, 500, func(_ source, i int) observe.Sample { return observe.Sample{Key: row("t", i)} })
	oneKey := draw(1, 500, func(s source, i int) observe.Sample {
		return observe.Sample{Key: row("t", 500+i%2*(s.IntN(1000)-500))}
	})
	for _, samples := range [][]observe.Sample{inOrder, oneKey, nil} {
		if key, ok := Middle(samples); ok {
			t.Errorf("divided at %q", key)
		}
	}
}

func BenchmarkSearch(b *testing.B) {
	samples := draw(1, observe.MaxSamples, func(s source, _ int) observe.Sample {
		return observe.Sample{Key: row("ship/genoa", s.IntN(100_000)), Site: s.site(), Write: s.IntN(2) == 0}
	})
	for b.Loop() {
		Boundaries(samples, judge)
	}
}
