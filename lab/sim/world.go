package sim

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"time"
)

// A world is virtual time, and the one source of chance. It stops at the first failure.
type world struct {
	*rand.Rand
	now     time.Duration
	agenda  agenda
	issued  uint64
	trace   io.Writer
	counts  map[string]int
	failure *Failure
}

func newWorld(seed uint64, trace io.Writer) *world {
	return &world{Rand: rand.New(rand.NewPCG(seed, 0)), trace: trace, counts: make(map[string]int)}
}

type event struct {
	at    time.Duration
	order uint64 // breaks ties
	run   func()
}

// An agenda is a heap of events.
type agenda []*event

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(e any)   { *a = append(*a, e.(*event)) }

func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || (a[i].at == a[j].at && a[i].order < a[j].order)
}

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

func (w *world) after(d time.Duration, run func()) {
	w.issued++
	heap.Push(&w.agenda, &event{w.now + d, w.issued, run})
}

// sleep lets time pass. It is for the script of a run, and not for use inside an event.
func (w *world) sleep(d time.Duration) {
	end := w.now + d
	for w.failure == nil && len(w.agenda) > 0 && w.agenda[0].at <= end {
		next := heap.Pop(&w.agenda).(*event)
		w.now = next.at
		next.run()
	}
	if w.failure == nil {
		w.now = end
	}
}

// await lets time pass until there is no obstacle. If there is still one at the limit, the run fails.
func (w *world) await(limit time.Duration, obstacle func() error) bool {
	for end := w.now + limit; w.failure == nil; w.sleep(100 * time.Millisecond) {
		err := obstacle()
		if err == nil {
			return true
		}
		if w.now >= end {
			w.fail(Stuck, "after %v, %v", limit, err)
		}
	}
	return false
}

func (w *world) fail(check Check, format string, args ...any) {
	if w.failure == nil {
		w.failure = &Failure{Check: check, At: w.now, Detail: fmt.Sprintf(format, args...)}
		w.tracef("FAILED: %v", w.failure)
	}
}

func (w *world) tracef(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%10.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// note counts and traces something that the simulation does to the cluster.
func (w *world) note(what, format string, args ...any) {
	w.counts[what]++
	w.tracef("** %s: %s", what, fmt.Sprintf(format, args...))
}

func (w *world) chance(p float64) bool { return w.Float64() < p }

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.Int64N(int64(most-least)+1))
}

func pick[T any](w *world, among ...T) T { return among[w.IntN(len(among))] }

func shuffled[T any](w *world, items []T) []T {
	mixed := make([]T, len(items))
	for i, j := range w.Perm(len(items)) {
		mixed[i] = items[j]
	}
	return mixed
}
