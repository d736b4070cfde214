package bufferbloat

import (
	"testing"
	"time"
)

const ms = time.Millisecond

// A link has one endless queue, which connections fill in writes of 1,000 bytes. Each is acknowledged.
type link struct {
	now, free   time.Duration
	rate        float64       // bytes a second
	rtt, longer time.Duration // the second is a change of route, which a sender takes for a queue
	signs       Signs
	flows       []*flow
}

type flow struct {
	Bound
	copies    bool
	inFlight  []ack
	delivered int
}

type ack struct {
	at time.Duration
	Sample
}

// run has every flow write at up to twice the link's rate. It returns the share of the link that they used, and the queue at the end.
func (l *link) run(d time.Duration) (used float64, queue time.Duration) {
	const write = 1000
	delivered := 0
	for end := l.now + d; l.now < end; l.now += ms {
		for _, f := range l.flows {
			for ; len(f.inFlight) > 0 && f.inFlight[0].at <= l.now; f.inFlight = f.inFlight[1:] {
				f.Acknowledged(l.now, f.inFlight[0].Sample, &l.signs)
				f.Heartbeat(l.now, f.inFlight[0].Queue, &l.signs)
				delivered, f.delivered = delivered+write, f.delivered+write
			}
			for n := 0.0; n < 2*l.rate*ms.Seconds() && f.Room(l.now, write*len(f.inFlight)) > 0; n += write {
				l.free = max(l.free, l.now) + time.Duration(write/l.rate*float64(time.Second))
				s := Sample{Queue: l.free - l.now + l.longer, Ahead: write * (len(f.inFlight) + 1), Copies: f.copies}
				s.RoundTrip = s.Queue + l.rtt
				f.inFlight = append(f.inFlight, ack{l.now + s.RoundTrip, s})
			}
		}
	}
	return float64(delivered) / l.rate / d.Seconds(), l.free - l.now
}

func (l *link) expectFullWithAShortQueue(t *testing.T) {
	t.Helper()
	if used, queue := l.run(5 * time.Second); used < 0.9 || queue > 3*Target/2 {
		t.Errorf("%d flows use %.2f of %.0f bytes a second, with a queue of %v", len(l.flows), used, l.rate, queue)
	}
}

func floodedLink(flows int, rate float64, rtt time.Duration) *link {
	l := &link{rate: rate, rtt: rtt}
	for range flows {
		l.flows = append(l.flows, new(flow))
	}
	l.run(20 * time.Second)
	return l
}

func TestFlowsFillALinkAndNotItsBuffer(t *testing.T) {
	for _, flows := range []int{1, 3, 10} {
		floodedLink(flows, 1e6, 40*ms).expectFullWithAShortQueue(t)
		floodedLink(flows, 5e6, 250*ms).expectFullWithAShortQueue(t)
	}
}

func TestCopiesGetTheirShareOfALinkThatRepliesHaveFilled(t *testing.T) {
	l := floodedLink(3, 1e6, 40*ms)
	copies := &flow{copies: true, Bound: Bound{limit: floor, queued: floor, queuedAt: l.now}}
	l.flows = append(l.flows, copies)
	_, queue := l.run(10 * time.Second)
	if share := float64(copies.delivered) / 10e6; share < 0.4 || share > 0.8 || queue > 3*Target/2 {
		t.Errorf("they got %.2f of it, with a queue of %v", share, queue)
	}
}

func TestALongerRouteIsNotTakenForAQueueForLong(t *testing.T) {
	l := floodedLink(1, 1e6, 40*ms)
	l.longer = 300 * ms
	l.run(15 * time.Second)
	l.expectFullWithAShortQueue(t)
	l.longer = 0
	l.run(30 * time.Second)
	l.expectFullWithAShortQueue(t)
}

func TestALimitEndsWhenTheLinkGrowsOrIdles(t *testing.T) {
	l := floodedLink(1, 1e6, 40*ms)
	if f := l.flows[0]; !f.Limited(l.now) || f.Limited(l.now+calmFor) {
		t.Errorf("the bound is %+v at %v", f.Bound, l.now)
	}
	l.rate = 100e6
	for began := l.now; l.flows[0].Limited(l.now); l.run(ms) {
		if l.now-began > time.Second {
			t.Fatalf("a link that has grown is held to %+v", l.flows[0].Bound)
		}
	}
}

func TestOnlyAQueueThatLastsAndDelaysHeartbeatsSetsALimit(t *testing.T) {
	late := Sample{RoundTrip: 540 * ms, Queue: 500 * ms, Ahead: 1e6}
	behindOthers := Sample{RoundTrip: 540 * ms, Queue: 500 * ms, Ahead: 100}
	prompt := Sample{RoundTrip: 40 * ms, Ahead: 1e6}
	for name, c := range map[string]struct {
		samples    []Sample
		heartbeats time.Duration
		want       bool
	}{
		"a deep buffer":        {[]Sample{prompt, late, late}, 500 * ms, true},
		"a link that is fair":  {[]Sample{prompt, late, late}, 0, false},
		"a peer that stalls":   {[]Sample{late, prompt, late}, 500 * ms, false},
		"somebody else's load": {[]Sample{behindOthers, behindOthers}, 500 * ms, false},
	} {
		var b Bound
		var signs Signs
		for _, s := range c.samples {
			b.Acknowledged(time.Hour, s, &signs)
		}
		if b.Heartbeat(time.Hour, c.heartbeats, &signs); b.Limited(time.Hour) != c.want {
			t.Errorf("with %s the bound is %+v", name, b)
		}
	}
}

func TestAnotherPathsSignDoesNotLimitAConnectionBelowWhatItHasCarried(t *testing.T) {
	var thin, wide Bound
	var signs Signs
	wide.Acknowledged(time.Hour, Sample{RoundTrip: 150 * ms, Ahead: 5e6}, &signs)
	for range 2 {
		thin.Acknowledged(time.Hour, Sample{RoundTrip: 540 * ms, Queue: 500 * ms, Ahead: 1e5}, &signs)
	}
	if wide.Heartbeat(time.Hour, 300*ms, &signs); wide.Room(time.Hour, 5e6) == 0 {
		t.Errorf("the bound is %+v", wide)
	}
}
