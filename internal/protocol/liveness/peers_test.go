package liveness

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A pair is two nodes that watch each other, on one clock.
type pair struct {
	clock clock.Clock
	nodes [3]*Peers // by ID
	marks [3]uint64
}

func newPair() *pair {
	p := new(pair)
	p.clock.Advance(1, time.Time{})
	p.boot(1, 11, 0)
	p.boot(2, 22, 0)
	p.run(time.Second, true, true, true)
	return p
}

func (p *pair) boot(id plan.NodeID, nonce uint32, syncCount uint64) {
	p.nodes[id], p.marks[id] = New(id, wire.Boot{Nonce: nonce, Start: syncCount}, &p.clock, nil), syncCount
	p.nodes[id].SetMembership(&membership.View{Members: []membership.Member{{ID: 1, Site: "a"}, {ID: 2, Site: "b"}}})
}

func (p *pair) beat(from, to plan.NodeID) *wire.RollbackNotice {
	p.nodes[from].Watch(to)
	_, notice := p.nodes[to].Admit(from, &wire.Packet{Boot: p.nodes[from].boot, SyncCount: p.marks[from]})
	if notice == nil {
		heartbeat := p.nodes[from].Heartbeat(to)
		heartbeat.Ready = true
		p.nodes[to].Hear(from, heartbeat)
	}
	return notice
}

// run passes time in which node 2 may or may not speak, hear and sync.
func (p *pair) run(d time.Duration, speaks, hears, syncs bool) {
	for range d / Interval {
		p.clock.Advance(p.clock.Now().Add(Interval), time.Time{})
		p.marks[1]++
		if syncs {
			p.marks[2]++
		}
		if hears {
			p.beat(1, 2)
		}
		if speaks {
			p.beat(2, 1)
		}
	}
}

func TestEachWayOfFailingIsSuspectedWithinASecond(t *testing.T) {
	for name, works := range map[string][3]bool{
		"silent": {false, true, true}, "deaf": {true, false, true}, "stuck disk": {true, true, false},
	} {
		p := newPair()
		p.run(300*time.Millisecond, works[0], works[1], works[2])
		if !p.nodes[1].Alive(2) {
			t.Errorf("%s: suspected after a hiccup", name)
		}
		p.run(700*time.Millisecond, works[0], works[1], works[2])
		if !p.nodes[1].Suspect(2) {
			t.Errorf("%s: not suspected", name)
		}
		p.run(300*time.Millisecond, true, true, true)
		if !p.nodes[1].Alive(2) {
			t.Errorf("%s: not forgiven", name)
		}
	}
}

func TestAnOldDiskIsRecalledAndNeverConfirmed(t *testing.T) {
	for _, lost := range []uint64{0, 1} {
		p := newPair()
		p.boot(2, 33, p.marks[2]-lost)
		notice := p.beat(2, 1)
		p.run(3*time.Second, true, true, false)
		p.nodes[2].Acquit(func() bool { return true })
		recalled := notice != nil && p.nodes[2].RolledBack(notice)
		if recalled != (lost > 0) || p.nodes[2].InRollbackCheck() != (lost > 0) {
			t.Errorf("%d syncs lost: recalled = %v, on probation = %v", lost, recalled, p.nodes[2].InRollbackCheck())
		}
	}
}

func TestAHeartbeatThatWaitedOutAPauseIsNotTakenForALongDetour(t *testing.T) {
	p := New(1, wire.Boot{Nonce: 1}, new(clock.Clock), nil)
	p.measure(p.peer(2), 100*time.Millisecond)
	p.Detoured(2)
	p.measure(p.peer(2), 40*time.Second)
	if rtt := p.RTT(2); rtt > time.Second {
		t.Errorf("the round trip is taken to be %v", rtt)
	}
}
