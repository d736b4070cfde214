package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
)

// Each case renews a short lease, which gets a keeper, and a long one, which does not, at one node and then at another.
// Both must last through the fault, and end once they are no longer renewed.
func TestRenewedLeasesLastThroughFaults(t *testing.T) {
	t.Parallel()
	const short, long, outage = 5, 61, 70 * time.Second
	for name, c := range map[string]struct {
		before, after plan.NodeID // where they are renewed
		fault         func(s *script)
	}{
		"the other two crash": {1, 1, func(s *script) {
			s.crash(s.byID[2])
			s.crash(s.byID[3])
			s.sleep(outage)
			s.bootAll(2, 3)
		}},
		"the keeper and another crash": {2, 1, func(s *script) {
			s.crash(s.byID[2])
			s.crash(s.byID[3])
			s.sleep(outage)
			s.bootAll(2, 3)
		}},
		"all are paused": {2, 2, func(s *script) {
			for _, m := range s.machines {
				defer s.suspend(m)()
			}
			s.sleep(outage)
		}},
		"all are cut off": {2, 2, func(s *script) {
			defer s.sever(1)()
			defer s.sever(2)()
			s.sleep(outage)
		}},
		"the keeper is cut off for good": {2, 1, func(s *script) { s.sever(2) }},
		"the keeper restarts":            {2, 2, func(s *script) { s.crash(s.byID[2]); s.sleep(time.Second); s.bootAll(2) }},
		"their rows are split": {2, 2, func(s *script) {
			for _, id := range []int64{short, long} {
				s.mustSplit(ttl.TimerKey(id))
			}
		}},
		"the keeper is lost with a majority": {2, 1, func(s *script) { s.recoverFrom(s.byID[2], s.byID[3]) }},
		"the keeper survives a recovery":     {1, 1, func(s *script) { s.recoverFrom(s.byID[2], s.byID[3]) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScript(t, 1, 1, 1)
			s.quorum(1, 2, 3)
			s.publish(func(next *membership.View) { next.Leases = true })
			ts := &tenants{cluster: s.cluster, reaping: make(map[*process]bool), tasks: tasks{all: make(map[*task]bool)}}
			defer func() {
				ts.stopped = true
				ts.tasks.stop()
			}()
			ts.startReapers()
			node := func(id plan.NodeID) taskNode { return taskNode{&ts.tasks, s.byID[id].process, &ts.stopped} }
			at := c.before
			var renewEachSecond func()
			renewEachSecond = func() {
				if at == 0 {
					return
				}
				for _, id := range []int64{short, long} {
					if n := node(at); n.p != nil {
						ts.tasks.start(func() { _, _ = n.renew(id) }) // the keys show whether enough succeeded
					}
				}
				s.after(time.Second, renewEachSecond)
			}
			expectKeys := func(want int64, within time.Duration) {
				t.Helper()
				err := errors.New("no read has ended")
				ts.tasks.start(func() {
					for n := node(1); err != nil && n.Sleep(200*time.Millisecond); {
						var result kv.Result
						result, err = n.Do(&kv.Txn{Then: []kv.Op{{Span: tenantKeys}}})
						if err == nil && result.Ops[0].Count != want {
							err = fmt.Errorf("there are %d keys, want %d", result.Ops[0].Count, want)
						}
					}
				})
				s.expect(within, func() error { return err })
			}
			ts.tasks.start(func() {
				for _, id := range []int64{short, long} {
					if _, _, err := ttl.Grant(node(1), ttl.Lease{ID: id, TTL: id}); err == nil {
						ts.attach(node(1), &tenancy{Lease: ttl.Lease{ID: id}}, keys.Bare(tenantKeys.Start)+fmt.Sprint(id))
					}
				}
			})
			expectKeys(2, 3*time.Second)
			renewEachSecond()
			s.sleep(8500 * time.Millisecond)
			at = c.after
			c.fault(s)
			s.sleep(30 * time.Second)
			expectKeys(2, bound)
			at = 0
			expectKeys(1, (short+4)*time.Second)
			expectKeys(0, (long+4)*time.Second)
		})
	}
}
