package admission

import "time"

// This file has the rules at the node that a client has called.

// The server enforces these limits with channels and semaphores.
const (
	// MaxReceivedWeight bounds the large requests that have been read from clients' connections and not yet answered.
	// A request's weight is about the bytes that a node could take in for the same work.
	MaxReceivedWeight = 192 << 20
	// MaxAnswerWaiters bounds the requests that wait for memory for a large answer, and MaxAnswerWait their wait.
	MaxAnswerWaiters = 4096
	MaxAnswerWait    = 30 * time.Second
	// MaxLoopQueue bounds the clients' requests that wait for the loop.
	MaxLoopQueue = 8192
)

// OpenTxns decides on a new transaction, given how many its coordinator has open and their total size. The limits
// let a busy node ride out a two-second stall without refusing anything.
func (g *Gate) OpenTxns(open, bytes int) Verdict {
	const maxBytes = 256 << 20
	return g.refuseIf(open >= g.node.knobs.MaxOpen || bytes >= maxBytes, OpenTxns)
}

// IsWide reports whether a transaction over so many groups is subject to Wide. Such a transaction is a few bytes when
// it arrives, and then thousands of messages in the queues that all clients share.
func (g *Gate) IsWide(groups int) bool { return groups >= g.node.knobs.WideFrom }

// IsBroad reports whether a transaction of so many parts is not wide, but is subject to Wide all the same, in a queue
// of its own. One connection's worth of narrower ones fits in a node's Queue.
func (g *Gate) IsBroad(parts int) bool { return parts > 4 && !g.IsWide(parts) }

// MayPass reports whether a broad read need not join that queue, given the parts of those running that did not.
func (g *Gate) MayPass(parts, running int) bool {
	const mostParts = 16
	return parts <= mostParts && running+parts <= g.node.knobs.MaxWideParts/8
}

// Busy reports whether the node's loop works for more than half of the time.
func (g *Gate) Busy() bool { return g.node.busy > 0.5 }

// Wide decides on a new wide or broad transaction, given the groups that those of its kind already running span between
// them, and how many others are waiting. Those that are held must be offered to WideWaiter in their turn.
// A refusal may be passed on to one of them, which then gives up its place.
func (g *Gate) Wide(groups, running, waiting int) Verdict {
	maxWaiting := 1024
	if g.IsBroad(groups) {
		maxWaiting = 8192
	}
	switch {
	case waiting == 0 && g.wideFits(groups, running):
		return Admit
	case waiting >= maxWaiting:
		return g.refuse(WideTxns)
	}
	return Hold
}

// WideWaiter decides on the wide transaction whose turn it is, which has so long left until its deadline.
func (g *Gate) WideWaiter(groups, running int, left time.Duration) Verdict {
	switch {
	case g.WideOverdue(left):
		return Refuse
	case g.wideFits(groups, running):
		return Admit
	}
	return Hold
}

// WideOverdue reports whether a waiter is refused, whoever's turn it is. That is once it has used half of its time: it
// might not finish in the rest, and its outcome would then be unknown.
func (g *Gate) WideOverdue(left time.Duration) bool {
	return g.refuseIf(left < g.node.knobs.Timeout/2, WideTxns) == Refuse
}

// wideFits lets a transaction that is wider than the whole limit run alone.
func (g *Gate) wideFits(groups, running int) bool {
	return running == 0 || running+groups <= g.node.knobs.MaxWideParts
}

// Window decides on the request that has waited longest to be sent over a thin link, given whether the link has all
// the requests in flight that it can carry. It is refused after half of a client's usual timeout.
func (g *Gate) Window(full bool, waited time.Duration) Verdict {
	const limit = 4 * time.Second
	switch {
	case waited > limit:
		return g.refuse(ThinLink)
	case full:
		return Hold
	}
	return Admit
}

// Contended decides on another attempt at a transaction whose last one lost to others, given how long it has left
// to be worth trying.
func (g *Gate) Contended(left time.Duration) Verdict { return g.refuseIf(left < 0, Contention) }
