package threads

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"
)

const ticksPerSecond = 100 // the unit of a process's times in /proc

// Metrics returns counters that tell a node which is busy from one which is short of cores. They stay at 0 without /proc.
func Metrics() []prometheus.Collector {
	counter := func(name, help string, read func() float64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, read)
	}
	return []prometheus.Collector{
		counter("shapeshift_cpu_kernel_seconds_total",
			"The part of process_cpu_seconds_total that was spent in the kernel, mostly on sockets and files.", kernelSeconds),
		counter("shapeshift_cpu_queued_seconds_total",
			"Time for which this node's threads were ready to run, and waited for a core.", new(RunQueue).seconds),
		counter("shapeshift_cpu_stolen_seconds_total",
			"Time that the host has withheld from the average core of this virtual machine.", stolenSeconds),
	}
}

func kernelSeconds() float64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	stat, _ := self.Stat() // zero after an error
	return float64(stat.STime) / ticksPerSecond
}

func stolenSeconds() float64 {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := proc.Stat() // zero after an error
	return stat.CPUTotal.Steal / float64(max(len(stat.CPU), 1))
}

// A RunQueue adds up the time that the process's threads have waited for cores. That of a thread which has ended stays
// in the total.
type RunQueue struct {
	mu    sync.Mutex
	seen  map[int]waits // by thread
	total waits
}

type waits struct{ nanoseconds, count uint64 }

func (q *RunQueue) seconds() float64 {
	_, total := q.read()
	return float64(total.nanoseconds) / 1e9
}

// TakeMean returns how long a thread has waited each time that it wanted a core, since the last call.
func (q *RunQueue) TakeMean() time.Duration {
	before, total := q.read()
	return time.Duration((total.nanoseconds - before.nanoseconds) / max(total.count-before.count, 1))
}

// read returns the last total, and the present one.
func (q *RunQueue) read() (before, total waits) {
	q.mu.Lock()
	defer q.mu.Unlock()
	before = q.total
	self, _ := procfs.Self()
	threads, _ := procfs.AllThreads(self.PID) // none after an error
	all := make(map[int]waits, len(threads))
	for _, thread := range threads {
		stat, _ := thread.Schedstat()
		seen := q.seen[thread.PID]
		own := waits{max(stat.WaitingNanoseconds, seen.nanoseconds), max(stat.RunTimeslices, seen.count)}
		q.total.nanoseconds += own.nanoseconds - seen.nanoseconds
		q.total.count += own.count - seen.count
		all[thread.PID] = own
	}
	if len(all) > 0 {
		q.seen = all
	}
	return before, q.total
}
