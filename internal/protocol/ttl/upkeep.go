package ttl

import (
	"cmp"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

const (
	// A node goes through its part of the index this often, and whenever the membership changes, as it does with a policy.
	tidyEvery = time.Minute
	// A lease keeps fewRows index rows, even if its keys have been detached.
	fewRows = 8
)

// tidy drops the index rows of keys that have been detached, and hides the keys that a policy has since confined.
func tidy(n Node) {
	var tidied kv.Revision // the membership's, then
	for last := n.Now(); n.Sleep(headStart); {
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
	return doAll(Ending(s), ops)
}
