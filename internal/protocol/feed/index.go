package feed

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// An index finds the subscriptions whose bounds overlap some keys. For one key that costs a lookup in a map, and a
// search among the subscriptions that have more than one.
type index struct {
	byKey          map[string][]*subscription // the same as points
	points, ranges *spanTree
}

func (x *index) empty() bool { return x.points == nil && x.ranges == nil }

func (x *index) add(sub *subscription) {
	// The bits of a multiple of an odd constant are as good as random here, and the same in every run.
	node := &spanTree{sub: sub, end: sub.bounds.End, priority: bits.ReverseBytes64(sub.serial*0x9e3779b97f4a7c15) * 0x9e3779b97f4a7c15}
	if !sub.bounds.IsPoint() {
		x.ranges = x.ranges.with(node)
		return
	}
	if x.byKey == nil {
		x.byKey = make(map[string][]*subscription)
	}
	x.points, x.byKey[sub.bounds.Start] = x.points.with(node), append(x.byKey[sub.bounds.Start], sub)
}

func (x *index) remove(sub *subscription) {
	if !sub.bounds.IsPoint() {
		x.ranges = x.ranges.without(sub)
		return
	}
	key := sub.bounds.Start
	x.points = x.points.without(sub)
	if x.byKey[key] = slices.DeleteFunc(x.byKey[key], func(s *subscription) bool { return s == sub }); len(x.byKey[key]) == 0 {
		delete(x.byKey, key)
	}
}

// containing appends the subscriptions whose bounds contain a key, up to so many, and reports whether that is all.
func (x *index) containing(key string, to []*subscription, most int) (subs []*subscription, all bool) {
	points := x.byKey[key]
	subs = x.ranges.search(key, key, append(to, points[:min(len(points), most+1)]...), most+1)
	return subs, len(subs) <= most
}

// near is the same for those whose bounds overlap a span, or begin at its end.
func (x *index) near(span keys.Span, to []*subscription, most int) (subs []*subscription, all bool) {
	subs = x.ranges.search(span.Start, span.End, x.points.search(span.Start, span.End, to, most+1), most+1)
	return subs, len(subs) <= most
}

// overlapping returns the subscriptions that have keys in a span.
func (x *index) overlapping(span keys.Span) []*subscription {
	subs, _ := x.near(span, nil, math.MaxInt-1)
	return slices.DeleteFunc(subs, func(sub *subscription) bool { return !sub.keys.Touches(span) })
}

// A spanTree is an interval tree: a treap in order of the bounds' starts, in which each node has the highest end
// beneath it. Nil is empty.
type spanTree struct {
	sub         *subscription
	priority    uint64
	end         string
	left, right *spanTree
}

func (sub *subscription) before(other *subscription) bool {
	return cmp.Or(strings.Compare(sub.bounds.Start, other.bounds.Start), cmp.Compare(sub.serial, other.serial)) < 0
}

// link gives a node other children, and returns it.
func (t *spanTree) link(left, right *spanTree) *spanTree {
	t.left, t.right, t.end = left, right, t.sub.bounds.End
	for _, child := range []*spanTree{left, right} {
		if child != nil {
			t.end = max(t.end, child.end)
		}
	}
	return t
}

func (t *spanTree) with(node *spanTree) *spanTree {
	before, after := t.split(node.sub)
	return before.join(node).join(after)
}

func (t *spanTree) without(sub *subscription) *spanTree {
	switch {
	case t.sub == sub:
		return t.left.join(t.right)
	case sub.before(t.sub):
		return t.link(t.left.without(sub), t.right)
	}
	return t.link(t.left, t.right.without(sub))
}

func (t *spanTree) split(at *subscription) (before, after *spanTree) {
	switch {
	case t == nil:
		return nil, nil
	case t.sub.before(at):
		before, after = t.right.split(at)
		return t.link(t.left, before), after
	}
	before, after = t.left.split(at)
	return before, t.link(after, t.right)
}

func (t *spanTree) join(after *spanTree) *spanTree {
	switch {
	case t == nil || after == nil:
		return cmp.Or(t, after)
	case t.priority > after.priority:
		return t.link(t.left, t.right.join(after))
	}
	return after.link(t.join(after.left), after.right)
}

// search appends the subscriptions whose bounds have a key from first to last, both included, until there are so many.
func (t *spanTree) search(first, last string, subs []*subscription, most int) []*subscription {
	for ; t != nil && t.end > first && len(subs) < most; t = t.right {
		if subs = t.left.search(first, last, subs, most); t.sub.bounds.Start > last {
			break
		}
		if t.sub.bounds.End > first {
			subs = append(subs, t.sub)
		}
	}
	return subs
}
