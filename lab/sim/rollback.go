package sim

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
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

// threeVoters returns a key whose group is to have three voters, and those, with the leader first. There may be none.
func (n *nemesis) threeVoters() (key int, voters []*machine) {
	for _, key := range n.Perm(n.scenario.keys) {
		if leader, goal := n.leaderOf(keyName(key)); leader != nil && len(goal.Voters) == 3 && goal.Voters.Has(leader.disk.id) {
			others := shuffled(n.world, goal.Voters.Without(leader.disk.id))
			return key, []*machine{leader, n.byID[others[0]], n.byID[others[1]]}
		}
	}
	return 0, nil
}

// rollBackBesideAnEmptyDisk has two of three voters make a write behind a cut. One comes back with a disk from before
// it, and the other at first with none.
func rollBackBesideAnEmptyDisk(n *nemesis, _ []*machine, lasts time.Duration) {
	key, voters := n.threeVoters()
	if voters == nil || !n.canLose(voters[1]) {
		return
	}
	const forgotten = 400 * time.Millisecond
	near, m, copied := voters[:2], voters[1], voters[1].disk.clone()
	n.cut(allLanes, forgotten+10*time.Millisecond, func(from, to int) bool { return among(near, from) != among(near, to) })
	o := n.clients.workload.blank()
	o.then = []step{n.clients.workload.put(o, key)}
	n.clients.send(near[0].process, o, func() {})
	n.until(forgotten, func() {
		if m.disk.id != copied.id || !n.canLose(m) {
			return
		}
		n.note("old disk beside an empty one", "n%d and n%d", m.disk.id, near[0].disk.id)
		crash(n, []*machine{m}, lasts/4)
		m.disk, n.backup = copied, nil
		m.disk.unseen = true
		wrongMount(n, near[:1], lasts+4*time.Second)
	})
}

// rollBackBehindARemoval retires one of three voters while a second is down, cuts the power, and puts back a third's disk from
// before that. Those two remember the retired voter, and come back first, with its successor to tell them of the removal.
func rollBackBehindARemoval(n *nemesis, _ []*machine, _ time.Duration) {
	_, voters := n.threeVoters()
	i := slices.IndexFunc(voters, func(m *machine) bool { return len(n.siteOf(m)) > 1 })
	if i < 0 || !n.scenario.controlled || !n.canLose(voters[(i+1)%3]) {
		return
	}
	retiring, m, stale := voters[i], voters[(i+1)%3], voters[(i+2)%3]
	const lasts = 9 * time.Second // a drain may have to wait until the controller gives up on the voter that is down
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
			down := lasts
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
	members := slices.DeleteFunc(slices.Clone(n.machines), func(m *machine) bool { return m.disk.setAside })
	// If the voter was the system group's, no node serves.
	waits := func(m *machine) bool {
		return m.process != nil && m.process.host.Status().Waiting.Kind == plan.DiskCheck
	}
	if n.over() != nil || n.serve(slices.DeleteFunc(slices.Clone(members), waits)) != nil {
		calmFor = 0
	}
	var awaited []plan.NodeID
	for i := 0; calmFor >= patience && i < len(members); i++ {
		awaited = append(awaited, members[i].process.host.Status().Awaited...)
	}
	for _, id := range plan.NewNodes(awaited...) {
		if n.members.Removed(id) {
			n.note("removed voter given up", "n%d", id)
			for _, m := range members {
				p := m.process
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
