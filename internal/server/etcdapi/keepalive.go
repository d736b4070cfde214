package etcdapi

import (
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
	"github.com/shapeshift-kv/shapeshift/internal/server/lessor"
)

const (
	// keepAliveWindow bounds the renewals that a stream has begun and not answered. Its client waits to send more.
	// While all streams together have maxUnanswered, as they may if clients do not read, each has only leastWindow. That leaves
	// room in the lessor, so that floods by gRPC and by JSON do not have other clients refused.
	keepAliveWindow, leastWindow, maxUnanswered = 1 << 14, 64, lessor.MaxWaiting / 3
	// Renewals are answered in order, but pass one that has taken overtakeAfter, whose group may be down.
	overtakeAfter = time.Second
)

// A keepAliveCall is one stream of renewals. Only its handler's goroutine sends.
type keepAliveCall struct {
	*service
	grpc pb.Lease_LeaseKeepAliveServer
	wake chan struct{}

	pending []*pendingRenewal // in order
	mu      sync.Mutex        // guards their outcomes
}

type pendingRenewal struct {
	began   time.Time
	done    bool
	outcome lessor.Renewed
}

// LeaseKeepAlive serves a stream until its client has closed its half, and has every answer. As in etcd, a renewal that
// fails ends the stream.
func (s *leaseService) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) (err error) {
	c := &keepAliveCall{service: &s.service, grpc: stream, wake: make(chan struct{}, 1)}
	requests, broken := make(chan int64, leastWindow), make(chan error, 1)
	go c.receive(requests, broken)
	counted := 0
	defer func() { s.unanswered.Add(int64(-counted)) }()
	for err == nil && (requests != nil || len(c.pending) > 0) {
		var late <-chan time.Time
		if len(c.pending) > 1 {
			late = time.After(overtakeAfter / 4)
		}
		incoming, all := requests, s.unanswered.Add(int64(len(c.pending)-counted))
		if counted = len(c.pending); counted >= keepAliveWindow || counted >= leastWindow && all >= maxUnanswered {
			incoming = nil
		}
		select {
		case id, open := <-incoming:
			if !open {
				requests = nil
				continue
			}
			ids := []int64{id}
			for range len(requests) {
				ids = append(ids, <-requests)
			}
			err = c.renew(ids)
		case <-c.wake:
			err = c.answer()
		case <-late:
			err = c.answer()
		case err = <-broken:
		case <-s.opts.Watches.Done():
			err = rpctypes.ErrGRPCStopped
		case <-stream.Context().Done():
			err = readError(stream.Context().Err())
		}
	}
	return err
}

func (c *keepAliveCall) receive(requests chan<- int64, broken chan<- error) {
	for {
		request, err := c.grpc.Recv()
		if errors.Is(err, io.EOF) {
			close(requests)
			return
		} else if err != nil {
			broken <- err
			return
		}
		select {
		case requests <- request.ID:
		case <-c.grpc.Context().Done():
			return
		}
	}
}

func (c *keepAliveCall) renew(ids []int64) error {
	if err := c.permitKeys(c.grpc.Context(), auth.ToWrite, someLease(ids...)...); err != nil {
		return readError(err)
	}
	now := time.Now()
	for _, id := range ids {
		p := &pendingRenewal{began: now}
		c.pending = append(c.pending, p)
		err := c.opts.Leases.Renew(id, func(outcome lessor.Renewed) {
			c.mu.Lock()
			p.done, p.outcome = true, outcome
			c.mu.Unlock()
			select {
			case c.wake <- struct{}{}:
			default:
			}
		})
		if err != nil {
			return writeError(err)
		}
	}
	return nil
}

// answer sends the answers that are ready, and then returns any failure among them.
func (c *keepAliveCall) answer() (failure error) {
	var ready []lessor.Renewed
	c.mu.Lock()
	now, held := time.Now(), false
	c.pending = slices.DeleteFunc(c.pending, func(p *pendingRenewal) bool {
		if held = held || !p.done && now.Sub(p.began) < overtakeAfter; held || !p.done {
			return false
		}
		ready = append(ready, p.outcome)
		return true
	})
	c.mu.Unlock()
	for _, r := range ready {
		if r.Err != nil {
			failure = writeError(r.Err)
		} else if err := c.grpc.Send(&pb.LeaseKeepAliveResponse{Header: c.header(r.Revision), ID: r.ID, TTL: r.TTL}); err != nil {
			return err
		}
	}
	return failure
}
