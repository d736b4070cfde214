package host

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route"
)

// Submit runs a client's transaction, and calls done once, in this iteration or a later one.
// If the caller, which may be nil, leaves meanwhile, the transaction's reads are given up.
func (h *Host) Submit(caller route.Caller, t *kv.Txn, done func(kv.Result, error)) {
	h.coordinator.Submit(caller, t, done)
}

// SubmitLate is Submit for a transaction that has waited in the event loop's queue, as every client's request does.
// Admission control may refuse it for having waited so long.
func (h *Host) SubmitLate(caller route.Caller, t *kv.Txn, waited time.Duration, done func(kv.Result, error)) {
	exempt := func() bool { return t.Footprint().All.Touches(keys.System) }
	if h.node.Admission.Start(waited, exempt) == admission.Refuse {
		done(kv.Result{}, kv.ErrOverloaded)
		return
	}
	h.Submit(caller, t, done)
}

// NotStarted returns how many transactions have ever been queued or refused for their width.
func (h *Host) NotStarted() int { return h.coordinator.NotStarted }

// Compact gives up the history below a revision, and passes done the present one.
func (h *Host) Compact(rev kv.Revision, done func(kv.Revision, error)) {
	h.coordinator.Compact(rev, done)
}

// Assume moves the cluster time up to rev, whatever the wall clocks say. Other nodes follow as they hear from this one.
func (h *Host) Assume(rev kv.Revision) {
	h.node.Heartbeater.Time.Assume(rev)
	h.node.Heartbeater.BeatSoon()
}

// Reading returns the cluster's clock, as this node has it.
func (h *Host) Reading() kv.Revision { return h.node.Clock.Reading() }

// votesAlone reports whether this node is the only voter for every client's key.
func (h *Host) votesAlone() bool {
	alone := func(p *plan.Plan) bool {
		return len(p.Outgoing) == 0 && slices.Equal(p.Voters, plan.Nodes{h.node.Self})
	}
	var spans []keys.Span
	for _, rep := range h.replicas.All() {
		if state := rep.state(); alone(state.Plan) && alone(rep.Newest()) {
			spans = append(spans, state.Span)
		}
	}
	return len(keys.Set{keys.Users}.Without(keys.NewSet(spans...))) == 0
}

// Leave has the node stop reading and hand over the groups that it leads, before a shutdown.
func (h *Host) Leave() {
	h.node.Peers.Leave()
	h.node.Leases.Resign()
	h.replicas.wakeAll()
}

// Left reports whether a node that is leaving can stop without holding anything up.
func (h *Host) Left() bool {
	couldTakeOver := func(id plan.NodeID) bool {
		health := h.node.Peers.Health(id)
		return id != h.node.Self && health.Alive() && health != liveness.Leaving
	}
	for _, rep := range h.replicas.All() {
		leader := rep.replica.Leader()
		needed := leader == 0 || rep.replica.Leadership() != nil || rep.handler.Requests() > 0
		if needed && !rep.state().Diverged && slices.ContainsFunc(rep.state().Plan.Voters, couldTakeOver) {
			return false
		}
	}
	return h.coordinator.Open() == 0
}

// CountRefusals adds the requests that the server has refused before they reached the host.
func (h *Host) CountRefusals(refused *admission.Counts) { h.node.Admission.Add(refused) }
