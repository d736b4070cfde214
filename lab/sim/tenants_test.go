package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
)

func TestTenants(t *testing.T) { playSeeds(t, RunLeased, share()/12) }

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
				ttl.Reap(taskNode{&running, m.process, &stopped})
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
					granted, _, _, err := ttl.TimeToLive(n, id)
					if obstacle = err; granted != 0 {
						obstacle = fmt.Errorf("the lease of %d s is still there", granted)
					}
				}
			})
			s.expect(8*time.Second, func() error { return obstacle })
		})
	}
}
