package sim

import (
	"slices"
	"time"
)

// rollBackUnseen puts back a copy of a disk that few other nodes, or none, can tell from the one that it
// replaces. The copy is taken just before a crash, or behind a cut, and those who know better may crash
// too and come back last, or without their disks at first.
func rollBackUnseen(n *nemesis, victims []*machine, lasts time.Duration) {
	m := victims[0]
	if !n.canLose(m) {
		return
	}
	near := append(shuffled(n.world, n.machines)[:n.IntN(len(n.machines))], m)
	forgotten := n.between(0, pick(n.world, 100*time.Millisecond, 400*time.Millisecond, 2*time.Second))
	copied, everybody := m.disk.clone(), n.chance(0.5)
	n.note("unseen old disk", "n%d after %v, seen by %v", m.disk.id, forgotten, ids(near))
	n.cut(allLanes, forgotten+10*time.Millisecond, func(from, to int) bool { return among(near, from) != among(near, to) })
	n.until(forgotten, func() {
		if m.disk.id != copied.id || !n.canLose(m) {
			return
		}
		n.crash(m)
		m.disk, n.backup = copied, nil
		m.disk.unseen = true
		for _, other := range n.machines {
			switch {
			case other != m && slices.Contains(near, other):
				pick(n.world, crash, crash, pauseProcess, isolate, wrongMount)(n, []*machine{other}, lasts+3*time.Second)
			case other == m || everybody:
				crash(n, []*machine{other}, lasts/4)
			}
		}
		if n.chance(0.5) { // whatever it has only in memory of its doubts is then lost
			n.until(n.between(lasts/4, lasts+6*time.Second), func() { crash(n, []*machine{m}, lasts/4) })
		}
	})
}

// rollBackBehindARemoval retires one machine while a second is down, cuts the power, and puts back a third's disk from
// before that. Those two remember the retired voter, and come back first, with its successor to tell them of the removal.
func rollBackBehindARemoval(n *nemesis, victims []*machine, lasts time.Duration) {
	m, lasts := victims[0], max(lasts, 2*time.Second)
	others := slices.DeleteFunc(shuffled(n.world, n.machines), func(other *machine) bool { return other == m })
	i := slices.IndexFunc(others, func(other *machine) bool { return len(n.siteOf(other)) > 1 })
	if i < 0 || len(others) < 3 || !n.scenario.controlled || !n.canLose(m) {
		return
	}
	retiring, stale := others[i], others[(i+1)%len(others)]
	crash(n, []*machine{stale}, 4*lasts)
	copied, id, deadline := m.disk.clone(), retiring.disk.id, n.now+3*lasts
	decommission(n, []*machine{retiring}, lasts)
	var watch func()
	watch = func() {
		if retiring.disk.id == id && n.now < deadline {
			n.until(20*time.Millisecond, watch)
		}
		if retiring.disk.id == id || m.disk.id != copied.id || !n.canLoseWhile(stale, m) {
			return
		}
		n.note("old disk behind a removal", "n%d, beside n%d", m.disk.id, stale.disk.id)
		for _, each := range n.machines {
			n.crash(each)
			down := 2 * lasts
			if each == m || each == stale || each == retiring {
				down = n.between(0, time.Second)
			}
			n.until(down, func() { n.boot(each, false) })
		}
		m.disk, n.backup = copied, nil
		m.disk.unseen = true
	}
	watch()
}

// giveUpRemoved stands in for the recovery that is needed if a voter restarts between another's removal and the plan
// that records it. An operator runs that only once everything else has been mended for a while.
func (n *nemesis) giveUpRemoved(calmFor time.Duration) {
	const every, patience = 500 * time.Millisecond, 3 * time.Second
	if n.over() != nil || n.allServe() != nil {
		calmFor = 0
	}
	for _, m := range n.machines {
		if calmFor < patience {
			break
		}
		p := m.process
		for _, id := range p.host.Status().Awaited {
			if n.members.Removed(id) {
				n.note("removed voter given up", "n%d by n%d", id, p.id)
				p.input(func() { p.host.ExcuseOld(id) })
			}
		}
	}
	n.after(every, func() { n.giveUpRemoved(calmFor + every) })
}

// forgiveUnseen stops counting an old disk as lost once every peer has accepted it, and it has caught up.
func (c *cluster) forgiveUnseen() {
	for _, m := range c.machines {
		if p := m.process; m.disk.unseen && c.allServe() == nil && p.host.DiskTrusted() {
			m.disk.unseen = false
		}
	}
}
