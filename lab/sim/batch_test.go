package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// Node 1 leads, and is slow. The batch is sent to node 2, which has time to spare, and so must hear of node 1's queue.
func TestBatchWorkYieldsToAnotherNodeThatItNeeds(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	s.cutAt(2)
	s.sleep(2 * time.Second)
	s.scenario.fullSize = true // the witness is not told of these writes
	s.scenario.cpuCost, s.byID[1].slowdown = 1, 40

	var bookings, batch Tally
	put := func(through *process, key string, isBatch bool, tally *Tally, then func()) {
		began, txn := s.now, &kv.Txn{Batch: isBatch, Then: []kv.Op{{Kind: kv.OpPut, Span: keys.Point(key)}}}
		through.request(txn, func(_ kv.Result, err error) {
			if err != nil {
				t.Errorf("a put of %q: %v", key, err)
			}
			tally.add(Tally{Operations: 1, Total: s.now - began})
			then()
		})
	}
	measure := func(warmUp time.Duration) (mean time.Duration, batchRate int) {
		s.sleep(warmUp)
		bookings, batch = Tally{}, Tally{}
		s.sleep(2 * time.Second)
		return bookings.Mean(), batch.Operations / 2
	}
	var book, load func()
	marked := true
	book = func() {
		put(s.byID[1].process, keyName(0), false, &bookings, func() { s.after(s.between(0, 20*time.Millisecond), book) })
	}
	load = func() { put(s.byID[2].process, fmt.Sprint(keyName(2), s.IntN(1000)), marked, &batch, load) }
	book()
	quiet, _ := measure(0)
	for range 500 {
		load()
	}
	beside, rate := measure(6 * time.Second)
	marked = false
	unmarked, fullRate := measure(time.Second)

	t.Logf("bookings take %v alone, %v beside %d batch puts a second, and %v beside %d unmarked", quiet, beside, rate, unmarked, fullRate)
	if beside > quiet*5/4 || unmarked < 2*quiet || rate < fullRate/4 {
		t.Error("only the unmarked puts should have slowed the bookings, and the others should have had much of the node")
	}
}
