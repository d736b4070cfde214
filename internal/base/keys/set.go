package keys

import (
	"slices"
	"sort"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
)

// A Set is any set of keys. Its spans are not empty, and s[i].End <= s[i+1].Start.
// Sets are never modified once made, so they may be shared.
type Set []Span

// NewSet returns the union of spans. It takes over the slice.
func NewSet(spans ...Span) Set {
	if len(spans) == 1 && !spans[0].Empty() {
		return spans
	}
	spans = slices.DeleteFunc(spans, Span.Empty)
	slices.SortFunc(spans, func(a, b Span) int { return strings.Compare(a.Start, b.Start) })
	set := spans[:0]
	for _, span := range spans {
		if last := len(set) - 1; last >= 0 && span.Start <= set[last].End {
			set[last].End = max(set[last].End, span.End)
		} else {
			set = append(set, span)
		}
	}
	return set
}

// Add returns the union of s and a span that is not empty. It takes over s.
func (s Set) Add(span Span) Set {
	from := sort.Search(len(s), func(i int) bool { return s[i].End >= span.Start })
	to := from
	for ; to < len(s) && s[to].Start <= span.End; to++ {
		span = Span{min(span.Start, s[to].Start), max(span.End, s[to].End)}
	}
	return slices.Replace(s, from, to, span)
}

// Bounds returns the least span that covers s.
func (s Set) Bounds() Span {
	if len(s) == 0 {
		return Span{}
	}
	return Span{s[0].Start, s[len(s)-1].End}
}

// from returns the spans of s that end after key.
func (s Set) from(key string) Set {
	return s[sort.Search(len(s), func(i int) bool { return s[i].End > key }):]
}

// Contains reports whether key is in s.
func (s Set) Contains(key string) bool {
	rest := s.from(key)
	return len(rest) > 0 && rest[0].Start <= key
}

// Touches reports whether some key is in both s and span.
func (s Set) Touches(span Span) bool {
	rest := s.from(span.Start)
	return len(rest) > 0 && rest[0].Overlaps(span)
}

// Covers reports whether one span of s has all the keys of another, which is not empty.
func (s Set) Covers(span Span) bool {
	rest := s.from(span.Start)
	return len(rest) > 0 && rest[0].Covers(span)
}

// Overlaps reports whether some key is in both sets.
func (s Set) Overlaps(other Set) bool { return slices.ContainsFunc(other, s.Touches) }

// Touching returns the spans of s that overlap one, which must not be empty.
func (s Set) Touching(span Span) Set {
	s = s.from(span.Start)
	return slices.Clip(s[:sort.Search(len(s), func(i int) bool { return s[i].Start >= span.End })])
}

// Within returns the keys of s that are in span. It copies nothing unless it has to cut a span.
func (s Set) Within(span Span) Set {
	if span.Covers(s.Bounds()) {
		return s
	}
	within := s.Touching(span)
	if len(within) == 0 || span.Empty() {
		return nil
	}
	if last := len(within) - 1; !span.Covers(within.Bounds()) {
		within = slices.Clone(within)
		within[0].Start, within[last].End = max(within[0].Start, span.Start), min(within[last].End, span.End)
	}
	return within
}

// Without returns the keys of s that are not in other.
func (s Set) Without(other Set) Set {
	if slices.Equal(s, other) {
		return nil
	}
	var rest Set
	for _, span := range s {
		for _, hole := range other.Touching(span) {
			if span.Start < hole.Start {
				rest = append(rest, Span{span.Start, hole.Start})
			}
			span.Start = hole.End
		}
		if !span.Empty() {
			rest = append(rest, span)
		}
	}
	return rest
}

// Code implements codec.Value.
func (s *Set) Code(c *codec.Coder) {
	codec.Values(c, 1, s)
	if !c.Decoding() {
		return
	}
	for i, span := range *s {
		c.Require(!span.Empty() && (i == 0 || (*s)[i-1].End <= span.Start))
	}
}
