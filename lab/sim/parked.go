package sim

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
)

// This file follows the keys whose locks are shared. A put to one may be parked when it commits, and get its row only from
// a later entry.

// recordShared adds the versions that an entry has made of the keys that are shared, or were just before it.
func (w *witness) recordShared(p *process, state *group.State, e *replica.Entry) {
	for key := range w.versions {
		name := keyName(key)
		waiting, wasShared := w.parked[key]
		shared := state.PendingShares(keys.Set{keys.Point(name)}) > 0
		if !state.Span.Contains(name) || !wasShared && !shared {
			continue
		}
		var left []version
		for _, v := range inOrderOfRevisions(slices.Concat(waiting, w.commitsOf(state, e))) {
			if value, parked := parkedAt(state, name, v.revision); parked {
				v.exists, v.record.Value = true, value
				left = append(left, v)
			} else {
				w.recordPut(p, key, v)
			}
		}
		w.parked[key] = left
		if !shared {
			delete(w.parked, key)
		}
		w.counts["entry over a parked write"] += min(len(left), 1)
	}
}

func inOrderOfRevisions(all []version) []version {
	slices.SortStableFunc(all, func(a, b version) int { return cmp.Compare(a.revision, b.revision) })
	return slices.CompactFunc(all, func(a, b version) bool { return a.revision == b.revision })
}

// commitsOf returns the operations that an entry may have committed, as versions with no records.
func (w *witness) commitsOf(state *group.State, e *replica.Entry) (commits []version) {
	commands := []group.Command{e.Command}
	for i := range e.Carried {
		commands = append(commands, &e.Carried[i])
	}
	for _, command := range commands {
		if writer, revision := w.writerOf(state, command); writer != 0 && revision != 0 {
			commits = append(commits, version{writer: writer, revision: revision, group: state.ID, entry: state.Applied})
		}
	}
	return commits
}

// recordPut adds a version, if the key has a new row at its revision.
func (w *witness) recordPut(p *process, key int, v version) {
	record, exists, err := p.peek(keyName(key), v.revision)
	if err != nil {
		w.fail(Crashed, "node %d: %v", p.id, err)
	}
	if last := w.versions[key][len(w.versions[key])-1]; exists && record.Modified == v.revision && v.revision > last.revision {
		v.exists, v.record = true, record
		w.versions[key] = append(w.versions[key], v)
	}
}

// parkedAt returns the value of the put to a key that a state has parked at a revision.
func parkedAt(state *group.State, key string, revision kv.Revision) (value []byte, found bool) {
	point := keys.Set{keys.Point(key)}
	for _, write := range group.Parked(state.LocksAgainst(kv.Footprint{All: point}), point, math.MaxInt64) {
		if write.Revision == revision {
			return write.Txn.Then[0].Value, true
		}
	}
	return nil, false
}

// outlastsShares reports whether a new group has a put, though not as the row that the old one made or was to make. It may be
// parked again, or have been written without a share below it that is in doubt, and so with a lower Version.
func (l *loss) outlastsShares(p *process, state *group.State, key int, v version) bool {
	value, parked := parkedAt(state, keyName(key), v.revision)
	if held, made := madeAt(p, key, v.revision); made {
		hadRow := v.record.Modified == v.revision
		if hadRow && (held.record.Version >= v.record.Version || !state.InDoubt(keys.Set{keys.Point(keyName(key))})) {
			return false
		}
		value = held.record.Value
	} else if !parked {
		return false
	}
	if !v.exists || !bytes.Equal(value, v.record.Value) {
		return false
	}
	l.unlogged[p.id] = append(l.unlogged[p.id], version{writer: v.writer, revision: v.revision})
	return true
}

// forcedShares follows forced for one key. Whatever the new group has parked is still to get its version. Reads from before
// may have counted any of its pending shares in the versions of later puts.
func (l *loss) forcedShares(p *process, state *group.State, key int) {
	w, point := p.witness, keys.Set{keys.Point(keyName(key))}
	delete(w.parked, key)
	if state.PendingShares(point) == 0 {
		return
	}
	w.parked[key] = slices.Clone(l.unlogged[p.id])
	for _, lock := range state.LocksAgainst(kv.Footprint{All: point}) {
		if writer := w.prepared[lock.Request]; writer != 0 {
			l.disturb(&l.keys[key], version{writer: writer})
		}
	}
}
