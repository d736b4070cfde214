package admission

import (
	"time"
)

// A Gate applies the rules for one caller, such as a replica's handler.
// It tallies what its caller has refused and spent, until [Controller.Collect] takes that over.
type Gate struct {
	node *Controller

	used    bool // it has refused or spent something
	refused Counts
}

// NewGate returns a gate for a caller on the controller's node.
func NewGate(c *Controller) Gate { return Gate{node: c} }

func (g *Gate) refuse(reason Reason) Verdict {
	g.used = true
	g.refused[reason]++
	return Refuse
}

func (g *Gate) refuseIf(overloaded bool, reason Reason) Verdict {
	if overloaded {
		return g.refuse(reason)
	}
	return Admit
}

// MayRetry reports whether a request of so many bytes may be sent again for no better reason than that it is late,
// and if so charges it to the node's budget. Such a request is far more often queued than lost, and sending it again
// would lengthen the queue.
func (g *Gate) MayRetry(bytes int) bool {
	const (
		// The burst covers what one broken connection can lose.
		perSecond, burst = 500, 2048
		cost             = time.Second / perSecond
		// A large request counts as one more for each so many bytes, since it is likely to be what fills the link.
		bytesPerRetry = 8 << 10
	)
	if g.node.retries.debt(g.node.clock.Now())+time.Duration(g.node.spentRetries.Load()) > (burst-1)*cost {
		return false
	}
	g.used = true
	g.node.spentRetries.Add(int64(1+bytes/bytesPerRetry) * int64(cost))
	return true
}
