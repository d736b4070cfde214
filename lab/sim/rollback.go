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

// forgiveUnseen stops counting an old disk as lost once every peer has accepted it, and it has caught up.
func (c *cluster) forgiveUnseen() {
	for _, m := range c.machines {
		if p := m.process; m.disk.unseen && c.allServe() == nil && p.host.DiskTrusted() {
			m.disk.unseen = false
		}
	}
}
