package kv

import (
	"iter"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// Kept is some keys that have a GC threshold of their own, below that of the keys around them. A list of these is in
// order of key, and its spans do not overlap.
type Kept struct {
	Span keys.Span
	From Revision
}

// Code implements codec.Value.
func (k *Kept) Code(c *codec.Coder) {
	codec.Struct(c, 1, &k.Span)
	codec.Int(c, 2, &k.From)
}

// Thresholds cuts a span into parts, and yields each in order with its GC threshold: the one given, or a lower one that is kept.
func Thresholds(span keys.Span, threshold Revision, kept []Kept) iter.Seq2[keys.Span, Revision] {
	return func(yield func(keys.Span, Revision) bool) {
		rest := span
		for _, k := range kept {
			part := k.Span.Intersect(rest)
			if part.Empty() {
				continue
			}
			if rest.Start < part.Start && !yield(keys.Span{Start: rest.Start, End: part.Start}, threshold) {
				return
			}
			if !yield(part, min(k.From, threshold)) {
				return
			}
			rest.Start = part.End
		}
		if !rest.Empty() {
			yield(rest, threshold)
		}
	}
}
