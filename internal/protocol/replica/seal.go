package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A recovery seals the surviving replicas of a group before it compares them, so that their logs
// stand still. A seal is nothing but a term from a later era than the log's last entry. It is
// therefore durable, it deposes the old leader, and it ends when a snapshot of the new era arrives.

// Sealed reports whether the replica has been taken out of its group. It then neither votes,
// acknowledges nor campaigns, and must not be asked to serve.
func (r *Replica) Sealed() bool {
	era := group.Era(r.Term())
	return era > 0 && era > group.Era(r.log.Last().Term)
}

// Seal moves the replica to the first term of an era, unless it has passed that term.
func (r *Replica) Seal(term uint64) {
	if term > r.Term() {
		r.step(hearsay, raftMessage(raftpb.MsgForgetLeader, term)) // a later term, with no leader
	}
}

// Unapplied returns the entries of the log that have not been applied. They must not be changed.
func (r *Replica) Unapplied() []*Entry { return r.tail.entries }

// receiveSealed asks a leader of the new era for a snapshot, and ignores all else.
func (r *Replica) receiveSealed(from plan.NodeID, message wire.ToGroup) {
	if m, ok := message.(*wire.Raft); ok && raftpb.MessageType(m.Type) == raftpb.MsgApp && m.Term >= r.Term() {
		r.out.Send(from, wire.Control, &wire.Missing{Group: r.state.ID})
	}
}

// Exhaust readies a sealed replica to apply its whole log, which is known to be committed up to an index.
// Any later entry may have been committed too, and acknowledged, by voters that are now lost.
func (r *Replica) Exhaust(committed uint64) {
	r.drain()
	if committed > r.state.Applied.Index {
		// A restart must get as far, or it would lose the logs of the groups that splits are about to make.
		r.learn(r.log.At(committed), committed)
		r.adoptCommit()
	}
}

// NextForced is Next for a replica that is being exhausted. It returns entries whether they are stable or not.
//
// Splits, merges and plans after the committed index are emptied. They may never have been committed, and
// nothing in this log depends on them: an entry that did would have brought word of their commit.
// A freeze is never emptied, since the left neighbour's log may have the merge that depends on it.
func (r *Replica) NextForced(committed uint64) *Entry {
	invariant.Check(r.Sealed(), "only a sealed replica applies what may not be stable")
	if len(r.tail.entries) == 0 || r.out.Err != nil {
		return nil
	}
	e := r.tail.first()
	switch e.Command.(type) {
	case *group.Split, *group.Merge, *group.Replan:
		if e.Index > committed {
			return &Entry{Position: e.Position}
		}
	}
	return e
}
