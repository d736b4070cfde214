package kv

import "github.com/shapeshift-kv/shapeshift/internal/base/codec"

// Code implements codec.Value. Whatever decodes can be evaluated without a panic.
func (t *Txn) Code(c *codec.Coder) {
	codec.Values(c, &t.If)
	codec.Values(c, &t.Then)
	codec.Values(c, &t.Else)
	codec.Int(c, &t.Room)
}

// Code implements codec.Value.
func (cmp *Compare) Code(c *codec.Coder) {
	cmp.Span.Code(c)
	codec.Bool(c, &cmp.Partial)
	codec.Uint(c, &cmp.Target)
	codec.Uint(c, &cmp.Relation)
	c.Require(TargetKey < cmp.Target && cmp.Target <= TargetLease && cmp.Relation <= Greater)
	if cmp.Target == TargetValue {
		codec.Bytes(c, &cmp.Value)
	} else {
		codec.Int(c, &cmp.Number)
	}
}

// Code implements codec.Value. It codes only the fields that the kind uses, and never Given.
func (op *Op) Code(c *codec.Coder) {
	codec.Uint(c, &op.Kind)
	op.Failure.Code(c)
	if op.touchesKeys() {
		op.Span.Code(c)
		codeFlags(c, &op.Partial, &op.Previous, &op.IgnoreValue, &op.MustExist)
	}
	switch op.Kind {
	case OpRange:
		codec.Optional(c, &op.Query)
	case OpPut:
		codec.Bytes(c, &op.Value)
		c.Require(op.Span.IsPoint() || op.Span.Empty())
	case OpTxn:
		codec.Optional(c, &op.Txn)
		c.Require(op.Txn != nil)
	default:
		c.Require(op.Kind == OpDelete || op.Kind == OpGiven)
	}
}

// Code implements codec.Value.
func (f *Failure) Code(c *codec.Coder) {
	codec.Uint(c, f)
	c.Require(*f == 0 || f.Err() != nil)
}

// Code implements codec.Value.
func (q *Query) Code(c *codec.Coder) {
	codec.Int(c, &q.Revision)
	codec.Int(c, &q.Limit)
	codec.Uint(c, &q.SortBy)
	codeFlags(c, &q.Descending, &q.KeysOnly, &q.CountOnly, &q.Uncounted)
	codec.Int(c, &q.MinModified)
	codec.Int(c, &q.MaxModified)
	codec.Int(c, &q.MinCreated)
	codec.Int(c, &q.MaxCreated)
	c.Require(q.Limit >= 0 && q.SortBy <= TargetValue)
}

// Code implements codec.Value.
func (r *Record) Code(c *codec.Coder) {
	codec.String(c, &r.Key)
	codec.Bytes(c, &r.Value)
	codec.Int(c, &r.Created)
	codec.Int(c, &r.Modified)
	codec.Int(c, &r.Version)
}

// Code implements codec.Value.
func (v *Verdicts) Code(c *codec.Coder) { codec.Bytes(c, v) }

// Code implements codec.Value.
func (a *Answer) Code(c *codec.Coder) {
	codec.Values(c, &a.Records)
	codec.Int(c, &a.Count)
	codec.Bool(c, &a.More)
}

// Code implements codec.Value.
func (a *Answers) Code(c *codec.Coder) { codec.Values(c, a) }

// Code implements codec.Value.
func (r *Result) Code(c *codec.Coder) {
	codec.Int(c, &r.Revision)
	codec.Bool(c, &r.Succeeded)
	codec.Values(c, &r.Ops)
}

// Code implements codec.Value.
func (r *OpResult) Code(c *codec.Coder) {
	r.Answer.Code(c)
	codec.Optional(c, &r.Txn)
}

// codeFlags codes up to seven flags in one byte.
func codeFlags(c *codec.Coder, flags ...*bool) {
	var bits uint8
	for i, flag := range flags {
		if *flag {
			bits |= 1 << i
		}
	}
	codec.Uint(c, &bits)
	if !c.Decoding() {
		return
	}
	c.Require(bits>>len(flags) == 0)
	for i, flag := range flags {
		*flag = bits&(1<<i) != 0
	}
}
