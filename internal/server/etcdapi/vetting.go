package etcdapi

// A user may renew a lease only if it may write all its keys. One lease's check may wait for long, on a lock or a group that
// is down, and that must not cost the stream its other leases.
//
// A key may be attached between the check and the write. The renewal then counts as having come before it.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
	"github.com/shapeshift-kv/shapeshift/internal/server/lessor"
)

const (
	// Up to vetBatch leases are checked together. If that fails, or takes divideAfter, they are divided into vetParts.
	vetBatch, vetParts, divideAfter = 512, 8, 500 * time.Millisecond
	// So many of a node's checks skip admission. Beyond maxVettings, the parts of a batch take turns.
	maxUrgentVettings, maxVettings = 64, 4096
)

// vetThenWrite begins a renewal. If its lease is being checked already it first waits for that, and so holds up no other batch.
func (c *keepAliveCall) vetThenWrite(p *pendingRenewal) {
	group := c.opts.Leases.IndexGroup(p.id)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.unvetted[p.id] = append(c.unvetted[p.id], p); len(c.unvetted[p.id]) > 1 {
		return
	}
	waiting, running := c.lanes[group]
	if c.lanes[group] = append(waiting, p.id); !running {
		go c.drainLane(group)
	}
}

func (c *keepAliveCall) drainLane(group string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for ids := c.lanes[group]; len(ids) > 0; ids = c.lanes[group] {
		n := min(len(ids), vetBatch)
		c.lanes[group] = ids[n:]
		c.mu.Unlock()
		c.vetOrDivide(ids[:n], false)
		c.mu.Lock()
	}
	delete(c.lanes, group)
}

// vetOrDivide checks some leases. The last attempt at a lease is for that alone, and has no time limit.
func (c *keepAliveCall) vetOrDivide(ids []int64, last bool) {
	if c.grpc.Context().Err() != nil {
		return
	}
	began := time.Now()
	err := c.vetTogether(ids, last)
	ofAll := errors.Is(err, kv.ErrOverloaded) || auth.IsRefusal(err) && !errors.Is(err, auth.ErrDenied)
	if err == nil || ofAll || last {
		c.vetted(ids, began, err)
		return
	}
	for part := range slices.Chunk(ids, (len(ids)+vetParts-1)/vetParts) {
		if c.vetting.Load() < maxVettings {
			go c.vetOrDivide(part, len(part) == 1)
		} else {
			c.vetOrDivide(part, len(part) == 1)
		}
	}
}

func (c *keepAliveCall) vetTogether(ids []int64, last bool) error {
	ctx, cancel := context.WithCancel(c.grpc.Context())
	defer cancel()
	if !last {
		defer time.AfterFunc(divideAfter, cancel).Stop()
	}
	store := c.leaseStore(ctx)
	if c.vetting.Add(1) <= maxUrgentVettings {
		store = ttl.Renewing(store)
	}
	defer c.vetting.Add(-1)
	_, err := c.vet(ctx, store, ids...)
	return err
}

func (c *keepAliveCall) vetted(ids []int64, began time.Time, verdict error) {
	var renewals []*pendingRenewal
	c.mu.Lock()
	for _, id := range ids {
		renewals = append(renewals, c.unvetted[id]...)
		delete(c.unvetted, id)
	}
	c.mu.Unlock()
	for _, p := range renewals {
		if p.began.After(began) {
			c.vetThenWrite(p)
		} else if verdict == nil {
			c.write(p)
		} else {
			c.conclude(p, lessor.Renewed{Err: verdict})
		}
	}
}
