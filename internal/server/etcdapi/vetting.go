package etcdapi

// A user may renew a lease only if it may write all its keys. One lease's check may wait for long, on a lock or a group that
// is down, and that must not cost the stream its other leases.
//
// A key may be attached between the check and the write. The renewal then counts as having come before it.

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
	"github.com/shapeshift-kv/shapeshift/internal/server/lessor"
	"github.com/shapeshift-kv/shapeshift/internal/server/memory"
)

const (
	// Up to vetBatch leases are checked together. If that fails, or takes divideAfter, they are divided into vetParts.
	vetBatch, vetParts, divideAfter = 512, 8, 500 * time.Millisecond
	// Beyond maxVettings at a node, the parts of a batch take turns.
	maxVettings = 4096
	// Any check skips admission while under sharedUrgent do. So that no client can take all those places, each connection may
	// also have ownUrgent first attempts for each group, up to maxUrgent in all.
	sharedUrgent, ownUrgent, maxUrgent = 64, 8, 2048
)

// A vettingLane is a connection's checks in one group.
type vettingLane struct {
	conn  *memory.Connection
	group string
}

// vettings counts a node's checks.
type vettings struct {
	running atomic.Int64

	mu     sync.Mutex
	urgent int
	firsts map[vettingLane]int // the first attempts among those
}

// enter counts a check until leave is called, and reports whether it skips admission.
func (v *vettings) enter(lane vettingLane, first bool) (urgent bool, leave func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.firsts == nil {
		v.firsts = make(map[vettingLane]int)
	}
	urgent = v.urgent < sharedUrgent || first && v.firsts[lane] < ownUrgent && v.urgent < maxUrgent
	count := func(by int) {
		if v.running.Add(int64(by)); !urgent {
			return
		}
		if v.urgent += by; !first {
			return
		}
		if v.firsts[lane] += by; v.firsts[lane] == 0 {
			delete(v.firsts, lane)
		}
	}
	count(1)
	return urgent, func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		count(-1)
	}
}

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
		c.vetOrDivide(vettingLane{memory.ConnectionOf(c.grpc.Context()), group}, ids[:n], nil)
		c.mu.Lock()
	}
	delete(c.lanes, group)
}

// A vetting is one attempt to check some leases.
type vetting struct {
	ids   []int64
	whole *vetting // that this is a part of, or nil
	began time.Time
	done  chan struct{}
	err   error // once it is done
}

// last reports whether this is the last attempt at a lease, which is for that alone.
func (v *vetting) last() bool { return v.whole != nil && len(v.ids) == 1 }

// outdone waits for the attempts that this is a part of, and reports whether one has succeeded.
func (v *vetting) outdone() bool {
	for w := v.whole; w != nil; w = w.whole {
		if <-w.done; w.err == nil {
			return true
		}
	}
	return false
}

// vetOrDivide checks some leases of a lane. An attempt that is slow goes on beside its parts, since its group may only be busy.
// They would then be no quicker, and may be too many to skip admission.
func (c *keepAliveCall) vetOrDivide(lane vettingLane, ids []int64, whole *vetting) {
	ctx := c.grpc.Context()
	if ctx.Err() != nil {
		return
	}
	v := &vetting{ids: ids, whole: whole, began: time.Now(), done: make(chan struct{})}
	store, slow := c.leaseStore(ctx), time.After(divideAfter)
	urgent, leave := c.vettings.enter(lane, whole == nil)
	if urgent {
		store = ttl.Renewing(store)
	}
	if v.last() {
		slow = nil
	}
	go func() {
		defer close(v.done)
		defer leave()
		_, v.err = c.vet(ctx, store, ids...)
	}()
	select {
	case <-v.done:
		overloaded := errors.Is(v.err, kv.ErrOverloaded)
		switch {
		case overloaded && v.outdone():
		case v.err == nil, v.last(), overloaded, auth.IsRefusal(v.err) && !errors.Is(v.err, auth.ErrDenied):
			c.vetted(ids, v.began, v.err)
		default:
			c.divide(lane, v)
		}
	case <-slow:
		go func() {
			if <-v.done; v.err == nil {
				c.vetted(ids, v.began, nil)
			}
		}()
		c.divide(lane, v)
	}
}

// divide starts the parts of an attempt, without the leases that another has seen to.
func (c *keepAliveCall) divide(lane vettingLane, v *vetting) {
	c.mu.Lock()
	ids := slices.DeleteFunc(slices.Clone(v.ids), func(id int64) bool { return !c.awaits(id, v.began) })
	c.mu.Unlock()
	for part := range slices.Chunk(ids, (len(v.ids)+vetParts-1)/vetParts) {
		if c.vettings.running.Load() < maxVettings {
			go c.vetOrDivide(lane, part, v)
		} else {
			c.vetOrDivide(lane, part, v)
		}
	}
}

// awaits reports whether a renewal still waits that a check which began at some time would do for. It needs the lock.
func (c *keepAliveCall) awaits(id int64, began time.Time) bool {
	return slices.ContainsFunc(c.unvetted[id], func(p *pendingRenewal) bool { return !p.began.After(began) })
}

// vetted gives a verdict to the renewals that arrived before its check began. Later ones are checked again.
func (c *keepAliveCall) vetted(ids []int64, began time.Time, verdict error) {
	var renewals []*pendingRenewal
	c.mu.Lock()
	for _, id := range ids {
		if c.awaits(id, began) {
			renewals = append(renewals, c.unvetted[id]...)
			delete(c.unvetted, id)
		}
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
