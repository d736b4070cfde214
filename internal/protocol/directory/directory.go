// Package directory is a node's cache of which group holds which keys.
//
// It may be stale or have holes. That costs a retry and nothing more, because a replica takes only the
// requests whose keys it holds, and corrects the sender of any other.
package directory

import (
	"slices"
	"sort"

	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A View is the read-only part of a Directory.
type View interface {
	Lookup(key string) (plan.Descriptor, bool)
	Within(span keys.Span, limit int) []plan.Descriptor
}

// A Learner is a View that can be added to.
type Learner interface {
	View
	Learn(plan.Descriptor)
}

// A Directory's zero value is empty.
type Directory struct {
	// entries are in order and do not overlap. One that a newer one has cut into keeps the rest of
	// its span: those keys are most likely still on the same nodes.
	entries []plan.Descriptor
	changes uint64
}

// All returns the entries, in order. They last until the next Learn, and must not be modified.
func (d *Directory) All() []plan.Descriptor { return d.entries }

// Changes returns how often the entries have changed.
func (d *Directory) Changes() uint64 { return d.changes }

// first returns the index of the first entry that ends after key.
func (d *Directory) first(key string) int {
	return sort.Search(len(d.entries), func(i int) bool { return d.entries[i].Span.End > key })
}

// Lookup returns the entry for a key.
func (d *Directory) Lookup(key string) (plan.Descriptor, bool) {
	if i := d.first(key); i < len(d.entries) && d.entries[i].Span.Start <= key {
		return d.entries[i], true
	}
	return plan.Descriptor{}, false
}

// Within returns the first entries that overlap span, up to a limit.
func (d *Directory) Within(span keys.Span, limit int) []plan.Descriptor {
	from, to := d.overlapping(span)
	return slices.Clone(d.entries[from:min(to, from+limit)])
}

func (d *Directory) overlapping(span keys.Span) (from, to int) {
	from = d.first(span.Start)
	rest := d.entries[from:]
	return from, from + sort.Search(len(rest), func(i int) bool { return rest[i].Span.Start >= span.End })
}

// Learn takes in a descriptor, for those of its keys of which nothing newer is known. Were it dropped
// whole, one newer entry could keep its neighbours stale for good.
func (d *Directory) Learn(news plan.Descriptor) {
	from, to := d.overlapping(news.Span)
	end := news.Span.End
	for i := to - 1; i >= from; i-- { // backwards, so that no insertion moves those still to come
		known := d.entries[i]
		if known.Epoch > news.Epoch || (known.Epoch == news.Epoch && known.Span.Covers(news.Span)) {
			d.overwrite(news, keys.Span{Start: known.Span.End, End: end})
			end = known.Span.Start
		}
	}
	d.overwrite(news, keys.Span{Start: news.Span.Start, End: end})
}

// LearnMany is Learn for each of very many descriptors. If they are in order, it moves each entry once, and not once for each.
func (d *Directory) LearnMany(all []plan.Descriptor) {
	later := d.entries
	d.entries = make([]plan.Descriptor, 0, len(later)+len(all))
	for _, news := range all {
		reached := sort.Search(len(later), func(i int) bool { return later[i].Span.Start >= news.Span.End })
		d.entries, later = append(d.entries, later[:reached]...), later[reached:]
		d.Learn(news)
	}
	d.entries = append(d.entries, later...)
}

// overwrite makes news the entry for some of its keys, if there are any.
func (d *Directory) overwrite(news plan.Descriptor, span keys.Span) {
	if span.Empty() {
		return
	}
	news.Span = span
	d.changes++
	from, to := d.overlapping(span)
	replacement := []plan.Descriptor{news}
	if from < to {
		if left := d.entries[from]; left.Span.Start < news.Span.Start {
			left.Span.End = news.Span.Start
			replacement = slices.Insert(replacement, 0, left)
		}
		if right := d.entries[to-1]; right.Span.End > news.Span.End {
			right.Span.Start = news.Span.End
			replacement = append(replacement, right)
		}
	}
	invariant.Check(from == 0 || d.entries[from-1].Span.End <= replacement[0].Span.Start, "directory entries overlap")
	d.entries = slices.Replace(d.entries, from, to, replacement...)
}
