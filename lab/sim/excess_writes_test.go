package sim

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Writes come at twice the rate of a needed voter's link. Each should be served, or refused after about 3 s.
func TestWritesThatExceedALinkWaitOnlyThreeSeconds(t *testing.T) {
	t.Parallel()
	const link = 250e3
	for _, through := range (plan.Nodes{1, 2, 3}) {
		s := thinReserve(t, link)
		_, longest := s.steadyWrites(through, 4000, 2*link, s.now+20*time.Second)
		if s.sleep(30 * time.Second); *longest > 3500*time.Millisecond {
			t.Errorf("an excess write through node %d waited %v", through, *longest)
		}
	}
}

// The leader moves behind that link, so the writes that have waited for it wait in a window next. That should allow them 4 s in all.
func TestAnExcessWritesWaitsDoNotAddUpWhenItsLeaderMoves(t *testing.T) {
	t.Parallel()
	const link = 250e3
	s := thinReserve(t, link)
	_, longest := s.steadyWrites(1, 4000, 2*link, s.now+30*time.Second)
	s.sleep(10 * time.Second)
	s.expect(10*time.Second, s.pinTo(plan.Quorum, "C"))
	if s.sleep(30 * time.Second); *longest > 5*time.Second {
		t.Errorf("an excess write waited %v", *longest)
	}
}

// Some forwards of such writes are lost, so the leader's refusal of the second sending says nothing of the first. Their
// clients should still be told in time that nothing was applied, and that must be so.
func TestAnExcessWriteThatWasSentTwiceIsRefusedInTime(t *testing.T) {
	t.Parallel()
	const link, writes = 250e3, 40
	s := thinReserve(t, link)
	s.steadyWrites(1, 4000, 4*link, s.now+25*time.Second)
	s.sleep(8 * time.Second)
	lose := false
	s.network.censor(func(to *machine, m wire.Message) bool {
		request, ok := m.(*wire.Request)
		return lose && ok && request.Origin == 2
	})
	var refused []string
	for i := range writes {
		key, began := fmt.Sprint(keyName(0), "twice", i), s.now
		put := kv.Op{Kind: kv.OpPut, Span: keys.Point(key), Value: make([]byte, 4000)}
		lose = true
		s.byID[2].process.request(&kv.Txn{Then: []kv.Op{put}}, func(_ kv.Result, err error) {
			if errors.Is(err, kv.ErrOverloaded) {
				refused = append(refused, key)
			}
			if took := s.now - began; took > 3500*time.Millisecond || err != nil && !errors.Is(err, kv.ErrOverloaded) {
				t.Errorf("write %d ended with %v after %v", i, err, took)
			}
		})
		s.sleep(30 * time.Millisecond)
		lose = false
		s.sleep(200 * time.Millisecond)
	}
	s.sleep(20 * time.Second)
	if len(refused) < writes/4 {
		t.Errorf("only %d writes were refused", len(refused))
	}
	for _, key := range refused {
		s.byID[2].process.request(&kv.Txn{Then: []kv.Op{{Span: keys.Point(key), Query: new(kv.Query)}}}, func(r kv.Result, err error) {
			if err != nil || len(r.Ops[0].Records) > 0 {
				t.Errorf("%q was refused, but a read of it gave %v, %v", key, r.Ops, err)
			}
		})
	}
	s.sleep(5 * time.Second)
	s.expectNoFailure()
}

// All sites write, at twice the rate of node 3's link, and half of that comes through node 3. Each should have about half
// of its writes served.
func TestASiteBehindAFullLinkGetsItsShareOfWrites(t *testing.T) {
	t.Parallel()
	shareAFullLink(t, 1)
}

// Node 3's uplink carries only 60% of its writes, so they wait for that before they wait for their leader.
func TestWritesThatHaveWaitedForAnUplinkGetTheirTurnAtTheLeader(t *testing.T) {
	t.Parallel()
	shareAFullLink(t, 0.6)
}

func shareAFullLink(t *testing.T, uplinkShare float64) {
	const link, size, length = 1e6, 30_000, 20 * time.Second
	s := thinReserve(t, link)
	s.network.capacity.limit(2, link, uplinkShare*link)
	rates := []float64{link / 2, link / 2, link}
	failed := make([]*int, len(rates))
	for range 2 { // the queues fill in the first round
		for i, rate := range rates {
			failed[i], _ = s.steadyWrites(plan.NodeID(i+1), size, rate, s.now+length)
			s.sleep(7 * time.Millisecond)
		}
		s.sleep(length)
	}
	s.sleep(10 * time.Second)
	s.expectNoFailure()
	for i, rate := range rates {
		served, report := 1-float64(*failed[i])/math.Ceil(1+rate*length.Seconds()/size), t.Logf
		if served < 0.25 {
			report = t.Errorf
		}
		report("%.0f%% of the writes through node %d were served", 100*served, i+1)
	}
}
