package ttl

// A recovery may lose a lease's rows and keep its keys. A repair then goes through every key of the store, and restores the
// invariants. Until it has, an index may lack a key, so no lease is revoked or finished.
//
// A lease cannot be repaired while one of its keys or rows is in doubt. It is then listed in unsoundTable, and holds up no other.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

const (
	// LostTTL is the TTL, in seconds, of a lease that is known only from its keys.
	LostTTL = 60
	// repairTurn is how long each team has for a repair before the next joins in.
	repairTurn = 15 * time.Second
)

// ErrUnrepaired means that a lease's index cannot be trusted yet. It comes with kv.ErrUnavailable or kv.ErrInDoubt.
var ErrUnrepaired = errors.New("the lease has not been repaired since a recovery")

var (
	progressRow  = keys.Point(keys.Leases.Start + "r")
	unsoundTable = keys.Leases.Start + "u"
	// leftDownRow is in the system group, which works after any recovery.
	leftDownRow = keys.Point(keys.System.Start + "left-down")
)

func unsoundRow(id int64) keys.Span { return keys.Point(positionOf(id).in(unsoundTable)) }

// A progress says that a repair has been through every key, and which recoveries had begun before it.
type progress struct {
	fenced  plan.Nodes
	rebuilt kv.Revision
	partial bool // it has passed over the leases in unsoundTable
}

// Code implements codec.Value.
func (p *progress) Code(c *codec.Coder) {
	p.fenced.Code(c)
	codec.Int(c, 2, &p.rebuilt)
	codec.Bool(c, 3, &p.partial)
}

func (p progress) covers(view *membership.View) bool {
	return p.rebuilt >= view.Rebuilt && (&membership.View{Fenced: p.fenced}).Fences(view.Fenced)
}

// readProgress also reports whether any of some leases is listed as unsound. It reads nothing if there has been no recovery.
func readProgress(s Store, view *membership.View, ids ...int64) (p progress, listed bool, err error) {
	if p.covers(view) {
		return p, false, nil
	}
	read := &kv.Txn{Then: []kv.Op{get(progressRow)}, Else: []kv.Op{get(progressRow)}}
	for _, id := range ids {
		read.If = append(read.If, absent(unsoundRow(id)))
	}
	result, err := s.Do(read)
	if err == nil && len(result.Ops[0].Records) > 0 {
		err = codec.Unmarshal(result.Ops[0].Records[0].Value, &p)
	}
	return p, !result.Succeeded, err
}

// CheckRepaired returns nil if the indexes of some leases, read from now on, have all their keys.
func CheckRepaired(s Store, ids ...int64) error {
	view := s.Membership()
	p, listed, err := readProgress(s, view, ids...)
	switch {
	case err != nil:
		return err
	case !p.covers(view):
		return fmt.Errorf("%w: %w", ErrUnrepaired, kv.ErrUnavailable)
	case p.partial && listed:
		return fmt.Errorf("%w: %w", ErrUnrepaired, kv.ErrInDoubt)
	}
	return nil
}

// trusting is CheckRepaired for a finisher, which may be paused for long. Its store fails once there is another recovery.
func trusting(s Store, ids ...int64) (Store, error) {
	view := s.Membership()
	return trustingStore{s, progress{fenced: view.Fenced, rebuilt: view.Rebuilt}}, CheckRepaired(s, ids...)
}

type trustingStore struct {
	Store
	checked progress
}

func (s trustingStore) Do(t *kv.Txn) (kv.Result, error) {
	if !s.checked.covers(s.Membership()) {
		return kv.Result{}, kv.ErrUnavailable
	}
	return s.Store.Do(t)
}

// LeaveDown records the keys that a recovery has left with no replica. They can only come back empty, so no repair waits for them.
func LeaveDown(s Store, left keys.Set) error {
	return doAll(s, []kv.Op{put(leftDownRow, codec.Marshal(&left))})
}

func leftDown(s Store) (left keys.Set, err error) {
	result, err := s.Do(&kv.Txn{Then: []kv.Op{get(leftDownRow)}})
	if err == nil && len(result.Ops[0].Records) > 0 {
		err = codec.Unmarshal(result.Ops[0].Records[0].Value, &left)
	}
	return left, err
}

// repair starts a repair whenever one is owed. One node of each team has that job, and they take turns.
func repair(n Node) {
	for owedSince := n.Now(); n.Sleep(turn); {
		view := n.Membership()
		duties := dutiesOf(view, n.Self(), n.Failing)
		if !slices.ContainsFunc(duties, func(d duty) bool { return d.member == 0 }) {
			continue
		}
		switch p, _, err := readProgress(n, view); {
		case err != nil:
		case p.covers(view) && !p.partial:
			owedSince = n.Now()
		case n.Now().Sub(owedSince) >= time.Duration(duties[0].team)*repairTurn:
			repairAll(n, progress{fenced: view.Fenced, rebuilt: view.Rebuilt})
		}
	}
}

// repairAll tries groups that are down, and keys in doubt, again and again. It gives up if the node is stopping, or another
// recovery has made the work out of date.
func repairAll(n Node, goal progress) {
	r := &repairer{Store: n, unread: keys.Set{keys.Clients}}
	for started := false; goal.covers(n.Membership()); {
		began := n.Now()
		r.pass()
		started = started || startAll(n) == nil
		goal.partial = len(r.unsound) > 0 || !started
		if len(r.unread) == 0 && goal.covers(n.Membership()) && r.publish(goal) == nil && !goal.partial {
			return
		}
		if !n.Sleep(min(turn+n.Now().Sub(began), 5*turn)) {
			return
		}
	}
}

// A repairer gives each key that names a lease its index row, and that lease too if it is gone.
type repairer struct {
	Store
	unread  keys.Set // the keys that it has yet to go through
	doubted keys.Set // those that it must go through again,
	unsound []int64  // for the sake of these leases
	listed  []int64  // in unsoundTable, by this repairer; in order
}

func (r *repairer) pass() {
	left, err := leftDown(r)
	if err != nil {
		return
	}
	todo := r.unread
	if len(todo) == 0 {
		todo, r.doubted, r.unsound = r.doubted, nil, nil
	}
	r.unread = nil
	for _, span := range keys.NewSet(todo...).Without(left) {
		for !span.Empty() {
			part, err := groupOf(salvaging{r}, span.Start)
			if err != nil {
				r.unread = append(r.unread, span)
				break
			}
			part = part.Intersect(span)
			if _, err := (scan{span: part, query: kv.Query{Leased: true, KeysOnly: true}}).each(salvaging{r}, r.mend); err != nil {
				r.unread = append(r.unread, part)
			}
			span.Start = part.End
		}
	}
}

// mend passes over the keys that are in doubt, or whose leases are.
func (r *repairer) mend(page []kv.Record) error {
	before := len(r.unsound)
	err := r.reattachSound(page)
	if len(r.unsound) > before {
		r.doubted = append(r.doubted, keys.Span{Start: page[0].Key, End: keys.Point(page[len(page)-1].Key).End})
	}
	return err
}

func (r *repairer) reattachSound(page []kv.Record) error {
	if err := reattach(r, page); !errors.Is(err, kv.ErrInDoubt) {
		return err
	}
	if len(page) == 1 {
		r.unsound = append(r.unsound, page[0].Lease)
		return nil
	}
	if err := r.reattachSound(page[:len(page)/2]); err != nil {
		return err
	}
	return r.reattachSound(page[len(page)/2:])
}

// publish lets the leases that are sound end. Another repairer may list one again, so the last step clears the whole table.
func (r *repairer) publish(p progress) error {
	slices.Sort(r.unsound)
	r.unsound = slices.Compact(r.unsound)
	var ops []kv.Op
	for _, id := range r.unsound {
		if _, listed := slices.BinarySearch(r.listed, id); !listed {
			ops = append(ops, put(unsoundRow(id), nil))
		}
	}
	for _, id := range r.listed {
		if _, unsound := slices.BinarySearch(r.unsound, id); !unsound && p.partial {
			ops = append(ops, remove(unsoundRow(id)))
		}
	}
	if !p.partial {
		ops = append(ops, remove(keys.Prefix(unsoundTable)))
	}
	err := doAll(r, append(ops, put(progressRow, codec.Marshal(&p))))
	if err == nil {
		r.listed = slices.Clone(r.unsound)
	}
	return err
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
