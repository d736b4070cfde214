package wire

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// RideWithin is the slack of a small message that nobody is likely to be waiting for.
const RideWithin = 8 * time.Millisecond

// An Envelope is a message that a state machine wants sent. It does not travel itself.
type Envelope struct {
	To      plan.NodeID
	Lane    Lane
	Message Message
	Size    int  // about how many bytes the message has, or zero if it is small
	Paced   bool // its size counts against the lane's limit on queued log entries
	// Slack is how long it may wait to share a packet.
	Slack time.Duration
}
