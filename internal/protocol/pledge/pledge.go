// Package pledge lets a reader's promise to wait stand in for its acknowledgement, so that a write waits for one trip to
// its farthest reader and not for a round trip.
//
// A node that has a bound on its clock's error, from its operator or its kernel, pledges its cluster time V in every packet:
//
//	a read that reaches me t after I sent this waits until V + min(t, Horizon), and my reach, is closed in its group.
//
// A replica has every entry up to its closed revision. So whoever knows that t has passed may treat the reader as having
// the entries that are stamped up to there. The sender keeps its promises with a Line, and the receiver works out t.
// A pledge is for the lease sessions of the boot that made it. A later boot has others, and so inherits no promise.
//
// The receiver takes the lesser of two bounds on t, and is right if either holds:
//
//	bound                                                      holds if
//	the difference of the wall clocks, less their error        they differ by no more than that error
//	95% of half the least round trip and the time since        the packet took that half, and one of the sender's clocks
//	                                                           has kept 95% of the pace of the receiver's monotonic one
//
// Nothing rests on V: a wrong one delays reads, or leaves writes to wait for acknowledgements. Nor does anything rest on
// a node's Standing, which only makes it likelier that the first bound holds. spec/pledge.pml checks the rule.
package pledge

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// Horizon is how far a pledge runs on. It bounds what a node that has fallen silent, or back, is still held to.
	Horizon = 250 * time.Millisecond
	// pacePercent is the least that one monotonic clock advances while another advances by 100, as for leases.
	pacePercent = 95
)

// A View is what a replica may ask about pledges. Asking changes nothing.
type View interface {
	// Line returns the most that this node has pledged for this iteration's instant, or zero if it never has.
	Line() kv.Revision
	// Covers returns the highest stamp that a reader's pledges cover at this instant, without its reach, or else zero.
	Covers(plan.Reader) kv.Revision
	// Trail returns how far that is behind the cluster time for a peer's readers, if its pledges count.
	Trail(plan.NodeID) (time.Duration, bool)
	// Active reports whether this node makes pledges, and counts those of others.
	Active() bool
}

// Config is what a Table is made from.
type Config struct {
	// ClockError is the most by which this node's wall clock may differ from another's. With zero there are no pledges,
	// unless Auto is set.
	ClockError time.Duration
	// Auto takes that bound from the estimates that are given to SetEstimate.
	Auto bool
	// Kernel, unless it is zero, is the same for the nodes that read the very same wall clock, and for no others.
	Kernel uint64
	// Unsynchronised is what the kernel says of that clock at first.
	Unsynchronised bool
}

// A Table has the pledges that one boot of a node has made and heard. The zero value has none, and is a View.
type Table struct {
	config Config
	clock  *clock.Clock
	time   Timekeeper

	// clockError is this iteration's bound on the clocks. With Auto, estimated says whether the kernel bears it out.
	clockError time.Duration
	estimated  Standing
	estimates  estimates

	line Line
	// This iteration's pledge, and the wall clock when it was made. Both are zero unless the node is Active.
	revision, wall kv.Revision

	peers map[plan.NodeID]*peer

	standing       Standing
	unsynchronised bool
	oneClock       bool // every peer reads the very same wall clock as this node
	disagreeing    int  // peers
	reviewedAt     clock.Instant
	doubtedAt      clock.Instant // when its clock last disagreed with its peers'
}

type peer struct {
	kernel   uint64
	standing Standing
	since    clock.Instant // it has been measured without a break since then
	trusted  bool          // that is long enough, and its wall clock is close enough to this node's
	oneWay   time.Duration // half the least round trip
	held     held
}

// held is a pledge that has been heard.
type held struct {
	boot      wire.Boot
	syncCount uint64 // its boot's sessions are above boot.Start, and so far no higher than this
	revision  kv.Revision
	wall      kv.Revision // the sender's wall clock when it was made
	wallError kv.Revision // the sender's bound
	heardAt   clock.Instant
}

// New returns the table of a node that has just booted.
func New(config Config, c *clock.Clock, time Timekeeper) *Table {
	t := &Table{config: config, clock: c, time: time, unsynchronised: config.Unsynchronised, peers: make(map[plan.NodeID]*peer)}
	t.clockError = config.ClockError
	if config.ClockError > 0 || config.Auto {
		t.standing = Unchecked
	}
	return t
}

// Advance makes this iteration's pledge. Reads off the loop must be given the new Promised before any packet carries it.
func (t *Table) Advance() {
	t.revision, t.wall = 0, 0
	if t.config.Auto {
		t.estimated, t.clockError = t.estimates.bound(t.clock.Latest())
		if t.kernelStanding() != On { // a node that has been paused must not wait for its next review
			return
		}
	}
	if t.standing == On && !t.clock.Adrift() && !t.outvoted() {
		t.revision, t.wall = t.clock.Earliest(), t.clock.Wall()
		t.line.add(t.revision, t.clock.Latest())
	}
}

// Active implements View.
func (t *Table) Active() bool { return t.revision != 0 }

// Sign puts this iteration's pledge, if there is one, in a packet that has its Reading.
func (t *Table) Sign(packet *wire.Packet) {
	if t.Active() {
		packet.Pledge = wire.Pledge{
			Revision: t.revision - packet.Reading, Wall: t.wall - packet.Reading, Error: clock.Revisions(t.clockError) + 1,
		}
	}
}

// Promised returns all that this node has pledged so far.
func (t *Table) Promised() Line { return t.line }

// Line implements View.
func (t *Table) Line() kv.Revision {
	if t.line == (Line{}) {
		return 0
	}
	return t.line.At(t.clock.Latest())
}

// Hear takes in the pledge of a packet that has been admitted. A packet with none withdraws those before it.
func (t *Table) Hear(from plan.NodeID, packet *wire.Packet) {
	p, pledge := t.peers[from], &packet.Pledge
	if p == nil || t.standing == Off {
		return
	}
	if pledge.Error == 0 {
		p.held = held{}
		return
	}
	next := held{
		boot: packet.Boot, syncCount: packet.SyncCount, revision: packet.Reading + pledge.Revision, heardAt: t.clock.Now(),
		wall: packet.Reading + pledge.Wall, wallError: pledge.Error,
	}
	// A packet that has queued covers less than a quicker one before it. Of two that are about as good, the later lasts longer.
	if next.boot != p.held.boot || t.covers(p, &next)+clock.Revisions(clock.Jitter) >= t.covers(p, &p.held) {
		p.held = next
	}
}

// covers returns what a peer's line has surely reached by this iteration's instant, going by one pledge.
func (t *Table) covers(p *peer, h *held) kv.Revision {
	since := t.clock.Since(h.heardAt)
	if h.revision == 0 || since > Horizon {
		return 0
	}
	// This is the latest that this node's wall clock can have read when the pledge was made.
	sentBy := h.wall + max(h.wallError, clock.Revisions(t.clockError))
	byWalls := clock.Duration(t.clock.Wall()-sentBy) - clock.Jitter
	byRoute := (p.oneWay + since) * pacePercent / 100
	passed := max(min(byWalls, byRoute), 0)
	return h.revision + clock.Revisions(min(passed, Horizon))
}

// counted returns a peer whose pledges count, or nil.
func (t *Table) counted(id plan.NodeID) *peer {
	if p := t.peers[id]; p != nil && p.trusted && t.Active() {
		return p
	}
	return nil
}

// Covers implements View.
func (t *Table) Covers(reader plan.Reader) kv.Revision {
	p, session := t.counted(reader.Node), uint64(reader.Session)
	if p == nil || session <= p.held.boot.Start || session > p.held.syncCount {
		return 0
	}
	return t.covers(p, &p.held)
}

// Trail implements View.
func (t *Table) Trail(id plan.NodeID) (time.Duration, bool) {
	if p := t.counted(id); p != nil {
		if covered := t.covers(p, &p.held); covered != 0 {
			return t.clock.Age(covered), true
		}
	}
	return 0, false
}
