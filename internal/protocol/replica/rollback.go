package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/rollback"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file carries out the rollback check of a replica that has restarted. Package rollback has the rules.

// askingLasts is how long after its last query a node is taken to be still asking.
const askingLasts = 3 * rollback.AskEvery

// RollbackCheck returns the replica's check, for one that replaces it to carry on with.
func (r *Replica) RollbackCheck() rollback.Check { return r.check }

// UncheckedVoter reports whether the replica may be a voter, and has yet to pass its check.
func (r *Replica) UncheckedVoter() bool {
	self := r.node.Self
	return !r.check.Passed() && (r.Newest().Votes(self) || r.check.Voters(r.known()).Has(self))
}

func (r *Replica) tickCheck() {
	r.check.Tick(r.node.Clock.Now())
	r.evaluateReports()
	witnesses := r.check.Witnesses(r.known())
	for _, id := range witnesses {
		r.out.Watch(id)
		if r.node.Peers.Health(id).Alive() {
			r.askForReport(id)
		}
	}
	// The learners' reports will not end this wait. But nothing else would tell them that their group may be down.
	if r.check.Asking() && len(r.silentWitnesses(witnesses)) > 0 {
		for _, id := range r.state.Plan.Replicas {
			if r.node.Peers.Health(id).Alive() {
				r.askForReport(id)
			}
		}
	}
}

// askForReport is also called for any node that sends this replica a message, as the voters that an
// old disk names may all have been replaced.
func (r *Replica) askForReport(id plan.NodeID) {
	if id != r.node.Self && !r.unleased() && r.check.Ask(id, r.Leader() != 0) {
		r.send(id, r.check.Query(r.node, r.state.ID))
	}
}

func (r *Replica) answerLogQuery(from plan.NodeID, query *wire.LogQuery) {
	r.lead.noteQuery(from)
	if r.committedPlan().Votes(from) {
		if r.askers == nil {
			r.askers = make(map[plan.NodeID]clock.Instant)
		}
		r.askers[from] = r.node.Clock.Now()
	}
	r.drain()
	r.send(from, r.logReport(query))
}

func (r *Replica) logReport(query *wire.LogQuery) *wire.LogReport {
	p := r.committedPlan()
	report := &wire.LogReport{
		Group: r.state.ID, Nonce: query.Nonce, Term: r.Term(), Last: r.log.Last(),
		Trusted: r.check.Trusted(), Leads: r.lead != nil, Epoch: p.Epoch, Voters: p.Voters, Outgoing: p.Outgoing,
		Gone: p.Gone, Asked: query.Sent, Away: p.Away, Returning: r.returning(),
	}
	if newest := r.Newest(); !slices.Equal(newest.Voters, p.Voters) {
		report.Incoming = newest.Voters
	}
	if query.Warm {
		report.Witness = r.witness()
	}
	return report
}

// noteAcknowledgement takes an acknowledgement as proof that its sender has stopped asking.
func (r *Replica) noteAcknowledgement(from plan.NodeID, m *wire.Raft) {
	if len(r.askers) > 0 && raftpb.MessageType(m.Type) == raftpb.MsgAppResp && !m.Reject {
		delete(r.askers, from)
	}
}

func (r *Replica) known() rollback.Known {
	p := r.committedPlan()
	return rollback.Known{
		Group: r.state.ID, Epoch: p.Epoch, Voters: p.Voters, Outgoing: p.Outgoing, Gone: p.Gone, Away: p.Away,
		Returning: r.returning(),
	}
}

func (r *Replica) evaluateReports() {
	if r.check.Warm() {
		if term, resumed := r.check.Resume(r.node.Self, r.logReport(&wire.LogQuery{Warm: true}), r.noted()); resumed {
			r.rejoin(term)
		}
	}
	if term, rejoined := r.check.Weigh(r.node, r.known()); rejoined {
		r.rejoin(term)
	}
	r.advanceCheck()
}

// rejoin has the replica count again, from the highest term in which it can have taken part.
func (r *Replica) rejoin(term uint64) {
	r.enterTerm(term)
	r.election.Rejoin()
	withheld := r.withheld
	r.withheld = nil
	if withheld != nil && withheld.GetTerm() == r.Term() {
		r.respond([]*raftpb.Message{withheld})
	}
}

func (r *Replica) advanceCheck() {
	if !r.check.Passed() {
		r.check.Advance(r.log.Last(), r.state.Applied)
	}
	r.RecordCounted()
}
