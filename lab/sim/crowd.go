package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// Crowded runs have a group for each of a hundred keys or more. So a range crosses scores of groups, and each fault sets
// off more elections, snapshots and changes of readers than a node does at once. The faults and checks are the usual ones.

// RunCrowded is Run for one of those.
func RunCrowded(seed uint64, trace io.Writer) Report {
	w := newWorld(seed, trace)
	s := newScenario(w)
	s.spread(w, pick(w, 3, 3, 5))
	s.crowded, s.keys, s.rounds = true, pick(w, 100, 100, 200, 300), 2
	s.timed, s.sturdy, s.largeValues, s.pause = false, true, false, max(s.pause, 200*time.Millisecond)
	s.segmentBytes, s.cpuCost = 256<<10, pick(w, 0, 0, 5.0, 30)
	if w.chance(0.3) {
		s.readLag = readLag
	}
	return run(seed, w, s)
}

// crowd gives each key a group with a layout of its own, and a value, so that every range has something to get wrong.
func (o *operator) crowd(c *clients) {
	for _, key := range o.Perm(o.scenario.keys) {
		o.splitAt(keyName(key))
		o.sleep(20 * time.Millisecond)
	}
	o.await(recoverWithin, func() (obstacle error) {
		leaders := o.leaders()
		for key := 1; key < o.scenario.keys; key++ {
			if leaders[keyName(key)] == nil {
				obstacle = fmt.Errorf("no group starts at %q", o.splitAt(keyName(key)))
			}
		}
		if obstacle != nil && len(leaders) < o.scenario.keys*3/4 { // the controller may be merging them again
			return obstacle
		}
		return nil
	})
	for key := range o.scenario.keys {
		if _, goal := o.leaderOf(keyName(key)); !slices.ContainsFunc(goal.Replicas, o.retired) {
			o.aim(keyName(key), o.layout(pick(o.world, plan.Protocols...), goal.Replicas))
		}
		put := c.workload.blank()
		put.then = []step{c.workload.put(put, key)}
		c.send(pick(o.world, o.machines...).process, put, func() {})
		o.sleep(10 * time.Millisecond)
	}
	o.await(recoverWithin, c.idle)
	o.await(recoverWithin, o.inPlace)
	o.counts["group in a crowd"] += len(o.leaders())
}
