package workload

import (
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

const example = `
name: example
topology: three-coasts.yaml
tables:
  ship: {rows: 3000, bytes: 100}
  acct: {rows: 30, bytes: 64}
phases:
  - name: day
    seconds: 10
    streams:
      - {rate: 3000, op: get, table: ship, home: other, span: [0.2, 0.4], skew: 0.9}
  - name: night
    seconds: 20
    ramp: 10
    streams:
      - {rate: 1000, op: scan, table: ship, home: any, keys: 10, from: [ohio]}
      - {rate: 0, op: transfer, table: acct, home: any, keys: 30, skew: 9}
`

func parse(t *testing.T, scale Scale) *Workload {
	t.Helper()
	w, err := Parse([]byte(example), "../../topologies", scale)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestEveryWorkloadLoads(t *testing.T) {
	paths, _ := filepath.Glob("../../workloads/*.yaml")
	if len(paths) == 0 {
		t.Fatal("no workloads")
	}
	for _, path := range paths {
		if _, err := Load(path, Scale{}); err != nil {
			t.Error(err)
		}
	}
}

func TestErrorsNameTheField(t *testing.T) {
	for _, test := range []struct{ old, new, field string }{
		{"name: example", "nome: example", "nome"},
		{"three-coasts", "nowhere", "topology"},
		{"rows: 3000", "rows: many", "tables.ship.rows"},
		{"rows: 30,", "rows: 2,", "tables.acct.rows"},
		{"bytes: 100", "bytes: 0", "tables.ship.bytes"},
		{"seconds: 10", "seconds: -1", "phases[0].seconds"},
		{"seconds: 10", "seconds: .nan", "phases[0].seconds"},
		{"ramp: 10", "ramp: 21", "phases[1].ramp"},
		{"rate: 3000, ", "", "phases[0].streams[0].rate"},
		{"rate: 3000", "rate: .inf", "phases[0].streams[0].rate"},
		{"op: get", "op: fetch", "phases[0].streams[0].op"},
		{"op: get, table: ship", "op: get, table: boat", "phases[0].streams[0].table"},
		{"op: get, table: ship", "op: put, table: acct", "phases[0].streams[0].op"},
		{"home: other", "home: mars", "phases[0].streams[0].home"},
		{"[0.2, 0.4]", "[0.4, 0.2]", "phases[0].streams[0].span"},
		{"[0.2, 0.4]", "[0.4]", "phases[0].streams[0].span"},
		{"skew: 0.9", "skew: -1", "phases[0].streams[0].skew"},
		{"skew: 0.9", "keys: 2", "phases[0].streams[0].keys"},
		{"skew: 0.9", "skwe: 1", "phases[0].streams[0].skwe"},
		{"[ohio]", "[ohio, ohio]", "phases[1].streams[0].from"},
		{"keys: 30", "keys: 31", "phases[1].streams[1].keys"},
	} {
		_, err := Parse([]byte(strings.Replace(example, test.old, test.new, 1)), "../../topologies", Scale{})
		if err == nil || !strings.HasPrefix(err.Error(), test.field+": ") || strings.Contains(err.Error(), "\n") {
			t.Errorf("with %q, want one line about %s, got: %v", test.new, test.field, err)
		}
	}
}

func TestScaleAndKeys(t *testing.T) {
	w := parse(t, Scale{Rate: 0.5, Time: 0.1, Rows: 100})
	ship := w.Tables[1]
	if w.Duration() != 3*time.Second || w.Phases[1].Ramp != time.Second || w.Phases[0].Streams[0].Rate != 1500 {
		t.Errorf("phases: %+v", w.Phases)
	}
	if key := string(ship.AppendKey(nil, ship.Row(2, 90210))); key != "ship/sydney/000090210" {
		t.Errorf("key %q", key)
	}
}

func near(got int, want float64) bool { return math.Abs(float64(got)-want) <= 4*math.Sqrt(want)+1 }

func TestZipfFollowsItsLaw(t *testing.T) {
	const ranks, draws = 50, 400_000
	for _, skew := range []float64{0.3, 0.9, 1, 1.4, 4} {
		z, rng := newZipf(ranks, skew), rand.New(rand.NewPCG(1, 2))
		var counts [ranks + 1]int
		for range draws {
			counts[z.draw(rng)]++
		}
		total := 0.0
		for k := 1.0; k <= ranks; k++ {
			total += math.Pow(k, -skew)
		}
		for k := 1; k <= ranks; k++ {
			if want := draws * math.Pow(float64(k), -skew) / total; !near(counts[k], want) {
				t.Errorf("skew %g: rank %d was drawn %d times, not %.0f", skew, k, counts[k], want)
			}
		}
	}
}

func TestPermutationReachesEveryRow(t *testing.T) {
	for _, n := range []int{1, 2, 3, 16, 17, 1000} {
		p, seen := newPermutation(n, 7), make([]bool, n)
		for i := range n {
			seen[p.at(i)] = true
		}
		if slices.Contains(seen, false) {
			t.Errorf("a permutation of %d misses a row", n)
		}
	}
}

func TestChooserKeepsToItsSlice(t *testing.T) {
	w, rng := parse(t, Scale{}), rand.New(rand.NewPCG(1, 2))
	hottestInOhio := func(site int, seed uint64) int {
		c, counts := w.NewChooser(w.Phases[0].Streams[0], site, seed), make([]int, 3000)
		for range 20_000 {
			row := int(c.Draw(nil, rng)[0])
			if row/1000 == site || row%1000 < 200 || row%1000 >= 400 {
				t.Fatalf("site %d drew row %d", site, row)
			}
			counts[row]++
		}
		return slices.Index(counts[1000:2000], slices.Max(counts[1000:2000]))
	}
	if a, b, c := hottestInOhio(0, 1), hottestInOhio(2, 1), hottestInOhio(0, 2); a != b || a == c {
		t.Errorf("the hottest rows are %d and %d with one seed, and %d with another", a, b, c)
	}
	scans := w.NewChooser(w.Phases[1].Streams[0], 1, 1)
	for range 5000 {
		if rows := scans.Draw(nil, rng); rows[9] != rows[0]+9 || rows[0]/1000 != rows[9]/1000 {
			t.Fatalf("a scan of %v", rows)
		}
	}
	rows := w.NewChooser(w.Phases[1].Streams[1], 0, 1).Draw(nil, rng)
	slices.Sort(rows)
	if len(slices.Compact(rows)) != 30 {
		t.Errorf("a transfer among %v", rows)
	}
}

func drain(a *Arrivals, end time.Duration) (all []Arrival) {
	for horizon := time.Duration(0); horizon <= end; horizon += 50 * time.Millisecond {
		for next, ok := a.Next(horizon); ok; next, ok = a.Next(horizon) {
			all = append(all, next)
		}
	}
	return all
}

func TestArrivalsBlendThroughARamp(t *testing.T) {
	w := parse(t, Scale{})
	share := Share{Sites: []int{0, 1, 2}, Shards: 1}
	all := drain(w.NewArrivals(share, 1), w.Duration())
	counts, longGaps := map[Op][]int{Get: make([]int, 6), Scan: make([]int, 6)}, 0
	for i, a := range all {
		counts[a.Flow.Stream.Op][a.Due/(5*time.Second)]++
		if p := w.Phases[a.Phase]; a.Due < p.Start || a.Due >= p.End() {
			t.Fatalf("%+v is outside its phase", a)
		}
		if i > 0 && a.Phase == 0 && a.Due-all[i-1].Due > time.Millisecond {
			longGaps++
		}
	}
	for op, rates := range map[Op][]float64{Get: {3000, 3000, 2250, 750, 0, 0}, Scan: {0, 0, 250, 750, 1000, 1000}} {
		for i, rate := range rates {
			if !near(counts[op][i], 5*rate) {
				t.Errorf("%s in each 5 s: %v; want the rates %v", op, counts[op], rates)
			}
		}
	}
	if want := 30_000 * math.Exp(-3); !near(longGaps, want) {
		t.Errorf("%d gaps were over 1 ms; a Poisson flow has %.0f", longGaps, want)
	}
	again := drain(w.NewArrivals(share, 1), w.Duration())
	if !slices.EqualFunc(all, again, func(a, b Arrival) bool { return a.Due == b.Due && a.Seed == b.Seed }) {
		t.Error("one seed gave two sequences")
	}
}

func TestSharesAreIndependentParts(t *testing.T) {
	w := parse(t, Scale{})
	first := drain(w.NewArrivals(Share{Sites: []int{2}, Shard: 0, Shards: 2}, 1), 10*time.Second)
	second := drain(w.NewArrivals(Share{Sites: []int{2}, Shard: 1, Shards: 2}, 1), 10*time.Second)
	if !near(len(first), 5000) || !near(len(second), 5000) || first[0].Due == second[0].Due {
		t.Errorf("%d from %v and %d from %v", len(first), first[0].Due, len(second), second[0].Due)
	}
}
