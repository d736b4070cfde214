package sim

import (
	"slices"
	"time"
)

// Runs with cut links are timed runs of their own. No node has failed and each reaches a majority, so
// nobody is excused from the bound, and switches, splits and merges must finish while the cut lasts.

// withCutLinks turns any scenario into one of those.
func (s *scenario) withCutLinks(w *world) {
	s.cutLinks, s.sturdy = true, true
	s.time()
	if wide := w.chance(0.15); wide || len(s.sites) == 1 { // so wide that some nodes are strangers
		for i := range s.sites {
			s.sites[i] = max(s.sites[i], 3)
		}
	}
}

// cutLinks cuts one or two links in the middle of a change, and makes more changes before it mends them.
func (n *nemesis) cutLinks() {
	n.await(recoverWithin, n.inPlace)
	n.sleep(time.Second)
	var ends []*machine
	var mends []func()
	cut := func(m *machine) {
		other := pick(n.world, n.across(m)...)
		ends, mends = append(ends, m, other), append(mends, n.cutLink(m, other))
	}
	n.ambush(n.reshape(), cut)
	n.sleep(1500 * time.Millisecond)
	n.tripwire.cue = nil
	if n.await(time.Second, n.over) && ends == nil {
		cut(pick(n.world, n.machines...))
	}
	n.reshapeFor(3 * time.Second)

	// Five sites leave a way round two troubles.
	switch second := n.IntN(4); {
	case n.failure != nil || len(n.scenario.sites) < 5:
	case second == 0:
		cut(pick(n.world, pick(n.world, ends...), pick(n.world, n.machines...)))
	case second == 1:
		n.failOnce()
		n.await(3*time.Minute, n.over)
	}
	n.reshapeFor(5 * time.Second)
	if n.chance(0.5) && n.await(recoverWithin, n.inPlace) {
		n.insist()
	}
	for _, mend := range mends {
		n.reshapeFor(time.Second)
		n.note("link mended", "")
		mend()
	}
}

func (n *nemesis) reshapeFor(most time.Duration) {
	for end := n.now + n.between(0, most); n.now < end && n.failure == nil; {
		n.reshape()
		n.sleep(n.between(0, 2*time.Second))
	}
}

// across returns the machines of the other sites, or the other machines if there is only one.
func (n *nemesis) across(m *machine) []*machine {
	return slices.DeleteFunc(slices.Clone(n.machines), func(other *machine) bool {
		return other == m || other.site == m.site && len(n.scenario.sites) > 1
	})
}

// cutLink parts two machines, or their sites, or one from the other's site: both ways, or only one.
func (n *nemesis) cutLink(a, b *machine) (mend func()) {
	near, far := []*machine{a}, []*machine{b}
	if reach := n.IntN(5); a.site != b.site && reach > 0 {
		far = n.siteOf(b)
		if reach > 1 {
			near = n.siteOf(a)
		}
	}
	if n.chance(0.5) {
		near, far = far, near
	}
	bothWays := n.chance(0.5)
	n.note("cut link", "from %v to %v, both ways %v", ids(near), ids(far), bothWays)
	return n.network.disturb(&linkFault{lanes: allLanes, loss: 1, holds: n.chance(0.3)}, func(from, to int) bool {
		return among(near, from) && among(far, to) || bothWays && among(far, from) && among(near, to)
	})
}
