package outbox

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A deepLink is the way to node 2 through one queue of any length, under a sender that always has more.
type deepLink struct {
	outbox       *Outbox
	clock        clock.Clock
	rate, size   int           // of the link in bytes a second, and of each message
	known        float64       // the site's estimate of that rate
	route, usual time.Duration // the round trip with no queue, and as heartbeats show it
	emptyAt      clock.Instant
	echoes       []deepEcho
}

type deepEcho struct {
	at     clock.Instant
	marker wire.Marker
}

const thinRate = 250_000

// newDeepLink returns a thin link whose buffer has been seen, and whose capacity the site has since forgotten.
func newDeepLink(size int) *deepLink {
	l := &deepLink{rate: thinRate, known: thinRate, size: size, route: 60 * time.Millisecond}
	l.usual = l.route
	l.clock.Advance(1, time.Time{})
	l.outbox = New(Config{
		Self: 1, Clock: &l.clock, Network: l, Links: l, Header: func() wire.Packet { return wire.Packet{} }, Buffered: l.Full,
	})
	l.outbox.Send(2, wire.Control, &wire.Pending{})
	l.outbox.Flush()
	l.known = 0
	l.run(3 * time.Second)
	return l
}

func (l *deepLink) Full(plan.NodeID) bool           { return l.known > 0 }
func (l *deepLink) Capacity(plan.NodeID) float64    { return l.known }
func (l *deepLink) RTT(plan.NodeID) time.Duration   { return l.usual }
func (*deepLink) Queued(plan.NodeID, wire.Lane) int { return 0 }
func (l *deepLink) queue() time.Duration            { return max(l.emptyAt.Sub(l.clock.Now()), 0) }

func (l *deepLink) Send(_ plan.NodeID, _ wire.Lane, p *wire.Packet) {
	for _, m := range p.Messages {
		switch m := m.(type) {
		case *wire.Chunk:
			l.emptyAt = l.clock.Now().Add(l.queue() + time.Duration(l.size)*time.Second/time.Duration(l.rate))
		case *wire.Marker:
			back := wire.Marker{Lane: m.Lane, Sent: m.Sent, Returned: true}
			l.echoes = append(l.echoes, deepEcho{l.clock.Now().Add(l.queue() + l.route), back})
		}
	}
}

// run returns the bytes a second that were sent, and the longest queue.
func (l *deepLink) run(d time.Duration) (rate float64, longest time.Duration) {
	for ms := range d.Milliseconds() {
		l.clock.Advance(l.clock.Now().Add(time.Millisecond), time.Time{})
		for ; len(l.echoes) > 0 && l.echoes[0].at <= l.clock.Now(); l.echoes = l.echoes[1:] {
			l.outbox.Receive(2, &l.echoes[0].marker)
		}
		if ms%100 == 0 {
			sample := l.route + l.queue()
			l.usual = min(sample, l.usual+(sample-l.usual)/32)
			l.outbox.Send(2, wire.Control, &wire.Pending{}) // which stands for a heartbeat
		}
		if l.outbox.Room(2, wire.Log) > 0 {
			l.outbox.SendLimited(2, wire.Log, &wire.Chunk{}, l.size)
			rate += float64(l.size) / d.Seconds()
		}
		l.outbox.Flush()
		longest = max(longest, l.queue())
	}
	return rate, longest
}

func TestALinkThatComesBackWideOnALongerRouteIsNotHeldBack(t *testing.T) {
	for _, size := range []int{2000, 20_000, 30_000, 100_000} {
		for _, longer := range []time.Duration{0, 20, 50, 80, 300} {
			l := newDeepLink(size)
			l.rate, l.route = 1e9, l.route+longer*time.Millisecond
			l.run(30 * time.Second)
			if rate, _ := l.run(time.Second); rate < float64(1000*size) {
				t.Errorf("on a route %d ms longer, %.0f of 1000 messages of %d bytes were sent", longer, rate/float64(size), size)
			}
		}
	}
}

func TestALanesOwnQueueIsNotTakenForALongerRoute(t *testing.T) {
	for _, size := range []int{2000, 20_000, 50_000} {
		most := 2*flightQueue + 2*time.Duration(size)*time.Second/thinRate
		if rate, longest := newDeepLink(size).run(3 * time.Minute); rate < 0.9*thinRate || longest > most {
			t.Errorf("messages of %d bytes went at %.0f bytes a second, and queued for up to %v", size, rate, longest)
		}
	}
}

func TestAThinLinkOnALongerRouteIsKeptBusy(t *testing.T) {
	for _, size := range []int{2000, 6000, 10_000, 20_000, 30_000} {
		for _, longer := range []time.Duration{0, 20, 80} {
			l := newDeepLink(size)
			l.route += longer * time.Millisecond
			l.run(20 * time.Second)
			if rate, longest := l.run(time.Minute); rate < 0.8*thinRate || longest > 375*time.Millisecond {
				t.Errorf("%d ms longer, messages of %d bytes went at %.0f a second, and queued for %v", longer, size, rate, longest)
			}
		}
	}
}
