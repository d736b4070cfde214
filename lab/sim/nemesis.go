package sim

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/wal"
)

// A nemesis decides which faults strike where, and when. It aims them at groups that are changing.
type nemesis struct {
	*operator
	clients *clients
	faults  []fault // those of this run
	active  int     // faults that have yet to end
	backup  *backup
}

// A backup is a copy of a disk. Putting it back is within the promises only once the other nodes
// have heard from a later state of that disk.
type backup struct {
	machine   *machine
	disk      disk
	witnessed bool
}

func newNemesis(o *operator, c *clients) *nemesis {
	return &nemesis{operator: o, clients: c, faults: shuffled(o.world, troubles)[:2+o.IntN(8)]}
}

// until calls end after a time, for which a fault counts as active.
func (n *nemesis) until(lasts time.Duration, end func()) {
	n.active++
	n.after(lasts, func() {
		n.active--
		end()
	})
}

func (n *nemesis) over() error {
	if n.active > 0 {
		return fmt.Errorf("%d faults have not ended", n.active)
	}
	return nil
}

// play returns once the last fault has ended.
func (n *nemesis) play() {
	if n.scenario.disaster {
		n.disaster()
		return
	}
	for range n.scenario.rounds {
		switch {
		case n.scenario.round != nil:
			n.scenario.round(n)
		case n.scenario.cutLinks:
			n.cutLinks()
		case n.scenario.timed:
			n.failOnce()
		default:
			n.rest()
			n.storm()
		}
		n.await(3*time.Minute, n.over) // the longest flapping takes two
	}
}

// rest sometimes gives the cluster a calm second, in which a backup is witnessed.
func (n *nemesis) rest() {
	if !n.scenario.sturdy || n.chance(0.3) {
		return
	}
	n.await(recoverWithin, n.allServe)
	n.forgiveUnseen()
	if m := pick(n.world, n.machines...); n.backup == nil {
		n.backup = &backup{machine: m, disk: m.disk.clone()}
	}
	n.sleep(time.Second)
	if b := n.backup; b.witnessed || b.machine.disk.id == b.disk.id {
		b.witnessed = true
	} else {
		n.backup = nil // its node was found to be on an old disk meanwhile, and stopped before anybody heard more of it
	}
}

// storm is a few seconds of changes to groups, and of faults that overlap with them and each other.
func (n *nemesis) storm() {
	rate := pick(n.world, 0.3, 0.6, 0.9)
	gap := pick(n.world, 100*time.Millisecond, 300*time.Millisecond, time.Second, 2*time.Second)
	for end := n.now + n.between(3*time.Second, 8*time.Second); n.now < end && n.failure == nil; {
		key := n.reshape()
		n.chooseBackground(0.3)
		if n.active < 3 && n.chance(rate) {
			strike := pick(n.world, n.faults...)
			lasts := n.between(0, pick[time.Duration](n.world, 1, 3, 3, 6)*time.Second)
			if n.chance(0.01) {
				lasts = 40 * time.Second // long enough for the controller to give up on a node
			}
			n.ambush(key, func(m *machine) { strike(n, n.spread(m), lasts) })
		}
		n.sleep(n.between(0, gap))
	}
	n.tripwire.cue = nil
	n.chooseBackground(0)
}

// chooseBackground has every leader feed about this share of its replicas in the background, which should affect
// only speed. It acts in the seeds that assume thin links, and has dice of its own so as to change no others.
func (n *nemesis) chooseBackground(share float64) {
	if n.tuning.knobs.AssumeThin == 0 {
		return
	}
	for p, r := range n.replicas() {
		foreground := func(plan.NodeID) bool { return !n.tuning.dice.chance(share) }
		background := slices.DeleteFunc(slices.Clone(r.State().Plan.Replicas), foreground)
		p.feedInBackground(r, background)
	}
}

// failOnce fails one node or site in the middle of a change, in a cluster that is otherwise well.
func (n *nemesis) failOnce() {
	if n.await(recoverWithin, n.inPlace) && n.chance(0.5) {
		n.insist()
		n.await(recoverWithin, n.inPlace)
	}
	n.sleep(time.Second)
	n.ambush(n.reshape(), func(m *machine) {
		victims, lasts := []*machine{m}, n.between(time.Second, 4*time.Second)
		if len(n.scenario.sites) > 1 && n.chance(0.5) {
			victims = n.siteOf(m)
		}
		n.clients.excuse(victims, lasts)
		pick(n.world, failures...)(n, victims, lasts)
	})
	n.sleep(1500 * time.Millisecond)
	n.tripwire.cue = nil
}

// ambush strikes soon: at a node with a role in the group of key, or at the first to give a cue.
func (n *nemesis) ambush(key string, strike func(*machine)) {
	if n.chance(0.5) {
		n.tripwire = tripwire{cue: pick(n.world, cues...), trip: func(m *machine) {
			delay := n.between(0, pick(n.world, 0, 2*time.Millisecond, 100*time.Millisecond))
			n.until(delay, func() { strike(m) })
		}}
		return
	}
	n.until(n.between(0, 600*time.Millisecond), func() {
		suspects := slices.Clone(n.machines)
		if leader, goal := n.leaderOf(key); leader != nil {
			suspects = []*machine{leader, leader, n.byID[goal.Leader], pick(n.world, n.machines...)}
			if len(goal.Readers) > 0 {
				suspects = append(suspects, n.byID[pick(n.world, goal.Readers...)])
			}
		}
		strike(pick(n.world, suspects...))
	})
}

// spread returns the victims of a fault that starts at m: itself, its site, or two sites.
func (n *nemesis) spread(m *machine) []*machine {
	if len(n.scenario.sites) == 1 || n.chance(0.55) {
		return []*machine{m}
	}
	if other := pick(n.world, n.machines...); other.site != m.site && n.chance(0.4) {
		return append(n.siteOf(m), n.siteOf(other)...)
	}
	return n.siteOf(m)
}

func (n *nemesis) siteOf(m *machine) []*machine {
	return slices.DeleteFunc(slices.Clone(n.machines), func(other *machine) bool { return other.site != m.site })
}

// cues are the moments at which a fault is most likely to find a gap.
var cues = []func(any) bool{
	is[*group.Replan], is[*group.Replan], is[*group.Split], is[*group.Freeze], is[*group.Merge],
	is[*group.Prepare], resolves, is[*wire.Handover], is[*wire.Release], is[*wire.Offer],
	is[*wire.Chunk], is[*wire.Receipt],
	func(happening any) bool {
		m, ok := happening.(*wire.Raft)
		return ok && raftpb.MessageType(m.Type) == raftpb.MsgVote
	},
	func(happening any) bool {
		m, ok := happening.(*wire.Raft)
		return ok && len(m.Entries) > 0 && m.Entries[0].GetType() == raftpb.EntryConfChangeV2
	},
	func(happening any) bool {
		batch, ok := happening.(wal.Batch)
		return ok && (batch.Rotate || batch.Retire)
	},
}

func is[T any](happening any) bool {
	_, ok := happening.(T)
	return ok
}
