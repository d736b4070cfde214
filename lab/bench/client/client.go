// Package client sends etcd requests to the nodes of one site, as an application in that site would.
//
// Requests are spread over the nodes that answer. A read is tried again, on another node, until its
// deadline. A write is tried again only when the error proves that it was not applied.
package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/shapeshift-kv/shapeshift/lab/bench/unary"
)

// ErrUnknownOutcome marks the error of a write that may have been applied, or may yet be.
var ErrUnknownOutcome = errors.New("outcome unknown")

var errNoNode = errors.New("no node of the site is reachable")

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

// Call sends one request. It may be invoked several times, but never concurrently.
type Call func(KV) error

// Read makes a call that changes nothing.
func (s *Site) Read(deadline time.Time, call Call) error { return s.send(deadline, call, false) }

// Write makes a call that must take effect at most once.
// An error that is not ErrUnknownOutcome means that the write was not applied.
func (s *Site) Write(deadline time.Time, call Call) error { return s.send(deadline, call, true) }

func (s *Site) send(deadline time.Time, call Call, write bool) error {
	var last *unary.Conn
	for backoff := time.Duration(0); ; {
		if err := s.ctx.Err(); err != nil {
			return err
		}
		err := errNoNode
		last = s.pick(last)
		if last != nil {
			if err = call(KV{last, unary.Options{Deadline: deadline, ReadOnly: !write}}); err == nil {
				return nil
			}
			if write && !notApplied(err) {
				return fmt.Errorf("%w: %w", ErrUnknownOutcome, err)
			}
			if hopeless(err) {
				return err
			}
		}
		if status.Code(err) != codes.ResourceExhausted {
			backoff = min(max(2*backoff, firstBackoff), maxBackoff)
		} else if s.busyRetries.Allow() {
			backoff = min(max(2*backoff, firstBusyBackoff), maxBusyBackoff)
		} else {
			return err
		}
		pause := backoff/2 + rand.N(backoff/2)
		if time.Until(deadline) <= pause {
			return err
		}
		select {
		case <-time.After(pause):
			s.retries.Add(1)
		case <-s.ctx.Done():
		}
	}
}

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

// notApplied reports whether an error proves that a write did not and will not take effect.
func notApplied(err error) bool {
	s := status.Convert(err)
	busy := s.Code() == codes.ResourceExhausted
	leaderless := s.Code() == codes.Unavailable && s.Message() == "etcdserver: no leader"
	return busy || leaderless || hopeless(err) || errors.Is(err, unary.ErrNotSent)
}

// hopeless reports whether the request itself is at fault, so that sending it again cannot help.
func hopeless(err error) bool {
	switch status.Code(err) {
	case codes.InvalidArgument, codes.OutOfRange, codes.NotFound, codes.FailedPrecondition, codes.Unimplemented:
		return true
	}
	return false
}
