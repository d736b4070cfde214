package outbox

import (
	"sync/atomic"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// reservations are the bytes that senders on several threads have made for each lane, and have yet to give the outbox.
// Peers whose IDs are equal modulo the length share their counts, which can only make a sender wait for an iteration.
type reservations [64][wire.Lanes]atomic.Int64

func (r *reservations) of(to plan.NodeID, lane wire.Lane) *atomic.Int64 {
	return &r[int(to)%len(r)][lane]
}

// Reserve has Room and Queued count a message that is yet to be sent, until EndReservations. Like the methods that
// change nothing, it may be called from several goroutines at once.
func (o *Outbox) Reserve(to plan.NodeID, lane wire.Lane, size int) {
	o.reserved.of(to, lane).Add(int64(size))
}

// EndReservations must come just before the reserved messages are sent.
func (o *Outbox) EndReservations() { o.reserved = reservations{} }
