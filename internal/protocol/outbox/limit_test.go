package outbox

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A link is one lane to node 2 that drains at a fixed rate, under an outbox that is resumed every 25 ms.
type link struct {
	*Outbox
	clock         clock.Clock
	rate, backlog int
}

const tick = 25 * time.Millisecond

func newLink(bytesPerSecond int) *link {
	l := &link{rate: bytesPerSecond}
	l.clock.Advance(1, time.Time{})
	network := (*linkNetwork)(l)
	l.Outbox = New(Config{
		Self: 1, Clock: &l.clock, Network: network, Links: network, Header: func() wire.Packet { return wire.Packet{} },
	})
	return l
}

type linkNetwork link

func (*linkNetwork) Full(plan.NodeID) bool               { return false }
func (*linkNetwork) Capacity(plan.NodeID) float64        { return 0 }
func (*linkNetwork) RTT(plan.NodeID) time.Duration       { return 0 }
func (n *linkNetwork) Queued(plan.NodeID, wire.Lane) int { return n.backlog }

func (n *linkNetwork) Send(_ plan.NodeID, _ wire.Lane, p *wire.Packet) {
	for _, m := range p.Messages {
		n.backlog += int(m.(*wire.Chunk).Seq) // which stands for its size
	}
}

func (l *link) run(d time.Duration) {
	for range d / tick {
		l.Flush()
		l.clock.Advance(l.clock.Now().Add(tick), time.Time{})
		l.backlog = max(l.backlog-l.rate/int(time.Second/tick), 0)
		for grant := range l.Resume {
			grant.Waiter.(func())()
		}
	}
}

// offer has a sender send so many bytes as a leader would, and returns where it counts those that are left.
func (l *link) offer(bytes int) *int {
	var send func()
	send = func() {
		for bytes > 0 {
			if l.Room(2, wire.Log) == 0 {
				l.Await(2, wire.Log, send)
				return
			}
			size := min(bytes, l.Share(2, wire.Log)/2, 256<<10)
			l.SendLimited(2, wire.Log, &wire.Chunk{Seq: uint64(size)}, size)
			bytes -= size
		}
	}
	send()
	return &bytes
}

func TestAFullLaneQueuesForAboutQueueTimeAndNeverIdles(t *testing.T) {
	for _, rate := range []int{400e3, 4e6, 40e6} {
		l := newLink(rate)
		left := l.offer(100 * rate)
		l.run(4 * time.Second)
		before := *left + l.Queued(2, wire.Log)
		for range 80 {
			if l.run(tick); l.backlog > rate/5 {
				t.Fatalf("at %d bytes a second, %d are queued", rate, l.backlog)
			}
		}
		if carried := before - *left - l.Queued(2, wire.Log); carried < 2*rate*99/100 || !l.Slow(2, wire.Log) {
			t.Errorf("at %d bytes a second it carried %d in two, and is slow: %v", rate, carried, l.Slow(2, wire.Log))
		}
	}
}

func TestASmallSenderDoesNotWaitForTheBacklogOfOthers(t *testing.T) {
	l := newLink(1e6)
	for range 20 {
		l.offer(10e6)
	}
	l.run(3 * time.Second)
	left := l.offer(1000)
	if l.run(QueueTime); *left > 0 {
		t.Error("it has not been resumed")
	}
}

func TestEntriesAreNotShutOutByALongQueueOfOtherMessages(t *testing.T) {
	l := newLink(1e6)
	left := l.offer(3e6)
	for range 400 {
		if l.Queued(2, wire.Log) < 512<<10 {
			l.SendLarge(2, wire.Log, &wire.Chunk{Seq: 256 << 10}, 256<<10)
		}
		l.run(tick)
	}
	if *left > 0 {
		t.Errorf("%d bytes are left", *left)
	}
}

func TestAFastLaneTakesLargeBurstsEvenAfterAStall(t *testing.T) {
	l := newLink(0)
	l.offer(100e3)
	l.run(time.Second)
	l.rate = 1e9
	l.run(slowFor + time.Second)
	for _, ticks := range []time.Duration{3, 0} { // it takes a few ticks to learn, but only once
		left := l.offer(8e6)
		if l.run(ticks * tick); *left > 0 {
			t.Errorf("%d bytes are left after %d ticks", *left, ticks)
		}
		l.run(5 * time.Second)
	}
}
