package txn

import (
	"slices"
	"sort"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// Revisions follow real time because of a commit wait. An answer is held until this node's clock is epsilon past every
// revision that it reveals. Every other clock has then passed them too, so whatever its client does next gets a
// higher revision, on any node and any keys. The wait is nearly always over before a write has been replicated.

// A heldAnswer waits for the clock to reach a reading. They are bounded as the open transactions are.
type heldAnswer struct {
	until  kv.Revision
	since  clock.Instant
	op     *operation
	result kv.Result
	err    error
}

// reveal ends an operation, after its commit wait.
func (c *Coordinator) reveal(op *operation, result kv.Result, err error) {
	until := c.Clock.CommitWait(op.reveals, result.Revision)
	if until <= c.Clock.Earliest() {
		c.end(op, result, err)
		return
	}
	i := sort.Search(len(c.held), func(i int) bool { return c.held[i].until > until })
	c.held = slices.Insert(c.held, i, heldAnswer{until, c.Clock.Now(), op, result, err})
}

// Release gives the answers whose commit waits are over. It must be called in each iteration.
func (c *Coordinator) Release() {
	for len(c.held) > 0 && c.held[0].until <= c.Clock.Earliest() {
		first := c.held[0]
		c.held[0], c.held = heldAnswer{}, c.held[1:]
		c.CommitWaits.Note(c.Clock.Since(first.since))
		c.end(first.op, first.result, first.err)
	}
}

// NextRelease returns about when the next commit wait will be over, or zero if there is none.
func (c *Coordinator) NextRelease() clock.Instant {
	if len(c.held) == 0 {
		return 0
	}
	return c.Clock.Now().Add(clock.Duration(c.held[0].until - c.Clock.Earliest()))
}
