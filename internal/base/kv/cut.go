package kv

import (
	"slices"
	"sort"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// A Cutter divides a transaction among groups, at a cost in proportion to what each is given.
//
// A part is a Clip without the comparisons and operations that cannot affect its span. In their place it counts their
// verdicts (Compare.Elided and Op.Skipped), so a position in Verdicts means the same in every part. Every part takes the
// same branches as the whole, and has the same Failure. Its Answers cover only its own operations: see Place.
type Cutter struct {
	txn *Txn

	// These are set when the first part is cut. The last two index nodes.
	bounds keys.Span
	nodes  []treeNode // depth first
	points []int32    // those that only the group of one key needs, in key order
	others []int32    // ranges, and those that are shared
}

// A treeNode is a comparison or an operation, and its place in the whole transaction.
type treeNode struct {
	compare  *Compare // either this or op is nil
	op       *Op
	parent   int32 // the OpTxn that it belongs to, or -1
	verdict  int32 // how many verdicts come before it
	position int32 // how many operations do
	inElse   bool  // of its parent
	shared   bool  // every part needs it
}

func (n *treeNode) span() keys.Span {
	switch {
	case n.compare != nil:
		return n.compare.Span
	case n.op.touchesKeys():
		return n.op.Span
	}
	return keys.Span{}
}

// elidable reports whether c holds unless one of the groups with its keys finds it refuted.
func (c *Compare) elidable() bool { return c.Span.IsPoint() || !c.Span.Empty() && c.holdsForNone() }

// elidable reports whether op cannot fail its transaction.
func (op *Op) elidable() bool { return op.Failure == 0 && !op.needsKey() }

// Cutter returns a Cutter of t, which must not itself be a clip or a part.
func (t *Txn) Cutter() Cutter { return Cutter{txn: t} }

// Part returns the part for the keys of a span. That is the transaction itself, if it has no other keys.
func (c *Cutter) Part(span keys.Span) *Txn {
	if c.whole(span) {
		return c.txn
	}
	b := builder{Cutter: c, span: span}
	part, _ := b.build(c.txn, -1, c.pick(span, make([]int32, 0, 8)))
	return part
}

// Place notes in the answers of a span's Part which operations they belong to, as Assemble and Trim need.
func (c *Cutter) Place(span keys.Span, answers Answers) {
	if c.whole(span) {
		return
	}
	var next int32
	for _, i := range c.pick(span, make([]int32, 0, 8)) {
		if n := &c.nodes[i]; n.op != nil && len(answers) > 0 {
			answers[0].skipped = n.position - next
			answers, next = answers[1:], n.position+1
		}
	}
}

// whole reports whether a span has all the transaction's keys. If not, it makes sure that the nodes are indexed.
func (c *Cutter) whole(span keys.Span) bool {
	if c.nodes != nil {
		return span.Covers(c.bounds)
	}
	if c.txn.within(span) {
		return true
	}
	c.index()
	return false
}

func (c *Cutter) index() {
	count := 0
	c.txn.visit(func(*Compare) { count++ }, func(*Op) { count++ })
	c.nodes, c.points = make([]treeNode, 0, count), make([]int32, 0, count)
	c.flatten(c.txn, -1, new(treeNode))

	inElse, elseWrites := false, false
	for i := range c.nodes {
		n := &c.nodes[i]
		inElse = inElse || n.parent < 0 && n.inElse
		if inElse && !elseWrites && n.op != nil && n.op.writes() {
			n.shared, elseWrites = true, true // so that every part agrees on ElseOnlyReads
		}
		span := n.span()
		if span.IsPoint() && !n.shared {
			c.points = append(c.points, int32(i))
		} else if !span.Empty() || n.shared {
			c.others = append(c.others, int32(i))
		}
		if c.bounds.Empty() {
			c.bounds = span
		} else if !span.Empty() {
			c.bounds = keys.Span{Start: min(c.bounds.Start, span.Start), End: max(c.bounds.End, span.End)}
		}
	}
	slices.SortFunc(c.points, func(a, b int32) int { return strings.Compare(c.nodes[a].span().Start, c.nodes[b].span().Start) })
}

// flatten appends the nodes of t. next counts the verdicts and the operations so far.
func (c *Cutter) flatten(t *Txn, parent int32, next *treeNode) {
	for i := range t.If {
		c.nodes = append(c.nodes, treeNode{compare: &t.If[i], parent: parent, verdict: next.verdict, shared: !t.If[i].elidable()})
		next.verdict++
	}
	for branch, ops := range [...][]Op{t.Then, t.Else} {
		for i := range ops {
			op := &ops[i]
			c.nodes = append(c.nodes, treeNode{
				op: op, parent: parent, verdict: next.verdict, position: next.position, inElse: branch == 1, shared: !op.elidable(),
			})
			next.position++
			if op.hasVerdict() {
				next.verdict++
			} else if op.Kind == OpTxn {
				c.flatten(op.Txn, int32(len(c.nodes)-1), next)
			}
		}
	}
}

// pick appends the nodes of a span's part, in order.
func (c *Cutter) pick(span keys.Span, picked []int32) []int32 {
	from := sort.Search(len(c.points), func(i int) bool { return c.nodes[c.points[i]].span().Start >= span.Start })
	for _, i := range c.points[from:] {
		if c.nodes[i].span().Start >= span.End {
			break
		}
		picked = append(picked, i)
	}
	for _, i := range c.others {
		if n := &c.nodes[i]; n.shared || n.span().Overlaps(span) {
			picked = append(picked, i)
		}
	}
	slices.Sort(picked)
	last := int32(-1)
	for _, i := range picked { // an ancestor that is not after the last node has been picked with that one
		for parent := c.nodes[i].parent; parent > last; parent = c.nodes[parent].parent {
			picked = append(picked, parent)
		}
		last = i
	}
	slices.Sort(picked)
	return picked
}

// A builder makes one part.
type builder struct {
	*Cutter
	span     keys.Span
	verdicts int32 // that the part accounts for so far
}

// build makes the part of t from the first of some nodes, and returns those that are left.
func (b *builder) build(t *Txn, parent int32, picked []int32) (*Txn, []int32) {
	both := new(struct { // most parts have one operation
		Txn
		first [1]Op
	})
	part, end := &both.Txn, b.verdicts+int32(len(t.If))
	part.Room, part.Waivers, part.Then = t.Room, t.Waivers, both.first[:0]
	if len(t.If) > 0 {
		part.If = make([]Compare, 0, min(len(t.If), 3))
	}
	for ; len(picked) > 0 && b.nodes[picked[0]].parent == parent && b.nodes[picked[0]].compare != nil; picked = picked[1:] {
		n := &b.nodes[picked[0]]
		b.elideUpTo(n.verdict, part)
		part.If = append(part.If, *n.compare)
		part.If[len(part.If)-1].clip(b.span)
		b.verdicts++
	}
	b.elideUpTo(end, part)

	for len(picked) > 0 && b.nodes[picked[0]].parent == parent {
		i, n := picked[0], &b.nodes[picked[0]]
		op := *n.op
		op.clip(b.span)
		picked = picked[1:]
		if op.hasVerdict() {
			op.Skipped, b.verdicts = uint32(n.verdict-b.verdicts), n.verdict+1
		} else if op.Kind == OpTxn {
			op.Skipped, b.verdicts = uint32(n.verdict-b.verdicts), n.verdict
			op.Txn, picked = b.build(op.Txn, i, picked)
		}
		if n.inElse {
			part.Else = append(part.Else, op)
		} else {
			part.Then = append(part.Then, op)
		}
	}
	return part, picked
}

// elideUpTo stands one comparison in for those that a part lacks before a verdict.
func (b *builder) elideUpTo(verdict int32, part *Txn) {
	if verdict > b.verdicts {
		part.If, b.verdicts = append(part.If, Compare{Elided: uint32(verdict - b.verdicts)}), verdict
	}
}
