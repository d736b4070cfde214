package pledge

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file decides whether a node believes its bound on clocks. One that does not falls back: it makes no
// pledges and counts none, so that writes wait for acknowledgements. It still keeps those that it has made.

const (
	// reviewEvery is how often heartbeats bring news of the peers' clocks.
	reviewEvery = 100 * time.Millisecond
	// doubtFor is how long a node falls back for after its clock has disagreed, so that one on the edge does not flap.
	doubtFor = 5 * time.Second
	// A peer's pledges count once it has been measured for settleFor. The first round trips may all have queued.
	settleFor = time.Second
	// An offset is measured as if both ways took equally long. One part in lopsided of the round trip is put down to the
	// route, which allows for ways of 40% and 60%.
	lopsided = 10
)

// A Standing says that a node makes and counts pledges, or why it does not.
type Standing uint8

// The standings.
const (
	Off            Standing = iota // it has been given no bound
	On                             // it makes and counts them
	_                              // retired, and heartbeats carry these numbers
	Unchecked                      // its clock has yet to be compared with its peers', or its kernel's estimates to be watched
	Unsynchronised                 // its kernel says that nothing keeps its clock right
	Disagrees                      // its clock is further than the bound from most of its peers'
	Unbounded                      // its kernel has no estimate of its clock's error that could serve as a bound
	endOfStandings
)

// Standings lists them all.
var Standings = []Standing{Off, On, Unchecked, Unsynchronised, Disagrees, Unbounded}

func (s Standing) String() string {
	return [endOfStandings]string{
		"off", "on", "retired", "clock-unchecked", "clock-unsynchronised", "clock-disagrees", "clock-unbounded",
	}[s]
}

// A Timekeeper compares this node's wall clock with others'. It is a clustertime.Keeper.
type Timekeeper interface {
	// Offset returns how far the wall clock is ahead of the time that the node follows.
	Offset() time.Duration
	// Compare estimates how far a peer's wall clock is ahead of this node's, if that has been measured lately.
	Compare(plan.NodeID) (offset, leastRoundTrip time.Duration, measured bool)
}

// Describe completes the clocks' part of a heartbeat.
func (t *Table) Describe(s *wire.ClockSample) {
	s.Kernel, s.Standing = t.config.Kernel, uint8(t.standing)
}

// HearSample takes in that of a peer. A peer that has been given no bound is ignored, so its clock may be anything.
func (t *Table) HearSample(from plan.NodeID, s *wire.ClockSample) {
	p, standing := t.peers[from], Standing(s.Standing)
	if standing == Off || standing >= endOfStandings {
		delete(t.peers, from)
		return
	}
	if p == nil {
		p = &peer{since: t.clock.Now()}
		t.peers[from] = p
	}
	p.kernel, p.standing = s.Kernel, standing
}

// StandingOf returns what a peer has lately said of itself.
func (t *Table) StandingOf(id plan.NodeID) Standing {
	if p := t.peers[id]; p != nil {
		return p.standing
	}
	return Off
}

func (t *Table) outvoted() bool { return t.time.Offset().Abs() > t.clockError }

// Tick compares the clocks, and returns an event if the node has fallen back for them or has begun to pledge.
func (t *Table) Tick() []event.Event {
	if t.standing == Off || t.clock.Since(t.reviewedAt) < reviewEvery {
		return nil
	}
	before := t.standing
	t.reviewedAt, t.standing = t.clock.Now(), t.review()
	switch t.standing {
	case before:
	case On:
		return []event.Event{{Kind: event.PledgesOn}}
	case Unsynchronised, Disagrees, Unbounded:
		return []event.Event{{Kind: event.PledgesOff, Reason: t.standing.String()}}
	}
	return nil
}

func (t *Table) review() Standing {
	compared, shared := 0, t.config.Kernel != 0
	t.disagreeing = 0
	for id, p := range t.peers {
		offset, roundTrip, measured := t.time.Compare(id)
		if !measured {
			delete(t.peers, id)
			continue
		}
		agrees := offset.Abs() <= t.clockError+max(roundTrip/lopsided, time.Millisecond)
		p.trusted, p.oneWay = agrees && t.clock.Since(p.since) >= settleFor, roundTrip/2
		compared++
		if !agrees {
			t.disagreeing++
		}
		shared = shared && p.kernel == t.config.Kernel
	}
	if !t.clock.Adrift() && (t.outvoted() || 2*t.disagreeing > compared) {
		t.doubtedAt = t.clock.Now()
	}
	t.oneClock = shared
	switch kernel := t.kernelStanding(); {
	case kernel != On:
		return kernel
	case t.doubtedAt != 0 && t.clock.Since(t.doubtedAt) < doubtFor:
		return Disagrees
	case t.clock.Adrift():
		return Unchecked
	}
	return On
}

// Status is what an operator should know of a node's pledges.
type Status struct {
	Standing Standing
	// Disagreeing is the number of peers whose pledges do not count here, since their clocks seem too far from this one's.
	Disagreeing int
	// ClockError is the bound that it goes by while it is On.
	ClockError time.Duration
}

// Status returns that as of the last Tick.
func (t *Table) Status() Status { return Status{t.standing, t.disagreeing, t.clockError} }
