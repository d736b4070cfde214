package mvcc

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// deletions is an interval tree of deletions, which holds each of them once however they overlap. It is a
// treap in the order of their rows. Nil is the empty tree. A tree is never modified: its methods return
// a new one that shares most of the old, so readers need no lock.
type deletions struct {
	deletion
	left, right *deletions
	priority    uint32

	// These bound the whole subtree, so that a search can pass it by.
	end            string
	oldest, newest kv.Revision

	bytes int // of the whole subtree
}

// size returns about the memory that a deletion takes in a tree.
func (d deletion) size() int { return 128 + len(d.span.Start) + len(d.span.End) }

// memory returns about what t takes.
func (t *deletions) memory() int {
	if t == nil {
		return 0
	}
	return t.bytes
}

// compareDeletions orders by start, and then newest first. No two deletions in a tree are equal by it.
func compareDeletions(a, b deletion) int {
	return cmp.Or(strings.Compare(a.span.Start, b.span.Start), cmp.Compare(b.rev, a.rev))
}

// over returns a copy of t's root with other children.
func (t *deletions) over(left, right *deletions) *deletions {
	n := &deletions{t.deletion, left, right, t.priority, t.span.End, t.rev, t.rev, t.size() + left.memory() + right.memory()}
	for _, child := range [...]*deletions{left, right} {
		if child != nil {
			n.end, n.oldest, n.newest = max(n.end, child.end), min(n.oldest, child.oldest), max(n.newest, child.newest)
		}
	}
	return n
}

// split returns the deletions that sort before pivot, the one that is equal to it if any, and the rest.
func (t *deletions) split(pivot deletion) (before, equal, after *deletions) {
	if t == nil {
		return nil, nil, nil
	}
	switch order := compareDeletions(t.deletion, pivot); {
	case order < 0:
		before, equal, after = t.right.split(pivot)
		return t.over(t.left, before), equal, after
	case order > 0:
		before, equal, after = t.left.split(pivot)
		return before, equal, t.over(after, t.right)
	}
	return t.left, t, t.right
}

// join returns the deletions of t and of after, which must all sort after those.
func (t *deletions) join(after *deletions) *deletions {
	switch {
	case t == nil || after == nil:
		return cmp.Or(t, after)
	case t.priority > after.priority:
		return t.over(t.left, t.right.join(after))
	}
	return after.over(t.join(after.left), after.right)
}

// with adds a deletion. One with the same start and revision is extended instead, so with also
// returns the deletion as the tree now has it.
func (t *deletions) with(d deletion) (*deletions, deletion) {
	before, equal, after := t.split(d)
	if equal != nil {
		d.span.End = max(d.span.End, equal.span.End)
	}
	d.span = keys.Span{Start: strings.Clone(d.span.Start), End: strings.Clone(d.span.End)} // or it might keep a whole entry
	added := &deletions{deletion: d, priority: rand.Uint32()}
	return before.join(added.over(nil, nil)).join(after), d
}

// without drops the deletion with the start and revision of d.
func (t *deletions) without(d deletion) *deletions {
	before, _, after := t.split(d)
	return before.join(after)
}

// replacing drops the deletions that start in span, and adds others that do.
func (t *deletions) replacing(span keys.Span, others *deletions) *deletions {
	startOf := func(key string) deletion { return deletion{keys.Span{Start: key}, latest} }
	before, _, rest := t.split(startOf(span.Start))
	_, equal, after := rest.split(startOf(span.End))
	if equal != nil {
		after = equal.over(nil, nil).join(after)
	}
	return before.join(others).join(after)
}

// misses reports whether no deletion of t can both end after key, and have after < rev <= upTo.
func (t *deletions) misses(key string, after, upTo kv.Revision) bool {
	return t == nil || t.newest <= after || t.oldest > upTo || t.end <= key
}

// overlapping yields, in order, the deletions with after < rev <= upTo that start before span ends and
// end after it starts. For an empty span, those are the ones with keys on both sides of its start.
func (t *deletions) overlapping(span keys.Span, after, upTo kv.Revision) iter.Seq[deletion] {
	return func(yield func(deletion) bool) { t.visit(span, after, upTo, yield) }
}

func (t *deletions) visit(span keys.Span, after, upTo kv.Revision, yield func(deletion) bool) (more bool) {
	if t.misses(span.Start, after, upTo) {
		return true
	}
	if !t.left.visit(span, after, upTo, yield) || t.span.Start >= span.End {
		return false
	}
	if after < t.rev && t.rev <= upTo && t.span.End > span.Start && !yield(t.deletion) {
		return false
	}
	return t.right.visit(span, after, upTo, yield)
}

// covering returns the newest deletion of key at or below at, or best if that is at least as new.
func (t *deletions) covering(key string, at kv.Revision, best deletion) deletion {
	if t.misses(key, best.rev, at) {
		return best
	}
	if key < t.span.Start {
		return t.left.covering(key, at, best)
	}
	if best.rev < t.rev && t.rev <= at && key < t.span.End {
		best = t.deletion
	}
	first, second := t.left, t.right
	if first == nil || second != nil && second.newest > first.newest {
		first, second = second, first // what is found there mostly rules the other out
	}
	return second.covering(key, at, first.covering(key, at, best))
}

// hides reports whether a version of key at rev has been deleted as of at.
func (t *deletions) hides(key string, rev, at kv.Revision) bool {
	return t != nil && t.covering(key, at, deletion{rev: rev}).rev > rev
}

// floors cuts span into parts, in order, each with its newest deletion at or below at, or else zero.
func (t *deletions) floors(span keys.Span, at kv.Revision) iter.Seq2[keys.Span, kv.Revision] {
	return func(yield func(keys.Span, kv.Revision) bool) {
		for rest := span; !rest.Empty(); {
			top := t.covering(rest.Start, at, deletion{span: rest})
			part := top.span.Intersect(rest)
			for newer := range t.overlapping(part, top.rev, at) {
				part.End = newer.span.Start
				break
			}
			if !yield(part, top.rev) {
				return
			}
			rest.Start = part.End
		}
	}
}
