package capacity

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

func TestAQueueAtAFewNodesOfALargeSiteIsNotOnItsLink(t *testing.T) {
	const nodesPerSite, site = 20, 2
	for late, want := range map[int]model.Sites{1: 0, 6: 0, 7: model.Only(site), 20: model.Only(site)} {
		var l Learner
		for node := range len(sites) * nodesPerSite {
			var r Report
			to := node / nodesPerSite
			for from, name := range sites {
				if to == site && from != to && node%nodesPerSite < late {
					r.arrive(name, 20*mb, 400)
				} else {
					r.arrive(name, mb, 0)
				}
			}
			l.Hear(0, plan.NodeID(node+1), sites[to], 0, r)
		}
		if in, out := l.blame(sites); in != want || out != 0 {
			t.Errorf("with queues at %d nodes, the full links are %b in and %b out; want %b and 0", late, in, out, want)
		}
	}
}
