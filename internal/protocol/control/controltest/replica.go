package controltest

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/cut"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model/modeltest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A Replica is Self's replica of a group, as plain values. It implements control.Replica and rebalance.Replica.
type Replica struct {
	ID        plan.GroupID
	Keys      keys.Span
	Current   *plan.Plan
	LedBy     plan.NodeID
	Entries   uint64
	ReadCount uint64

	Unmeasured bool // it reports no size

	// Line has the rest: the size (mib), the replicas that are behind and the MiB that each is owed, and so on.
	Line modeltest.Line
}

// NewReplica returns a replica of the group that a line names by number. Unless the line says otherwise, the group is
// under rowaa, on the first node of each site, and Self leads it.
func NewReplica(l modeltest.Line) *Replica {
	id, _ := strconv.Atoi(l.Name)
	r := &Replica{ID: plan.GroupID(id), Keys: keys.Users, Current: &plan.Plan{}, Entries: 1, Line: l}
	layout := plan.Layout{Protocol: plan.Rowaa, Leader: cmp.Or(ID(l.Text("leader")), Self), Replicas: IDs(l, "on")}
	if layout.Replicas == nil {
		layout.Replicas = plan.Nodes{Self, ID("l1"), ID("n1"), ID("r1"), ID("s1")}
	}
	layout.Voters, layout.Readers = layout.Replicas, layout.Replicas
	if l.Has("owner") {
		layout.Protocol, layout.Voters, layout.Readers = plan.Owner, IDs(l, "owner"), plan.Nodes{layout.Leader}
	}
	r.Reach(layout)
	if to := ID(l.Text("handing-to")); to != 0 { // the goal names another leader, which has yet to take over
		r.Current.Goal.Leader = to
	}
	return r
}

// Reach gives the group a goal, and takes it there at once.
func (r *Replica) Reach(goal plan.Layout) {
	r.Current = &plan.Plan{Epoch: r.Current.Epoch + 1, Replicas: goal.Replicas, Voters: goal.Voters, Goal: goal}
	for _, node := range goal.Readers {
		r.Current.Readers = append(r.Current.Readers, plan.Reader{Node: node})
	}
	r.LedBy = goal.Leader
}

// Group implements control.Replica.
func (r *Replica) Group() plan.GroupID { return r.ID }

// Span implements control.Replica.
func (r *Replica) Span() keys.Span { return r.Keys }

// Plan implements control.Replica.
func (r *Replica) Plan() *plan.Plan { return r.Current }

// Epoch implements control.Replica.
func (r *Replica) Epoch() plan.Epoch { return r.Current.Epoch }

// Leader implements control.Replica.
func (r *Replica) Leader() plan.NodeID { return r.LedBy }

// Applied implements control.Replica.
func (r *Replica) Applied() uint64 { return r.Entries }

// Reads implements rebalance.Replica.
func (r *Replica) Reads() uint64 { return r.ReadCount }

// Dormant implements rebalance.Replica.
func (r *Replica) Dormant() bool { return false }

// Unwritten implements control.Replica.
func (r *Replica) Unwritten() time.Duration { return r.Line.Duration("unwritten") }

// Usage implements control.Replica.
func (r *Replica) Usage() wire.Usage {
	if r.Unmeasured {
		return wire.Usage{}
	}
	bytes := int64(Load(r.Line).Bytes)
	return wire.Usage{LiveBytes: bytes, TotalBytes: bytes}
}

// Measured implements control.Replica.
func (r *Replica) Measured() bool { return !r.Unmeasured }

// Large implements control.Replica.
func (r *Replica) Large() bool { return r.Usage().Weight() > 2*knobs.DefaultRangeBytes }

// Middle implements control.Replica.
func (r *Replica) Middle() string { return keys.User(r.Line.Text("middle")) }

// Growth implements control.Replica.
func (r *Replica) Growth() cut.Growth { return cut.Growth{} }

// LoadRate implements rebalance.Replica.
func (r *Replica) LoadRate() float64 { return r.Line.Number("loading") }

// Steerable implements control.Replica.
func (r *Replica) Steerable() bool { return r.LedBy == Self }

// Switching implements control.Replica.
func (r *Replica) Switching() bool { return !r.Current.Reached(r.LedBy) }

// Lag implements control.Replica.
func (r *Replica) Lag(node plan.NodeID) (time.Duration, bool) {
	if IDs(r.Line, "behind").Has(node) {
		return r.Line.Duration("lag"), false
	}
	return 0, r.Current.Replicas.Has(node)
}

// Owed implements control.Replica. A node that is "queued" is owed entries, but still counts as caught up.
func (r *Replica) Owed(node plan.NodeID) int64 {
	if IDs(r.Line, "behind").Has(node) || IDs(r.Line, "queued").Has(node) {
		return int64(r.Line.Number("owed")) << 20
	}
	return 0
}

// Layout spells a layout.
func Layout(l plan.Layout) string {
	text := fmt.Sprintf("%v leader=%s voters=%s", l.Protocol, Names(l.Leader), Names(l.Voters...))
	if len(l.Readers) > 0 {
		text += " readers=" + Names(l.Readers...)
	}
	if learners := slices.DeleteFunc(slices.Clone(l.Replicas), l.Voters.Has); len(learners) > 0 {
		text += " learners=" + Names(learners...)
	}
	return text
}

// Policy reads the arguments prefix, survive, protocols, sites, copies and pin-leader.
func Policy(l modeltest.Line) policy.Policy {
	p := policy.Policy{Prefix: l.Text("prefix"), Protocols: l.Protocols(), PinLeader: plan.Site(l.Text("pin-leader"))}
	p.Survive, _ = policy.ParseSurvive(l.Text("survive"))
	p.Copies = uint32(l.Number("copies"))
	for _, site := range l.List("sites") {
		p.Sites = append(p.Sites, plan.Site(site))
	}
	return p
}

// A Log collects the lines that a command prints, each with the time since the command began. It leaves out a line
// that it has had already.
type Log struct {
	Elapsed time.Duration
	text    strings.Builder
	seen    []string
}

// Printf adds a line.
func (l *Log) Printf(format string, args ...any) {
	if line := fmt.Sprintf(format, args...); !slices.Contains(l.seen, line) {
		l.seen = append(l.seen, line)
		fmt.Fprintf(&l.text, "%4.1fs %s\n", l.Elapsed.Seconds(), line)
	}
}

func (l *Log) String() string { return l.text.String() }

// HasData implements control.Replica.
func (r *Replica) HasData(plan.NodeID) bool { return true }

// BetterLean implements control.Replica.
func (r *Replica) BetterLean(plan.NodeID) bool { return false }
