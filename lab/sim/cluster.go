package sim

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	clusterversion "github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
)

// A cluster is the machines, and what lies between and around them.
type cluster struct {
	*world
	holders   *holders
	scenario  *scenario
	machines  []*machine
	byID      map[plan.NodeID]*machine // retired IDs too
	members   *membership.View         // the newest; it stands in for the system group's records
	origin    membership.Origin        // of the newest store, which new nodes join
	network   *network
	witness   *witness
	loss      *loss // nil unless the run has a disaster
	onClose   []func()
	tripwire  tripwire
	checks    checks
	tuning    tuning
	threading threading

	promisedBelow func(kv.Revision) kv.Revision // clients.newestPromised; nil if there are none
	skew          skew
	blindReads    []blindRead
	pledging      pledging

	compacted kv.Revision // the highest that any client has asked for

	// rejoinOld gives a new ID to a machine that has stopped on finding its disk old. In a script it does so at once.
	rejoinOld func(*machine)
}

// A machine outlives the processes that run on it, and the IDs that they have.
type machine struct {
	index, site int
	disk        disk
	process     *process // nil while it is down
	boots       int
	token       token // in its memory

	rate       float64       // of its monotonic clock
	wallError  time.Duration // of its wall clock
	oscillator oscillator    // drives both
	slowness   time.Duration // the most that is added to each use of its disk
	capped     time.Duration // about what each use takes besides
	perKiB     time.Duration // what a sync of its log takes besides, for its size
	stuckTill  time.Duration // its disk does nothing before this
	busyTill   time.Duration // its loop is saturated until then
	slowdown   float64       // multiplies what its work costs

	evidence map[string]*strings.Builder // the contents of replicas that were found to differ, by file name
}

// A disk is all that a machine keeps across a crash.
type disk struct {
	fs      *vfs.MemFS
	id      plan.NodeID
	origin  membership.Origin
	members *membership.View
	old     bool // it is a copy that has been put back
	lost    bool // to a disaster: nothing boots from it, and a recovery fences it
	unseen  bool // likewise, but other nodes may be unable to tell

	setAside bool // its node has found it old, and is asking for a new ID

	// otherSyncs is added to the count of syncs that peers see, as if the copy had had a life of its own meanwhile.
	otherSyncs uint64
}

func (d disk) clone() disk {
	d.fs = d.fs.CrashClone(vfs.CrashCloneCfg{})
	return d
}

func newCluster(w *world, s *scenario) *cluster {
	c := &cluster{world: w, scenario: s, byID: make(map[plan.NodeID]*machine), members: new(membership.View)}
	c.rejoinOld, c.origin.Cluster = c.rejoin, 1
	c.members.Version = clusterversion.At(clusterversion.Latest)
	c.tuning.restore()
	for site, nodes := range s.sites {
		for range nodes {
			m := &machine{index: len(c.machines), site: site, rate: 1, slowdown: 1}
			if s.drift {
				m.rate, m.wallError = pick(w, 0.976, 1, 1.024), w.between(-time.Second, time.Second)
			}
			c.machines = append(c.machines, m)
			c.enrol(m)
		}
	}
	for _, m := range c.machines {
		m.disk.members = c.members
	}
	c.network, c.witness = newNetwork(w, s, c.machines), newWitness(w, s)
	c.checks.forged = make(map[entryID]bool)
	return c
}

// nextMembership makes a newer membership view, for the caller to change before any node sees it.
func (c *cluster) nextMembership() *membership.View {
	c.members = new(*c.members)
	c.members.Revision, c.members.Members = c.members.Revision+1, slices.Clone(c.members.Members)
	return c.members
}

// enrol gives a machine an empty disk and a new ID, and retires the one that it had.
func (c *cluster) enrol(m *machine) {
	next := c.nextMembership()
	if m.disk.id != 0 {
		next.Members[m.disk.id-1].Standing = membership.Removed
	}
	id := plan.NodeID(len(next.Members) + 1)
	next.Members = append(next.Members, membership.Member{
		ID: id, Name: fmt.Sprint("machine-", m.index), Site: c.scenario.siteName(m.site), Slot: clock.Slot(id),
	})
	c.byID[id] = m
	m.disk = disk{fs: vfs.NewCrashableMem(), id: id, origin: c.origin, members: next}
}

func (c *cluster) rejoin(m *machine) {
	c.enrol(m)
	c.boot(m, false)
}

// retired reports whether an ID belongs to a disk that has been lost.
func (c *cluster) retired(id plan.NodeID) bool {
	return c.byID[id].disk.id != id || c.byID[id].disk.old || c.byID[id].disk.lost
}

// replicas yields every replica on every running node.
func (c *cluster) replicas() iter.Seq2[*process, *replica.Replica] {
	return func(yield func(*process, *replica.Replica) bool) {
		for _, m := range c.machines {
			if p := m.process; p != nil && !m.disk.old && !m.disk.lost {
				for _, r := range p.host.Replicas() {
					if !yield(p, r) {
						return
					}
				}
			}
		}
	}
}

func (c *cluster) close() {
	for _, stop := range c.onClose {
		stop()
	}
	if c.trace != nil {
		for p, r := range c.replicas() {
			c.tracef("n%d ends with %s", p.id, describeReplica(r))
		}
	}
	for _, m := range c.machines {
		if m.process != nil {
			m.process.release()
		}
	}
}

// A tripwire sets off a fault when any node does a certain thing.
type tripwire struct {
	cue  func(happening any) bool // of a message sent, a command applied or a batch written
	trip func(*machine)
}

func (t *tripwire) touch(m *machine, happening any) {
	if t.cue != nil && t.cue(happening) {
		t.cue = nil
		t.trip(m)
	}
}
