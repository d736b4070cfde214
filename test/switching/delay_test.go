package switching

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"text/tabwriter"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/chaos"
	"github.com/shapeshift-kv/shapeshift/lab/history"
)

const (
	inFlight     = 2100 // so that 2,000 are, even while some clients are between requests
	keysPerShelf = 100_000
	// Each change is followed by a time that is charged to it, and then by a steady one.
	aftermath = time.Second
	steady    = 3 * time.Second
)

// A window is a stretch of a history.
type window struct {
	name       string
	start, end history.Time
}

// BenchmarkSwitchDelay keeps over 2,000 transactions in flight across two shelves, from all five
// sites, and prints the longest delay that each kind of change to both shelves adds.
func BenchmarkSwitchDelay(b *testing.B) {
	r := newRig(b, 3)
	homes, aways := []string{"rotterdam", "newark"}, []string{"singapore", "genoa"}
	eachShelf(2, func(shelf int) { r.pin(shelf, tour[0], homes[shelf]) })

	loading, stop := context.WithCancel(b.Context())
	var running sync.WaitGroup
	for i := range inFlight {
		running.Go(func() { r.transact(loading, r.Clients[i%len(r.Clients)]) })
	}
	time.Sleep(2 * steady)

	var windows []window
	timed := func(name string, change func(shelf int)) {
		start := r.recorder.Now()
		eachShelf(2, change)
		windows = append(windows, window{name, start, r.recorder.Now()})
		time.Sleep(aftermath + steady)
	}
	timed("nothing", func(int) { time.Sleep(time.Second) })
	for i, protocol := range tour[1:] {
		timed(tour[i]+" to "+protocol, func(shelf int) { r.pin(shelf, protocol, homes[shelf]) })
		if i < len(chaos.Protocols) {
			homes, aways = aways, homes
			timed("leader move under "+protocol, func(shelf int) { r.pin(shelf, protocol, homes[shelf]) })
		}
	}
	timed("rowaa to owner, with a leader move", func(shelf int) { r.pin(shelf, "owner", aways[shelf]) })
	for _, verb := range []string{"split", "merge"} {
		timed(verb, func(shelf int) { r.change(verb, map[string]string{"key": r.key(shelf, keysPerShelf/2)}) })
	}
	stop()
	running.Wait()

	h, report := r.check()
	printDelays(b, h, windows)
	fmt.Printf("\n%v", report)
}

func (r *rig) key(shelf, n int) string { return fmt.Sprintf("%sk%06d", r.Keys.Shelf(shelf), n) }

// transact keeps one transaction in flight, on a key of each shelf. Three in four swap their values.
func (r *rig) transact(ctx context.Context, client *chaos.Client) {
	time.Sleep(rand.N(time.Second))
	for ctx.Err() == nil {
		left, right := r.key(0, rand.N(keysPerShelf)), r.key(1, rand.N(keysPerShelf))
		if rand.N(4) == 0 {
			client.Do(chaos.Request{Kind: "read-many", Gets: []string{left, right}})
			continue
		}
		value := r.Value()
		writes := []history.Write{{Key: left, Value: value}, {Key: right, Value: value}}
		client.Do(chaos.Request{Kind: "read-write", Writes: writes, Swap: true})
	}
}

// latencies returns those of the operations that pass a test, by kind and site.
func latencies(h *history.History, test func(*history.Op) bool) map[string][]time.Duration {
	byClass := map[string][]time.Duration{}
	for i := range h.Ops {
		if op := &h.Ops[i]; op.Kind != history.Final && test(op) {
			byClass[op.Kind+op.Site] = append(byClass[op.Kind+op.Site], op.Latency())
		}
	}
	return byClass
}

// printDelays compares the latencies during each change with the steady latencies of the same kind and
// site, under the slower of the plans before and after. "Over the median" is an upper bound on what
// the change added, as it includes the waits for conflicting transactions; "over the longest" is a
// lower bound.
func printDelays(b *testing.B, h *history.History, windows []window) {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\nchange\ttook ms\tin flight\tlongest latency\tover the median\tover the longest\t")
	within := func(from, to history.Time) map[string][]time.Duration {
		return latencies(h, func(op *history.Op) bool { return op.Call > from && op.Return < to })
	}
	touching := func(from, to history.Time) map[string][]time.Duration {
		return latencies(h, func(op *history.Op) bool { return op.Return >= from && op.Call <= to })
	}
	for _, w := range windows {
		end := w.end.Add(aftermath)
		before, after := within(w.start.Add(-steady), w.start), within(end, end.Add(steady))
		var longest, overMedian, overLongest time.Duration
		for class, during := range touching(w.start, end) {
			var usual, worst time.Duration
			for _, calm := range [][]time.Duration{before[class], after[class]} {
				if len(calm) > 0 {
					usual = max(usual, median(calm))
					worst = max(worst, slices.Max(calm))
				}
			}
			wait := slices.Max(during)
			longest = max(longest, wait)
			overMedian, overLongest = max(overMedian, wait-usual), max(overLongest, wait-worst)
		}
		flying := 0
		for _, some := range touching(w.start, w.start) {
			flying += len(some)
		}
		fmt.Fprintf(table, "%s\t%.0f\t%d\t%.0f\t%.0f\t%.0f\t\n",
			w.name, millis(w.end.Sub(w.start)), flying, millis(longest), millis(overMedian), millis(overLongest))
		if flying < 2000 || overMedian > history.Bound {
			b.Errorf("%s added up to %v, with %d in flight", w.name, overMedian, flying)
		}
	}
	table.Flush()
}
