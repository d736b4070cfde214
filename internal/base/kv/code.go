package kv

import "github.com/shapeshift-kv/shapeshift/internal/base/codec"

// Code implements codec.Value. Whatever decodes can be evaluated without a panic.
func (t *Txn) Code(c *codec.Coder) {
	codec.Values(c, 1, &t.If)
	codec.Values(c, 2, &t.Then)
	codec.Values(c, 3, &t.Else)
	codec.Int(c, 4, &t.Room)
}

// Code implements codec.Value.
func (cmp *Compare) Code(c *codec.Coder) {
	codec.Struct(c, 1, &cmp.Span)
	codec.Bool(c, 2, &cmp.Partial)
	codec.Uint(c, 3, &cmp.Target)
	codec.Uint(c, 4, &cmp.Relation)
	c.Require(cmp.Target <= TargetBounds && cmp.Relation <= Greater)
	if cmp.Target.ofValue() {
		codec.Bytes(c, 5, &cmp.Value)
	} else {
		codec.Int(c, 6, &cmp.Number)
	}
	codec.Uint(c, 150, &cmp.Elided)
	c.Require(cmp.Elided == 0 && cmp.Target != TargetKey || cmp.Elided > 0 && cmp.Elided <= MaxVerdicts && cmp.Span.Empty())
}

// Code implements codec.Value. It codes only the fields that the kind uses, and never Given.
func (op *Op) Code(c *codec.Coder) {
	codec.Uint(c, 1, &op.Kind)
	codec.Uint(c, 2, &op.Failure)
	c.Require(op.Failure == 0 || op.Failure.Err() != nil)
	if op.touchesKeys() {
		codec.Struct(c, 3, &op.Span)
		codec.Bool(c, 4, &op.Partial)
		codec.Bool(c, 5, &op.Previous)
		codec.Bool(c, 6, &op.IgnoreValue)
		codec.Bool(c, 7, &op.MustExist)
	}
	switch op.Kind {
	case OpRange:
		codec.Optional(c, 8, &op.Query)
	case OpPut:
		codec.Bytes(c, valueField, &op.Value)
		c.Require(op.Span.IsPoint() || op.Span.Empty())
	case OpTxn:
		codec.Optional(c, 10, &op.Txn)
		c.Require(op.Txn != nil)
	default:
		c.Require(op.Kind == OpDelete || op.Kind == OpGiven)
	}
	codec.Uint(c, 150, &op.Skipped)
	c.Require(op.Skipped <= MaxVerdicts)
	if op.Kind == OpPut {
		codec.Int(c, 170, &op.Lease)
		codec.Int(c, 171, &op.Created)
		codec.Fixed(c, sumField, &op.Sum)
	}
}

// Code implements codec.Value.
func (q *Query) Code(c *codec.Coder) {
	codec.Int(c, 1, &q.Revision)
	codec.Int(c, 2, &q.Limit)
	codec.Uint(c, 3, &q.SortBy)
	codec.Bool(c, 4, &q.Descending)
	codec.Bool(c, 5, &q.KeysOnly)
	codec.Bool(c, 6, &q.CountOnly)
	codec.Bool(c, 7, &q.Uncounted)
	codec.Int(c, 8, &q.MinModified)
	codec.Int(c, 9, &q.MaxModified)
	codec.Int(c, 10, &q.MinCreated)
	codec.Int(c, 11, &q.MaxCreated)
	codec.Bool(c, 170, &q.Leased)
	codec.String(c, 171, &q.Leases)
	c.Require(q.Limit >= 0 && q.SortBy <= TargetValue)
}

// Code implements codec.Value.
func (r *Record) Code(c *codec.Coder) {
	codec.String(c, 1, &r.Key)
	codec.Bytes(c, 2, &r.Value)
	codec.Int(c, 3, &r.Created)
	codec.Int(c, 4, &r.Modified)
	codec.Int(c, 5, &r.Version)
	codec.Int(c, 6, &r.Lease)
	codec.Fixed(c, 7, &r.Sum)
}

// Code implements codec.Value.
func (v *Verdicts) Code(c *codec.Coder) { codec.Bytes(c, 1, v) }

// Code implements codec.Value.
func (a *Answer) Code(c *codec.Coder) {
	codec.Values(c, 1, &a.Records)
	codec.Int(c, 2, &a.Count)
	codec.Bool(c, 3, &a.More)
}

// Code implements codec.Value.
func (a *Answers) Code(c *codec.Coder) { codec.Values(c, 1, a) }

// Code implements codec.Value.
func (r *Result) Code(c *codec.Coder) {
	codec.Int(c, 1, &r.Revision)
	codec.Bool(c, 2, &r.Succeeded)
	codec.Values(c, 3, &r.Ops)
}

// Code implements codec.Value.
func (r *OpResult) Code(c *codec.Coder) {
	codec.Struct(c, 1, &r.Answer)
	codec.Optional(c, 2, &r.Txn)
}

// A Single is the memory for a transaction of one operation, as nearly all are. Whatever has a transaction decoded for it
// can be allocated together with one.
type Single struct {
	txn Txn
	op  [1]Op
}

// Txn returns an empty transaction to decode into.
func (s *Single) Txn() *Txn {
	s.txn.Then = s.op[:0]
	return &s.txn
}
