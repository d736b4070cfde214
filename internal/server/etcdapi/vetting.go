package etcdapi

// A user may renew a lease only if it may write all its keys. One lease's check may wait for long, on a lock or a group that
// is down, and that must not cost the stream its other leases. So a first check reads no confined keys. Leases that may have
// some are checked again, beside only those that need the same groups.
//
// A key may be attached between the check and the write. The renewal then counts as having come before it.

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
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
	// also have ownUrgent first attempts for each route, up to maxUrgent in all.
	sharedUrgent, ownUrgent, maxUrgent = 64, 8, 2048
)

// A vettingRoute is what the leases of a batch have in common.
type vettingRoute struct {
	index    string    // the group of their index
	confined keys.Span // the bounds of their confined keys, or zero in a first check
}

func (r vettingRoute) scans() bool { return r.confined != keys.Span{} }

// A vettingLane is a connection's checks on one route.
type vettingLane struct {
	conn  *memory.Connection
	route vettingRoute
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
	c.enqueue(vettingRoute{index: group}, p.id)
}

// enqueue needs the lock.
func (c *keepAliveCall) enqueue(route vettingRoute, id int64) {
	waiting, running := c.lanes[route]
	if c.lanes[route] = append(waiting, id); !running {
		go c.drainLane(route)
	}
}

func (c *keepAliveCall) drainLane(route vettingRoute) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for ids := c.lanes[route]; len(ids) > 0; ids = c.lanes[route] {
		n := min(len(ids), vetBatch)
		c.lanes[route] = ids[n:]
		c.mu.Unlock()
		if route.scans() && c.vettings.running.Load() < maxVettings {
			waitAtMost(divideAfter, func() { c.vetOrDivide(route, ids[:n], nil) })
		} else {
			c.vetOrDivide(route, ids[:n], nil)
		}
		c.mu.Lock()
	}
	delete(c.lanes, route)
}

// waitAtMost leaves some work running if it takes longer than d.
func waitAtMost(d time.Duration, work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	select {
	case <-done:
	case <-time.After(d):
	}
}

// A progressStore restarts a check's timer after each read. So a long scan is divided only if it stalls, since each part
// would repeat all of it.
type progressStore struct {
	ttl.Store
	slow *time.Timer
}

func (s progressStore) Do(t *kv.Txn) (kv.Result, error) {
	defer s.slow.Reset(divideAfter)
	return s.Store.Do(t)
}

// A vetting is one attempt to check some leases.
type vetting struct {
	ids   []int64
	whole *vetting // that this is a part of, or nil
	began time.Time
	done  chan struct{}
	// Once it is done:
	err  error
	left map[int64]keys.Span // as from ttl.VetUnconfined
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
func (c *keepAliveCall) vetOrDivide(route vettingRoute, ids []int64, whole *vetting) {
	ctx := c.grpc.Context()
	if ctx.Err() != nil {
		return
	}
	v := &vetting{ids: ids, whole: whole, began: time.Now(), done: make(chan struct{})}
	store, timer := c.leaseStore(ctx), time.NewTimer(divideAfter)
	if route.scans() {
		store = progressStore{store, timer}
	}
	urgent, leave := c.vettings.enter(vettingLane{memory.ConnectionOf(ctx), route}, whole == nil)
	if urgent {
		store = ttl.Renewing(store)
	}
	slow := timer.C
	if v.last() {
		slow = nil
	}
	go func() {
		defer close(v.done)
		defer leave()
		if !route.scans() {
			v.left, v.err = vetWith(ctx, &c.service, store, ids, ttl.VetUnconfined)
		} else {
			_, v.err = c.vet(ctx, store, ids...)
		}
	}()
	select {
	case <-v.done:
		overloaded := errors.Is(v.err, kv.ErrOverloaded)
		switch {
		case overloaded && v.outdone():
		case v.err == nil, v.last(), overloaded, auth.IsRefusal(v.err) && !errors.Is(v.err, auth.ErrDenied):
			c.vetted(route, v)
		default:
			c.divide(route, v)
		}
	case <-slow:
		go func() {
			if <-v.done; v.err == nil {
				c.vetted(route, v)
			}
		}()
		c.divide(route, v)
	}
}

// divide starts the parts of an attempt, without the leases that another has seen to.
func (c *keepAliveCall) divide(route vettingRoute, v *vetting) {
	c.mu.Lock()
	ids := slices.DeleteFunc(slices.Clone(v.ids), func(id int64) bool { return !c.awaits(id, v.began) })
	c.mu.Unlock()
	for part := range slices.Chunk(ids, (len(v.ids)+vetParts-1)/vetParts) {
		if c.vettings.running.Load() < maxVettings {
			go c.vetOrDivide(route, part, v)
		} else {
			c.vetOrDivide(route, part, v)
		}
	}
}

// awaits reports whether a renewal still waits that a check which began at some time would do for. It needs the lock.
func (c *keepAliveCall) awaits(id int64, began time.Time) bool {
	return slices.ContainsFunc(c.unvetted[id], func(p *pendingRenewal) bool { return !p.began.After(began) })
}

// vetted gives a verdict to the renewals that arrived before its check began. Later ones are checked again, and so are
// the leases that it has left.
func (c *keepAliveCall) vetted(route vettingRoute, v *vetting) {
	var renewals []*pendingRenewal
	began, verdict := v.began, v.err
	c.mu.Lock()
	for _, id := range v.ids {
		switch confined, left := v.left[id]; {
		case !c.awaits(id, began):
		case left && verdict == nil:
			c.enqueue(vettingRoute{route.index, confined}, id)
		default:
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
