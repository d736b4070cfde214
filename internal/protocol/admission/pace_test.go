package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// These are the rates of production.
const leastRate, firstRate = 100, 1000

// A batchRig floods a BatchQueue with work that needs node 2.
type batchRig struct {
	*rig
	batch BatchQueue[*request]
}

func newBatchRig() *batchRig {
	r := newRig()
	batch := NewBatchQueue(r.FairQueue)
	r.FairQueue = batch.FairQueue
	return &batchRig{r, batch}
}

// flood keeps some of each demand waiting for a while, and returns the cost that was started each second. delay gives
// that of a node for the rate at which work has just started.
func (r *batchRig) flood(d time.Duration, node plan.NodeID, delay func(rate int) time.Duration, demands ...Demand) map[Demand]int {
	const step = 10 * time.Millisecond
	served, recent := make(map[Demand]int), 0
	for i := range d / step {
		r.batch.Need(plan.Nodes{2})
		for _, each := range demands {
			for l := r.lines[each.line()]; l == nil || len(l.seats) < 2 || l.queued < int(r.batch.Rate()/50); l = r.lines[each.line()] {
				r.send(1, each)
			}
		}
		r.advance(step)
		for _, q := range r.started {
			served[q.Demand], recent = served[q.Demand]+q.Cost(), recent+q.Cost()
		}
		if r.started = nil; i%10 == 9 {
			r.node.gate.HearDelay(node, delay(10*recent))
			recent = 0
		}
	}
	for each := range served {
		served[each] /= int(d.Seconds())
	}
	return served
}

// serverOf returns the delays of a node that can do so much in a second.
func serverOf(capacity int) func(int) time.Duration {
	return func(rate int) time.Duration {
		if rate >= capacity {
			return 50 * time.Millisecond
		}
		return 50 * time.Microsecond * time.Duration(rate) / time.Duration(capacity-rate)
	}
}

func TestAPaceFindsTheRoomThatANodeHas(t *testing.T) {
	r := newBatchRig()
	for _, capacity := range []int{20_000, 600, 5000} {
		r.flood(10*time.Second, 2, serverOf(capacity), Demand{})
		if rate := r.flood(5*time.Second, 2, serverOf(capacity), Demand{})[Demand{}]; rate < capacity*3/4 || rate > capacity*19/20 {
			t.Errorf("%d started each second, of %d", rate, capacity)
		}
	}
}

func TestAPaceIgnoresANodeThatItDoesNotNeed(t *testing.T) {
	if rate := newBatchRig().flood(3*time.Second, 3, serverOf(1), Demand{})[Demand{}]; rate < firstRate {
		t.Errorf("%d started each second", rate)
	}
}

func TestBatchesShareALeastRateHoweverBusyTheNodesAre(t *testing.T) {
	r, small, large := newBatchRig(), Demand{Connection: 1}, Demand{Connection: 2, Groups: 20}
	r.flood(5*time.Second, 2, serverOf(0), small, large)
	served := r.flood(20*time.Second, 2, serverOf(0), small, large)
	if min(served[small], served[large]) < leastRate*2/5 || served[small]+served[large] > 2*leastRate || len(r.refused) > 0 {
		t.Errorf("each second: %v; %d were refused", served, len(r.refused))
	}
	r.window.pace.beside.goodput = 40_000
	if rate := r.flood(5*time.Second, 2, serverOf(0), small)[small]; rate < 1800 {
		t.Errorf("%d started each second, beside 40,000 others", rate)
	}
}

func TestBatchWorkIsRefusedInTimeAndIsNoOverload(t *testing.T) {
	r := newBatchRig()
	r.node.ReportLoad(1, time.Second)
	r.node.busy = 1
	r.send(20_000, Demand{})
	hurried := r.send(1, Demand{})
	r.Limit(&hurried.seat, time.Second)
	for range 9 {
		r.advance(100 * time.Millisecond)
	}
	if len(r.refused) != 1 || r.refused[0] != hurried {
		t.Fatalf("%d were refused within a second", len(r.refused))
	}
	for range 35 {
		r.advance(100 * time.Millisecond)
	}
	if counts := r.node.gate.refused; len(r.started)+len(r.refused) != 20_001 || counts != (Counts{Batch: len(r.refused)}) || r.node.Overloaded() {
		t.Errorf("%d started, and the refusals are %v", len(r.started), counts)
	}
}

func TestManyWorkersOfABatchWaitAndAreNotRefused(t *testing.T) {
	r := newBatchRig()
	r.send(2*leastRate, Demand{})
	for range 200 {
		r.node.gate.HearDelay(2, time.Second)
		for range 10 {
			r.advance(10 * time.Millisecond)
		}
		r.batch.Need(plan.Nodes{2})
		answered := len(r.started)
		r.started = nil
		r.send(answered, Demand{})
	}
	if len(r.refused) > 0 || r.batch.Rate() != leastRate {
		t.Errorf("%d were refused, at a pace of %v", len(r.refused), r.batch.Rate())
	}
}

func TestANodeReportsItsDelayOnlyWhileThatIsWanted(t *testing.T) {
	r := newRig()
	gate := r.node.Gate()
	r.node.ReportLoad(0.5, time.Millisecond)
	unwanted := gate.Delay()
	gate.HearPacing(true)
	ofLoop := gate.Delay()
	r.node.ReportCoreWait(time.Millisecond)
	ofCores := gate.Delay()
	if r.advance(time.Second); unwanted != 0 || ofLoop != time.Millisecond || ofCores <= ofLoop || gate.Delay() != 0 {
		t.Error(unwanted, ofLoop, ofCores, gate.Delay())
	}
}

func TestALargeAnswerHoldsBackTheNextRequestsForAWhile(t *testing.T) {
	r := newBatchRig()
	r.send(1, Demand{})
	r.batch.Answered(Demand{}, 1<<30)
	next := r.send(1, Demand{})
	for began := r.clock.Now(); next.startedAt == 0; r.advance(10 * time.Millisecond) {
		if r.clock.Since(began) > 2*mostDebt {
			t.Fatal("it has not started")
		}
	}
	if waited := next.startedAt.Sub(r.started[0].startedAt); waited < mostDebt/2 {
		t.Errorf("it waited for %v", waited)
	}
}

// beside keeps some connections busy with small batch work at the least pace, and one more with a single worker whose requests
// have some demand and size of answer. It returns how many of each were started.
func (r *batchRig) beside(connections int, worker Demand, answer int) (small, own int) {
	r.window.pace.rate = leastRate
	for waiting, i := false, 0; i < 3000; i++ {
		r.batch.Need(plan.Nodes{2})
		r.node.gate.HearDelay(2, time.Second)
		for c := range connections {
			d := Demand{Connection: uint64(c + 1), Writes: true}
			for l := r.lines[d.line()]; l == nil || len(l.seats) < 2; l = r.lines[d.line()] {
				r.send(1, d)
			}
		}
		if !waiting {
			r.send(1, worker)
		}
		r.advance(10 * time.Millisecond)
		waiting = !slices.ContainsFunc(slices.Concat(r.started, r.refused), func(q *request) bool { return q.Demand == worker })
		for _, q := range r.started {
			if q.Demand != worker {
				small++
				continue
			}
			own++
			r.batch.Answered(worker, answer)
		}
		r.started, r.refused = nil, nil
	}
	return small, own
}

func TestALargeBatchRequestIsNotStarvedBySmallOnes(t *testing.T) {
	if _, large := newBatchRig().beside(8, Demand{Writes: true, Bytes: 1 << 20}, 0); large < 3 {
		t.Errorf("%d started in 30 s", large)
	}
}

func TestAScanPaysForItsOwnAnswers(t *testing.T) {
	if small, scans := newBatchRig().beside(1, Demand{}, 1<<20); small < 30*leastRate*2/5 || scans < 10 {
		t.Errorf("%d small requests and %d scans started in 30 s", small, scans)
	}
}

func TestAnAllowanceSpacesRequestsAndRefusesThoseThatWouldBeLate(t *testing.T) {
	var a Allowance
	now, cost := clock.Instant(time.Hour), 100*time.Millisecond
	for i := range 12 {
		if wait, verdict := a.Take(now, cost, 2*time.Second); verdict != Admit || wait != time.Duration(max(i-1, 0))*cost {
			t.Fatalf("request %d: %v after %v", i, verdict, wait)
		}
	}
	if _, verdict := a.Take(now, cost, 2*time.Second); verdict != Refuse {
		t.Error("a request may wait for over half of its time")
	}
	if wait, verdict := a.Take(now.Add(time.Second), cost, time.Hour); verdict != Admit || wait != cost {
		t.Errorf("after a refusal: %v after %v", verdict, wait)
	}
}
