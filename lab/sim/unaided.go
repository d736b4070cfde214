package sim

import (
	"fmt"
	"io"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// In an unaided run nobody stands in for an operator. A machine loses its disk, or gets an old one back, amid faults
// that restart nobody, and does only what a real node does to rejoin. Once it has, any other node may restart.

// RunUnaided is Run for one of those.
func RunUnaided(seed uint64, trace io.Writer) Report {
	w := newWorld(seed, trace)
	s := newScenario(w)
	if len(s.sites) == 1 && s.sites[0] == 1 {
		s.sites[0] = 3
	}
	s.unaided, s.timed, s.sturdy, s.controlled = true, false, true, true
	s.rounds, s.round = min(s.rounds, 3), (*nemesis).rejoinUnaided
	return run(seed, w, s)
}

// restartNobody are the faults that leave every process running.
var restartNobody = []fault{
	pauseProcess, isolate, cutOneWay, cutSomeLinks, blockLane, losePackets, delayPackets, stickDisk, slowDisk, stepClock,
	overload, loseOneKind, capDisk,
}

func (n *nemesis) rejoinUnaided() {
	n.faults = shuffled(n.world, restartNobody)[:1+n.IntN(4)]
	n.await(recoverWithin, n.inPlace)
	m := pick(n.world, n.machines...)
	id, copied, old := m.disk.id, m.disk.clone(), n.chance(0.3)
	n.sleep(2 * time.Second) // in which the copy gets old, and the last restart is checked
	// The restart comes once its replicas are rebuilt, or else while its snapshots are held up, as large ones would be.
	rebuilt := n.chance(0.4)
	defer n.network.censor(func(to *machine, message wire.Message) bool {
		return !rebuilt && to == m && m.disk.id != copied.id && is[*wire.Offer](message)
	})()
	n.until(n.between(0, 3*time.Second), func() {
		if !n.canLose(m) {
			id = 0
			return
		}
		n.note("disk lost with no operator", "n%d, for an old one %v", id, old)
		n.crash(m)
		n.until(n.between(0, 3*time.Second), func() {
			if old {
				m.disk = copied
				m.disk.old = true
				n.boot(m, false)
				return
			}
			n.showEmpty(m, m.boots)
			n.whenSpared(m, never, func() { n.rejoin(m) })
		})
	})
	if n.chance(0.5) {
		n.storm()
	}
	n.await(3*time.Minute, n.over)

	n.await(recoverWithin, func() error {
		if m.disk.id == id {
			return fmt.Errorf("node %d has not been given a new ID", id)
		}
		if rebuilt {
			return n.inPlace()
		}
		for on, r := range n.replicas() { // as a real node waits, before it says that it is ready
			if p := r.State().Plan; on.machine != m && p.Votes(id) && !p.Gone.Has(id) {
				return fmt.Errorf("a group still counts on node %d: %s", id, describeReplica(r))
			}
		}
		return nil
	})
	n.sleep(300 * time.Millisecond) // a commit index is synced only with a heartbeat
	if n.failure == nil {
		pick(n.world, crash, leave, powerCut)(n, n.spread(pick(n.world, n.machines...)), n.between(0, 2*time.Second))
	}
}
