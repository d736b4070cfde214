package etcdapi

// This file gives up the place of a Lock or Campaign that has failed, by the rules in queue.go.

import (
	"context"
	"errors"
	"sync"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
)

// leave gives up a place, through any outage, and reports whether its key is gone. It only undoes the call's own write, so
// it needs no permission, which the caller may have lost.
func (s *queueService) leave(ctx context.Context, p *place) bool {
	for {
		gone, err := s.tryLeaving(ctx, p)
		mends := passing(err) || errors.Is(err, kv.ErrInDoubt) || errors.Is(err, kv.ErrCordoned) || errors.Is(err, kv.ErrNoSpace)
		if !mends || s.pause(ctx) != nil {
			return gone
		}
	}
}

func (s *queueService) tryLeaving(ctx context.Context, p *place) (gone bool, err error) {
	store := s.leaseStore(ctx)
	if p.written == 0 {
		if p.written, err = p.receipt.Settle(store); p.written == 0 {
			return err == nil, err
		}
	}
	put := ttl.Put{Lease: p.lease, Key: p.span().Start, Queue: spanOf(queueKeys(p.name)), Revision: p.written}
	return put.Withdraw(store)
}

// spentReceipts are those whose writes were answered. The next call with the same lease deletes one, in its own write.
// Any that are forgotten go with their leases, or with age.
type spentReceipts struct {
	mu      sync.Mutex
	byLease map[int64][]ttl.Receipt
	count   int
}

const maxSpentReceipts = 1 << 16

func (s *spentReceipts) add(r ttl.Receipt) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byLease == nil || s.count == maxSpentReceipts {
		s.byLease, s.count = make(map[int64][]ttl.Receipt), 0
	}
	s.byLease[r.Lease] = append(s.byLease[r.Lease], r)
	s.count++
}

// discard returns the deletion of one of a lease's receipts, if it has any.
func (s *spentReceipts) discard(lease int64) []kv.Op {
	s.mu.Lock()
	defer s.mu.Unlock()
	spent := s.byLease[lease]
	if len(spent) == 0 {
		return nil
	}
	if s.byLease[lease] = spent[1:]; len(spent) == 1 {
		delete(s.byLease, lease)
	}
	s.count--
	return []kv.Op{spent[0].Discard()}
}
