package auth

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
)

func TestAChangeOutlastsALeaseWhileBothClocksAreSlewedAsFarAsLinuxAllows(t *testing.T) {
	const slew, oscillators = 0.1005, 1.05 // adjtimex takes a tenth in its tick, and 500 ppm in its frequency
	for _, enabled := range []bool{true, false} {
		x, now, node := &index{Rules: &Rules{Enabled: enabled}}, time.Now(), new(loneNode)
		passed := float64(outlast(x.term())) / oscillators // by the holder's steady clock; the change waits by its own
		if newLease(x, now.Add(-time.Duration(passed*(1-slew))), node.Now().Add(-time.Duration(passed))).valid(node) {
			t.Errorf("a lease of %v is valid after a change has waited %v", x.term(), outlast(x.term()))
		}
	}
}

func TestAChangeWaitsNoLongerThanWasPromised(t *testing.T) {
	if guarded, open := outlast(enabledTerm), outlast(openTerm); guarded > 3200*time.Millisecond || open > 38*time.Second {
		t.Errorf("it waits %v, or %v to enable Auth", guarded, open)
	}
}

// Such a node last asks for a lease one renewal after it last heard an answer.
func TestAChangeWaitsNoLongerThanWasPromisedForANodeThatCannotHear(t *testing.T) {
	if waits := enabledRenewal + outlast(enabledTerm); waits > 3200*time.Millisecond {
		t.Errorf("it waits %v", waits)
	}
}

// A farNode is as far from the system group as any in five regions. It can also have to wait for a failover.
type farNode struct {
	besideSilent
	failover *atomic.Int64
}

func (n farNode) Txn(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
	if time.Sleep(200 * time.Millisecond); txn.Then[0].Kind == kv.OpPut {
		time.Sleep(time.Duration(n.failover.Swap(0)))
	}
	return n.loneNode.Txn(ctx, txn)
}

func (n farNode) AskVoters(ctx context.Context, q liveness.RulesQuestion) (liveness.RulesAnswer, error) {
	time.Sleep(100 * time.Millisecond)
	answer, err := n.loneNode.AskVoters(ctx, q)
	select {
	case <-time.After(100 * time.Millisecond):
	case <-ctx.Done():
	}
	return answer, err
}

func timeARevocation(t *testing.T, failover time.Duration) (took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		n := farNode{besideSilent{new(loneNode)}, new(atomic.Int64)}
		revoker := rig{NewGuard(n, nil, start(t, n.loneNode, nil).protect().logger), t}
		var running sync.WaitGroup
		running.Go(func() { revoker.Run(t.Context()) })
		t.Cleanup(running.Wait)
		time.Sleep(time.Second)
		n.failover.Store(int64(failover))
		n.fallSilent()
		began := time.Now()
		revoker.change(DeleteUser("ann"))
		took = time.Since(began)
	})
	return took
}

func TestAWholeRevocationBesideASilentNodeTakesNoLongerThanWasPromised(t *testing.T) {
	if took := timeARevocation(t, 0); took > 3200*time.Millisecond || took < outlast(enabledTerm) {
		t.Errorf("it took %v", took)
	}
}

func TestARevocationDuringAFailoverTakesNoLongerThanWasPromised(t *testing.T) {
	if took := timeARevocation(t, 700*time.Millisecond); took > 3200*time.Millisecond {
		t.Errorf("it took %v", took)
	}
}

// A cuttableNode holds its requests to the system group during a cut, as a coordinator does.
type cuttableNode struct {
	loneNode
	cut atomic.Bool
}

func (n *cuttableNode) CutOff() bool { return n.cut.Load() }

func (n *cuttableNode) Txn(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
	for n.cut.Load() && ctx.Err() == nil {
		time.Sleep(retryPause)
	}
	return n.loneNode.Txn(ctx, txn)
}

func (n *cuttableNode) AskVoters(ctx context.Context, q liveness.RulesQuestion) (liveness.RulesAnswer, error) {
	for n.cut.Load() && ctx.Err() == nil {
		time.Sleep(retryPause)
	}
	return n.loneNode.AskVoters(ctx, q)
}

// beside starts another guard, on a node that wraps the rig's.
func (r rig) beside(n Node) rig {
	g := NewGuard(n, nil, r.logger)
	var running sync.WaitGroup
	running.Go(func() { g.Run(r.t.Context()) })
	r.t.Cleanup(running.Wait)
	time.Sleep(time.Second)
	return rig{g, r.t}
}

func TestACutOffNodeRefusesARevocationThoughItsLeaseIsValid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := new(cuttableNode)
		g := start(t, &n.loneNode, nil).protect().beside(n)
		token, began := g.token("ann"), time.Now()
		n.cut.Store(true)
		time.AfterFunc(5*time.Second, func() { n.cut.Store(false) })
		if err := g.Change(t.Context(), operator, DeleteUser("ann")); err != kv.ErrUnavailable || time.Since(began) > time.Second/2 {
			t.Errorf("it gave %v after %v", err, time.Since(began))
		}
		time.Sleep(10 * time.Second)
		g.expectOf("her token, after the cut", token, nil)
	})
}

func TestALeaseCountsFromWhenItWasAskedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := new(pausingNode)
		g := start(t, &n.loneNode, nil).protect().change(many(1)).beside(n)
		for range 2 { // the first answer is held up for most of a term, and so is the next
			n.pause.Store(int64(enabledTerm - enabledRenewal))
			for n.pause.Load() != 0 {
				time.Sleep(time.Millisecond)
			}
		}
		time.Sleep(enabledRenewal + time.Millisecond)
		if g.Allows(ann, readOf(0)) {
			t.Error("the lease has lasted for more than a term since it was asked for")
		}
	})
}
