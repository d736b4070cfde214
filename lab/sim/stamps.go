package sim

import (
	"math"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
)

// This file checks stamps and closings, whatever the clocks do. A broken closing gives a wrong answer only if a read
// happens to use it and a write happens to fall below it. So every replica is asked what it takes for closed after each
// iteration, and that is held against every entry that is ever committed.

// A ledger is the stamps that have been committed, and the closings that replicas have believed.
type ledger struct {
	*world
	logs   map[plan.GroupID]*stampedLog
	owners map[kv.Revision]entryID // of the stamps that a transaction may take as its revision
}

type stampedLog struct {
	entries []stamped // in order
	// beliefs are those that the next entry could still refute, since their replicas may hold all the entries so far.
	beliefs []belief
	// A frozen group's next entry may be the merge in its neighbour's log. These are by the position of the freeze.
	frozen map[group.Position]belief // the highest
	merges map[group.Position]stamped
}

type stamped struct {
	group.Position
	stamp kv.Revision
}

// A belief is a replica's that no entry outside its log will ever be committed at or below a revision.
type belief struct {
	node    plan.NodeID
	at      time.Duration
	closed  kv.Revision
	applied uint64
	ends    []group.Position // the last entry of each term in its tail
}

func newLedger(w *world) *ledger {
	return &ledger{w, make(map[plan.GroupID]*stampedLog), make(map[kv.Revision]entryID)}
}

func (l *ledger) log(id plan.GroupID) *stampedLog {
	if l.logs[id] == nil {
		l.logs[id] = &stampedLog{frozen: make(map[group.Position]belief), merges: make(map[group.Position]stamped)}
	}
	return l.logs[id]
}

func (b *belief) holds(entry group.Position) bool {
	if entry.Index <= b.applied {
		return true
	}
	for _, end := range b.ends {
		if entry.Index <= end.Index {
			return entry.Term == end.Term
		}
	}
	return false
}

// committed judges an entry that no replica has applied before, and the state that it has left.
func (l *ledger) committed(state *group.State, e *replica.Entry) {
	if e.Command == nil { // Raft's first entry of a term has no stamp
		return
	}
	log, entry := l.log(state.ID), stamped{e.Position, e.Stamp}
	if n := len(log.entries); n > 0 && log.entries[n-1].stamp >= e.Stamp {
		l.fail(BadStamp, "group %d has %+v after %+v", state.ID, entry, log.entries[n-1])
	}
	log.entries = append(log.entries, entry)
	open := log.beliefs[:0]
	for _, b := range log.beliefs {
		if b.holds(e.Position) {
			open = append(open, b)
		} else {
			l.judge(b, state.ID, entry)
		}
	}
	log.beliefs = open

	switch c := e.Command.(type) {
	case *group.Write, *group.Prepare:
		if other, taken := l.owners[e.Stamp]; taken {
			l.fail(BadStamp, "group %d has %+v, and so has group %d at entry %d", state.ID, entry, other.group, other.index)
		}
		l.owners[e.Stamp] = entryID{state.ID, e.Index}
	case *group.Split:
		l.log(c.Right).entries = []stamped{{group.Birth, e.Stamp}}
	case *group.Merge:
		if b, believed := l.log(c.Right).frozen[c.FrozenAt]; believed {
			l.judge(b, state.ID, entry)
		}
		l.log(c.Right).merges[c.FrozenAt] = entry
	}
}

// judge holds a belief against the first committed entry that its replica lacked. Later ones have higher stamps.
func (l *ledger) judge(b belief, id plan.GroupID, entry stamped) {
	if entry.stamp <= b.closed {
		l.fail(BadClosing, "group %d has committed %+v, which was not in the log of a replica that believed %+v", id, entry, b)
	}
}

// poll asks each of a node's replicas how far it takes its group to be closed.
func (l *ledger) poll(p *process, replicas []*replica.Replica) {
	for _, r := range replicas {
		if r.Status() == replica.Sealed {
			continue // it serves no reads, and a recovery is giving up the entries that it lacks
		}
		state := r.State()
		b := belief{node: p.id, at: l.now, closed: r.Closed(math.MaxInt64), applied: state.Applied.Index}
		for _, e := range r.Tail().Entries() {
			if n := len(b.ends); n > 0 && b.ends[n-1].Term == e.Term {
				b.ends = b.ends[:n-1]
			}
			b.ends = append(b.ends, e.Position)
		}
		l.believe(state, b)
	}
}

func (l *ledger) believe(state *group.State, b belief) {
	log := l.log(state.ID)
	if state.Frozen() && log.frozen[state.FrozenAt].closed < b.closed {
		log.frozen[state.FrozenAt] = b
		if merge, merged := log.merges[state.FrozenAt]; merged {
			l.judge(b, state.ID, merge)
		}
	}
	first := len(log.entries)
	for first > 0 && log.entries[first-1].Index > b.applied {
		first--
	}
	for _, entry := range log.entries[first:] {
		if !b.holds(entry.Position) {
			l.judge(b, state.ID, entry)
			return
		}
	}
	for i := range log.beliefs {
		if old := &log.beliefs[i]; old.node == b.node && old.last() == b.last() {
			if b.closed > old.closed {
				*old = b
			}
			return
		}
	}
	log.beliefs = append(log.beliefs, b)
}

func (b *belief) last() group.Position {
	if len(b.ends) == 0 {
		return group.Position{Index: b.applied}
	}
	return b.ends[len(b.ends)-1]
}
