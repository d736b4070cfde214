package node

// Threads decides how many threads share a step of an iteration. Waking one costs tens of microseconds, so each must
// have much more work than that.
type Threads struct {
	node   *Node
	usable int
}

// SetThreads sets the most threads that may share a step, the loop's own included.
func (n *Node) SetThreads(threads int) {
	n.Threads.usable = threads
	n.Admission.SetThreads(threads)
	n.Controller.Meter().SetThreads(threads)
}

// Spread implements effect.Threads.
func (t *Threads) Spread() bool { return t.usable > 1 }

// Fork implements effect.Threads.
func (t *Threads) Fork(tasks, work int, run func(task int)) {
	t.node.env.Fork(max(min(work/t.node.Knobs.WorkPerThread, t.usable, tasks), 1), tasks, run)
}
