package recovery

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// A run that is interrupted prints nothing, and the next finds that the groups which it rebuilt are working. So each new
// group is given an account of what it has lost, in the same step that makes it, and every later run repeats those.

// maxAccount bounds the bytes of an account's lists, since it is part of the group's state.
const maxAccount = 64 << 10

type account struct {
	Span
	transactions []Transaction
}

// losses returns what a span's new group is to remember.
func losses(span Span, caught []Transaction) []group.Loss {
	a := account{Span: span}
	room := maxAccount - len(codec.Marshal(&a))
	for _, t := range caught {
		if t.Fate == Committed || !t.Keys.Touches(span.Keys) {
			continue
		}
		if room >= 0 {
			room -= len(codec.Marshal(&t))
		}
		if room >= 0 {
			a.transactions = append(a.transactions, t)
		} else {
			a.Omitted++
		}
	}
	if a.Complete && !a.Damaged && a.CompactedBelow == 0 && len(a.transactions)+a.Omitted == 0 {
		return nil
	}
	loss := group.Loss{Span: span.Keys, Resumed: a.Resumed, Account: codec.Marshal(&a)}
	if !a.Complete {
		loss.From = span.Revision + 1
	}
	return []group.Loss{loss}
}

// recall adds to the result what other runs have lost.
func (r *run) recall(d *decision) {
	type rebuilding struct {
		span    keys.Span
		resumed kv.Revision
	}
	listed := make(map[rebuilding]bool)
	for _, s := range r.Spans {
		listed[rebuilding{s.Keys, s.Resumed}] = true
	}
	var caught []Transaction
	confined := d.confined()
	for _, replica := range d.replicas() {
		for _, loss := range replica.Losses {
			if loss.Expired(d.reading) || listed[rebuilding{loss.Span, loss.Resumed}] {
				continue
			}
			listed[rebuilding{loss.Span, loss.Resumed}] = true
			var a account
			if codec.Unmarshal(loss.Account, &a) != nil {
				a = account{} // which says that any write may be lost
			}
			a.Keys, a.Resumed, a.Earlier = loss.Span, loss.Resumed, true
			a.Confined = confined.Overlaps(keys.Set{loss.Span})
			r.Spans, caught = append(r.Spans, a.Span), append(caught, a.transactions...)
		}
	}
	for i := range caught {
		caught[i].Earlier = true
	}
	r.sortSpans()
	r.list(caught)
}

// confined returns the keys that take no write for want of survivors in their sites. A group may have split since it was
// rebuilt, so no one replica can say.
func (d *decision) confined() keys.Set {
	var spans []keys.Span
	for _, replica := range d.replicas() {
		if p := &replica.Plans[0]; p.Provisional && d.members.ShortOfSites(replica.Span, p.Replicas) {
			spans = append(spans, replica.Span)
		}
	}
	return keys.NewSet(spans...)
}

// Code implements codec.Value.
func (a *account) Code(c *codec.Coder) {
	codec.Uint(c, 1, &a.Group)
	codec.Uint(c, 2, &a.From)
	codec.Bool(c, 3, &a.Voter)
	codec.Bool(c, 4, &a.Damaged)
	codec.Bool(c, 5, &a.Complete)
	codec.Int(c, 6, &a.Revision)
	codec.Values(c, 7, &a.transactions)
	codec.Int(c, 8, &a.Omitted)
	codec.Values(c, 9, &a.Dropped)
	codec.Int(c, 50, &a.CompactedBelow)
	codec.Values(c, 180, &a.Unconfirmed)
}

// Code implements codec.Value.
func (t *Transaction) Code(c *codec.Coder) {
	codec.Struct(c, 1, &t.ID)
	codec.String(c, 2, &t.Fate)
	codec.Int(c, 3, &t.Revision)
	codec.Struct(c, 4, &t.Keys)
	codec.Struct(c, 5, &t.Without)
}
