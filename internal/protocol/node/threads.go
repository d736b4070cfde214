package node

// Threads decides how many threads share a step of an iteration. Waking one costs tens of microseconds, so each must
// have much more work than that.
type Threads struct {
	node   *Node
	usable int
	shared bool // some step has been, since TakeShared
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
	threads := max(min(work/t.node.Knobs.WorkPerThread, t.usable, tasks), 1)
	t.shared = t.shared || threads > 1
	t.node.env.Fork(threads, tasks, run)
}

// TakeShared reports whether some step since the last call has been worth several threads.
func (t *Threads) TakeShared() (shared bool) {
	shared, t.shared = t.shared, false
	return shared
}
