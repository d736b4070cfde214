package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// Five regions book or cancel 100 times a second, each with a marker in a group that it leads. A quarter are cancellations.
func TestASoldOutCounterWithCancellationsAnswersInTime(t *testing.T) {
	t.Parallel()
	const requests, perSecond = 1500, 100
	o := openOffice(t, 0)
	o.sell(requests, perSecond, func() []int { return []int{0} })
	o.check(requests, bound)
}

// Only one of a transaction's groups can go last, so its share of the other counter is pending for a round trip.
func TestTwoSoldOutCountersInDifferentGroupsAnswerInTime(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-sold-out-counter.md", `with the counter sold out`) {
		return
	}
	const requests, perSecond = 500, 100
	o := openOffice(t, 0, 3)
	o.sell(requests, perSecond, func() []int { return []int{0, 1} })
	o.check(requests, bound)
}

// An office takes bookings in five regions. Key 0's group is led from the first, and has a counter. So may the regions' own.
type office struct {
	*script
	counters map[int]keys.Span
	sales    []sale
	failed   int
	took     []time.Duration
}

// A sale is an answered request to move some counters by a step.
type sale struct {
	counters []int
	step     int
	kv.Result
}

const placesAtFirst = 5

// openOffice puts a counter beside each of some keys.
func openOffice(t *testing.T, counters ...int) *office {
	s := startScript(t, newWorld(*firstFlag, nil), []int{1, 1, 1, 1, 1}, func(from, to int) time.Duration {
		return fiveRegions[from][to] * time.Millisecond
	})
	s.scenario.keys = 6
	s.clients = newClients(s.cluster)
	s.move(0, 1, 2, 3, 4, 5)
	for region := range 5 {
		s.cutAt(1 + region)
		all := []plan.NodeID{1, 2, 3, 4, 5}
		all[0], all[region] = all[region], all[0]
		s.move(1+region, all...)
	}
	o := &office{script: s, counters: map[int]keys.Span{}}
	for i, key := range counters {
		o.counters[i] = keys.Point(fmt.Sprint(keyName(key), "/left", i))
		o.submit(0, &kv.Txn{Then: []kv.Op{putOp(o.counters[i].Start, strconv.Itoa(placesAtFirst))}}, func(kv.Result) {})
	}
	s.sleep(3 * time.Second)
	o.took = nil
	return o
}

func (o *office) submit(region int, txn *kv.Txn, answered func(kv.Result)) {
	p, began := o.byID[plan.NodeID(1+region)].process, o.now
	p.input(func() {
		p.host.Submit(nil, txn, func(result kv.Result, err error) {
			if o.took = append(o.took, o.now-began); err != nil {
				o.failed++
			} else {
				answered(result)
			}
		})
	})
}

// sell sends bookings and cancellations, each for the counters that legs picks.
func (o *office) sell(requests, perSecond int, legs func() []int) {
	for i := range requests {
		region, add := o.IntN(5), pick(o.world, "add -1 min 0", "add -1 min 0", "add -1 min 0", "add 1")
		marker := keys.Point(fmt.Sprint(keyName(1+region), "/", i))
		txn := &kv.Txn{If: []kv.Compare{{Span: marker, Target: kv.TargetVersion}}, Else: []kv.Op{{Span: marker}}}
		parsed, _ := kv.ParseAdd([]byte(add))
		sale := sale{counters: legs(), step: int(parsed.Step)}
		for _, leg := range sale.counters {
			txn.If = append(txn.If, kv.Compare{Span: o.counters[leg], Target: kv.TargetBounds, Value: []byte(add)})
			txn.Then = append(txn.Then, addOp(o.counters[leg].Start, add))
		}
		txn.Then = append(txn.Then, putOp(marker.Start, ""))
		o.submit(region, txn, func(result kv.Result) {
			sale.Result = result
			o.sales = append(o.sales, sale)
		})
		o.sleep(time.Duration(o.ExpFloat64() * float64(time.Second) / float64(perSecond)))
	}
	o.sleep(10 * time.Second)
}

// check expects every request to have been answered within a limit, and just as if they had run in the order of their revisions.
func (o *office) check(requests int, limit time.Duration) {
	t, took := o.t, o.took
	slices.Sort(took)
	t.Logf("%d of %d failed; the median took %v, the p99 %v, and the slowest %v", o.failed, len(took), took[len(took)/2], took[len(took)*99/100], took[len(took)-1])
	if o.failed > 0 || len(took) < requests || took[len(took)-1] > limit {
		t.Fatalf("with the counter sold out, %d failed, and a request took %v", o.failed, took[len(took)-1])
	}
	refusal := func(s sale) int { // one that was answered by a read has seen the write at its revision
		if s.Succeeded {
			return 0
		}
		return 1
	}
	slices.SortFunc(o.sales, func(a, b sale) int { return cmp.Or(cmp.Compare(a.Revision, b.Revision), refusal(a)-refusal(b)) })
	moved := make(map[int]int)
	for _, sale := range o.sales {
		full := slices.ContainsFunc(sale.counters, func(leg int) bool { return placesAtFirst+moved[leg]+sale.step < 0 })
		if full == sale.Succeeded {
			t.Fatalf("a step of %d at revision %d was granted: %v, with the counters moved by %v", sale.step, sale.Revision, sale.Succeeded, moved)
		}
		for _, leg := range sale.counters {
			if sale.Succeeded {
				moved[leg] += sale.step
			}
		}
	}
}
