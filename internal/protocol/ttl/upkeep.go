package ttl

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

const (
	// A node goes through its part of the index this often, and whenever the membership changes, as it does with a policy.
	tidyEvery = time.Minute
	// A lease keeps fewRows index rows, even if its keys have been detached.
	fewRows = 8
	// LostTTL is the TTL, in seconds, of a lease that is known only from its keys.
	LostTTL = 60
)

// tidy drops the index rows of keys that have been detached, and hides the keys that a policy has since confined.
func tidy(n Node) {
	var tidied kv.Revision // the membership's, then
	for last := n.Now(); n.Sleep(turn); {
		view := n.Membership()
		if view.Revision == tidied && n.Now().Sub(last) < tidyEvery {
			continue
		}
		for _, d := range dutiesOf(view, n.Self(), n.Failing) {
			_, _ = scan{span: d.of(indexTable)}.each(n, func(rows []kv.Record) error {
				_ = tidyRows(n, d, rows) // whatever fails waits for the next time
				return nil
			})
		}
		tidied, last = view.Revision, n.Now()
	}
}

func tidyRows(s Store, d duty, rows []kv.Record) error {
	var ops, drops []kv.Op
	var doubted []entry
	newest := slices.MaxFunc(rows, func(a, b kv.Record) int { return cmp.Compare(a.Modified, b.Modified) })
	for i, row := range rows {
		e, err := entryOf(row)
		if err != nil {
			return err
		}
		// A put that attaches the key again rewrites the row.
		drop := when(modifiedAt(keys.Point(row.Key), row.Modified), remove(keys.Point(row.Key)))
		switch {
		case e.span.Empty() && clock.Duration(newest.Modified-row.Modified) > memoLife:
			ops = append(ops, drop)
		case !e.span.IsPoint():
		case mustHide(s.Membership().Policies, e.span.Start):
			hidden, err := indexPut(s, e.id, e.span.Start)
			if err != nil {
				return err
			}
			ops = append(ops, when(exists(rowOf(e.id, gateRow)), drop, hidden)) // a sealed lease's index must stand still
		case d.rank(e.id) == 0 && i >= fewRows && idOf(rows[i-fewRows].Key) == e.id:
			doubted, drops = append(doubted, e), append(drops, drop)
		}
	}
	// Comparing the rows keeps this read from being below any of them.
	with := []kv.Compare{{Span: keys.Span{Start: rows[0].Key, End: rows[len(rows)-1].Key + "\x00"}, Target: kv.TargetVersion, Relation: kv.Greater, Number: -1}}
	current, _ := areCurrent(s, with, doubted)
	for i, attached := range current {
		if !attached {
			ops = append(ops, drops[i])
		}
	}
	return doAll(s, ops)
}

// repairedRow lists the nodes that had been given up when the last repair began.
var repairedRow = keys.Point(keys.Leases.Start + "r")

// repair restores the invariants after each recovery, which may have lost a lease's rows and kept its keys. It goes
// through every key of the store, so one node of each team has the job, and they take turns.
func repair(n Node) {
	var repaired []byte
	for n.Sleep(turn) {
		view := n.Membership()
		if len(view.Fenced) == 0 {
			continue
		}
		fenced, duties := codec.Marshal(&view.Fenced), dutiesOf(view, n.Self(), n.Failing)
		hasJob := slices.ContainsFunc(duties, func(d duty) bool { return d.member == 0 })
		if bytes.Equal(fenced, repaired) || !hasJob || !n.Sleep(time.Duration(duties[0].team)*tidyEvery) {
			continue
		}
		result, err := n.Do(&kv.Txn{If: []kv.Compare{{Span: repairedRow, Target: kv.TargetValue, Value: fenced}}})
		if err != nil {
			continue
		}
		if repaired = fenced; result.Succeeded {
			continue
		}
		if repairAll(n, view.Fenced) {
			_ = doAll(n, []kv.Op{put(repairedRow, fenced)}) // or else another node repeats it
		}
	}
}

// repairAll tries groups that are down, and keys in doubt, again and again. It reports false if it has given up, because
// the node is stopping or another recovery has made the work out of date.
func repairAll(n Node, fenced plan.Nodes) bool {
	left, started := keys.Set{keys.Clients}, false
	for slices.Equal(n.Membership().Fenced, fenced) {
		left, started = repairKeys(n, left), started || startAll(n) == nil
		if done := len(left) == 0 && started; done || !n.Sleep(5*turn) {
			return done
		}
	}
	return false
}

// salvaging reads keys even if they are in doubt. It is for reads alone.
type salvaging struct{ Store }

func (s salvaging) Do(t *kv.Txn) (kv.Result, error) {
	t.Salvage = true
	return s.Store.Do(t)
}

// startAll gives a timer to each lease that has lost its own.
func startAll(s Store) error {
	var page []Lease
	_, err := List(s, 0, 0, func(l Lease) (err error) {
		if page = append(page, l); len(page) == pageRows {
			page, err = nil, Start(s, page)
		}
		return err
	})
	return cmp.Or(err, Start(s, page))
}

// repairKeys gives each key of a set that names a lease its index row, and that lease too if it is gone. It returns the
// keys that it could not deal with.
func repairKeys(s Store, set keys.Set) (left keys.Set) {
	for _, span := range set {
		for !span.Empty() {
			part, err := groupOf(salvaging{s}, span.Start)
			if err != nil {
				left = append(left, span)
				break
			}
			part = part.Intersect(span)
			mend := func(page []kv.Record) error {
				all, err := reattachSound(s, page)
				if !all {
					left = append(left, keys.Span{Start: page[0].Key, End: keys.Point(page[len(page)-1].Key).End})
				}
				return err
			}
			if _, err := (scan{span: part, query: kv.Query{Leased: true, KeysOnly: true}}).each(salvaging{s}, mend); err != nil {
				left = append(left, part)
			}
			span.Start = part.End
		}
	}
	return keys.NewSet(left...)
}

// reattachSound passes over the keys that are in doubt, or whose leases are, and reports whether there were none.
func reattachSound(s Store, page []kv.Record) (all bool, err error) {
	if err = reattach(s, page); !errors.Is(err, kv.ErrInDoubt) {
		return err == nil, err
	}
	if len(page) > 1 {
		for half := range slices.Chunk(page, (len(page)+1)/2) {
			if _, err := reattachSound(s, half); err != nil {
				return false, err
			}
		}
	}
	return false, nil
}

func reattach(s Store, page []kv.Record) error {
	var ops []kv.Op
	for _, r := range page {
		index, err := indexPut(s, r.Lease, r.Key)
		if err != nil {
			return err
		}
		// Whoever is finishing a sealed lease may have read its index already. Rewriting the header makes it start again.
		header := kv.Op{Kind: kv.OpPut, Span: rowOf(r.Lease, headerRow), IgnoreValue: true}
		ops = append(ops, when(attachedTo(r.Key, r.Lease), kv.Op{Kind: kv.OpTxn, Txn: &kv.Txn{
			If:   []kv.Compare{exists(header.Span), absent(rowOf(r.Lease, gateRow))},
			Then: []kv.Op{when(absent(index.Span), header, index)},
			Else: []kv.Op{Lease{r.Lease, LostTTL}.create(), index},
		}}))
	}
	return doAll(s, ops)
}
