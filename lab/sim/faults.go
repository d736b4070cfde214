package sim

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A fault strikes some machines for about a time, and ends by itself.
type fault func(n *nemesis, victims []*machine, lasts time.Duration)

var (
	// failures make their victims useless, and are what a timed run chooses from.
	failures = []fault{crash, pauseProcess, isolate, stickDisk, leave, capDisk, flap}
	troubles = []fault{
		crash, crash, powerCut, pauseProcess, isolate, isolate, cutOneWay, cutSomeLinks, blockLane,
		losePackets, delayPackets, stickDisk, slowDisk, stepClock, leave, wipe, rollBack, overload,
		loseOneKind, loseOneKind, capDisk, flap, wrongMount, wrongMount, decommission, splitUnderCommits,
		rollBackUnseen, rollBackBesideAnEmptyDisk, rollBackBehindARemoval,
	}
)

func ids(machines []*machine) (ids []any) {
	for _, m := range machines {
		ids = append(ids, m.disk.id)
	}
	return ids
}

func crash(n *nemesis, victims []*machine, lasts time.Duration) {
	n.note("crash", "%v for %v", ids(victims), lasts)
	for _, m := range victims {
		if m.process != nil && n.chance(0.4) {
			m.process.flushStore() // so that the log is replayed over its own effects
		}
		n.crash(m)
		n.until(n.between(lasts*9/10, lasts), func() { n.boot(m, false) })
	}
}

func powerCut(n *nemesis, _ []*machine, lasts time.Duration) {
	n.counts["power cut"]++
	for _, m := range n.machines {
		crash(n, []*machine{m}, n.between(0, lasts))
	}
}

func pauseProcess(n *nemesis, victims []*machine, lasts time.Duration) {
	midIteration := n.chance(0.5)
	// A freeze leaves its node's cluster time behind, so it is kept to runs that excuse skew already. It throws no dice.
	frozen := !midIteration && n.skew.wild && lasts%2 == 0
	n.note("pause", "%v for %v, in mid-iteration %v, frozen %v", ids(victims), lasts, midIteration, frozen)
	for _, m := range victims {
		switch p := m.process; {
		case p == nil:
		case midIteration:
			p.pause.midIteration = lasts
		case frozen:
			n.counts["freeze"]++
			p.freeze(lasts)
		default:
			p.pause.until = max(p.pause.until, n.now+lasts)
		}
	}
	n.until(lasts, func() {})
}

func leave(n *nemesis, victims []*machine, lasts time.Duration) {
	n.note("leave", "%v for %v", ids(victims), lasts)
	for _, m := range victims {
		if p := m.process; p != nil && !p.leaving {
			n.active++
			p.leave(func() {
				n.active--
				n.until(lasts, func() { n.boot(m, false) })
			})
		}
	}
}

func among(machines []*machine, index int) bool {
	return slices.ContainsFunc(machines, func(m *machine) bool { return m.index == index })
}

func (n *nemesis) cut(lanes [wire.Lanes]bool, lasts time.Duration, meant func(from, to int) bool) {
	n.until(lasts, n.network.disturb(&linkFault{lanes: lanes, loss: 1, holds: n.chance(0.3)}, meant))
}

func isolate(n *nemesis, victims []*machine, lasts time.Duration) {
	n.note("cut", "%v for %v", ids(victims), lasts)
	n.cut(allLanes, lasts, func(from, to int) bool { return among(victims, from) != among(victims, to) })
	n.clients.expectRefusals(victims, lasts)
}

func cutOneWay(n *nemesis, victims []*machine, lasts time.Duration) {
	mute := n.chance(0.5)
	n.note("one-way cut", "%v for %v, of what they send %v", ids(victims), lasts, mute)
	n.cut(allLanes, lasts, func(from, to int) bool {
		return among(victims, from) == mute && among(victims, to) != mute
	})
}

// cutSomeLinks leaves the victims in touch with only some of the others.
func cutSomeLinks(n *nemesis, victims []*machine, lasts time.Duration) {
	others := shuffled(n.world, n.machines)[:1+n.IntN(len(n.machines))/2]
	n.note("partial cut", "%v from %v for %v", ids(victims), ids(others), lasts)
	n.cut(allLanes, lasts, func(from, to int) bool {
		return (among(victims, from) && among(others, to)) || (among(others, from) && among(victims, to))
	})
}

// blockLane stops one of the connections to the victims, while the others work.
func blockLane(n *nemesis, victims []*machine, lasts time.Duration) {
	lane := pick(n.world, wire.Control, wire.Client, wire.Log, wire.Log, wire.Bulk)
	n.note("blocked lane", "%d to %v for %v", lane, ids(victims), lasts)
	blocked := &linkFault{loss: 1, holds: n.chance(0.5)}
	blocked.lanes[lane], blocked.clogs = true, blocked.holds
	blocked.lanes[wire.Large] = lane == wire.Log // snapshots stop along with entries
	n.until(lasts, n.network.disturb(blocked, func(_, to int) bool { return among(victims, to) }))
}

// loseOneKind loses every message of one kind, or about half of the groups, on its way to the victims.
func loseOneKind(n *nemesis, victims []*machine, lasts time.Duration) {
	parity := plan.GroupID(n.IntN(2))
	someGroups := func(m any) bool {
		about, ok := m.(wire.ToGroup)
		return ok && about.GroupID()%2 == parity
	}
	kinds := []func(any) bool{
		someGroups, someGroups, someGroups, is[*wire.Notice], is[*wire.Notice], is[*wire.Raft], is[*wire.Located],
		is[*wire.Offer], is[*wire.Reply], is[*wire.Request], is[*wire.Release], is[*wire.Heartbeat],
	}
	kind := n.IntN(len(kinds))
	n.note("loss of one kind", "%d to %v for %v", kind, ids(victims), lasts)
	n.until(lasts, n.network.censor(func(to *machine, m wire.Message) bool {
		return slices.Contains(victims, to) && kinds[kind](m)
	}))
}

func losePackets(n *nemesis, victims []*machine, lasts time.Duration) {
	loss := pick(n.world, 0.02, 0.1, 0.4)
	n.note("loss", "%v for %v", loss, 2*lasts)
	n.degrade(&linkFault{lanes: allLanes, loss: loss}, victims, 2*lasts)
}

func delayPackets(n *nemesis, victims []*machine, lasts time.Duration) {
	if n.pledging.evenRoutes {
		return
	}
	jitter := pick(n.world, 20*time.Millisecond, 300*time.Millisecond, 3*time.Second)
	n.note("reordering", "by up to %v for %v", jitter, 2*lasts)
	n.degrade(&linkFault{lanes: allLanes, jitter: jitter}, victims, 2*lasts)
}

// degrade puts a fault on the victims' links, or on all.
func (n *nemesis) degrade(fault *linkFault, victims []*machine, lasts time.Duration) {
	everywhere := n.chance(0.5)
	n.until(lasts, n.network.disturb(fault, func(from, to int) bool {
		return everywhere || among(victims, from) || among(victims, to)
	}))
}

func stickDisk(n *nemesis, victims []*machine, lasts time.Duration) {
	n.note("stuck disk", "%v for %v", ids(victims), lasts)
	for _, m := range victims {
		m.stuckTill = max(m.stuckTill, n.now+lasts)
	}
	n.until(lasts, func() {})
}

func slowDisk(n *nemesis, victims []*machine, lasts time.Duration) {
	slowness := pick(n.world, 30*time.Millisecond, 200*time.Millisecond, 700*time.Millisecond)
	n.note("slow disk", "%v by %v for %v", ids(victims), slowness, lasts)
	for _, m := range victims {
		m.slowness = slowness
		n.until(lasts, func() { m.slowness = 0 })
	}
}

// capDisk makes every use of a disk slow, as a limit on its operations a second would.
func capDisk(n *nemesis, victims []*machine, lasts time.Duration) {
	each := pick[time.Duration](n.world, 120, 250, 450, 600, 1500) * time.Millisecond
	n.note("capped disk", "%v at %v for %v", ids(victims), each, 2*lasts)
	n.clients.excuse(victims, 2*lasts+each)
	for _, m := range victims {
		m.capped = each
		n.until(2*lasts, func() { m.capped = 0 })
	}
}

// fillDisk leaves the victims with no more than their reserve, so that their groups refuse puts.
func fillDisk(n *nemesis, victims []*machine, lasts time.Duration) {
	space := host.Space{Total: 64 << 20, Free: pick[int64](n.world, 12<<20, 2<<20)}
	n.note("full disk", "%v with %d bytes free for %v", ids(victims), space.Free, lasts)
	for _, m := range victims {
		if p := m.process; p != nil {
			p.setSpace(space)
			n.until(lasts, func() { p.setSpace(host.Space{}) })
		}
	}
}

// flap has its victims fail in one way again and again, with a little health in between.
func flap(n *nemesis, victims []*machine, lasts time.Duration) {
	strike := pick(n.world, crash, pauseProcess, isolate, stickDisk)
	n.note("flapping", "%v for %v", ids(victims), 3*lasts)
	for at := time.Duration(0); at < 3*lasts; {
		down := n.between(300*time.Millisecond, 1500*time.Millisecond)
		n.until(at, func() {
			n.clients.excuse(victims, down)
			strike(n, victims, down)
		})
		at += down + n.between(100*time.Millisecond, 2*time.Second)
	}
}

// overload has the victims find their loops saturated and new work late, so that they turn some away.
func overload(n *nemesis, victims []*machine, lasts time.Duration) {
	const riddenOut = 1200 * time.Millisecond // a node refuses nothing so soon
	lasts += riddenOut
	n.note("overload", "%v for %v", ids(victims), lasts)
	for _, m := range victims {
		m.busyTill = max(m.busyTill, n.now+lasts)
		n.clients.flood(m, n.now+lasts)
	}
	queues := &linkFault{jitter: 2 * time.Second}
	queues.lanes[wire.Client] = true
	n.until(lasts, n.network.disturb(queues, func(_, to int) bool { return among(victims, to) }))
	n.until(lasts+time.Second, func() {})
}

func stepClock(n *nemesis, victims []*machine, _ time.Duration) {
	step := pick(n.world, 300*time.Millisecond, 5*time.Second, 24*time.Hour) * pick[time.Duration](n.world, 1, -1)
	if n.chance(0.3) || n.pledging.trueWalls {
		victims = n.machines
	}
	n.note("clock step", "%v by %v", ids(victims), step)
	for _, m := range victims {
		m.stepWall(step)
	}
	n.noteWalls()
}

// wipe destroys the disks of the first victim, and of the others in its site.
func wipe(n *nemesis, victims []*machine, lasts time.Duration) {
	victims = slices.DeleteFunc(slices.Clone(victims), func(m *machine) bool { return m.site != victims[0].site })
	if !n.canLose(victims...) {
		return
	}
	for _, m := range victims {
		n.note("empty disk", "n%d after %v", m.disk.id, lasts)
		n.crash(m)
		n.enrol(m)
		n.backup = nil // the newcomer has not witnessed it
		n.until(lasts, func() { n.boot(m, false) })
	}
}

func rollBack(n *nemesis, _ []*machine, lasts time.Duration) {
	if b := n.backup; b != nil && b.witnessed && n.canLose(b.machine) {
		n.note("old disk", "n%d after %v", b.disk.id, lasts)
		n.crash(b.machine)
		b.machine.disk, n.backup = b.disk, nil
		b.machine.disk.old = true
		n.until(lasts, func() { n.boot(b.machine, false) })
	}
}
