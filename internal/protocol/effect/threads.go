package effect

// Threads shares a step of an iteration among a node's threads.
type Threads interface {
	// Spread reports whether a step may have several threads.
	Spread() bool
	// Fork runs the tasks of a step, which have so much work between them, and returns when all have ended.
	// See Knobs.WorkPerThread.
	Fork(tasks, work int, run func(task int))
}
