package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
)

type request struct {
	Demand
	seat              Seat[*request]
	sentAt, startedAt clock.Instant
}

// A rig is a queue with the limits of production, before a server that works in order of arrival.
type rig struct {
	*FairQueue[*request]
	clock            clock.Clock
	started, refused []*request
}

func newRig() *rig {
	r := new(rig)
	r.FairQueue = NewFairQueue[*request](New(&r.clock, new(knobs.Default())))
	r.advance(time.Hour)
	return r
}

func (r *rig) begin(q *request) { q.startedAt, r.started = r.clock.Now(), append(r.started, q) }

func (r *rig) send(n int, d Demand) (last *request) {
	for range n {
		if last = (&request{Demand: d, sentAt: r.clock.Now()}); r.Enter(&last.seat, last, d) {
			r.begin(last)
		}
	}
	return last
}

func (r *rig) advance(d time.Duration) {
	r.clock.Advance(r.clock.Now().Add(d), time.Time{})
	r.refused = append(r.refused, r.Tick()...)
	for q, ok := r.Next(); ok; q, ok = r.Next() {
		r.begin(q)
	}
}

func (r *rig) finishOne() *request {
	q := r.started[0]
	r.started = r.started[1:]
	r.Release(&q.seat, true)
	r.advance(0)
	return q
}

func TestLinesAreServedEqualCost(t *testing.T) {
	r, served := newRig(), make(map[Demand]int)
	r.send(2048, Demand{Connection: 9})
	lines := []Demand{{Connection: 1}, {Connection: 1, Writes: true}, {Connection: 1, Groups: 60}, {Connection: 2, Bytes: 1 << 20}}
	for _, d := range lines {
		r.send(20_000, d)
	}
	for total := 0; total < 2048+40_000; {
		q := r.finishOne()
		served[q.Demand] += q.Cost()
		total += q.Cost()
	}
	for _, d := range lines {
		if served[d] < 9500 || served[d] > 10_500 {
			t.Errorf("%+v had %d of 40,000", d, served[d])
		}
	}
}

func TestALightClientPassesAFloodAndALargeRequestGetsItsTurn(t *testing.T) {
	r := newRig()
	r.send(8000, Demand{Connection: 1, Groups: 60})
	if len(r.started) != 2048/60 || r.send(1, Demand{Connection: 2, Groups: 5}).startedAt == 0 {
		t.Fatalf("%d have started, and not the light client's", len(r.started))
	}
	large, ahead := r.send(1, Demand{Connection: 3, Groups: 5000}), 0
	for large.startedAt == 0 {
		ahead += r.finishOne().Cost()
	}
	if ahead > 2200 {
		t.Errorf("it waited for work that cost %d", ahead)
	}
	if r.send(1, Demand{Connection: 3}).startedAt == 0 || r.send(1, Demand{Connection: 4, Groups: 5000}).startedAt != 0 {
		t.Error("a small request should run beside it, and another large one should not")
	}
}

func TestItIsTheLongestLineThatMakesRoom(t *testing.T) {
	r := newRig()
	if _, ok := r.Evict(); ok || r.Full(23_999, 255<<20) || !r.Full(24_000, 0) || !r.Full(1, 256<<20) {
		t.Error("an empty queue has evicted, or the limits are wrong")
	}
	r.send(3000, Demand{Connection: 1})
	r.send(2000, Demand{Connection: 2})
	if q, _ := r.Evict(); q.Connection != 2 {
		t.Errorf("%+v was evicted", q.Demand)
	}
}

func TestRequestsThatNeverEndDoNotCloseAnIdleNode(t *testing.T) {
	r := newRig()
	r.send(20_000, Demand{})
	for range 30 {
		r.advance(100 * time.Millisecond)
	}
	if len(r.started) != 20_000 {
		t.Errorf("%d started in 3 s, and %d were refused", len(r.started), len(r.refused))
	}
}

// The server has four times its capacity offered, and a light client that asks once in each step.
func TestTheWindowHoldsLatencyAtAnyCapacity(t *testing.T) {
	const step = 10 * time.Millisecond
	for _, perStep := range []int{5, 50, 200} {
		r, longest := newRig(), time.Duration(0)
		for i := range 1000 {
			r.node.gate.HearStrain(true)
			r.send(4*perStep, Demand{Connection: 1})
			r.send(1, Demand{Connection: 2})
			r.advance(step)
			if len(r.started) < perStep || i < 199 && len(r.refused) > 0 {
				t.Fatalf("at %d a step, the server was left idle, or a burst was refused", perStep)
			}
			for range perStep {
				if q := r.finishOne(); i > 800 {
					longest = max(longest, r.clock.Since(q.startedAt))
				}
			}
		}
		light := slices.ContainsFunc(r.refused, func(q *request) bool { return q.Connection == 2 })
		if longest > 3*leastTarget/2 || len(r.refused) == 0 || light {
			t.Errorf("at %d a step: up to %v, and %d refused; the light client's too: %v", perStep, longest, len(r.refused), light)
		}
	}
}

// Some node is strained, but every request takes well under the target.
func TestARisingLoadThatIsServedInTimeNeverWaits(t *testing.T) {
	r := newRig()
	for i := range 300 {
		r.node.gate.HearStrain(true)
		if r.send(1+i/4, Demand{}).startedAt == 0 {
			t.Fatalf("a request had to wait, with %d running", len(r.started))
		}
		for r.advance(10 * time.Millisecond); r.clock.Since(r.started[0].startedAt) > leastTarget*2/3; {
			r.finishOne()
		}
	}
}

func TestWorkersThatAwaitTheirAnswersAreNotRefused(t *testing.T) {
	r, batch := newRig(), Demand{Groups: 128}
	r.send(30, batch)
	for range 200 {
		r.node.gate.HearStrain(true)
		r.advance(100 * time.Millisecond)
		r.finishOne()
		r.send(1, batch)
	}
	if len(r.refused) > 0 {
		t.Errorf("%d were refused", len(r.refused))
	}
}

// serve offers so many requests in each step of 10 ms, and finishes up to so many. It returns how long those had waited in line.
func (r *rig) serve(length time.Duration, offered, finished int) (waits []time.Duration) {
	const step = 10 * time.Millisecond
	for range length / step {
		r.node.gate.HearStrain(true)
		r.send(offered, Demand{})
		r.advance(step)
		for i := 0; i < finished && len(r.started) > 0; i++ {
			q := r.finishOne()
			waits = append(waits, q.startedAt.Sub(q.sentAt))
		}
	}
	return waits
}

func TestTheRequestsThatAFloodLetsInHardlyWait(t *testing.T) {
	r := newRig()
	r.serve(3*time.Second, 40, 50)
	waits := r.serve(10*time.Second, 150, 50)
	slices.Sort(waits)
	if p99 := waits[len(waits)*99/100]; p99 > leastTarget || len(waits) < 50_000*9/10 {
		t.Errorf("%d were served, and the slowest 1%% had waited for %v", len(waits), p99)
	}
}

func TestNeitherAStallNorABurstIsTakenForAFlood(t *testing.T) {
	for name, trouble := range map[string]func(*rig){
		"stall": func(r *rig) { r.serve(2*time.Second, 30, 0) },
		"burst": func(r *rig) { r.serve(500*time.Millisecond, 150, 50) },
	} {
		r := newRig()
		r.serve(3*time.Second, 30, 50)
		trouble(r)
		if r.serve(10*time.Second, 30, 50); len(r.refused) > 0 {
			t.Errorf("%d were refused after a %s", len(r.refused), name)
		}
	}
}
