package txn

import "github.com/shapeshift-kv/shapeshift/internal/base/kv"

const (
	// maxHeldBytes bounds the parts of answers that wait for their other parts, over all the operations for
	// which no memory has been set aside. One that finds no room here is too large, so its client's next
	// attempt waits for memory of its own.
	maxHeldBytes = 64 << 20
	// Parts up to this size are always taken. The bound on open transactions is enough for them.
	triflingBytes = 4 << 10
	// largeWindow bounds the groups that are asked at once for a large answer. Each may send as much as
	// there is room for in all.
	largeWindow = 8
)

// hold counts one more part of an operation's answer, and reports whether there is room for it.
func (c *Coordinator) hold(op *operation, size int) bool {
	if size == 0 {
		return true
	}
	c.setHeld(op, op.held+size)
	if op.changed || op.txn.Room == 0 { // the first cannot be tried again with more room
		return op.held <= kv.MaxAnswer
	}
	crowded := !op.txn.Large() && op.held > triflingBytes && c.heldBytes > maxHeldBytes
	return op.held <= op.txn.Room && !crowded
}

func (c *Coordinator) setHeld(op *operation, held int) {
	if !op.txn.Large() {
		c.heldBytes += held - op.held
	}
	op.held = held
}
