package host

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/reconfig"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/rollback"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// This file is a survivor's part in an operator's recovery. Package recovery has the reasons for each step.

// maxReported bounds the replicas and prepare records in one report, and so the iteration that makes it.
const maxReported = 8192

var errReplicaChanged = errors.New("a replica has changed since it was surveyed")

// Assist takes one step of a recovery, and calls done once that is durable. The exception is a fence,
// which goes to Env.Adopt: the caller must wait until that membership has been saved.
func (h *Host) Assist(request *recovery.Request, done func(*recovery.Report, error)) {
	finish := func(err error) { done(nil, err) }
	switch {
	case request.Fence != nil:
		if merged := membership.Merge(h.node.Peers.Membership(), request.Fence); h.setMembership(merged) {
			h.env.Adopt(merged)
		}
		finish(nil)
	case len(request.Seal)+len(request.Exhaust)+len(request.Force) == 0:
		done(h.reportForRecovery(request.From), nil)
	case !h.heartbeater.begun():
		finish(errors.New("the node has not finished its rollback check"))
	case len(request.Seal) > 0:
		for _, seal := range request.Seal {
			h.seal(seal)
		}
		h.node.Logs.AfterSync(func() { finish(nil) })
	case len(request.Exhaust) > 0:
		// The store must never hold the effects of an entry that the log could still lose.
		h.node.Logs.AfterSync(func() { finish(h.exhaust(request.Exhaust)) })
	default:
		h.force(request.Force, finish)
	}
}

func (h *Host) reportForRecovery(from string) *recovery.Report {
	n := &h.node
	report := &recovery.Report{
		Node: n.Self, Ready: h.heartbeater.begun(), Membership: n.Peers.Membership(), Reading: max(n.Clock.Reading(), n.Clock.Newest()),
	}
	if from == "" {
		for _, d := range h.Directory(keys.Span{Start: keys.System.Start, End: keys.Users.End}) {
			report.Epoch = max(report.Epoch, d.Epoch)
		}
		for id, header := range n.Logs.Headers() {
			if h.replicas.Get(id) == nil {
				dropped := header.Commit > 0 || header.Removed > 0
				report.Absent = append(report.Absent, recovery.Absent{Group: id, Term: header.Term, Dropped: dropped})
			}
		}
		report.Arriving = append(h.receiver.Spans(), h.replicas.Installing()...)
	}
	size := 0
	for _, rep := range h.replicas.From(from) {
		if size >= maxReported {
			report.Next = rep.state().Span.Start
			break
		}
		described := rep.describe()
		report.Replicas, size = append(report.Replicas, described), size+1+len(described.PrepareRecords)
	}
	return report
}

func (rep *localReplica) describe() recovery.Replica {
	r, state := rep.replica, rep.state()
	described := recovery.Replica{
		Node: rep.host.node.Self, Group: state.ID, Right: state.Right, Span: state.Span, Epoch: state.Plan.Epoch,
		Declined: state.Declined, Diverged: state.Diverged, Leads: r.FirstToKnow(),
		Term: r.Term(), Applied: state.Applied, Committed: r.Log().At(max(r.Log().Header().Commit, state.Applied.Index)),
		Plans: []plan.Plan{*state.Plan}, Revision: cmp.Or(rep.exhaustedAt, state.Closed), Closed: state.Closed,
	}
	for v := range state.PrepareRecords() {
		described.PrepareRecords = append(described.PrepareRecords, recovery.PrepareRecord{
			Request: v.Request, Keys: v.Keys, Outcome: v.Outcome, Everywhere: v.Everywhere, Born: v.Age.Born,
		})
	}
	if state.Frozen() {
		described.FrozenIn = state.Plan.Epoch
	}
	describeTail(&described, r.Unapplied())
	return described
}

func describeTail(described *recovery.Replica, entries []*replica.Entry) {
	for _, e := range entries {
		if n := len(described.Terms); n > 0 && described.Terms[n-1].Term == e.Term {
			described.Terms = described.Terms[:n-1]
		}
		described.Terms = append(described.Terms, e.Position)
		switch command := e.Command.(type) {
		case *group.Replan:
			if e.Index <= described.Committed.Index {
				described.InForce = len(described.Plans)
			}
			described.Plans = append(described.Plans, *command.Plan)
		case *group.Freeze:
			described.FrozenIn = math.MaxUint64 // no neighbour is taken to have declined this one
		case *group.Thaw:
			described.FrozenIn = 0
		case *group.Prepare:
			outcome := group.Outcome{Status: group.Prepared, Revision: e.Stamp}
			described.PrepareRecords = append(described.PrepareRecords, recovery.PrepareRecord{
				Request: command.ID(), Keys: e.Footprint.All, Outcome: outcome,
				Everywhere: command.Everywhere, Born: command.Age.Born,
			})
		case *group.Resolve:
			if command.Revision != 0 {
				outcome := group.Outcome{Status: group.Done, Revision: command.Revision, Verdicts: command.Verdicts}
				described.PrepareRecords = append(described.PrepareRecords, recovery.PrepareRecord{Request: command.Request, Outcome: outcome})
			}
		}
	}
}

func (h *Host) seal(seal recovery.Seal) {
	if rep := h.replicas.Get(seal.Group); rep != nil {
		rep.replica.Seal(seal.Term)
		rep.drain()
		rep.noteSeal()
		rep.Schedule()
	} else if header := h.node.Logs.Header(seal.Group); header.Term < seal.Term {
		header.Term, header.Vote = seal.Term, 0
		h.node.Logs.SetHeader(seal.Group, header)
	}
}

// noteSeal takes a replica out of service once it is sealed. Its calls are sent elsewhere, and it gets no more.
func (rep *localReplica) noteSeal() {
	if rep.sealed || !rep.replica.Sealed() {
		return
	}
	old := rep.handler
	rep.sealed, rep.handler = true, serve.NewHandler(&rep.host.node, rep.replica, rep)
	old.Close()
}

func (h *Host) exhaust(orders []recovery.Exhaust) error {
	for _, order := range orders {
		rep := h.replicas.Get(order.Group)
		if rep == nil || !rep.sealed || rep.replica.Log().Last() != order.Last {
			return errReplicaChanged
		}
		rep.exhaustedAt = cmp.Or(rep.exhaustedAt, rep.state().Closed)
		if err := rep.applyAll(order.Committed); err != nil {
			h.fail(fmt.Errorf("group %d: %w", order.Group, err))
			return err
		}
	}
	return nil
}

// force replaces replicas with new groups in the way that a snapshot would: the store is made durable
// first, and only then do the logs start again from the new states.
func (h *Host) force(orders []recovery.Force, done func(error)) {
	var made []*reconfig.Installation
	var states []*group.State
	var refusal error
	for _, order := range orders {
		installed, parts, err := h.rebuild(order)
		if err != nil {
			refusal = err
			break
		}
		made, states = append(made, installed), append(states, parts...)
		h.replicas.Begin(installed)
	}
	var err error
	h.background(func() { err = h.store.Flush() }, func() {
		for _, installed := range made {
			h.replicas.Finish(installed)
			for _, id := range installed.Change.Forget {
				h.node.Logs.Close(id, 0)
			}
		}
		for i := 0; i < len(states) && err == nil; i++ {
			h.early.Take(states[i].ID)
			h.node.Logger.Warn("rebuilt a group with this node as its only voter",
				"group", states[i].ID, "span", states[i].Span, "epoch", states[i].Plan.Epoch)
			_, err = h.open(states[i], 0, rollback.Check{})
		}
		if err != nil {
			h.fail(err)
		}
		done(errors.Join(err, refusal))
	})
}

// rebuild gives the store the groups that one order makes, and takes their source out of the replica set. This
// sets a plan without the checks on a change of voters, which are what a lost majority can never pass.
func (h *Host) rebuild(order recovery.Force) (*reconfig.Installation, []*group.State, error) {
	rep, source, err := h.sourceOf(order)
	if err != nil {
		return nil, nil, err
	}
	change, dropped := mvcc.Change{States: make(map[plan.GroupID][]byte)}, keys.Set{source.Span}
	var states []*group.State
	for _, part := range order.Parts {
		state := source.Within(part.Span)
		if err := h.concede(state, part.Commits); err != nil {
			h.fail(err)
			return nil, nil, err
		}
		restart(state, order, part, h.node.Self)
		states, change.States[state.ID] = append(states, state), codec.Marshal(state)
		dropped = dropped.Without(keys.Set{part.Span})
	}
	change.Clear = dropped
	if rep != nil {
		if _, kept := change.States[source.ID]; !kept {
			change.Forget = []plan.GroupID{source.ID}
		}
		h.removeReplica(rep)
	}
	if err := h.store.Save(change); err != nil {
		h.fail(err)
		return nil, nil, err
	}
	for _, state := range states {
		h.witnessForced(state, nil)
	}
	change.Clear = []keys.Span{source.Span} // no snapshot may touch any of it until the new groups are open
	return &reconfig.Installation{Change: change}, states, nil
}

// sourceOf returns the replica that an order starts from, if there is one, and its state.
func (h *Host) sourceOf(order recovery.Force) (*localReplica, *group.State, error) {
	rep, first := h.replicas.Get(order.Source), order.Parts[0]
	var source *group.State
	switch {
	case order.Source == 0 && h.node.Logs.Header(first.Group).Term == order.Applied.Term &&
		len(h.replicas.Overlapping(first.Span)) == 0:
		source = group.New(first.Group, first.Span, plan.Quorum, h.node.Self)
	case rep != nil && rep.sealed && rep.state().Applied == order.Applied && len(rep.replica.Unapplied()) == 0:
		source = rep.state()
	default:
		return nil, nil, errReplicaChanged
	}
	for _, part := range order.Parts {
		other := h.replicas.Get(part.Group)
		if other != nil && other != rep || !source.Span.Covers(part.Span) ||
			h.node.Logs.Header(part.Group).Term >= order.Start.Term {
			return nil, nil, errReplicaChanged
		}
	}
	if h.installer.busy(keys.Set{source.Span}) {
		return nil, nil, errors.New("a replica's keys are being swept or replaced")
	}
	return rep, source, nil
}

func (h *Host) concede(state *group.State, commits []recovery.PrepareRecord) error {
	for _, v := range commits {
		if err := state.Concede(h.store, v.Request, v.Everywhere, v.Outcome); err != nil {
			return err
		}
		h.witnessForced(state, &group.Resolve{Request: v.Request, Revision: v.Revision})
	}
	return nil
}

// witnessForced shows the witness a change that is in no log, as an entry with no position.
func (h *Host) witnessForced(state *group.State, command group.Command) {
	if h.witness != nil {
		h.witness(state, &replica.Entry{Entry: group.Entry{Command: command}})
	}
}

// restart makes a state the first of a group in a new era. Its goal has the learners vote, so that it
// depends on one disk only until they have their snapshots.
func restart(state *group.State, order recovery.Force, part recovery.Part, self plan.NodeID) {
	old, replicas := state.Plan, part.Learners.With(self)
	goal := plan.Layout{Protocol: old.Goal.Protocol, Leader: self, Replicas: replicas, Voters: replicas}
	if goal.Protocol != plan.Quorum {
		goal.Readers = plan.Nodes{self}
	}
	state.Plan = &plan.Plan{
		Epoch: order.Epoch, Replicas: replicas, Voters: plan.Nodes{self}, Goal: goal, Switches: old.Switches,
	}
	if state.Right != part.Right {
		state.Declined = 0
	}
	state.ID, state.Right, state.Applied = part.Group, part.Right, order.Start
	state.Closed = max(state.Closed, order.Closed)
	state.LastWrite = state.Closed // so that no answer has a lower revision than a lost write had
	state.FrozenAt, state.SplitAt = group.Position{}, group.Position{}
	state.Diverged, state.Secondhand, state.Comparison = false, false, group.Comparison{}
}
