// Package effect holds what a part of a node asks of its host, besides sending messages: work to be done
// off the event loop, events to be recorded, and stopping the node. The part appends these to a Queue, and
// the host drains that before the iteration ends. So no part has to call the host.
package effect

import "github.com/shapeshift-kv/shapeshift/internal/protocol/event"

// A Task is work that is too slow for the event loop.
type Task struct {
	// Work runs on another goroutine, and must touch nothing that the loop uses meanwhile.
	// An error stops the node.
	Work func() error
	// Done runs from the top of a later iteration of the loop, unless the node has stopped.
	Done func()
}

// A Queue's zero value is empty.
type Queue struct {
	Tasks  []Task
	Events []event.Event
	Err    error // the first failure; the node must stop
}

// Go asks for a task to be run.
func (q *Queue) Go(work func() error, done func()) { q.Tasks = append(q.Tasks, Task{work, done}) }

// Report asks for an event to be counted and logged.
func (q *Queue) Report(e event.Event) { q.Events = append(q.Events, e) }

// Fail asks for the node to stop, unless err is nil.
func (q *Queue) Fail(err error) {
	if q.Err == nil {
		q.Err = err
	}
}

// Empty reports whether there is nothing to drain.
func (q *Queue) Empty() bool { return len(q.Tasks)+len(q.Events) == 0 && q.Err == nil }

// Take moves the contents of another queue to the end of this one.
func (q *Queue) Take(from *Queue) {
	q.Fail(from.Err)
	q.Tasks, q.Events = append(q.Tasks, from.Tasks...), append(q.Events, from.Events...)
	from.Reset()
}

// Reset empties the queue once it has been drained. It keeps the buffers, and any failure.
func (q *Queue) Reset() {
	clear(q.Tasks)
	clear(q.Events)
	q.Tasks, q.Events = q.Tasks[:0], q.Events[:0]
}
