package keys

import (
	"cmp"
	"strings"
)

// A tree is an interval tree: an AVL tree of distinct spans, in which each node knows the last end below it. Nil is empty.
type tree struct {
	span   Span
	end    string
	height int
	child  [2]*tree
}

func (t *tree) depth() int {
	if t == nil {
		return 0
	}
	return t.height
}

// side returns the child under which another span belongs.
func (t *tree) side(span Span) int {
	return max(cmp.Or(strings.Compare(span.Start, t.span.Start), strings.Compare(span.End, t.span.End)), 0)
}

// with adds a span that is not in the tree, and returns the new root.
func (t *tree) with(span Span) *tree {
	if t == nil {
		return &tree{span: span, end: span.End, height: 1}
	}
	side := t.side(span)
	t.child[side] = t.child[side].with(span)
	return t.balanced()
}

// without removes a span that is in the tree, and returns the new root.
func (t *tree) without(span Span) *tree {
	switch {
	case span != t.span:
		side := t.side(span)
		t.child[side] = t.child[side].without(span)
	case t.child[0] == nil || t.child[1] == nil:
		return cmp.Or(t.child[0], t.child[1])
	default:
		next := t.child[1]
		for next.child[0] != nil {
			next = next.child[0]
		}
		t.span = next.span
		t.child[1] = t.child[1].without(t.span)
	}
	return t.balanced()
}

// balanced mends a node whose child has changed, and returns the one that takes its place.
func (t *tree) balanced() *tree {
	for side, high := range t.child {
		if high.depth() > t.child[1-side].depth()+1 {
			if high.child[1-side].depth() > high.child[side].depth() {
				t.child[side] = high.raise(1 - side)
			}
			return t.raise(side)
		}
	}
	return t.measured()
}

// raise rotates a child into its parent's place.
func (t *tree) raise(side int) *tree {
	top := t.child[side]
	t.child[side] = top.child[1-side]
	top.child[1-side] = t.measured()
	return top.measured()
}

func (t *tree) measured() *tree {
	t.end, t.height = t.span.End, 1
	for _, c := range t.child {
		if c != nil {
			t.end, t.height = max(t.end, c.end), max(t.height, c.height+1)
		}
	}
	return t
}

// each yields the spans that share a key with set, and reports false as soon as yield does.
func (t *tree) each(set Set, yield func(Span) bool) bool {
	for ; t != nil && len(set) > 0 && set[0].Start < t.end; t = t.child[1] {
		if !t.child[0].each(set, yield) {
			return false
		}
		set = set.from(t.span.Start)
		if len(set) > 0 && set[0].Start < t.span.End && !yield(t.span) {
			return false
		}
	}
	return true
}
