package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Runs with a voter in the background are timed runs of their own. One site has a thin link, and its replicas are fed
// with the bandwidth that is left, which may be none. Writes that the link has room for go on for many seconds, and then
// another site fails. The bound holds only if the voters behind that link have been kept close.

// RunBackground is Run for one of those.
func RunBackground(seed uint64, trace io.Writer) Report {
	w := newWorld(seed, trace)
	s := newScenario(w)
	s.spread(w, pick(w, 3, 3, 3, 5))
	s.time()
	s.sturdy, s.controlled, s.largeValues = true, false, false // the controller would choose the background for itself
	s.segmentBytes, s.logBytes, s.rounds = 0, 0, 1             // production's, so that a backlog is not cut short by a snapshot
	s.round = (*nemesis).failBesideTheBackground
	return run(seed, w, s)
}

func (n *nemesis) failBesideTheBackground() {
	n.await(recoverWithin, n.inPlace)
	thin, rate, load := n.IntN(len(n.scenario.sites)), pick(n.world, 500e3, 1e6), pick(n.world, 0.1, 0.3, 0.4)
	inThin := func(m *machine) bool { return m.site == thin }
	wide, starved := slices.DeleteFunc(slices.Clone(n.machines), inThin), n.chance(0.7)
	n.note("site in the background", "%d, at %v bytes a second, %v of them used, starved %v", thin, rate, load, starved)

	// The filler is written beside the last key, and must not cross the thin link on its way to the leader.
	filled := keyName(n.scenario.keys)
	goal := n.layout(pick(n.world, plan.Protocols...), nil)
	for inThin(n.byID[goal.Leader]) {
		goal = n.layout(goal.Protocol, nil)
	}
	n.aim(filled, goal)
	n.sleep(time.Second)
	n.await(recoverWithin, n.inPlace)

	n.network.capacity.limit(thin, rate, 0)
	bulk := &linkFault{holds: true, clogs: true}
	bulk.lanes[wire.Bulk] = starved
	mend := n.network.disturb(bulk, func(from, to int) bool { return !inThin(n.machines[from]) && inThin(n.machines[to]) })
	const size = 15 << 10
	for end := n.now + n.between(3*time.Second, 15*time.Second); n.now < end && n.failure == nil; {
		n.setBackground(inThin)
		put := kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(filled, n.now)), Value: make([]byte, size)}
		n.byID[goal.Leader].process.submit(&kv.Txn{Then: []kv.Op{put}}, 0, func() {}, func(kv.Result, error) {})
		n.sleep(time.Duration(size / (load * rate) * float64(time.Second)))
	}

	victim := pick(n.world, n.byID[goal.Leader], pick(n.world, wide...))
	victims, lasts := pick(n.world, []*machine{victim}, n.siteOf(victim)), n.between(3*time.Second, 6*time.Second)
	n.clients.excuse(victims, lasts)
	pick(n.world, crash, pauseProcess, isolate, stickDisk, leave)(n, victims, lasts)
	n.until(lasts, func() {
		mend()
		n.network.capacity.limit(thin, 0, 0)
		n.setBackground(func(*machine) bool { return false })
	})
}

// setBackground has every leader feed its followers on some machines in the background.
func (n *nemesis) setBackground(chosen func(*machine) bool) {
	for p, r := range n.replicas() {
		foreground := func(id plan.NodeID) bool { return !chosen(n.byID[id]) || chosen(p.machine) }
		background := slices.DeleteFunc(slices.Clone(r.State().Plan.Replicas), foreground)
		p.feedInBackground(r, background)
	}
}
