package wire

import "github.com/shapeshift-kv/shapeshift/internal/base/plan"

// An Envelope is a message that a state machine wants sent. It does not travel itself.
type Envelope struct {
	To      plan.NodeID
	Lane    Lane
	Message Message
	Size    int  // about how many bytes the message has, or zero if it is small
	Paced   bool // its size counts against the lane's limit on queued log entries
	// Unhurried says that it is small, and may wait a few milliseconds to share a packet.
	Unhurried bool
}
