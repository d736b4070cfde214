package snapshot

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
)

const (
	// A node is pressed when its loop is saturated, its store is behind, or its log's syncs take longSync. It stays
	// so for pressedFor, since what relieved it may be just that its snapshots were slowed.
	longSync, pressedFor = 100 * time.Millisecond, time.Second
	// A pressed node sends its snapshots at pressedRate bytes a second in all, and stores them at the same. Repairs must
	// go on however busy it is.
	pressedRate = 64 << 20
	burst       = 40 * time.Millisecond
)

// A pacer keeps one end of a node's transfers to the processor time and the disk that its requests leave spare.
// Each end judges its own node, and the window carries a receiver's delays to the sender.
type pacer struct {
	pressedUntil clock.Instant
	paidUntil    clock.Instant // when the chunks so far would be finished at pressedRate
}

// ready reports whether another chunk may go.
func (p *pacer) ready(n *env.Node) bool { return p.paidUntil.Sub(n.Clock.Now()) <= burst }

// charge takes account of a chunk, which is free unless the node is pressed.
func (p *pacer) charge(n *env.Node, bytes int) {
	now := n.Clock.Now()
	if disk := n.Peers.Disk(n.Self); n.Load.Saturated() || disk.StoreBehind || disk.Sync > longSync {
		p.pressedUntil = now.Add(pressedFor)
	}
	if now < p.pressedUntil {
		p.paidUntil = max(p.paidUntil, now).Add(time.Duration(bytes) * time.Second / pressedRate)
	}
}
