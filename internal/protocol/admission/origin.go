package admission

import "time"

// This file has the rules at the node that a client has called.

// The server enforces these limits with channels and semaphores.
const (
	// MaxAnswerWaiters bounds the requests that wait for memory for a large answer, and MaxAnswerWait their wait.
	MaxAnswerWaiters = 4096
	MaxAnswerWait    = 30 * time.Second
	// MaxLoopQueue bounds the clients' requests that wait for the loop.
	MaxLoopQueue = 8192
)

// Window decides on a request that waits to be sent over a thin link, which has all the requests in flight that it can
// carry. It never admits.
//
// queuesThere says that it is a write, and that its receiver has lately refused some. It then crosses only while it has the
// time to get its turn there, or the link would carry nothing but writes that are refused.
func (g *Gate) Window(w Wait, queuesThere bool) Verdict {
	if queuesThere {
		return g.hold(w, g.node.leadersPatience()*7/8, Link)
	}
	return g.hold(w, g.node.patience(), Link)
}

// Contended decides on another attempt at a transaction whose last one lost to others, given how long it has left
// to be worth trying.
func (g *Gate) Contended(left time.Duration) Verdict { return g.refuseIf(left < 0, Contention) }

// Late decides whether a request that has run out of time, while its group was up, is put down to overload.
func (g *Gate) Late() Verdict { return g.refuseIf(g.node.anyStrained(), Overload) }
