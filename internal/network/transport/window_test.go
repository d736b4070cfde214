package transport

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// A bottleneck is flows that share one first-come, first-served link with an endless buffer, in
// virtual time. That is the worst kind of link for the traffic that Bulk must yield to.
type bottleneck struct {
	capacity float64       // bytes a second
	others   float64       // traffic that does not yield
	offered  float64       // to Bulk, shared among the flows; zero is endless
	noise    time.Duration // the mean of a random delay added to each acknowledgement
	detour   time.Duration // added to every round trip
	inbound  time.Duration // a queue on the way back
	drift    float64       // by how much the receivers' clocks are fast
	flows    []*simulatedFlow

	random    *rand.Rand
	now, free time.Duration
}

type simulatedFlow struct {
	rtt       time.Duration
	window    *window
	base      baseline
	oneWay    oneWay
	waiting   float64
	inFlight  int
	acks      []simulatedAck
	delivered int
}

type simulatedAck struct {
	sent, arrived, due time.Duration
	bytes              int
}

func newBottleneck(capacity float64, flows int, rtts ...time.Duration) *bottleneck {
	b := &bottleneck{capacity: capacity, random: rand.New(rand.NewPCG(1, 2))}
	for i := range flows {
		f := &simulatedFlow{rtt: rtts[i%len(rtts)], window: newWindow(0)}
		f.base.observe(0, f.rtt)
		b.flows = append(b.flows, f)
	}
	return b
}

func (b *bottleneck) carry(bytes float64) (delay time.Duration) {
	b.free = max(b.free, b.now) + time.Duration(bytes/b.capacity*float64(time.Second))
	return b.free - b.now
}

// An outcome is Bulk's rates, and the queue that other traffic met.
type outcome struct {
	rate, slowest float64
	mean, p99     time.Duration
}

func (b *bottleneck) run(t *testing.T, d time.Duration) outcome {
	const tick = 250 * time.Microsecond
	var delays []time.Duration
	var sum time.Duration
	for end := b.now + d; b.now < end; b.now += tick {
		delay := b.carry(b.others * tick.Seconds())
		delays, sum = append(delays, delay), sum+delay
		for _, f := range b.flows {
			f.waiting += b.offered / float64(len(b.flows)) * tick.Seconds()
			b.step(f)
		}
	}
	slices.Sort(delays)
	o := outcome{slowest: b.capacity, mean: sum / time.Duration(len(delays)), p99: delays[len(delays)*99/100]}
	for _, f := range b.flows {
		rate := float64(f.delivered) / d.Seconds()
		o.rate, o.slowest, f.delivered = o.rate+rate, min(o.slowest, rate), 0
	}
	t.Logf("to %v: %.1f MB/s (slowest flow %.2f), queue mean %v, p99 %v",
		b.now, o.rate/1e6, o.slowest/1e6, o.mean.Round(1e5), o.p99.Round(1e5))
	return o
}

func (b *bottleneck) step(f *simulatedFlow) {
	for len(f.acks) > 0 && f.acks[0].due <= b.now {
		ack := f.acks[0]
		f.acks, f.inFlight, f.delivered = f.acks[1:], f.inFlight-ack.bytes, f.delivered+ack.bytes
		f.base.observe(b.now, b.now-ack.sent)
		rtt, peerClock := b.now-ack.sent, time.Hour+time.Duration(float64(ack.arrived)*(1+b.drift))
		f.window.observe(b.now, rtt, f.base.min(), f.oneWay.observe(b.now, peerClock-ack.sent, rtt-f.base.min()))
	}
	for b.offered == 0 || f.waiting >= 1000 {
		want := maxWrite
		if b.offered > 0 {
			want = min(want, int(f.waiting))
		}
		n, _ := f.window.admit(b.now, want, f.inFlight, f.base.min())
		if n == 0 {
			return
		}
		noise := time.Duration(b.random.ExpFloat64() * float64(b.noise))
		way := (f.rtt + b.detour) / 2
		arrived := b.now + way + b.carry(float64(n)) + noise
		f.acks = append(f.acks, simulatedAck{b.now, arrived, arrived + way + b.inbound, n})
		f.inFlight, f.waiting = f.inFlight+n, f.waiting-float64(n)
	}
}

const ms = time.Millisecond

func (o outcome) require(t *testing.T, rate float64, mean, p99 time.Duration) {
	t.Helper()
	if o.rate < rate || o.mean > mean || o.p99 > p99 {
		t.Errorf("wanted at least %.1f MB/s, and a queue of at most %v, or %v at p99", rate/1e6, mean, p99)
	}
}

func TestBulkFillsWhatIsSpareWithoutQueueing(t *testing.T) {
	for _, flows := range []int{1, 40, 200} {
		b := newBottleneck(18e6, flows, 150*ms, 135*ms, 120*ms)
		b.others, b.offered = 5e6, 1e6
		b.run(t, 10*time.Second).require(t, 0.95e6, 5*ms, 20*ms)
		for ; b.offered < 25e6; b.offered += 8e6 {
			b.run(t, 3*time.Second)
		}
		o := b.run(t, 60*time.Second)
		o.require(t, 0.95*13e6, 10*ms, 20*ms)
		if o.slowest < o.rate/float64(flows)/3 {
			t.Errorf("one of %d flows starved", flows)
		}
	}
}

func TestBulkMakesRoomAndTakesItBack(t *testing.T) {
	b := newBottleneck(18e6, 40, 150*ms, 120*ms)
	b.run(t, 20*time.Second)
	b.others = 12e6
	b.run(t, 3*time.Second)
	b.run(t, 10*time.Second).require(t, 0.9*6e6, 10*ms, 20*ms)
	b.others = 0
	b.run(t, 5*time.Second)
	b.run(t, 10*time.Second).require(t, 0.9*18e6, 10*ms, 20*ms)
}

func TestBulkRunsFreeDespiteNoise(t *testing.T) {
	for _, rtt := range []time.Duration{ms / 4, 20 * ms, 150 * ms} {
		b := newBottleneck(200e6, 1, rtt)
		b.noise = 2 * ms
		b.run(t, 8*time.Second)
		b.run(t, 5*time.Second).require(t, 150e6, 10*ms, 20*ms)
	}
}

func TestBulkFollowsALongerRoute(t *testing.T) {
	b := newBottleneck(50e6, 1, 20*ms)
	b.run(t, 5*time.Second)
	b.detour = 60 * ms
	b.run(t, 15*time.Second)
	b.run(t, 10*time.Second).require(t, 45e6, 10*ms, 20*ms)
	b.detour = 0
	b.run(t, 5*time.Second)
	b.run(t, 10*time.Second).require(t, 45e6, 10*ms, 20*ms)
}

func TestBulkIgnoresAQueueOnTheWayBack(t *testing.T) {
	for _, drift := range []float64{0, 200e-6, -200e-6} {
		b := newBottleneck(12e6, 12, 150*ms, 80*ms)
		b.drift, b.offered = drift, 1e5
		b.run(t, 60*time.Second)
		b.offered = 0
		b.run(t, 15*time.Second)
		for _, b.inbound = range []time.Duration{8 * ms, 200 * ms, 30 * ms, 0} {
			b.run(t, 5*time.Second)
			b.run(t, 40*time.Second).require(t, 0.9*12e6, 10*ms, 20*ms)
		}
	}
}

func TestHundredsOfFlowsYieldOnAThinLink(t *testing.T) {
	for _, flows := range []int{36, 400} {
		b := newBottleneck(1.25e6, flows, 150*ms, 80*ms, 20*ms)
		b.others = 0.9e6
		b.run(t, 70*time.Second) // 400 first windows are ten seconds of this link
		b.run(t, 20*time.Second).require(t, 0.85*0.35e6, 15*ms, 40*ms)
		b.others = 0
		b.run(t, 10*time.Second)
		b.run(t, 10*time.Second).require(t, 0.9*1.25e6, 15*ms, 40*ms)
	}
}
