package recovery

import (
	"errors"
	"math"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/directory"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/raftlog"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/reconfig"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// This file is a survivor's side of a recovery: what it reports, and the new groups that it makes.

// maxReported bounds the replicas and prepare records in one report, and so the time that the event loop spends on it.
const maxReported = 8192

// bytesPerItem is the most that counts as one of those. A group's bounds alone may have 16 KiB.
const bytesPerItem = 128

// ErrChanged refuses an order that was made from an older survey.
var ErrChanged = errors.New("a replica has changed since it was surveyed")

// A Local is the read-only view of one of a survivor's replicas.
type Local interface {
	State() *group.State
	Log() *raftlog.Log
	Term() uint64
	// Established reports whether it leads, and has applied an entry of its own term.
	Established() bool
	Unapplied() []*replica.Entry
}

// DescribeNode adds what a node remembers of groups besides those that it has replicas of.
func (r *Report) DescribeNode(logs *raftlog.Writer, groups *directory.Directory, has func(plan.GroupID) bool) {
	for _, d := range groups.Within(everything, math.MaxInt32) {
		r.Epoch = max(r.Epoch, d.Epoch)
	}
	for id, header := range logs.Headers() {
		if !has(id) {
			dropped := header.Commit > 0 || header.Removed > 0
			r.Absent = append(r.Absent, Absent{Group: id, Term: header.Term, Dropped: dropped})
		}
	}
}

// Describe adds the node's next replica in key order. If the report is full, it sets Next and returns false instead.
func (r *Report) Describe(local Local) bool {
	state, log := local.State(), local.Log()
	if r.size >= maxReported {
		r.Next = state.Span.Start
		return false
	}
	described := Replica{
		Node: r.Node, Group: state.ID, Right: state.Right, Span: state.Span, Epoch: state.Plan.Epoch,
		Declined: state.Declined, Diverged: state.Diverged, Disputed: state.InDispute(r.Node), Leads: local.Established(),
		GapBelow: state.GapBelow(),
		Term:     local.Term(), Applied: state.Applied, Committed: log.At(max(log.Header().Commit, state.Applied.Index)),
		Plans: []plan.Plan{*state.Plan}, Revision: state.Closed, Closed: state.Closed, Losses: state.Losses,
		Ties: state.Ties(), InDoubt: state.Doubt.Keys, Withholds: true, LastWrite: state.LastWrite,
	}
	if state.Exhausted != nil {
		described.noteExhaustion(*state.Exhausted)
	}
	described.noteTaint(state.Taint)
	for v := range state.PrepareRecords() {
		described.PrepareRecords = append(described.PrepareRecords, PrepareRecord{
			Request: v.Request, Keys: v.Keys, Outcome: v.Outcome, Everywhere: v.Everywhere, Home: v.Home, Born: v.Age.Born,
		})
	}
	if state.Frozen() {
		described.FrozenIn = state.Plan.Epoch
	}
	for _, e := range local.Unapplied() {
		described.addEntry(e)
	}
	r.size += max(1+len(described.PrepareRecords), len(codec.Marshal(&described))/bytesPerItem)
	r.Replicas = append(r.Replicas, described)
	return true
}

// DescribeCommitted adds to the last replica that was described the outcomes of its locks that it knows only in memory.
// Reads have shown those transactions, even since the loss. The records hold no keys, as nothing has been applied.
//
// No such outcome comes too late for the survey that decides. One that rests on a lost node's answer is known by the end
// of the wait after the fence, and one that rests on survivors' records alone is what the new groups find too.
func (r *Report) DescribeCommitted(state *group.State, committed func(*group.PrepareRecord) (group.Outcome, bool)) {
	last := &r.Replicas[len(r.Replicas)-1]
	for lock := range state.PrepareRecords() {
		if outcome, known := committed(lock); known && lock.Status == group.Prepared {
			record := PrepareRecord{
				Request: lock.Request, Outcome: outcome, Everywhere: lock.Everywhere, Home: lock.Home, Born: lock.Age.Born,
			}
			last.PrepareRecords = append(last.PrepareRecords, record)
			r.size += max(1, len(codec.Marshal(&record))/bytesPerItem)
		}
	}
}

// addEntry notes what the next unapplied entry would do to the replica.
func (r *Replica) addEntry(e *replica.Entry) {
	if n := len(r.Terms); n > 0 && r.Terms[n-1].Term == e.Term {
		r.Terms = r.Terms[:n-1]
	}
	r.Terms = append(r.Terms, e.Position)
	r.noteUnconfirmed(e)
	switch command := e.Command.(type) {
	case *group.Replan:
		if e.Index <= r.Committed.Index {
			r.InForce = len(r.Plans)
		}
		r.Plans = append(r.Plans, *command.Plan)
	case *group.Freeze:
		r.FrozenIn = math.MaxUint64 // no neighbour is taken to have declined this one
	case *group.Merge:
		r.Merges = append(r.Merges, *command)
	case *group.Thaw:
		r.FrozenIn = 0
	case *group.Prepare:
		r.PrepareRecords = append(r.PrepareRecords, PrepareRecord{
			Request: command.ID(), Keys: e.Footprint.All, Outcome: group.Outcome{Status: group.Prepared, Revision: e.Stamp},
			Everywhere: command.Everywhere, Home: command.Home, Born: command.Age.Born, Index: e.Index,
		})
	}
	if !e.ResolvesIntact() {
		return
	}
	for resolve := range e.Resolves() {
		if resolve.Revision != 0 {
			outcome := group.Outcome{Status: group.Done, Revision: resolve.Revision, Verdicts: resolve.Verdicts}
			r.PrepareRecords = append(r.PrepareRecords, PrepareRecord{Request: resolve.Request, Outcome: outcome})
		}
	}
}

// Source returns the state that a Force starts from, or ErrChanged unless the node is as the survey found it.
// That is why, of two recoveries at once, only one takes effect.
func Source[R reconfig.Replica](
	self plan.NodeID, order Force, replicas *reconfig.Set[R], logs *raftlog.Writer,
) (*group.State, error) {
	var source *group.State
	switch r, first := replicas.Get(order.Source), order.Parts[0]; {
	case order.Source == 0 && logs.Header(first.Group).Term == order.Applied.Term &&
		len(replicas.Overlapping(first.Span))+len(replicas.RemnantsIn(first.Span)) == 0:
		source = group.New(first.Group, first.Span, plan.Quorum, self)
	case replicas.Remnant(order.Source) != nil:
		source = replicas.Remnant(order.Source)
	case replicas.Has(order.Source) && r.Sealed() && r.State().Applied == order.Applied &&
		r.Log().Last().Index == order.Applied.Index:
		source = r.State()
	default:
		return nil, ErrChanged
	}
	if order.Logged > 0 && (source.Exhausted == nil || len(source.Exhausted.Logged) < order.Logged) {
		return nil, ErrChanged
	}
	for _, part := range order.Parts {
		taken := part.Group != order.Source && replicas.Has(part.Group)
		if taken || !source.Span.Covers(part.Span) || logs.Header(part.Group).Term >= order.Start.Term {
			return nil, ErrChanged
		}
	}
	return source, nil
}

// Rebuilt is what a Force has made. The Installation keeps snapshots off the source's keys until the store has
// been flushed, and the new groups can be opened.
type Rebuilt struct {
	reconfig.Installation
	States []*group.State
}

// Rebuild gives the store the groups that a Force makes from its Source, which must not be used again. It sets their
// plans without the checks on a change of voters, which are what a lost majority can never pass. An error is the
// store's. witness is shown each change, as none is in a log. left is the remnants of the source's other keys.
func Rebuild(
	self plan.NodeID, order Force, source *group.State, left []*group.State, store *mvcc.Store,
	witness func(*group.State, group.Command),
) (*Rebuilt, error) {
	rebuilt, dropped := new(Rebuilt), keys.Set{source.Span}
	change := mvcc.Change{States: make(map[plan.GroupID][]byte)}
	for _, part := range order.Parts {
		state := source.Within(part.Span)
		for _, owed := range part.Outcomes {
			record := &group.PrepareRecord{
				Request: owed.Request, Keys: owed.Keys, Outcome: owed.Outcome, Everywhere: owed.Everywhere, Home: owed.Home,
			}
			if err := state.Concede(store, record); err != nil {
				return nil, err
			}
			witness(state, owed.Resolve(owed.Request, nil))
		}
		state.Hold(part.InDoubt)
		state.DoubtTaint()
		state.Cordons.Spoil()
		withhold(state, part.Fates)
		for i := 0; state.Span == keys.System && state.Exhausted != nil && i < len(state.Exhausted.Logged); i++ {
			if err := makeLesser(&state.Exhausted.Logged[i], store); err != nil {
				return nil, err
			}
		}
		state.Exhausted = nil
		state.Remember(part.Losses...)
		restart(state, order, part, self)
		rebuilt.States, change.States[state.ID] = append(rebuilt.States, state), codec.Marshal(state)
		dropped = dropped.Without(keys.Set{part.Span})
	}
	for _, r := range left {
		change.States[r.ID], dropped = codec.Marshal(r), dropped.Without(keys.Set{r.Span})
	}
	if _, kept := change.States[source.ID]; !kept && order.Source != 0 {
		change.Forget = []plan.GroupID{source.ID}
	}
	change.Clear = dropped
	if err := store.Save(change); err != nil {
		return nil, err
	}
	for _, state := range rebuilt.States {
		witness(state, nil)
	}
	rebuilt.Change = mvcc.Change{Clear: []keys.Span{source.Span}, Forget: change.Forget}
	rebuilt.Left = left
	return rebuilt, nil
}

// restart makes a state the first of a group in a new era. Its goal has the learners vote, and it takes
// no client's write until enough of them do.
func restart(state *group.State, order Force, part Part, self plan.NodeID) {
	old, replicas := state.Plan, part.Learners.With(self)
	goal := plan.Layout{Protocol: old.Goal.Protocol, Leader: self, Replicas: replicas, Voters: replicas}
	if goal.Protocol != plan.Quorum {
		goal.Readers = plan.Nodes{self}
	}
	state.Plan = &plan.Plan{
		Epoch: order.Epoch, Replicas: replicas, Voters: plan.Nodes{self}, Goal: goal, Switches: old.Switches,
		Provisional: part.Group != plan.SystemGroup,
		Generation:  uint64(order.Epoch), // well past any of the old era, so that no replica resumes from that
	}
	if state.Right != part.Right {
		state.Declined = 0
	}
	state.ID, state.Right, state.Applied = part.Group, part.Right, order.Start
	state.Closed, state.Closer = max(state.Closed, order.Closed), group.Closer{} // that is above all that it closed
	state.LastWrite = state.Closed                                               // so that no answer has a lower revision than a lost write had
	state.FrozenAt, state.SplitAt, state.Voided = group.Position{}, group.Position{}, 0
	state.Diverged, state.Secondhand, state.Comparison = false, false, group.Comparison{}
	state.ForfeitGap()
}
