package sim

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// forgery is what a forged checksum differs by, so that it can be told from a real mismatch.
const forgery = 0x5a5a5a5a5a5a5a5a

// checks is how a cluster's replicas compare checksums. Only RunBadMemory damages a replica, so any other mismatch is a bug:
// in the replicas if the witness has missed it, or else in the checksums.
//
// Some seeds forge the checksums of one machine. Its replicas then count as diverged, and are rebuilt amid all the
// other faults, and since their data is sound, every answer must still be right.
type checks struct {
	interval time.Duration // zero for none until the end, as their entries would hide faults of idle groups
	framed   *machine      // nil if no checksums are forged
	unsound  *machine      // nil unless its rows are damaged
	forging  bool          // only while the faults last, since a cluster cannot settle meanwhile
	forged   map[entryID]bool
	damaged  bool // a script or a fault has damaged a replica, so that mismatches are to be expected
}

// draw uses dice of its own, so that it changes no seed's scenario.
func (k *checks) draw(seed uint64, c *cluster) {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 2))}
	k.interval = pick(w, 0, 0, time.Second, 3*time.Second)
	if k.interval > 0 && c.scenario.sturdy && !c.scenario.timed && !c.scenario.unaided && !c.scenario.damaging && w.chance(0.5) {
		k.framed = pick(w, c.machines...)
	}
}

// forge makes the framed machine's checksum seem to differ in every third check. Where that machine leads,
// its own crosses no link, so all the others are altered instead.
func (k *checks) forge(from, to *machine, packet *wire.Packet) {
	for _, message := range packet.Messages {
		m, ok := message.(*wire.Checksum)
		if !ok {
			continue
		}
		id := entryID{m.Group, m.Entry.Index}
		if _, decided := k.forged[id]; !decided {
			k.forged[id] = k.forging && k.framed != nil && len(k.forged)%3 == 0
		}
		if k.forged[id] && (from == k.framed || to == k.framed) {
			m.Sum ^= forgery
		}
	}
}

// judgeSums fails the run on a mismatch that was not forged.
func (c *cluster) judgeSums(state *group.State, compare *group.Compare) {
	first := compare.Sums[0]
	for _, sum := range compare.Sums {
		difference := sum.Value ^ first.Value
		if difference != 0 && difference != forgery && !c.checks.damaged {
			c.fail(Diverged, "nodes %d and %d, on the checksum of group %d before entry %d",
				first.Node, sum.Node, state.ID, state.Applied.Index)
		}
	}
	c.counts["comparison of checksums applied"]++
	if len(compare.Judge().Disputed) > 0 {
		c.counts["dispute"]++
	}
	if state.Diverged {
		c.counts["replica diverged"]++
	}
}

// keepEvidence implements host.EvidenceKeeper.
func (m *machine) keepEvidence(name string, write func(io.Writer) error) (string, error) {
	file := new(strings.Builder)
	if m.evidence == nil {
		m.evidence = make(map[string]*strings.Builder)
	}
	m.evidence[name] = file
	return name, write(file)
}

// endChecks stops the periodic checks, so that the groups can fall silent.
func (c *cluster) endChecks() {
	c.checks.interval, c.checks.framed = 0, nil
	for _, m := range c.machines {
		if p := m.process; p != nil {
			p.input(func() { p.host.SetCheckInterval(0) })
		}
	}
}

// checkEveryGroup does what `shapeshift check` does, until all the replicas of every group have agreed.
func (c *cluster) checkEveryGroup(limit time.Duration, trusted plan.NodeID) bool {
	var since kv.Revision
	for p := range c.replicas() {
		since = max(since, p.reading())
	}
	return c.await(limit, func() (obstacle error) {
		leaders := c.leaders()
		for p, r := range c.replicas() {
			state, found := r.State(), r.State().Comparison
			agreed := found.At >= since && slices.Equal(found.Compared, state.Plan.Replicas) && !found.Troubled()
			if leaders[state.Span.Start] == r && !agreed {
				obstacle = fmt.Errorf("the last check found %+v: %s", found, describeReplica(r))
				order := wire.CheckOrder{Since: max(since, found.At+1), Trusted: trusted}
				p.compareReplicas(state.Span.Start, order)
			}
		}
		return cmp.Or(obstacle, c.inPlace())
	})
}

// settleDisputes does as an operator would in the groups that forged checksums have left waiting. No replica's data is
// really damaged, so it trusts the leader's.
func (c *cluster) settleDisputes() {
	if c.counts["dispute"] == 0 {
		return
	}
	leaders := c.leaders()
	for p, r := range c.replicas() {
		if state := r.State(); len(state.Comparison.Disputed) > 0 && leaders[state.Span.Start] == r {
			order := wire.CheckOrder{Since: state.Comparison.At + 1, Trusted: p.id}
			p.compareReplicas(state.Span.Start, order)
		}
	}
}

// watchForDisputes settles them from now on. A check that was forged may yet end in one, seconds after the last fault.
func (c *cluster) watchForDisputes() {
	c.settleDisputes()
	c.after(100*time.Millisecond, c.watchForDisputes)
}
