package serve

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Every page of a range reports how many keys the rest of it has, so counting them afresh makes paging
// quadratic. A replica therefore remembers its last few large counts, and the keys written since. The next
// count of that range, or of its end, is the old one corrected for the keys passed and the keys written.
// It is exact. A count that is forgotten costs only time.
const (
	maxCounts       = 12   // of those that are known, and as many of those that are being made
	maxWritesPassed = 1024 // for each count
	cheapCount      = 1000 // so many keys are counted again
	// abandonedAfter is when a count that is still being made gives up its place. Its read may have been withdrawn.
	abandonedAfter = 10 * time.Second
)

// A count is how many keys a span had at a revision.
type count struct {
	span    keys.Span
	at      kv.Revision
	begun   clock.Instant
	keys    int64       // zero while they are being counted
	written []keys.Span // every key of the span that may have a later version is among these
}

func (c *count) known() bool { return c.keys > 0 }

// counts is the oldest first. Those that are being made never displace a known one, nor each other until they are abandoned.
// Otherwise many reads at once would leave none to be learned.
type counts []*count

// note follows each entry that is applied. A transaction's writes are noted with its locks, and no
// count is made or used while there are locks on its keys.
func (cs *counts) note(e *replica.Entry) {
	switch e.Command.(type) {
	case *group.Split, *group.Merge:
		*cs = nil
	}
	*cs = slices.DeleteFunc(*cs, func(c *count) bool {
		c.written = append(c.written, e.Footprint.Writes.Within(c.span)...)
		return len(c.written) > maxWritesPassed
	})
}

// nearest returns the count, between two revisions, from which that of a span is quickest to make, or nil.
func (cs counts) nearest(span keys.Span, from, to kv.Revision) (nearest *count) {
	for _, c := range cs {
		usable := c.known() && from <= c.at && c.at <= to && c.span.End == span.End && c.span.Start <= span.Start
		if usable && (nearest == nil || c.span.Start >= nearest.span.Start) {
			nearest = c
		}
	}
	return nearest
}

func (cs *counts) drop(c *count) {
	*cs = slices.DeleteFunc(*cs, func(other *count) bool { return other == c })
}

// countingOp returns the position of the operation that makes a read a page or a count, or -1.
func countingOp(txn *kv.Txn) int {
	if len(txn.If) > 0 || len(txn.Else) > 0 || slices.ContainsFunc(txn.Then, func(op kv.Op) bool { return op.Kind != kv.OpRange }) {
		return -1
	}
	return slices.IndexFunc(txn.Then, func(op kv.Op) bool {
		q := op.Query
		counts := q != nil && !q.Uncounted && (q.CountOnly || q.Pages() && !q.Filters())
		return counts && !op.Span.Empty() && !op.Span.IsPoint()
	})
}

// counting is what an evaluation will tell the counts. It is zero for a read that counts nothing.
type counting struct {
	op         int // the position of the operation that counts
	fresh, old *count
}

// read returns the work for a read that counts keys in one of its operations, none of which is locked. Its reply must
// be passed to learn.
func (cs *counts) read(txn *kv.Txn, op int, at kv.Revision, now clock.Instant, state *group.State, recent *recent) (Work, counting) {
	span := txn.Then[op].Span
	c := counting{op: op, old: cs.nearest(span, state.GCThreshold, at)}
	if cs.makeRoom(now) {
		if written, known := recent.since(span, at); known {
			c.fresh = &count{span: span, at: at, begun: now, written: written}
			*cs = append(*cs, c.fresh)
		}
	}
	if c.old == nil {
		return read(txn, at), c
	}
	return readCounted(txn, op, *c.old, at), c
}

// makeRoom reports whether one more count can be made.
func (cs *counts) makeRoom(now clock.Instant) bool {
	*cs = slices.DeleteFunc(*cs, func(c *count) bool { return !c.known() && now.Sub(c.begun) > abandonedAfter })
	return len(*cs)-cs.known() < maxCounts
}

// known returns how many of the counts are known.
func (cs counts) known() (n int) {
	for _, c := range cs {
		if c.known() {
			n++
		}
	}
	return n
}

// learn keeps the count in a reply in place of the older one, if it is large enough to be worth keeping.
func (cs *counts) learn(c counting, reply *wire.Reply) {
	switch {
	case c.fresh == nil:
	case c.op >= len(reply.Answers) || reply.Answers[c.op].Count <= cheapCount:
		cs.drop(c.fresh)
	default:
		c.fresh.keys = reply.Answers[c.op].Count
		*cs = slices.DeleteFunc(*cs, func(other *count) bool {
			repeats := other != c.fresh && other.known() && other.span == c.fresh.span
			return other == c.old || repeats
		})
		if cs.known() > maxCounts {
			cs.drop((*cs)[slices.IndexFunc(*cs, (*count).known)])
		}
	}
}

// readCounted is read, but for the count of one operation, which it works out from an older one.
func readCounted(txn *kv.Txn, i int, old count, at kv.Revision) Work {
	span, q := txn.Then[i].Span, *txn.Then[i].Query
	written := keys.NewSet(slices.Clone(old.written)...).Within(span)
	passed := keys.Set{{Start: old.span.Start, End: span.Start}}

	uncounted := &kv.Txn{Then: slices.Clone(txn.Then), Room: txn.Room}
	q.Uncounted, uncounted.Then[i].Query = true, &q
	if q.CountOnly {
		uncounted.Then[i].Span = keys.Span{}
	}
	return func(store kv.Reader) (wire.Reply, error) {
		reply, err := read(uncounted, at)(store)
		if err != nil || reply.Failure != 0 {
			return reply, err
		}
		before, err := countKeys(store, slices.Concat(passed, written), old.at)
		if err != nil {
			return answered(wire.Reply{}, err)
		}
		now, err := countKeys(store, written, at)
		reply.Answers[i].Count = old.keys - before + now
		return answered(reply, err)
	}
}

// countKeys returns how many keys some spans, which do not overlap, have at a revision.
func countKeys(store kv.Reader, spans []keys.Span, at kv.Revision) (n int64, err error) {
	txn, q := new(kv.Txn), &kv.Query{CountOnly: true}
	for _, span := range spans {
		txn.Then = append(txn.Then, kv.Op{Kind: kv.OpRange, Span: span, Query: q})
	}
	answers, err := kv.EvaluateAll(store, txn, at)
	for _, a := range answers {
		n += a.Count
	}
	return n, err
}
