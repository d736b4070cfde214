package sim

import "time"

// Congested runs are untimed runs of their own, in which work takes time and some sites have thin links.
// Besides the usual faults, links get far thinner and processors far slower for a while. The cluster must
// then recover through links that are still thin.

// withCongestion turns any scenario into one of those.
func (s *scenario) withCongestion(w *world) {
	s.timed, s.largeValues, s.controlled = false, false, w.chance(0.7)
	s.sturdy = (len(s.sites) > 1 || s.sites[0] > 1) && (s.sturdy || s.controlled)
	s.cpuCost, s.padding = pick(w, 1.0, 5, 20), pick(w, 1<<10, 4<<10, 8<<10)
	s.discipline, s.caps = pick(w, Fair, Bloated), make([]float64, len(s.sites))
	for range pick(w, 1, 1, 2, len(s.sites)) {
		s.caps[w.IntN(len(s.sites))] = pick(w, 500e3, 1e6, 4e6)
	}
}

// congest sets the scenario's caps, and makes about half of the faults ones of capacity.
func (n *nemesis) congest() {
	n.network.capacity.discipline = n.scenario.discipline
	for site, rate := range n.scenario.caps {
		n.network.capacity.limit(site, rate, rate)
	}
	for range len(n.faults)/3 + 1 {
		n.faults = append(n.faults, squeezeLink, squeezeLink, starveCPU)
	}
}

// squeezeLink leaves a site with less than its traffic needs, in one direction or both.
func squeezeLink(n *nemesis, victims []*machine, lasts time.Duration) {
	site := victims[0].site
	usual, thin := n.scenario.caps[site], pick(n.world, 10e3, 40e3, 150e3)
	rates := pick(n.world, [2]float64{thin, usual}, [2]float64{usual, thin}, [2]float64{thin, thin})
	n.note("squeezed link", "site %d to %v bytes a second in and out, for %v", site, rates, 3*lasts)
	n.network.capacity.limit(site, rates[0], rates[1])
	n.clients.flood(victims[0], n.now+lasts)
	n.until(3*lasts, func() { n.network.capacity.limit(site, usual, usual) })
}

// starveCPU makes the victims so slow that their inputs queue.
func starveCPU(n *nemesis, victims []*machine, lasts time.Duration) {
	slowdown := pick(n.world, 100.0, 400, 2000) / n.scenario.cpuCost
	n.note("starved CPU", "%v by %v for %v", ids(victims), slowdown, 2*lasts)
	for _, m := range victims {
		m.slowdown = slowdown
		n.clients.flood(m, n.now+lasts)
		n.until(2*lasts, m.regainSpeed)
	}
}
