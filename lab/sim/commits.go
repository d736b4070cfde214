package sim

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// splitUnderCommits upsets one transaction after another in three ways at once, which chance alone seldom
// does: its replies are lost, one of its groups splits, and what it then sends again meets busy nodes.
func splitUnderCommits(n *nemesis, _ []*machine, lasts time.Duration) {
	const each = 1500 * time.Millisecond
	n.note("splits under commits", "for %v", lasts+2*each)
	for at := time.Duration(0); at < lasts+2*each; at += each {
		n.until(at, n.upsetCommit)
	}
}

func (n *nemesis) upsetCommit() {
	m, key := n.stranger()
	if m == nil {
		return
	}
	n.note("upset commit", "n%d at %q", m.disk.id, keyName(key))
	o := n.clients.workload.blank()
	for _, k := range slices.Compact([]int{0, key - 1, key, n.scenario.keys - 1}) {
		o.then = append(o.then, n.clients.workload.put(o, k))
	}
	n.clients.send(m.process, o, func() {})

	deafFor := n.between(400*time.Millisecond, time.Second)
	n.until(deafFor, n.network.censor(func(to *machine, sent wire.Message) bool {
		return to == m && is[*wire.Reply](sent)
	}))
	n.until(n.between(0, 300*time.Millisecond), func() { n.splitAt(keyName(key)) })
	n.until(deafFor, func() {
		n.tuning.surges++
		n.until(time.Second, func() { n.tuning.surges-- })
	})
}

// stranger returns two neighbouring keys of one group, by the second, and a running machine with no replica
// of them. A reply from a machine's own replica could not be lost. It returns nil if there are none.
func (n *nemesis) stranger() (*machine, int) {
	for _, before := range n.Perm(n.scenario.keys - 1) {
		both := keys.Span{Start: keyName(before), End: keyName(before+1) + "+"}
		holds := func(r *replica.Replica) bool { return r.State().Span.Covers(both) }
		var held bool
		var stranger *machine
		for _, m := range shuffled(n.world, n.machines) {
			switch p := m.process; {
			case p == nil || p.leaving:
			case slices.ContainsFunc(p.hosted(), holds):
				held = true
			default:
				stranger = m
			}
		}
		if held && stranger != nil {
			return stranger, before + 1
		}
	}
	return nil, 0
}
