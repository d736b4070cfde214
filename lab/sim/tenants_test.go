package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
)

func TestTenants(t *testing.T) { playSeeds(t, RunLeased, share()/12) }

func TestTenantsInDisasters(t *testing.T) { playSeeds(t, RunLeasedDisaster, share()/50) }

// The rows are split after the reapers have begun to follow them, and while there is no lease.
func TestALeaseEndsWhileAGroupOfOtherLeasesIsDown(t *testing.T) {
	t.Parallel()
	middle := keys.Leases.Start + "l\x80"
	for name, down := range map[string]keys.Span{
		"before": {Start: keys.Leases.Start + "l", End: middle}, "after": {Start: middle, End: keys.Leases.Start + "m"},
		"ages": {Start: keys.Leases.Start + "a", End: keys.Leases.Start + "b"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 1, 1, 1, 1, 1)
			s.systemOn(1, 2, 3)
			s.quorum(1, 2, 3)
			running, stopped := tasks{all: make(map[*task]bool)}, false
			defer func() {
				stopped = true
				running.stop()
			}()
			for _, m := range s.machines {
				taskNode{&running, m.process, &stopped}.reap()
			}
			s.sleep(2 * time.Second)
			id := int64(1)
			for down.Contains(ttl.TimerKey(id)) {
				id++
			}
			timer := ttl.TimerKey(id)
			for _, key := range []string{down.Start, down.End, timer, timer[:len(timer)-1] + "h"} { // its own rows are in three groups
				s.mustSplit(key)
			}
			s.placeGroup(down.Start, 4, 5, 3)
			s.crash(s.byID[4])
			s.crash(s.byID[5])
			s.sleep(3 * time.Second)

			n, obstacle := taskNode{&running, s.byID[1].process, &stopped}, errors.New("it has not been granted")
			running.start(func() {
				if _, _, err := ttl.Grant(n, ttl.Lease{ID: id, TTL: 2}); err != nil {
					return
				}
				for obstacle != nil && n.Sleep(200*time.Millisecond) {
					granted, _, _, err := ttl.TimeToLive(n, new(ttl.Ages), id)
					if obstacle = err; granted != 0 {
						obstacle = fmt.Errorf("the lease of %d s is still there", granted)
					}
				}
			})
			s.expect(8*time.Second, func() error { return obstacle })
		})
	}
}

// The renewals of a node's clients must not wait for each connection of a flood to have done as much.
func TestAFloodOnManyConnectionsHoldsUpNoRenewals(t *testing.T) {
	t.Parallel()
	const connections, leases = 300, 1000
	s := newScript(t, 1, 1, 1)
	s.scenario.fullSize = true // the witness is not told of these writes
	s.quorum(1, 2, 3)
	running, stopped := tasks{all: make(map[*task]bool)}, false
	defer running.stop()
	n, held := taskNode{&running, s.byID[1].process, &stopped}, make([]ttl.Lease, leases)
	for i := range held {
		held[i] = ttl.Lease{ID: int64(i + 1), TTL: 5}
	}
	within := func(limit time.Duration, do func() error) {
		t.Helper()
		err := errors.New("it has not ended")
		running.start(func() { err = do() })
		s.expect(limit, func() error { return err })
	}
	within(10*time.Second, func() error { return errors.Join(ttl.Hold(n, held), ttl.Start(n, held)) })

	s.scenario.cpuCost = 25
	var flood func(clientConnection)
	flood = func(c clientConnection) {
		put := &kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(keyName(0), s.Uint64()))}}}
		n.p.input(func() {
			n.p.spend(requestCost)
			n.p.host.Submit(c, put, func(kv.Result, error) { s.after(time.Millisecond, func() { flood(c) }) })
		})
	}
	for i := range 20 * connections {
		s.after(time.Duration(i)*100*time.Microsecond, func() { flood(clientConnection(1 + i%connections)) })
	}
	if s.sleep(3 * time.Second); n.p.host.NotStarted() == 0 {
		t.Fatal("nothing has had to wait")
	}
	renewed := 0
	for _, l := range held {
		running.start(func() {
			if r, err := n.renew(l.ID); err == nil && r.Lease == l {
				renewed++
			}
		})
	}
	s.expect(bound, func() error {
		if renewed < leases {
			return fmt.Errorf("%d of %d leases have been renewed", renewed, leases)
		}
		return nil
	})
}
