package ttl

// The check of a restricted user's renewal may need a group that is down. A pass then answers for it, at any node. It is a
// memo which says that a lease has no key beyond some rights, so it serves whoever has at least those.
// These rules, which spec/pass.pml checks, keep that true:
//
//   - A pass counts only beside its writer's place in the lease's writer list, and only if that place is no newer than the pass.
//     So whoever attaches a forbidden key ends the pass, by deleting the writer list.
//   - A put writes its user's pass in its own transaction, which fails unless the writer list has stood since before its check.
//   - A renewal writes the pass, and joins the writer list, only if the lease has gained no key that its check would look at.

import (
	"errors"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// passesOf returns rows that come just after a lease's writer list. They are not in it, since a change there fails other puts.
func passesOf(id int64) keys.Span { return keys.Prefix(memosOf(id).Start + "d") }

func (who Writer) passRow(id int64) keys.Span { return keys.Point(passesOf(id).Start + who.rights) }

func (c WriterLists) hasPass(id int64, who Writer) bool {
	joined := max(c[id].created[listHead], c[id].created[who.rights])
	return c.standing(id, who) != nil && c[id].written[who.passRow(id)] >= joined
}

// passesFor returns the rows of a lease's passes that count, and whose rights a writer has.
func (c WriterLists) passesFor(id int64, who Writer) (rows []keys.Span) {
	for _, holder := range c[id].passes {
		if c.hasPass(id, holder) && who.hasAllRightsOf(holder) {
			rows = append(rows, holder.passRow(id))
		}
	}
	return rows
}

func (who Writer) hasAllRightsOf(other Writer) bool {
	var mine, theirs keys.Set
	if errors.Join(codec.Unmarshal([]byte(who.allowed), &mine), codec.Unmarshal([]byte(other.allowed), &theirs)) != nil {
		return false
	}
	return other.HasRights(theirs) && len(theirs.Without(mine)) == 0
}

// isAging reports whether one of the three memos that a pass rests on has had half its life.
func (c WriterLists) isAging(id int64, who Writer) bool {
	written := c[id].written
	oldest := min(written[writerRow(id, listHead)], written[writerRow(id, who.rights)], written[who.passRow(id)])
	return clock.Duration(c[id].read-oldest) > memoLife/2
}

// HasPass reports whether a lease is known to have only keys that the writer may write. It reads nothing but the index.
func (who Writer) HasPass(s Store, id int64) (bool, error) {
	lists, err := ReadWriterLists(s, []int64{id})
	return err == nil && len(lists.passesFor(id, who)) > 0, err
}

// Pass makes what Attaching has returned also write the passes that its user lacks. The clearance must be from Listed, and
// its user's rights must not have changed between Join and the end of Vet.
func (c Clearance) Pass(attaching *kv.Txn, who Writer) {
	for _, branch := range [...]*[]kv.Op{&attaching.Then, &attaching.Else} {
		for _, id := range Named(&kv.Txn{Then: *branch}) {
			if slices.Contains(c.unpassed, id) {
				*branch = append(*branch, putMemo(id, who.passRow(id), memo{allowed: who.allowed}))
			}
		}
	}
}

// StorePass records that a lease has passed a check, which began with VetUnconfined and was all by the writer's rights.
// It writes nothing if the index alone decided that check, or if the pass is there and is not near the end of its life.
func (who Writer) StorePass(reads, writes Store, id int64, checked Confined) error {
	if !checked.beyondIndex {
		return nil
	}
	lists, err := ReadWriterLists(reads, []int64{id})
	if err != nil {
		return err
	}
	if lists.hasPass(id, who) && !lists.isAging(id, who) {
		return nil
	}
	write := &kv.Txn{If: slices.Concat(checked.cleared.hashed, checked.cleared.named)}
	write.If = append(write.If, exists(rowOf(id, gateRow)))
	for _, row := range [...]Writer{{rights: listHead}, who} {
		write.Then = append(write.Then, put(writerRow(id, row.rights), codec.Marshal(&memo{writers: []Writer{row}})))
	}
	write.Then = append(write.Then, put(who.passRow(id), codec.Marshal(&memo{allowed: who.allowed})))
	_, err = writes.Do(write)
	return err
}

// DropPass deletes any pass of a writer who has failed a check. Only a recovery, which may lose writes, can leave it one.
func (who Writer) DropPass(reads, writes Store, id int64) error {
	lists, err := ReadWriterLists(reads, []int64{id})
	if err != nil {
		return err
	}
	var drops []kv.Op
	for _, row := range lists.passesFor(id, who) {
		drops = append(drops, remove(row))
	}
	return doAll(writes, drops)
}
