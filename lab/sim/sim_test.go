package sim

import (
	"bufio"
	"cmp"
	"flag"
	"io"
	"log"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

var (
	seedsFlag = flag.Uint64("seeds", 0, "how many seeds to run; 0 for the usual share")
	firstFlag = flag.Uint64("first", 1, "the first of them")
	seedFlag  = flag.Uint64("seed", 0, "run this seed alone")
	// -timed spends a run on the bound alone, and is off because it skips the harshest faults; turn it on to hunt a late
	// request. -trace is off because it prints much; turn it on for a seed that failed. Neither has a measured gain. See
	// journal/simulation.md.
	timedFlag    = flag.Bool("timed", false, "skip the seeds to which the two-second bound does not apply")
	traceFlag    = flag.Bool("trace", false, "with -seed, print all that happens")
	failuresFlag = flag.Int64("failures", 20, "stop after this many seeds have failed")
)

func TestMain(m *testing.M) {
	if flag.Parse(); *workloadFlag != "" { // it is one thread, and has no time limit to keep
		m.Run()
		return
	}
	// The heap may grow ninefold between collections. Some tests hold gigabytes, so that needs a limit.
	debug.SetGCPercent(800)
	debug.SetMemoryLimit(max(12<<30, int64(runtime.GOMAXPROCS(0))*(768<<20)))
	if err := labtest.GiveWay(); err != nil {
		log.Fatal(err)
	}
	m.Run()
}

// share returns how many seeds an ordinary run of the tests has time for.
func share() uint64 {
	const usual = 1000
	info, _ := debug.ReadBuildInfo()
	switch {
	case slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}):
		return usual / 25
	case testing.Short():
		return usual / 10
	}
	return usual
}

// ordinary grows with the kinds of fault, so that a new one crowds out no other.
func ordinary() uint64 { return share() * uint64(len(troubles)) / 15 }

func TestSeeds(t *testing.T) { playSeeds(t, Run, ordinary()) }

func TestWrongClocks(t *testing.T) { playSeeds(t, RunWrongClocks, ordinary()) }

func TestCutLinks(t *testing.T) { playSeeds(t, RunCutLinks, share()/8) }

func TestDisasters(t *testing.T) { playSeeds(t, RunDisaster, share()/5) }

func TestCongested(t *testing.T) { playSeeds(t, RunCongested, share()/25) }

func TestLagging(t *testing.T) { playSeeds(t, RunLagging, share()/2) }

func TestPermits(t *testing.T) { playSeeds(t, RunPermits, share()/25) }

func TestStalls(t *testing.T) { playSeeds(t, RunStalls, share()/50) }

func TestBackground(t *testing.T) { playSeeds(t, RunBackground, share()/25) }

func TestOscillators(t *testing.T) { playSeeds(t, RunOscillators, share()/15) }

func TestCrowded(t *testing.T) { playSeeds(t, RunCrowded, share()/500) }

func TestUnaided(t *testing.T) { playSeeds(t, RunUnaided, share()/25) }

func TestBadMemory(t *testing.T) { playSeeds(t, RunBadMemory, share()/8) }

func TestRanges(t *testing.T) { playSeeds(t, RunRanges, share()/16) }

func TestCopies(t *testing.T) { playSeeds(t, RunCopies, share()/100) }

// TestBorrowedSegments has the stores leave their values in the logs' segments.
func TestBorrowedSegments(t *testing.T) { playSeeds(t, RunBorrowing, share()/8) }

type player func(seed uint64, trace io.Writer) Report

func playSeeds(t *testing.T, play player, usual uint64) {
	t.Parallel() // with the long scripts, which have one thread each
	first, count := *firstFlag, cmp.Or(*seedsFlag, usual)
	if *seedFlag != 0 {
		first, count = *seedFlag, 1
	}
	if *traceFlag {
		out := bufio.NewWriter(os.Stdout)
		defer out.Flush()
		summarize(t, []Report{play(first, out)})
		return
	}
	summarize(t, runMany(play, first, count))
}

// cores is how many the process may use when it has the machine to itself.
var cores = runtime.GOMAXPROCS(0)

// nextSeed is held by the seed that is to start next, of any family.
var nextSeed = make(chan struct{}, 1)

// awaitCore waits until the caller keeps no other goroutine from running. So the scripts, which take up to minutes on one
// thread, go at full speed and end early, and the seeds fill the cores to the last.
func awaitCore() {
	nextSeed <- struct{}{}
	defer func() { <-nextSeed }()
	busy := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	for ; ; time.Sleep(10 * time.Millisecond) {
		if metrics.Read(busy); busy[0].Value.Uint64()+busy[1].Value.Uint64() <= uint64(runtime.GOMAXPROCS(0)) {
			return
		}
	}
}

// runMany runs seeds side by side, and returns their reports in order.
func runMany(play player, first, count uint64) []Report {
	reports := make([]Report, count)
	var taken atomic.Uint64
	var failed atomic.Int64
	var workers sync.WaitGroup
	for range cores {
		workers.Go(func() {
			for failed.Load() < *failuresFlag {
				i := taken.Add(1) - 1
				if i >= count {
					return
				}
				if *timedFlag && !newScenario(newWorld(first+i, nil)).timed {
					continue
				}
				awaitCore()
				reports[i] = play(first+i, nil)
				if reports[i].Failure != nil {
					failed.Add(1)
				}
			}
		})
	}
	workers.Wait()
	return slices.DeleteFunc(reports, func(r Report) bool { return r.Scenario == "" })
}

func summarize(t *testing.T, reports []Report) {
	counts := make(map[string]int)
	var elapsed time.Duration
	var slowest Report
	for _, r := range reports {
		if r.Failure != nil {
			t.Errorf("seed %d: %v\n\t(%s)", r.Seed, r.Failure, r.Scenario)
		}
		for what, n := range r.Counts {
			counts[what] += n
		}
		elapsed += r.Elapsed
		if r.Delay > slowest.Delay {
			slowest = r
		}
	}
	t.Logf("%d seeds, %v of virtual time; the longest bounded delay was %v, in seed %d",
		len(reports), elapsed.Round(time.Second), slowest.Delay.Round(time.Millisecond), slowest.Seed)
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%10d %s", counts[what], what)
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	count := max(*seedsFlag, share()/20)
	once, again := runMany(Run, *firstFlag, count), runMany(Run, *firstFlag, count)
	for i := range min(len(once), len(again)) {
		if once[i].Fingerprint != again[i].Fingerprint {
			t.Errorf("seed %d ran differently the second time", once[i].Seed)
		}
	}
}
