package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// FullReplicas returns the nodes with nearly full disks to which this leader's writes would add. A replica
// that the group is already doing without is not among them: one that is down, or that needs a snapshot.
func (r *Replica) FullReplicas() (full plan.Nodes) {
	peers := r.node.Peers
	if peers.Disk(r.node.Self).Full {
		full = plan.Nodes{r.node.Self}
	}
	for _, f := range r.lead.flow.Followers() {
		if peers.Disk(f.ID).Full && peers.Health(f.ID).Alive() && r.state.Plan.Replicas.Has(f.ID) && f.TakesEntries() {
			full = full.With(f.ID)
		}
	}
	return full
}

// hasRoomFor reports whether this replica can afford an append. Leaders see to that, but for what was
// written while it was away, which could take all of its reserve. Those entries are committed without it,
// so it can stay behind until there is room, or until deletes have made a snapshot small enough.
func (r *Replica) hasRoomFor(m *wire.Raft) bool {
	if !r.node.Peers.Disk(r.node.Self).Exhausted || r.state.ID == plan.SystemGroup {
		return true
	}
	return !slices.ContainsFunc(m.Entries, func(e *raftpb.Entry) bool {
		if e.GetIndex() > m.Commit || e.GetIndex() <= r.log.Header().Commit {
			return false
		}
		entry, err := decode(e)
		txn := group.TxnOf(entry.Command)
		return err == nil && txn != nil && txn.Has(kv.OpPut)
	})
}
