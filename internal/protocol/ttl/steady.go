package ttl

import (
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A node's monotonic clock may be 5% fast, and the cluster time may leap. So neither alone can time a long lease to the second.
// Reapers use the monotonic clock, and slow it by those 5% unless the cluster time has lately kept up with it. It is then fast
// only while the wall clocks of most sites run fast too.
const (
	compareEvery = time.Second
	// A comparison counts for comparedFor. One that takes longer than compareWithin is not used.
	comparedFor, compareWithin = 2 * compareEvery, 100 * time.Millisecond
	// mostGain is more than the clock gains before it is slowed.
	mostGain = 500 * time.Millisecond
)

// A steadyNode is a Node with that clock.
type steadyNode struct {
	Node

	mu         sync.Mutex
	raw, shown clock.Instant // the monotonic clock and this one, at the last comparison
	present    kv.Revision   // likewise; zero before the first
	gained     time.Duration // on the cluster time; the clock is slow while this is positive
}

func newSteadyNode(n Node) *steadyNode {
	now := n.Now()
	return &steadyNode{Node: n, raw: now, shown: now}
}

func slowed(d time.Duration) time.Duration { return d - d/21 }

// Now implements Node.
func (n *steadyNode) Now() clock.Instant {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.at(n.Node.Now())
}

func (n *steadyNode) at(raw clock.Instant) clock.Instant {
	passed, trusted := raw.Sub(n.raw), time.Duration(0)
	if n.gained <= 0 {
		trusted = min(passed, comparedFor)
	}
	return n.shown.Add(trusted + slowed(passed-trusted))
}

// keepComparing runs until the node stops. An empty transaction asks no group, and has the cluster time as its revision.
// Any lead is left out, since the cluster time loses that on purpose.
func (n *steadyNode) keepComparing() {
	for ok := true; ok; ok = n.Sleep(compareEvery) {
		asked := n.Node.Now()
		if result, err := n.Do(&kv.Txn{Urgent: true}); err == nil {
			n.compare(result.Revision-clock.Revisions(n.Lead()), asked)
		}
	}
}

func (n *steadyNode) compare(present kv.Revision, asked clock.Instant) {
	n.mu.Lock()
	defer n.mu.Unlock()
	raw := n.Node.Now()
	if raw.Sub(asked) > compareWithin {
		return
	}
	shown, passed := n.at(raw), clock.Duration(present-n.present)
	if n.present == 0 || passed < 0 || passed > raw.Sub(n.raw)+compareWithin { // a leap either way shows nothing
		passed = slowed(raw.Sub(n.raw))
	}
	n.gained = min(max(n.gained+shown.Sub(n.shown)-passed, -compareWithin), mostGain)
	n.raw, n.shown, n.present = raw, shown, present
}
