package faults

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/history"
)

const slowSync = 500 * time.Millisecond

func newDiskStory(t *testing.T) *story {
	if err := cluster.CanFaultDisks(); err != nil {
		t.Skip(err)
	}
	return newStory(t, cluster.Options{DiskFaults: true})
}

// healthIs returns a check of what the node of another site says of a site's.
func (s *story) healthIs(site, want string) func() error {
	return func() error {
		var nodes []struct{ Site, Health string }
		other := s.running()[slices.IndexFunc(s.running(), func(n cluster.Node) bool { return n.Site != site })]
		err := admin(other).Get(s.Context(), "nodes", &nodes)
		for _, n := range nodes {
			if n.Site == site && n.Health != want {
				return fmt.Errorf("its health is %s", n.Health)
			}
		}
		return err
	}
}

func TestTheLeadersDiskIsSlowForAWhile(t *testing.T) {
	t.Parallel()
	s := newDiskStory(t)
	slow := func(by time.Duration) func() error {
		return func() error { return s.lab.SlowDisk(owner, by) }
	}
	h := s.tell(func() error {
		return s.during(history.Fault{Name: "slow-disk", Sites: []string{owner}, Serving: true},
			slow(slowSync),
			s.until("it is seen to be slow", seconds, s.healthIs(owner, "slow-disk")),
			s.until("a learner votes", seconds, s.votesWithout(owner)),
			hold, hold,
			slow(0))
	})
	must(t, s.await("it leads again", timeout, func() error {
		g, err := s.group(owned)
		if err == nil && g.Leader != owner {
			err = fmt.Errorf("%s does", g.Leader)
		}
		return err
	}))

	// A wait for the slow disk would be well within the bound that the history was checked against.
	var latencies []time.Duration
	for _, op := range h.Ops {
		if f := h.Faults[0]; op.Kind == "insert" && op.Call > f.Start.Add(history.Bound) && op.Return < f.End {
			latencies = append(latencies, op.Latency())
		}
	}
	slices.Sort(latencies)
	t.Logf("inserts took %v", latencies)
	if len(latencies) == 0 || latencies[len(latencies)*3/4] > slowSync {
		t.Error("they still wait for the disk")
	}
}

func TestADiskFillsAndLaterFailsASync(t *testing.T) {
	t.Parallel()
	s := newDiskStory(t)
	s.tell(func() error {
		for _, cause := range []syscall.Errno{syscall.ENOSPC, syscall.EIO} {
			err := s.during(history.Fault{Name: cause.Error(), Sites: []string{owner}},
				func() error { return s.lab.FailDisk(owner, cause) },
				s.until("a learner votes", seconds, s.votesWithout(owner)),
				hold,
				on(s.lab.Start, owner))
			if err == nil {
				err = s.await("it is back", timeout, s.whole)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
