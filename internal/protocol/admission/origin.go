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

// Window decides on the request that has waited longest to be sent over a thin link, given whether the link has all
// the requests in flight that it can carry. It is refused after half of a client's usual timeout.
func (g *Gate) Window(full bool, waited time.Duration) Verdict {
	const limit = 4 * time.Second
	switch {
	case waited > limit:
		return g.refuse(Link)
	case full:
		return Hold
	}
	return Admit
}

// Contended decides on another attempt at a transaction whose last one lost to others, given how long it has left
// to be worth trying.
func (g *Gate) Contended(left time.Duration) Verdict { return g.refuseIf(left < 0, Contention) }
