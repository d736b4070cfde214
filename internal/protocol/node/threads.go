package node

// Threads decides how many threads share a step of an iteration. Waking one costs tens of microseconds, so a node
// uses more than one only while its loop is busy, and only for steps that are much longer than that.
type Threads struct {
	node *Node
	most int
}

// Spread reports whether the node is busy enough to use several threads.
func (t Threads) Spread() bool {
	return t.most > 1 && t.node.Admission.Utilization() >= t.node.Knobs.SpreadFrom
}

// Usable returns how many threads a long step would get now.
func (t Threads) Usable() int {
	if t.Spread() {
		return t.most
	}
	return 1
}

// For returns how many threads should share a step with so much work. See Knobs.WorkPerThread.
func (t Threads) For(work int) int {
	return max(min(work/t.node.Knobs.WorkPerThread, t.Usable()), 1)
}

// Fork is Env.Fork.
func (t Threads) Fork(threads, tasks int, run func(task int)) { t.node.env.Fork(threads, tasks, run) }
