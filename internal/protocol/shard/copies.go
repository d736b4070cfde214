package shard

import (
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// This file keeps count of the values that puts with ignore_value copy. See replica/copies.go.
//
// A restart applies again all that followed a replica's saved state, and so makes those copies a second time, on a disk
// that the first may have filled. The log's checkpoints do not bound that, since they go by the log's own size.
const (
	// A replica's state is saved at once when it has copied saveAfterCopies, and with the next report of the disk's space
	// when it has copied saveSoonAfterCopies.
	saveAfterCopies, saveSoonAfterCopies = 1 << 20, 4 << 10
	// copiesPerFlush bounds what a replica copies in one iteration, but for its last entry.
	copiesPerFlush = 4 << 20
)

// copies is one replica's count, in bytes.
type copies struct {
	pending int // as the disk was last told
	arrears int // likewise
	unsaved int // made since the state was saved
	flushed int // made in this flush
}

// countCopies tells the disk of any change in what the replica has yet to copy, and in its arrears. It returns the former.
func (rep *localReplica) countCopies() (change int) {
	change, arrears := -rep.copies.pending, -rep.copies.arrears
	if !rep.gone {
		change, arrears = change+rep.replica.PendingCopies(), arrears+rep.replica.Arrears()
	}
	if arrears != 0 {
		rep.copies.arrears += arrears
		rep.shard.host.AddCopies(arrears)
	}
	if change != 0 {
		rep.copies.pending += change
		rep.shard.host.AddCopies(change)
	}
	return change
}

// accountCopies follows the applying of an entry, and reports whether the state is due to be saved.
func (rep *localReplica) accountCopies() (save bool) {
	made := max(-rep.countCopies(), 0)
	rep.copies.unsaved += made
	rep.copies.flushed += made
	rep.size.Copied(made)
	return rep.copies.unsaved >= saveAfterCopies
}

// SaveCopiers saves the states of the replicas that have made copies.
func (sh *Shard) SaveCopiers() {
	var due []*localReplica
	for _, rep := range sh.replicas.All() {
		if rep.copies.unsaved >= saveSoonAfterCopies && rep.inService() {
			due = append(due, rep)
		}
	}
	if len(due) > 0 {
		sh.save(mvcc.Change{}, due...)
	}
}
