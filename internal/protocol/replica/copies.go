package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A put that keeps its key's value is tiny in the log, and takes its room on the disk only when it is applied, by
// which time it cannot be refused. So each entry says how much it may copy (group.Entry.Copies), a node counts that as
// taken from the moment that it logs the entry, and neither a leader nor a follower logs what it has no room for.

// PendingCopies returns the most bytes of stored values that the tail and the locks may yet copy.
func (r *Replica) PendingCopies() int { return r.tail.copies + r.state.LockedCopies() }

// Arrears returns the room that the tail will take for writes which no leader has weighed against this disk.
func (r *Replica) Arrears() int { return r.tail.arrears }

// Copies returns the most bytes of stored values that the entries may copy.
func (t *Tail) Copies() int { return t.copies }

// LongestValue returns the length of the longest value that any entry may put at a key.
func (t *Tail) LongestValue(key string) int {
	for _, e := range t.between(t.values.upTo, t.last()) {
		t.values.push(e)
	}
	if puts := t.values.byKey[key]; len(puts) > 0 {
		return puts[0].length
	}
	return 0
}

// tailValues is the lengths of the values in a tail. It is kept up only when asked for.
type tailValues struct {
	upTo  uint64               // the last entry that it includes
	byKey map[string][]tailPut // in order, without those that are followed by one as long
}

type tailPut struct {
	index  uint64
	length int
}

func (v *tailValues) push(e *Entry) {
	v.upTo = e.Index
	txn := group.TxnOf(e.Command)
	if txn == nil {
		return
	}
	if v.byKey == nil {
		v.byKey = make(map[string][]tailPut)
	}
	txn.VisitValues(func(key string, length int) {
		puts := v.byKey[key]
		for len(puts) > 0 && puts[len(puts)-1].length <= length {
			puts = puts[:len(puts)-1]
		}
		v.byKey[key] = append(puts, tailPut{e.Index, length})
	})
}

// pop forgets the tail's first entry.
func (v *tailValues) pop(e *Entry) {
	if e.Index >= v.upTo {
		v.byKey = nil
	} else if txn := group.TxnOf(e.Command); txn != nil {
		txn.VisitValues(func(key string, _ int) {
			puts := v.byKey[key]
			for len(puts) > 0 && puts[0].index <= e.Index {
				puts = puts[1:]
			}
			if v.byKey[key] = puts; len(puts) == 0 {
				delete(v.byKey, key)
			}
		})
	}
}

// RoomForCopies returns how many bytes of copies the leader may propose at once, and how many in a second. The latter is
// its share of what the tightest of the disks can take, which every other node may be giving out at the same moment. In
// a large cluster the former is more than that, or a request could be too large for a disk that is empty.
//
// It also reports whether that disk has less room than the ordinary puts that the cluster can have in flight might take,
// each in the log and again in the store.
func (l *Leadership) RoomForCopies() (room, share int64, tight bool) {
	const inFlight, mostAtOnce = 1 << 30, 16
	least, all := int64(liveness.Plenty), !l.addsToMajority()
	for _, id := range l.state.Plan.Replicas {
		if l.addsTo(id) || all && l.state.Plan.Votes(id) {
			least = min(least, l.node.Peers.Disk(id).RoomForCopies())
		}
	}
	members := int64(max(l.node.Peers.Membership().Size(), 1))
	return least / min(members, mostAtOnce), least / members, least < inFlight
}

// addsToMajority reports whether the group can do without the voters that its writes do not reach now. If not, any of
// those may have to take an entry before a delete can follow it.
func (l *Leadership) addsToMajority() bool {
	for _, voters := range []plan.Nodes{l.state.Plan.Voters, l.state.Plan.Outgoing} {
		reached := 0
		for _, id := range voters {
			if l.addsTo(id) {
				reached++
			}
		}
		if len(voters) > 0 && reached <= len(voters)/2 {
			return false
		}
	}
	return true
}

// mostArrears is more than a node can be sent between two measurements of its disk, with all that it has yet to apply.
const mostArrears = 512 << 20

func addsData(command group.Command) bool {
	_, loads := command.(*group.Load)
	txn := group.TxnOf(command)
	return loads || txn != nil && txn.Has(kv.OpPut)
}

// affordable returns an append without the entries from the first whose copies or arrears this node has no room for, or nil if
// that leaves nothing new. One append can hold gigabytes of copies, for a replica that has been away. As in hasRoomFor,
// committed entries may take half of the reserve. The others may take most of it, since the group may need this replica,
// and small copies are then never refused: the group's deletes would wait behind them.
func (c *consensus) affordable(m *wire.Raft) *wire.Raft {
	space := c.node.Peers.Disk(c.node.Self).AfterCopies
	if space.Total == 0 || c.state.ID == plan.SystemGroup {
		return m
	}
	news := false
	for i, e := range m.Entries {
		position := group.Position{Term: e.GetTerm(), Index: e.GetIndex()}
		if position.Index <= c.state.Applied.Index || position.Index <= c.tail.last() && c.log.At(position.Index) == position {
			continue
		}
		if e.GetType() == raftpb.EntryNormal {
			entry := c.tail.preview(e)
			copies, keep, exempt := entry.Copies, space.Reserve()/8, admission.SmallCopy
			if position.Index <= m.Commit {
				if space.Free < space.Reserve()+mostArrears && addsData(entry.Command) {
					entry.arrears = 2 * entry.Size // in the log, and again in the store
				}
				copies, keep, exempt = copies+entry.arrears, space.Reserve()/2, 0
			}
			if space.Free -= int64(copies); copies > exempt && space.Free < keep {
				if !news {
					return nil
				}
				part := *m
				part.Entries = m.Entries[:i]
				return &part
			}
		}
		news = true
	}
	return m
}
