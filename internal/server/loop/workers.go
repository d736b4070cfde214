package loop

// workerCount is above the number of cores because workers mostly wait for the disk, and a few long
// jobs, such as snapshots, must leave room for the short ones.
const workerCount = 32

type job struct{ work, done func() }

// workers run the host's slow jobs off the loop.
type workers struct {
	// Together these hold at most busy jobs, so sending to either never blocks.
	started  chan job
	finished chan job

	// Used only by the host's owner.
	busy    int   // at most workerCount
	backlog []job // bounded by the host; empty unless every worker is busy
}

func newWorkers() *workers {
	return &workers{started: make(chan job, workerCount), finished: make(chan job, workerCount)}
}

func (w *workers) add(j job) {
	if w.busy == workerCount {
		w.backlog = append(w.backlog, j)
		return
	}
	w.busy++
	w.started <- j
}

func (w *workers) finishOne() {
	j := <-w.finished
	w.busy--
	if len(w.backlog) > 0 {
		next := w.backlog[0]
		w.backlog[0], w.backlog = job{}, w.backlog[1:]
		w.add(next)
	}
	j.done()
}

func (w *workers) run(l *Loop) {
	for {
		select {
		case j := <-w.started:
			j.work()
			w.finished <- j
			l.arrived()
		case <-l.stopped:
			return
		}
	}
}
