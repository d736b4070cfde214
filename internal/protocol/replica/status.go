package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A Status says how far a replica takes part in its group. It is the first line of this table that fits.
//
//	          takes entries  applies  acknowledges  votes       leads, reads  until
//	Sealed    no             yes      no            no          no            a snapshot from after the recovery
//	Diverged  no             yes      no            no          no            a snapshot from another replica
//	Checking  yes            yes      later         with care   no            its log has all that it ever had
//	Active    yes            yes      yes           yes         yes
//
// Even a replica that is out of service applies what it knows to be stable, since a split or a merge in its tail
// decides which groups the node belongs to.
type Status uint8

const (
	// Active is the usual status.
	Active Status = iota
	// Checking is that of a replica that has restarted, perhaps from an old disk. See package rollback.
	Checking
	// Diverged is that of a replica that has applied a comparison of checksums in which it was outvoted, or an entry whose
	// effect depends on a damaged row. To the rest of its group it is as if it had crashed. Only its applied state is in doubt.
	// Its term, its vote and its log are what
	// it has promised to others, and it keeps them all, so that a snapshot can replace the state with no change of
	// voters. Whatever comes of its splits and merges has diverged too.
	Diverged
	// Sealed is that of a replica whose log a recovery has stopped, to compare it with those of the other survivors. A
	// seal is nothing but a term from a later era than the log's last entry. It is therefore durable, it deposes the old
	// leader, and it ends when a snapshot of the new era arrives.
	Sealed
)

func (s Status) String() string { return [...]string{"active", "checking", "diverged", "sealed"}[s] }

// InService reports whether the replica's state may be used, and is not merely waiting to be replaced.
func (s Status) InService() bool { return s < Diverged }

// Status returns the replica's status. It is derived from the log, the state and the check, and stored nowhere.
func (c *consensus) Status() Status {
	switch era := group.Era(c.Term()); {
	case era > 0 && era > group.Era(c.log.Last().Term):
		return Sealed
	case c.state.Diverged:
		return Diverged
	case !c.check.Trusted():
		return Checking
	}
	return Active
}

// receiveSealed asks a leader of the new era for a snapshot, and ignores all else.
func (r *Replica) receiveSealed(from plan.NodeID, message wire.ToGroup) {
	if m, ok := message.(*wire.Raft); ok && raftpb.MessageType(m.Type) == raftpb.MsgApp && m.Term >= r.Term() {
		r.send(from, &wire.Missing{Group: r.state.ID})
	}
}

// receiveDiverged answers as a node with no replica would, except that it never votes, and that it
// tells a voter which has restarted where its log ends.
func (r *Replica) receiveDiverged(from plan.NodeID, message wire.ToGroup) {
	missing := false
	switch m := message.(type) {
	case *wire.LogQuery:
		r.answerLogQuery(from, m)
	case *wire.Notice:
		r.learn(m.Committed, m.Stable)
		missing = m.Ask
	case *wire.Raft:
		missing = raftpb.MessageType(m.Type) == raftpb.MsgApp
	}
	if missing {
		r.send(from, &wire.Missing{Group: r.state.ID})
	}
}

// withdraw ends a diverged replica's part in the current term. A leader first sends what it has room for.
func (r *Replica) withdraw() {
	if r.lead != nil {
		r.lead.expedite()
		r.StepDown()
	}
	if r.election.Leader() != 0 {
		r.forgetLeader()
	}
}

// tickDiverged keeps the others from waiting for this replica, as a leader, a follower or a reader. The
// messages follow any entries that it sent as leader down the same lane.
func (r *Replica) tickDiverged() {
	r.withdraw()
	me, reads := r.state.Plan.Reader(r.node.Self)
	if reads {
		r.out.Released = me.Since
	}
	for _, id := range r.Newest().Replicas.Without(r.node.Self) {
		if r.down(id) {
			continue
		}
		r.out.Send(id, wire.Log, r.notice(false))
		r.out.Send(id, wire.Log, &wire.Missing{Group: r.state.ID})
		if reads {
			r.out.Send(id, wire.Log, &wire.Release{Group: r.state.ID, Since: me.Since, Done: true})
		}
	}
}

// unleased reports whether the replica is of a data group, on a node without a membership lease. It is sent no messages.
func (r *Replica) unleased() bool { return r.state.ID != plan.SystemGroup && !r.node.Peers.Leased() }

// tickUnleased neither campaigns nor checks the disk. A leader steps down, and tells any voters that still have their
// leases, since they do not find its node Down. After a pause it first waits for the renewal.
func (r *Replica) tickUnleased() time.Duration {
	if r.node.Peers.Paused(Seldom) {
		return Seldom
	}
	r.StepDown()
	if last := r.lastCloser(); last.Node != r.node.Self || r.gone(last) {
		return 0
	}
	for _, id := range r.Newest().Replicas.Without(r.node.Self) {
		if r.node.Peers.Health(id).Well() {
			r.send(id, r.notice(false))
		}
	}
	return Seldom
}
