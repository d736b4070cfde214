// Package client sends etcd requests to the nodes of one site, as an application in that site would.
//
// Requests are spread over the nodes that answer. A read is tried again, on another node, until its
// deadline. A write is tried again only when the error proves that it was not applied.
package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/shapeshift-kv/shapeshift/lab/bench/unary"
)

const (
	firstBackoff = 2 * time.Millisecond
	maxBackoff   = 250 * time.Millisecond

	// A store that says it is overloaded is given longer, and is sent only so many retries. Otherwise
	// each refused request would come back fifty times, and no store could recover.
	firstBusyBackoff, maxBusyBackoff = 100 * time.Millisecond, 2 * time.Second
	busyRetryBurst, busyRetryRate    = 10_000, 2000 // for a site, and then each second

	// A node gets several requests in a row, so that those due together share a system call.
	requestsPerTurn = 8
)

// Site is a set of connections to one site's nodes. It is safe for concurrent use.
type Site struct {
	nodes       []*node
	turn        atomic.Uint32
	retries     atomic.Int64
	busyRetries *rate.Limiter
	ctx         context.Context
	cancel      context.CancelFunc
	running     sync.WaitGroup
}

// Dial connects to a site's nodes in the background. When ctx ends, so does every request.
func Dial(ctx context.Context, addresses []string) *Site {
	s := &Site{busyRetries: rate.NewLimiter(busyRetryRate, busyRetryBurst)}
	s.ctx, s.cancel = context.WithCancel(ctx)
	for _, address := range addresses {
		s.nodes = append(s.nodes, &node{address: address, site: s})
	}
	for _, n := range s.nodes {
		s.running.Go(func() { n.keepConnected(s.ctx) })
	}
	return s
}

// Close ends every request and connection.
func (s *Site) Close() {
	s.cancel()
	s.running.Wait()
}

// Reachable reports whether any node is connected.
func (s *Site) Reachable() bool { return s.pick(nil) != nil }

// Retries counts the requests that were sent again after an error.
func (s *Site) Retries() int64 { return s.retries.Load() }

// pick takes the healthy nodes in turn. It uses another, or the one that just failed, only for want
// of a better.
func (s *Site) pick(failed *unary.Conn) (best *unary.Conn) {
	first := int(s.turn.Add(1) / requestsPerTurn)
	for i := range s.nodes {
		n := s.nodes[(first+i)%len(s.nodes)]
		conn, healthy := n.conn.Load(), !n.avoided.Load()
		switch {
		case conn != nil && healthy && conn != failed:
			if i > 0 { // pass the turn on too, or this node would get a double share
				s.turn.Add(uint32(i) * requestsPerTurn)
			}
			return conn
		case conn != nil && (healthy || best == nil):
			best = conn
		}
	}
	return best
}
