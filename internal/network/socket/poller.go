package socket

import (
	"runtime"
	"time"
)

// A process has two pollers, so that a get never waits for an iteration of the event loop. Until StartPollers they
// are nil, and leave everything to the runtime.
var (
	// Peers reads the packets of other nodes, and runs the event loop's short iterations.
	Peers *Poller
	// Clients reads clients' requests, and the gets that the nodes of a site pass to each other.
	Clients *Poller
)

// leastProcessors is the fewest with which a process has pollers. On a smaller machine two more threads would take the cores
// that the runtime shares out.
const leastProcessors = 4

// StartPollers must be called at most once, before any connection is served. A poller keeps its processor while it sleeps,
// so GOMAXPROCS is raised by one for each.
func StartPollers() {
	if processors := runtime.GOMAXPROCS(0); processors >= leastProcessors {
		Peers, Clients = newPoller(), newPoller()
		if pollers() > 0 {
			runtime.GOMAXPROCS(processors + pollers())
		}
	}
}

func pollers() (count int) {
	for _, p := range []*Poller{Peers, Clients} {
		if p != nil {
			count++
		}
	}
	return count
}

// Processors returns GOMAXPROCS, less those that were added for the pollers.
func Processors() int { return max(runtime.GOMAXPROCS(0)-pollers(), 1) }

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
