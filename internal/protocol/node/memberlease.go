package node

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file asks for the node's membership lease, and grants others theirs. liveness.MemberLease has the rule.

// The system group has a record under fencePrefix for each node that a recovery has fenced. None is ever deleted.
var (
	fencePrefix = keys.System.Start + "fence/"
	fenceKeys   = keys.Prefix(fencePrefix)
)

// Replicas is what the node reads of its replica of the system group.
type Replicas interface {
	// Applied returns how far a group's replica has applied its log, and its plan there. That is nil if none is in service.
	Applied(plan.GroupID) (group.Position, *plan.Plan)
	// Standing reports whether that replica is active and has applied every entry in its log that touches some keys.
	// It also returns what the replica is waiting for.
	Standing(plan.GroupID, keys.Set) (current bool, waiting plan.Blocker)
	// Resumed reports whether a group has a replica here that has resumed after a warm restart.
	Resumed(plan.GroupID) bool
}

// FenceTxn returns the transaction that has the system group record that some nodes are fenced.
func FenceTxn(nodes plan.Nodes) *kv.Txn {
	txn := new(kv.Txn)
	for _, id := range nodes {
		txn.Then = append(txn.Then, kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprintf("%s%08x", fencePrefix, id))})
	}
	return txn
}

// appliedSystem returns the plan and the fences that the node's replica of the system group has applied.
func (n *Node) appliedSystem(p *plan.Plan) (wire.System, error) {
	s := wire.System{Epoch: p.Epoch, Voters: p.Voters, Outgoing: p.Outgoing, Generation: p.Generation}
	var malformed error
	err := n.Store.Scan(fenceKeys, math.MaxInt64, func(record kv.Record, _ func() ([]byte, error)) bool {
		var id uint64
		id, malformed = strconv.ParseUint(record.Key[len(fencePrefix):], 16, 32)
		s.Fenced = append(s.Fenced, plan.NodeID(id))
		return malformed == nil
	})
	return s, errors.Join(err, malformed)
}

// consultSystem tells the lease what the node's replica of the system group has applied. It reports whether one is in
// service.
func (n *Node) consultSystem(replicas Replicas) bool {
	applied, p := replicas.Applied(plan.SystemGroup)
	if p == nil {
		return false
	}
	if applied != n.systemConsulted {
		s, err := n.appliedSystem(p)
		if err != nil {
			n.Fail(fmt.Errorf("the system group's fences: %w", err))
			return false
		}
		rules, _, err := n.Store.Get(keys.Rules, math.MaxInt64)
		if err != nil {
			n.Fail(fmt.Errorf("the users and roles: %w", err))
			return false
		}
		stays, err := n.appliedStays()
		if err != nil {
			n.Fail(fmt.Errorf("the system group's stays: %w", err))
			return false
		}
		n.Peers.Lease.LearnStays(stays)
		n.systemConsulted, n.rulesApplied = applied, rules.Modified
		n.Peers.Lease.Learn(s)
		n.Peers.Lease.LearnRolls(wire.Roll{Generation: p.Generation, Voters: p.Incumbents()})
		if len(p.Outgoing) > 0 {
			n.Peers.Lease.LearnRolls(wire.Roll{Generation: p.Generation + 1, Voters: p.Voters})
		}
		n.adoptFence(s.Fenced)
	}
	return true
}

// adoptFence has the node ignore those that the system group has fenced.
func (n *Node) adoptFence(fenced plan.Nodes) {
	if known := n.Peers.Membership(); !known.Fences(fenced) && !fenced.Has(n.Self) {
		next := known.Fence(fenced)
		n.SetMembership(next)
		n.env.Adopt(next)
	}
}

// PollSystem sends the queries that are due.
func (n *Node) PollSystem(replicas Replicas) {
	n.consultSystem(replicas)
	n.sendQuery(n.Peers.Lease.Poll())
	n.sendQuery(n.Peers.Lease.PollRules())
}

func (n *Node) sendQuery(query *wire.MemberQuery, nodes plan.Nodes) {
	for _, id := range nodes {
		addressed := n.Peers.Lease.Address(*query, id)
		n.Out.Send(id, wire.Control, addressed)
		n.Peers.Lease.NoteAsked(id)
		if n.Peers.SilentVoter(id) && !n.Peers.Watched(id) { // or else heartbeats look for a detour
			n.Heartbeater.AskAround(id, addressed)
		}
	}
}

// AnswerMemberQuery tells a node that asks for its lease what this one knows of the system group. way is the detour by
// which the query came, if any.
func (n *Node) AnswerMemberQuery(replicas Replicas, from plan.NodeID, query *wire.MemberQuery, way *wire.Detour) {
	peers, report := n.Peers, &wire.MemberReport{Query: *query}
	if n.consultSystem(replicas) {
		var b plan.Blocker
		if report.Current, b = replicas.Standing(plan.SystemGroup, keys.Set{fenceKeys}); b.Kind == plan.DiskCheck {
			report.Awaits = slices.DeleteFunc(b.Nodes, func(id plan.NodeID) bool { return peers.Health(id) != liveness.Down })
		}
		applied, _ := replicas.Standing(plan.SystemGroup, keys.Set{stayKeys})
		report.StaysPending = report.Current && !applied
	}
	peers.Lease.TellStays(report)
	if report.Current && query.Word.Reading != 0 {
		n.answerRules(replicas, from, report)
	}
	report.System = peers.Lease.System()
	if len(report.Voters) == 0 {
		return
	}
	peers.Lease.Testify(from, report, replicas.Resumed(plan.SystemGroup))
	if wentAround(way) {
		n.Heartbeater.AnswerBy(way, from, report)
	} else {
		n.Out.Send(from, wire.Control, report)
	}
}

// wentAround reports whether a packet has come by a way that its sender's others do not take.
func wentAround(way *wire.Detour) bool { return way != nil && way.Searching }

// answerRules adds to a Current report what it says of the users and roles.
func (n *Node) answerRules(replicas Replicas, from plan.NodeID, report *wire.MemberReport) {
	applied, _ := replicas.Standing(plan.SystemGroup, keys.Set{keys.Point(keys.Rules)})
	n.rulesCaughtUp = n.rulesCaughtUp || applied
	if !n.rulesCaughtUp { // an earlier boot may have reported a change that this one has yet to apply again
		report.Current = false
		return
	}
	report.Rules, report.RulesPending = n.rulesApplied, !applied
	n.Peers.Lease.AnswerRules(from, report)
}

// HearMemberReport takes in an answer, and reports whether the replicas should wake because the node has gained its lease.
func (n *Node) HearMemberReport(replicas Replicas, from plan.NodeID, report *wire.MemberReport, way *wire.Detour) (gained bool) {
	peers := n.Peers
	if !wentAround(way) {
		peers.Lease.NoteReached(from)
	}
	wasLeased := peers.Leased()
	n.adoptFence(report.Fenced)
	peers.Lease.Hear(from, report)
	n.PollSystem(replicas) // the report may name new voters
	if gained = peers.Leased() && !wasLeased && n.Heartbeater.Begun(); gained {
		n.Heartbeater.BeatSoon()
	}
	return gained
}

// NeedsLease reports whether only a node with a membership lease may act on a message. The others are what the system
// group needs to elect a leader and to catch up, since no lease may be granted until it has.
func NeedsLease(message wire.Message) bool {
	switch m := message.(type) {
	case *wire.LogQuery: // the answer only describes a log, and a node ignores it if the sender is fenced
		return false
	case *wire.Chunk, *wire.Receipt, *wire.TransferQuery: // these go on with a snapshot that has been accepted
		return false
	case wire.ToGroup:
		return m.GroupID() != plan.SystemGroup
	case *wire.Relayed:
		return m.Append.Group != plan.SystemGroup
	case *wire.DelegateSnapshot:
		return m.Group != plan.SystemGroup
	case *wire.Offer:
		var state group.State
		return codec.Unmarshal(m.State, &state) != nil || state.ID != plan.SystemGroup
	}
	return true
}
