package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// Three seconds' worth of large puts go to node 1, which leads both groups, through a node of another site.
func TestAFloodOfLargePutsFromAnotherSiteHoldsUpNoSmallerOne(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		through plan.NodeID
		sizes   []int
	}{
		"forwarded by a replica": {through: 2, sizes: []int{0, 100 << 10}},
		"sent by a router":       {through: 4, sizes: []int{0}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 1, 1, 1, 1)
			s.quorum(1, 2, 3)
			s.cutAt(2)
			s.expect(5*time.Second, s.inPlace)
			for to := range s.machines {
				s.network.links[c.through-1][to].rate = 10e6
			}
			for range 30 {
				s.write(c.through, 0, 1<<20)
			}
			flood := len(s.clients.history)
			for range 5 {
				s.sleep(200 * time.Millisecond)
				for _, size := range c.sizes {
					s.write(c.through, 1, size)
					s.write(c.through, 3, size)
				}
			}
			s.expect(20*time.Second, s.clients.idle)
			for _, o := range s.clients.history[flood:] {
				if took := o.endedAt - o.sentAt; o.err != nil || took > time.Second {
					t.Errorf("a put of %d bytes took %v, and gave %v", len(o.then[0].value), took, o.err)
				}
			}
		})
	}
}
