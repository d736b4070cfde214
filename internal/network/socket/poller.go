package socket

import "time"

// A process has two pollers, so that a get never waits for an iteration of the event loop. Each starts when it is first used.
var (
	// Peers reads the packets of other nodes, and runs the event loop's short iterations.
	Peers = new(Poller)
	// Clients reads clients' requests, and the gets that the nodes of a site pass to each other.
	Clients = new(Poller)
)

// A Timer calls a function when it expires, like one from time.AfterFunc.
type Timer interface {
	Reset(time.Duration) (wasSet bool)
	Stop() (wasSet bool)
}

func runtimeTimer(expired func()) *time.Timer {
	t := time.AfterFunc(time.Hour, expired)
	t.Stop()
	return t
}
