package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// The site of nodes 7 and 8 gets no entries for minutes, during which its one group becomes three, with
// other plans and leaders, on other nodes. Every round trip between sites is 150 ms.
func TestASiteThatIsFarBehindServesInOneRoundTrip(t *testing.T) {
	t.Parallel()
	s := newScript(t, 2, 2, 2, 2)
	for from := range s.machines {
		for to := range s.machines {
			if from/2 != to/2 {
				s.network.links[from][to].delay = 75 * time.Millisecond
			}
		}
	}
	s.sleep(10 * time.Second)
	s.own(0, 1, 3, 5, 7)
	s.put(7, 0, bound)
	entries := &linkFault{holds: true}
	entries.lanes[wire.Log], entries.lanes[wire.Bulk], entries.lanes[wire.Large] = true, true, true
	mend := s.network.disturb(entries, func(from, to int) bool { return from < 6 && to >= 6 })
	s.cutAt(1)
	s.cutAt(2)
	s.sleep(time.Second)
	for key, voters := range []plan.Nodes{{3, 1, 5}, {6, 2, 4}, {2, 4, 6}} {
		s.aim(keyName(key), plan.Layout{
			Protocol: plan.Owner, Leader: voters[0], Readers: voters[:1],
			Voters: plan.NewNodes(voters...), Replicas: plan.NewNodes(voters...).With(7),
		})
	}
	s.sleep(2 * time.Minute)

	w := s.clients.workload
	put := func(o *operation, key int) step {
		plain := w.put(o, key)
		plain.previous = false
		return plain
	}
	for _, through := range []plan.NodeID{7, 8} {
		for _, c := range []struct {
			name  string
			trips int // one to get there, and as many as the work then takes
			make  func(o *operation)
		}{
			{"put", 2, func(o *operation) { o.then = []step{put(o, 2)} }},
			{"get", 1, func(o *operation) { o.then = []step{w.get(2)} }},
			{"get from the old group", 1, func(o *operation) { o.then = []step{w.get(0)} }},
			{"get of the past", 1, func(o *operation) { o.then, o.at = []step{w.get(2)}, w.modified[2] }},
			{"get of two keys", 1, func(o *operation) { o.then = []step{w.get(2), w.get(3)} }},
			{"update", 3, func(o *operation) { o.then = []step{put(o, 1), w.get(1)} }},
			{"scan of three groups", 2, func(o *operation) { o.then = []step{{kind: w.get(0).kind, to: 4}} }},
			{"transfer", 2, func(o *operation) { o.then = []step{put(o, 0), put(o, 3)} }},
		} {
			o := w.blank()
			c.make(o)
			s.clients.send(s.byID[through].process, o, func() {})
			s.expect(20*time.Second, s.clients.idle)
			if took := o.endedAt - o.sentAt; o.err != nil || took > time.Duration(150*c.trips+100)*time.Millisecond {
				t.Errorf("a %s through node %d took %v, and gave %v", c.name, through, took, o.err)
			}
			s.sleep(time.Second)
		}
	}
	mend()
	s.expect(30*time.Second, s.settled)
}
