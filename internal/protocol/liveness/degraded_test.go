package liveness

import (
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// An observer is node 1 of five, each in a site of its own, and hears made-up heartbeats.
type observer struct {
	*Peers
	clock clock.Clock
	mark  uint64
}

func newObserver() *observer {
	o := new(observer)
	o.clock.Advance(1, time.Time{})
	o.Peers = New(1, wire.Boot{Nonce: 1}, &o.clock, nil)
	r := new(membership.View)
	for id := plan.NodeID(1); id <= 5; id++ {
		r.Members = append(r.Members, membership.Member{ID: id, Site: plan.Site(rune('a' + id))})
	}
	o.SetMembership(r)
	o.pass(time.Second)
	return o
}

func (o *observer) turn(took time.Duration, silent ...plan.NodeID) {
	o.clock.Advance(o.clock.Now().Add(took), time.Time{})
	o.Advance()
	o.mark++
	for id := plan.NodeID(2); id <= 5; id++ {
		o.Watch(id)
		if !slices.Contains(silent, id) {
			o.Admit(id, &wire.Packet{Boot: wire.Boot{Nonce: 1}, SyncCount: o.mark})
			o.Hear(id, &wire.Heartbeat{Sent: o.clock.Now(), Echo: o.clock.Now(), EchoNonce: 1, Ready: true})
		}
	}
	o.Changes()
	o.JudgeDisk()
}

func (o *observer) pass(d time.Duration, silent ...plan.NodeID) {
	const tick = 25 * time.Millisecond
	for range d / tick {
		o.turn(tick, silent...)
	}
}

func TestOnlyTheDiskCanMakeADiskSlow(t *testing.T) {
	for name, test := range map[string]struct {
		sync func(o *observer, i int)
		slow bool
	}{
		"slow syncs": {func(o *observer, _ int) { o.pass(300 * time.Millisecond) }, true},
		"long turns": {func(o *observer, _ int) { o.turn(time.Second); o.turn(time.Second) }, false},
		"odd hiccups": {func(o *observer, i int) {
			o.pass(25 * time.Millisecond)
			if i%50 == 0 {
				o.pass(375 * time.Millisecond)
			}
		}, false},
	} {
		o, slow := newObserver(), false
		for i := range 200 {
			o.SyncBegan()
			test.sync(o, i)
			o.SyncEnded()
			slow = slow || o.Slow(1)
		}
		if slow != test.slow {
			t.Errorf("%s: slow = %v", name, slow)
		}
	}
}

func TestOnlyAFewCanFlap(t *testing.T) {
	for name, test := range map[string]struct {
		falls    [][]plan.NodeID
		flapping bool
	}{
		"once":             {[][]plan.NodeID{{2}}, false},
		"twice":            {[][]plan.NodeID{{2}, {2}}, true},
		"all at once":      {[][]plan.NodeID{{2, 3, 4, 5}, {2, 3, 4, 5}}, false},
		"everyone in turn": {[][]plan.NodeID{{2}, {3}, {4}, {2}, {3}, {4}, {2}}, false},
	} {
		o := newObserver()
		for _, silent := range test.falls {
			o.pass(500*time.Millisecond, silent...)
			o.pass(200 * time.Millisecond)
		}
		if o.Flapping(2) != test.flapping {
			t.Errorf("%s: flapping = %v", name, o.Flapping(2))
		}
		o.pass(longestQuarantine)
		if !o.Well(2) || o.Quarantined(2) {
			t.Errorf("%s: not forgiven", name)
		}
	}
}
