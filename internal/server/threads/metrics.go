package threads

import (
	"sync"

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
			"Time for which this node's threads were ready to run, and waited for a core.", new(runQueue).seconds),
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

// A runQueue adds up the time that the process's threads have waited for cores. That of a thread which has ended stays
// in the total.
type runQueue struct {
	mu    sync.Mutex
	seen  map[int]uint64 // nanoseconds, by thread
	total uint64
}

func (q *runQueue) seconds() float64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	self, _ := procfs.Self()
	threads, _ := procfs.AllThreads(self.PID) // none after an error
	waits := make(map[int]uint64, len(threads))
	for _, thread := range threads {
		stat, _ := thread.Schedstat()
		waits[thread.PID] = max(stat.WaitingNanoseconds, q.seen[thread.PID])
		q.total += waits[thread.PID] - q.seen[thread.PID]
	}
	if len(waits) > 0 {
		q.seen = waits
	}
	return float64(q.total) / 1e9
}
