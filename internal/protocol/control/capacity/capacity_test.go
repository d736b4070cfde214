package capacity

import (
	"math"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

const (
	period = 400 * time.Millisecond
	mb     = 1e6
)

var sites = []plan.Site{"a", "b", "c", "d", "e"}

// A flow is the megabytes a second that arrive from one site at another, and how late they are.
type flow struct{ rate, queue, background float64 }

// A cluster has one node in each site, and every node hears every report.
type cluster struct {
	now      clock.Instant
	learners [5]Learner
	busy     [5]float64
	cores    [5]float64
}

func (c *cluster) run(d time.Duration, traffic func(from, to int) flow) {
	for range d / period {
		c.now = c.now.Add(period)
		for node, site := range sites {
			r := Report{Cores: c.cores[node]}
			for other := range sites {
				in, out := traffic(other, node), traffic(node, other)
				r.arrive(sites[other], in.rate*mb, in.queue)
				if other != node {
					r.In = r.In.plus(mb, Rate{in.rate, in.background, in.background * mb, in.rate * mb})
					r.Out = r.Out.plus(mb, Rate{out.rate, out.background, out.background * mb, out.rate * mb})
				}
			}
			c.learners[node].Hear(c.now, plan.NodeID(node+1), site, c.busy[node], r)
			r.Link, r.Queueing = c.learners[node].Update(c.now, sites, plan.NodeID(node+1), site, 1)
			var sent Report
			if err := codec.Unmarshal(codec.Marshal(&r), &sent); err != nil {
				panic(err)
			}
			for i := range c.learners {
				c.learners[i].Hear(c.now, plan.NodeID(node+1), site, c.busy[node], sent)
			}
		}
	}
}

// known returns the capacities that the first node has heard of, such as "c in", in megabytes a second.
func (c *cluster) known() map[string]float64 {
	known := make(map[string]float64)
	for _, site := range sites {
		link := c.learners[0].Link(site)
		for direction, pipe := range map[string]Pipe{" in": link.In, " out": link.Out} {
			if pipe.Known() && !pipe.Presumed {
				known[string(site)+direction] = math.Round(pipe.Capacity / mb)
			}
		}
	}
	return known
}

func (c *cluster) expect(t *testing.T, want map[string]float64) {
	t.Helper()
	got := c.known()
	for name, capacity := range want {
		if got[name] != capacity {
			t.Errorf("the capacities are %v, and should be %v", got, want)
		}
	}
	if len(got) != len(want) {
		t.Errorf("the capacities are %v, and should be %v", got, want)
	}
}

func intoC(queued flow) func(from, to int) flow {
	return func(from, to int) flow {
		if to == 2 && from != to {
			return queued
		}
		return flow{rate: 5}
	}
}

func TestAQueueIsAttributedToTheRightEnd(t *testing.T) {
	full, clear := flow{rate: 3, queue: 200}, flow{rate: 5}
	when := func(queues, flows func(from, to int) bool) func(from, to int) flow {
		return func(from, to int) flow {
			switch {
			case from == to || !flows(from, to):
				return flow{rate: 0.01}
			case queues(from, to):
				return full
			}
			return clear
		}
	}
	all, fromA := func(_, _ int) bool { return true }, func(from, _ int) bool { return from == 0 }
	for name, test := range map[string]struct {
		traffic func(from, to int) flow
		want    map[string]float64
	}{
		"all write, one cannot take it": {
			when(func(_, to int) bool { return to == 2 }, all), map[string]float64{"c in": 12},
		},
		"all write, one cannot send it":  {when(fromA, all), map[string]float64{"a out": 12}},
		"the only writer cannot send it": {when(fromA, fromA), map[string]float64{"a out": 12}},
		"two cannot take the only writer's": {
			when(func(_, to int) bool { return to > 2 }, fromA), map[string]float64{"d in": 3, "e in": 3},
		},
		"one is full both ways": {
			when(func(from, to int) bool { return from == 2 || to == 2 }, all), map[string]float64{"c in": 12, "c out": 12},
		},
		"only one pair is slow": {when(func(from, to int) bool { return from == 0 && to == 1 }, all), nil},
		"everything is late":    {when(all, all), nil},
	} {
		t.Run(name, func(t *testing.T) {
			var c cluster
			c.run(2*time.Second, test.traffic)
			c.expect(t, test.want)
		})
	}
}

func TestASlowNodeIsNotTakenForAFullLink(t *testing.T) {
	var late, busy cluster
	late.run(5*time.Second, func(_, to int) flow { return flow{rate: 3, queue: map[bool]float64{true: 200}[to == 2]} })
	late.expect(t, nil)
	busy.busy[2] = 0.97
	busy.run(5*time.Second, intoC(flow{rate: 3, queue: 200}))
	busy.expect(t, nil)
}

func TestAQueueAtALowRateIsNoLimit(t *testing.T) {
	var c cluster
	c.run(10*time.Second, intoC(flow{rate: 10}))
	c.run(3*time.Second, intoC(flow{rate: 3, queue: 200}))
	c.expect(t, nil)
	c.run(20*time.Second, intoC(flow{rate: 3, queue: 200})) // unless the link has really shrunk
	c.expect(t, map[string]float64{"c in": 12})
}

func TestAnEstimateLastsInProportionToItsEvidence(t *testing.T) {
	var brief, long cluster
	brief.run(1200*time.Millisecond, intoC(flow{rate: 3, queue: 200}))
	long.run(1200*time.Millisecond, intoC(flow{rate: 3, queue: 200}))
	long.run(10*time.Second, intoC(flow{rate: 1, background: 2}))
	brief.expect(t, map[string]float64{"c in": 12})
	for _, c := range []*cluster{&brief, &long} {
		c.run(time.Minute, intoC(flow{rate: 1}))
	}
	brief.expect(t, nil)
	long.expect(t, map[string]float64{"c in": 12})
}

func TestALimitOfOneConnectionIsSoonForgottenUnlessItIsFoundAgain(t *testing.T) {
	fromAToC := func(f flow) func(from, to int) flow {
		return func(from, to int) flow {
			if from == 0 && to == 2 {
				return f
			}
			return flow{rate: map[bool]float64{true: 30, false: 0.01}[from == 0]}
		}
	}
	var c cluster
	for _, want := range []map[string]float64{nil, {"c in": 20}} {
		c.run(30*time.Second, fromAToC(flow{rate: 20, queue: 200}))
		c.expect(t, map[string]float64{"c in": 20})
		c.run(2*time.Second, fromAToC(flow{rate: 19.5}))
		if crowded := c.learners[0].Link("c").In.Pressure > 0; crowded != (want != nil) {
			t.Errorf("with no queue, is the link crowded? %v", crowded)
		}
		c.run(15*time.Second, fromAToC(flow{rate: 1}))
		c.expect(t, want)
	}
}

func TestAnEstimateThatIsExceededIsForgotten(t *testing.T) {
	var c cluster
	c.run(10*time.Second, intoC(flow{rate: 3, queue: 200}))
	c.run(4*time.Second, intoC(flow{rate: 2, background: 4}))
	c.expect(t, nil)
}

func TestPressureRisesWhileALinkIsCrowded(t *testing.T) {
	var c cluster
	pressure := func() uint8 { return c.learners[0].Link("c").In.Pressure }
	c.run(4*time.Second, intoC(flow{rate: 3, queue: 200}))
	if pressure() < 10 {
		t.Errorf("after seconds of queueing the pressure is %d", pressure())
	}
	c.run(1200*time.Millisecond, intoC(flow{rate: 1, background: 2}))
	if pressure() != 0 {
		t.Errorf("background traffic makes a pressure of %d", pressure())
	}
	c.run(3*time.Second, intoC(flow{rate: 2.9}))
	if p := pressure(); p == 0 || p > 3 {
		t.Errorf("with the link nearly full and no queue, the pressure is %d", p)
	}
}

func TestBackgroundTrafficIsPacedToWhatIsLeft(t *testing.T) {
	var c cluster
	c.run(20*time.Second, intoC(flow{rate: 3, queue: 200}))
	if pace := c.learners[0].Link("c").In.Pace; pace > 0.03*12*mb {
		t.Errorf("while there is a queue, the pace is %.0f", pace)
	}
	var paced, probing int
	for range 300 {
		pace := c.learners[0].Link("c").In.Pace / mb
		if pace == 0 {
			pace, probing = 2, probing+1
		} else if total := 4 * (1 + pace); total > 0.9*12 && total < 0.95*12 {
			paced++
		}
		c.run(period, intoC(flow{rate: 1, background: min(pace, 2)}))
	}
	if paced < 270 || probing == 0 {
		t.Errorf("of 300 readings, %d had the link nearly full, and %d were probes", paced, probing)
	}
}

func TestTheMeterCountsWhatLeftAndTheQueueThatEveryPacketMet(t *testing.T) {
	const theirClock = -time.Hour
	var m Meter
	now, waiting := clock.Instant(2*time.Hour), 0
	log, bulk := Path{Peer: 2, Lane: 2}, Path{Peer: 2, Lane: 3, Background: true}
	read := func() Report {
		now = now.Add(time.Second)
		queued := func(p Path) int { return map[Path]int{log: waiting}[p] }
		return m.Read(now, "a", func(plan.NodeID) plan.Site { return "b" }, queued)
	}
	receive := func(p Path, boot uint32, took time.Duration) {
		m.Received(p, 1000, boot, now.Add(theirClock-took), now, 0)
	}
	receive(log, 1, 40*time.Millisecond)
	read()

	receive(log, 1, 300*time.Millisecond)
	receive(log, 1, 140*time.Millisecond)
	receive(bulk, 1, 840*time.Millisecond) // it was on its way for two reports
	m.Sent(log, 5000)
	waiting = 3000
	r := read()
	if r.In != (Rate{2000, 500, 500, 2000}) || r.Out != (Rate{2000, 0, 0, 2000}) || r.Arrivals[0] != (Arrival{"b", 2000, 100}) {
		t.Errorf("the report is %+v", r)
	}

	waiting = 0
	receive(log, 2, time.Minute) // the peer has restarted, with another clock
	if r := read(); r.Out.Foreground != 3000 || r.Arrivals[0].Queue != 0 {
		t.Errorf("the next report is %+v", r)
	}
}

func TestAWaitForARetransmissionIsNoQueue(t *testing.T) {
	var m Meter
	now := clock.Instant(time.Hour)
	queue := func(took, excused time.Duration) float64 {
		now = now.Add(time.Second)
		m.Received(Path{Peer: 2}, 1000, 1, now.Add(-took), now, excused)
		return m.Read(now, "a", func(plan.NodeID) plan.Site { return "b" }, func(Path) int { return 0 }).Arrivals[0].Queue
	}
	const ms = time.Millisecond
	queue(75*ms, 300*ms)
	if lost, full := queue(275*ms, 300*ms), queue(475*ms, 300*ms); lost != 0 || full != 100 {
		t.Errorf("the queues were %v and %v ms", lost, full)
	}
}

func TestASiteIsJammedWhileEveryPacketFromItIsVeryLate(t *testing.T) {
	var m Meter
	now := clock.Instant(time.Hour)
	// The delays are in milliseconds, for two nodes in site a and one each in b and c.
	jammed := func(delays ...time.Duration) int {
		now = now.Add(time.Second)
		for node, delay := range delays {
			m.Received(Path{Peer: plan.NodeID(node)}, 100, 1, now.Add(-delay*time.Millisecond), now, 0)
		}
		m.Read(now, "e", func(node plan.NodeID) plan.Site { return sites[max(node, 1)-1] }, func(Path) int { return 0 })
		return len(m.Jammed())
	}
	jammed(0, 0, 0, 0)
	if jammed(300, 300, 0, 0) != 1 {
		t.Error("a site is not jammed, although all its nodes are late")
	}
	if jammed(300, 0, 0, 0) != 0 {
		t.Error("one late node jams its site")
	}
	if jammed(300, 300, 300, 0) != 0 {
		t.Error("most sites are late, and this node blames them")
	}
}

// The figures are from a machine that was short of processors, and had no link with a cap.
func TestLatenessEverywhereIsNotTakenForAFullLink(t *testing.T) {
	late := func(intoC float64) func(from, to int) flow {
		return func(from, to int) flow {
			switch {
			case from == to:
				return flow{rate: 1}
			case to == 2:
				return flow{rate: 0.5, queue: intoC}
			}
			return flow{rate: 0.5, queue: 15}
		}
	}
	var crowded, thin cluster
	crowded.run(5*time.Second, late(45))
	crowded.expect(t, nil)
	thin.run(5*time.Second, late(100))
	thin.expect(t, map[string]float64{"c in": 2})
}

func TestTheBacklogAfterASilenceIsNoQueue(t *testing.T) {
	var m Meter
	now := clock.Instant(time.Hour)
	queued := func(after, took time.Duration) bool {
		now = now.Add(after)
		m.Received(Path{Peer: 2}, 1000, 1, now.Add(-took), now, 0)
		r := m.Read(now, "a", func(plan.NodeID) plan.Site { return "b" }, func(Path) int { return 0 })
		return len(r.Arrivals) > 0 && r.Arrivals[0].Queue > 0
	}
	queued(0, 0)
	if queued(5*time.Second, 5*time.Second) || queued(time.Second, time.Second) {
		t.Error("what waited for a cut to heal counts as having queued")
	}
	if !queued(time.Second, time.Second) {
		t.Error("a queue that outlasts the backlog does not count")
	}
}

func TestAQueueThatFullCoresExplainIsNoLimit(t *testing.T) {
	outOfC := func(queued flow) func(from, to int) flow {
		return func(from, to int) flow { return intoC(queued)(to, from) }
	}
	for name, test := range map[string]struct {
		cores   float64
		traffic func(from, to int) flow
		want    map[string]float64
	}{
		"a busy receiver":             {95, intoC(flow{rate: 10, queue: 200}), nil},
		"a busy sender":               {95, outOfC(flow{rate: 10, queue: 200}), nil},
		"cores to spare":              {50, intoC(flow{rate: 10, queue: 200}), map[string]float64{"c in": 40}},
		"too slow for even full ones": {95, intoC(flow{rate: 1, queue: 200}), map[string]float64{"c in": 4}},
	} {
		t.Run(name, func(t *testing.T) {
			c := cluster{cores: [5]float64{2: test.cores}}
			c.run(4*time.Second, test.traffic)
			c.expect(t, test.want)
		})
	}
}

func TestTheLatenessOfOneSenderIsNoQueueOnItsSitesLink(t *testing.T) {
	var m Meter
	now := clock.Instant(time.Hour)
	// The delays are in milliseconds, for three nodes in one site.
	queue := func(delays ...time.Duration) float64 {
		now = now.Add(time.Second)
		for node, delay := range delays {
			m.Received(Path{Peer: plan.NodeID(node)}, 100, 1, now.Add(-delay*time.Millisecond), now, 0)
		}
		return m.Read(now, "a", func(plan.NodeID) plan.Site { return "b" }, func(Path) int { return 0 }).Arrivals[0].Queue
	}
	queue(0, 0, 0)
	if one, all := queue(900, 0, 0), queue(300, 300, 300); one != 0 || all != 300 {
		t.Errorf("the queue is %v ms if one node is late, and %v if all are", one, all)
	}
}

func TestALimitThatHoldsHoweverTheTrafficIsDividedIsRemembered(t *testing.T) {
	intoCFromAAndB := func(a, b float64) func(from, to int) flow {
		return func(from, to int) flow {
			if from < 2 && to == 2 {
				return flow{rate: []float64{a, b}[from], queue: 200}
			}
			return flow{rate: map[bool]float64{true: 30, false: 0.01}[from < 2]}
		}
	}
	for fromA, want := range map[float64]map[string]float64{10: nil, 16: {"c in": 20}} {
		var c cluster
		c.run(3*time.Second, intoCFromAAndB(10, 10))
		c.run(3*time.Second, intoCFromAAndB(fromA, 20-fromA))
		c.run(30*time.Second, intoC(flow{rate: 1}))
		c.expect(t, want)
	}
}
