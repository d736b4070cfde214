package host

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
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file asks for the node's membership lease, and grants others theirs. liveness.MemberLease has the rule.

// The system group has a record under fencePrefix for each node that a recovery has fenced. None is ever deleted.
var (
	fencePrefix = keys.System.Start + "fence/"
	fenceKeys   = keys.Prefix(fencePrefix)
)

// commitFence has the system group record that some nodes are fenced.
func (h *Host) commitFence(nodes plan.Nodes, done func(error)) {
	txn := new(kv.Txn)
	for _, id := range nodes {
		txn.Then = append(txn.Then, kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprintf("%s%08x", fencePrefix, id))})
	}
	h.Submit(nil, txn, func(_ kv.Result, err error) { done(err) })
}

// appliedSystem returns the plan and the fences that the node's replica of the system group has applied.
func (h *Host) appliedSystem(state *group.State) (wire.System, error) {
	s := wire.System{Epoch: state.Plan.Epoch, Voters: state.Plan.Voters, Outgoing: state.Plan.Outgoing}
	var malformed error
	err := h.store.Scan(fenceKeys, math.MaxInt64, func(record kv.Record, _ func() ([]byte, error)) bool {
		var id uint64
		id, malformed = strconv.ParseUint(record.Key[len(fencePrefix):], 16, 32)
		s.Fenced = append(s.Fenced, plan.NodeID(id))
		return malformed == nil
	})
	return s, errors.Join(err, malformed)
}

// consultSystem tells the lease what the node's replica of the system group has applied. It returns that replica, or nil
// if none is in service.
func (h *Host) consultSystem() *localReplica {
	rep := h.replicas.Get(plan.SystemGroup)
	if rep == nil || !rep.inService() {
		return nil
	}
	if state := rep.state(); state.Applied != h.systemConsulted {
		s, err := h.appliedSystem(state)
		if err != nil {
			h.node.fail(fmt.Errorf("the system group's fences: %w", err))
			return nil
		}
		h.systemConsulted = state.Applied
		h.node.Peers.Lease.Learn(s)
		h.adoptFence(s.Fenced)
	}
	return rep
}

// adoptFence has the node ignore those that the system group has fenced.
func (h *Host) adoptFence(fenced plan.Nodes) {
	if known := h.node.Peers.Membership(); !known.Fences(fenced) && !fenced.Has(h.node.Self) {
		next := known.Fence(fenced)
		h.setMembership(next)
		h.node.env.Adopt(next)
	}
}

// pollSystem sends the queries that are due.
func (h *Host) pollSystem() {
	h.consultSystem()
	query, nodes := h.node.Peers.Lease.Poll()
	for _, id := range nodes {
		h.node.Out.Send(id, wire.Control, query)
	}
}

func (h *Host) answerMemberQuery(from plan.NodeID, query *wire.MemberQuery) {
	peers, report := h.node.Peers, &wire.MemberReport{Query: *query}
	if rep := h.consultSystem(); rep != nil {
		r := rep.replica
		report.Current = r.Status() == replica.Active && r.Probe(keys.Set{fenceKeys}) == r.State().Applied
		if b := r.Blocker(); b.Kind == plan.DiskCheck {
			report.Awaits = slices.DeleteFunc(b.Nodes, func(id plan.NodeID) bool { return peers.Health(id) != liveness.Down })
		}
	}
	if report.System = peers.Lease.System(); len(report.Voters) > 0 {
		h.node.Out.Send(from, wire.Control, report)
	}
}

func (h *Host) hearMemberReport(from plan.NodeID, report *wire.MemberReport) {
	peers := h.node.Peers
	wasLeased := peers.Leased()
	h.adoptFence(report.Fenced)
	peers.Lease.Hear(from, report)
	h.pollSystem() // the report may name new voters
	if peers.Leased() && !wasLeased && h.heartbeater.Begun() {
		h.heartbeater.BeatSoon()
		h.replicas.wakeAll()
	}
}

// needsLease reports whether only a node with a membership lease may act on a message. The others are what the system
// group needs to elect a leader and to catch up, since no lease may be granted until it has.
func needsLease(message wire.Message) bool {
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
