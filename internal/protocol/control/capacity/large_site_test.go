package capacity

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

const nodesPerSite, largeSite = 20, 2

// A wideCluster has twenty nodes in each site. Its learner is that of one in site c.
type wideCluster struct {
	Learner
	now  clock.Instant
	link Link
}

// run has each node receive usual megabytes a second from each site, but the last few of site c a queued flow from each other.
func (c *wideCluster) run(d time.Duration, self plan.NodeID, usual float64, late int, queued flow) {
	for range d / period {
		c.now = c.now.Add(period)
		for node := range len(sites) * nodesPerSite {
			var r Report
			to := node / nodesPerSite
			for from, name := range sites {
				f := flow{rate: usual}
				if to == largeSite && from != to && node%nodesPerSite >= nodesPerSite-late {
					f = queued
				}
				if r.arrive(name, f.rate*mb, f.queue); from != to {
					r.In.add(false, f.rate*mb)
				}
			}
			c.Hear(c.now, plan.NodeID(node+1), sites[to], 0, r)
		}
		c.link, _ = c.Update(c.now, sites, self, sites[largeSite], nodesPerSite)
	}
}

const firstOfC = largeSite*nodesPerSite + 1

func TestAQueueAtAFewNodesOfALargeSiteIsNotOnItsLink(t *testing.T) {
	for late, want := range map[int]bool{1: false, 6: false, 7: true, 20: true} {
		var c wideCluster
		if c.run(time.Minute, firstOfC, 1, late, flow{rate: 20, queue: 400}); c.link.In.Known() != want {
			t.Errorf("with queues at %d nodes, the link is %+v", late, c.link)
		}
		if _, out := c.blame(sites); out != 0 {
			t.Errorf("with queues at %d nodes, the uplinks %b are blamed", late, out)
		}
	}
}

func TestAFewNodesShowALimitIfTheLinkHasNeverDeliveredMore(t *testing.T) {
	slow := flow{rate: 0.25, queue: 400}
	var thin, wide wideCluster
	if thin.run(2*time.Second, firstOfC, 0.001, 1, slow); thin.link.In.Known() {
		t.Errorf("a brief queue at one node has made the link %+v", thin.link)
	}
	if thin.run(2*time.Second, firstOfC, 0.001, 1, slow); !thin.link.In.Known() {
		t.Error("a lasting one has shown no limit")
	}
	wide.run(10*time.Second, firstOfC, 1, 0, flow{})
	wide.run(5*time.Minute, firstOfC, 0.001, 0, flow{})
	if wide.run(10*time.Second, firstOfC, 0.001, 1, slow); wide.link.In.Known() {
		t.Errorf("a link that has delivered 80 MB a second is %+v", wide.link)
	}
}

func TestOnlyTheFirstNodesOfASiteJudgeItsLink(t *testing.T) {
	for self, want := range map[plan.NodeID]bool{firstOfC + speakers - 1: true, firstOfC + speakers: false} {
		var c wideCluster
		if c.run(5*time.Second, self, 1, nodesPerSite, flow{rate: 1, queue: 400}); c.link.In.Known() != want {
			t.Errorf("node %d says that the link is %+v", self, c.link)
		}
	}
}
