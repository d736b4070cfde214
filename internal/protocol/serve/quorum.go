package serve

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A poll is one quorum read.
type poll struct {
	plan     *plan.Plan
	needed   plan.Nodes // those that were asked, if every one of them must answer
	answered plan.Nodes // those whose answers this replica has caught up with
}

// readQuorum reads with no lease. It asks voters for their newest entry on the keys. Every stable entry is held by a
// majority, so once this replica has passed the answers of some majority, it has applied every such entry.
func (r *readPath) readQuorum(req *Request) {
	state, self := r.replica.State(), r.node.Self
	asked := r.votersToAsk(req, state.Plan)
	req.poll = &poll{plan: state.Plan}
	if len(asked) < len(state.Plan.Voters) {
		req.poll.needed = asked
	}
	probe := wire.Request{Origin: req.Message.Origin, Body: &wire.Probe{Group: state.ID, Keys: req.Footprint.All, Ahead: req.Message.SkipsQueues()}}
	for _, id := range asked {
		if id != self {
			r.ask(req, id, toProbe, probe)
		}
	}
	if p := req.poll; asked.Has(self) && r.replica.Status() == replica.Active {
		r.await(req, r.replica.Probe(req.Footprint.All), func() { r.count(req, p, self) })
	}
}

// votersToAsk returns the nearest majority, or all the voters if there is any doubt about it.
func (r *readPath) votersToAsk(req *Request, p *plan.Plan) plan.Nodes {
	var nearest plan.Nodes
	peers := r.node.Peers
	for len(nearest) < p.VoteQuorum().Size() {
		id := liveness.Nearest(peers, p.Voters, func(id plan.NodeID) bool {
			able := id != r.node.Self || r.replica.Status() == replica.Active
			return able && !nearest.Has(id) && peers.Contact(id) == liveness.Fresh && peers.Health(id).Well()
		})
		if id == 0 || req.retries > 0 || len(p.Outgoing) > 0 {
			return plan.NewNodes(slices.Concat(p.Voters, p.Outgoing)...)
		}
		nearest = nearest.With(id)
	}
	return nearest
}

// probed takes in a voter's answer.
func (r *readPath) probed(req *Request, voter plan.NodeID, reply *wire.Reply) {
	if p := req.poll; reply.Disposition == wire.Served {
		r.replica.Learn(reply.Applied)
		r.await(req, reply.Newest, func() { r.count(req, p, voter) })
	} else if req.forwarded == nil {
		r.retrySoon(req)
	}
}

// count notes that this replica has applied all that a voter had on the keys.
func (r *readPath) count(req *Request, p *poll, voter plan.NodeID) {
	now := r.replica.State().Plan
	// The end of a joint configuration leaves only voters of whom a majority was asked.
	sameOutgoing := len(now.Outgoing) == 0 || slices.Equal(now.Outgoing, p.plan.Outgoing)
	if !slices.Equal(now.Voters, p.plan.Voters) || !sameOutgoing {
		r.start(req) // later entries may be held by none of those who were asked
		return
	}
	wasQuorum := p.quorum()
	p.answered = p.answered.With(voter)
	if !wasQuorum && p.quorum() {
		r.readCurrent(req)
	}
}

func (p *poll) quorum() bool {
	return p.plan.Quorate(func(id plan.NodeID) bool { return slices.Contains(p.answered, id) })
}

// hedge tries a quorum read too, once, for a read that is queued on its way to a reader or back. That moves no values,
// and a majority may be able to answer without the slow link.
func (r *readPath) hedge(req *Request) {
	if _, behind := r.replica.ReadTargets(); !behind && !req.asking() && r.gate.MayRetry(0) {
		req.retries++
		r.readQuorum(req)
	}
}
