package ttl

// A recovery may lose a lease's rows and keep its keys. A repair then goes through every key of the store, and lists such
// leases in unsoundTable. Until it has, any index may lack a key, so no lease is revoked or finished. After that only those
// that are listed wait, until it has restored their rows.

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
	if !view.Leases { // so there is no repair, and nothing to repair
		return nil
	}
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

// trusting is CheckRepaired for a finisher, which may be paused for long.
func trusting(s Store, ids ...int64) (Store, error) {
	view := s.Membership()
	return trustingStore{s, progress{fenced: view.Fenced, rebuilt: view.Rebuilt}}, CheckRepaired(s, ids...)
}

// A trustingStore fails once there has been a recovery that it does not know of.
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

// repair starts a repair whenever one is owed. One node of each team has that job, and they take turns.
func repair(n Node) {
	for owedSince := n.Now(); n.Sleep(turn); {
		view := n.Membership()
		duties := dutiesOf(view, n.Self(), n.Failing)
		if !leadsTeam(duties) {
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
	r := &repairer{Store: trustingStore{n, goal}, unread: keys.Set{keys.Clients}}
	started := false
	publish := func() (done bool) {
		goal.partial = len(r.unread)+len(r.broken) > 0 || !started
		return goal.covers(n.Membership()) && r.publish(goal) == nil && !goal.partial
	}
	for goal.covers(n.Membership()) {
		began := n.Now()
		if len(r.unread) > 0 {
			r.survey(publish)
			publish()
		}
		r.mend()
		started = started || startAll(r) == nil
		if publish() || !n.Sleep(min(turn+n.Now().Sub(began), 5*turn)) {
			return
		}
	}
}

// A repairer gives each key that names a lease its index row, and that lease too if it is gone.
type repairer struct {
	Store
	unread keys.Set // the keys that it has yet to survey
	broken []brokenPage
	listed []int64 // in unsoundTable, by this repairer; in order
}

// A brokenPage is some keys, among which those of some leases lack rows.
type brokenPage struct {
	span   keys.Span
	leases []int64
}

// survey finds the broken pages. It only reads, so neither keys in doubt nor groups that take no writes hold it up.
// A group that is down may stay so, and no lease must wait for that. Each takes seconds to fail, so after a few it publishes
// what it has.
func (r *repairer) survey(publish func() bool) {
	const mostAwaited = 4
	todo := keys.NewSet(r.unread...)
	r.unread = nil
	for _, span := range todo {
		for !span.Empty() {
			part, err := groupOf(salvaging{r}, span.Start)
			if err != nil {
				r.unread = append(r.unread, span)
				break
			}
			part = part.Intersect(span)
			if broken, err := findBroken(r, part, slices.Clone); err != nil {
				if r.unread = append(r.unread, part); len(r.unread) >= mostAwaited {
					publish()
				}
			} else {
				r.broken = append(r.broken, broken...)
			}
			span.Start = part.End
		}
	}
}

// mend makes one attempt at each broken page.
func (r *repairer) mend() {
	var still []brokenPage
	for _, page := range r.broken {
		broken, err := findBroken(r, page.span, func(lacking []kv.Record) []kv.Record { return reattachSound(r, lacking) })
		if err != nil {
			broken = []brokenPage{page}
		}
		still = append(still, broken...)
	}
	r.broken = still
}

// findBroken gives treat the keys of a span that lack rows, a page at a time. It reports those that treat returns.
func findBroken(s Store, span keys.Span, treat func([]kv.Record) []kv.Record) (broken []brokenPage, _ error) {
	_, err := scan{span: span, query: kv.Query{Leased: true, KeysOnly: true}}.each(salvaging{s}, func(page []kv.Record) error {
		lacking, err := lackingRows(salvaging{s}, page)
		if lacking = treat(lacking); len(lacking) > 0 {
			found := brokenPage{span: keys.Span{Start: lacking[0].Key, End: keys.Point(lacking[len(lacking)-1].Key).End}}
			for _, key := range lacking {
				found.leases = append(found.leases, key.Lease)
			}
			broken = append(broken, found)
		}
		return err
	})
	return broken, err
}

// lackingRows returns those of some keys that have no index row, or whose lease has no header.
func lackingRows(s Store, page []kv.Record) (lacking []kv.Record, _ error) {
	read := new(kv.Txn)
	for _, key := range page {
		index, err := indexPut(s, key.Lease, key.Key)
		if err != nil {
			return nil, err
		}
		both := &kv.Txn{If: []kv.Compare{exists(index.Span), exists(rowOf(key.Lease, headerRow))}}
		read.Then = append(read.Then, kv.Op{Kind: kv.OpTxn, Txn: both})
	}
	result, err := s.Do(read)
	for i, op := range result.Ops {
		if !op.Txn.Succeeded {
			lacking = append(lacking, page[i])
		}
	}
	return lacking, err
}

// reattachSound returns the keys that it could not reattach. One that is in doubt, or whose lease is, fails no other.
func reattachSound(s Store, page []kv.Record) (failed []kv.Record) {
	switch err, half := reattach(s, page), len(page)/2; {
	case err == nil:
		return nil
	case errors.Is(err, kv.ErrInDoubt) && half > 0:
		return slices.Concat(reattachSound(s, page[:half]), reattachSound(s, page[half:]))
	}
	return page
}

// publish lets the leases that are sound end. Another repairer may list one again, so the last step clears the whole table.
func (r *repairer) publish(p progress) error {
	var owed []int64
	for _, page := range r.broken {
		owed = append(owed, page.leases...)
	}
	slices.Sort(owed)
	owed = slices.Compact(owed)
	var ops []kv.Op
	for _, id := range owed {
		if _, listed := slices.BinarySearch(r.listed, id); !listed {
			ops = append(ops, put(unsoundRow(id), nil))
		}
	}
	for _, id := range r.listed {
		if _, unsound := slices.BinarySearch(owed, id); !unsound && p.partial {
			ops = append(ops, remove(unsoundRow(id)))
		}
	}
	if !p.partial {
		ops = append(ops, remove(keys.Prefix(unsoundTable)))
	}
	err := doAll(r, append(ops, put(progressRow, codec.Marshal(&p))))
	if err == nil {
		r.listed = owed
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
