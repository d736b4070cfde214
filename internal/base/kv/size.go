package kv

import (
	"cmp"
	"math"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// The sizes of answers are those of their records in memory, which is more than they take when coded.
const (
	// SmallAnswer is the Room that a client's request gets without any memory being set aside for it.
	// It holds the largest value that is accepted by default.
	SmallAnswer = 2 << 20
	// MaxGroupAnswer bounds what one group answers, so that it fits in a packet.
	MaxGroupAnswer = 48 << 20
	// MaxAnswer bounds what all groups answer together.
	MaxAnswer = 256 << 20

	// MaxGrowth is how far a write's answer may outgrow its Room, between its Rehearsal and the write itself.
	MaxGrowth = MaxAnswer

	// rehearsalSlack is how much of that a group can send at once. Any more takes a Pager.
	rehearsalSlack = 8 << 20
	// fewRecords fit in MaxGroupAnswer even if each has the largest value that is accepted by default.
	fewRecords = 30

	recordOverhead = 64
)

func (r *Record) size() int { return recordOverhead + len(r.Key) + len(r.Value) }

func sizeOf(records []Record) (size int) {
	for i := range records {
		size += records[i].size()
	}
	return size
}

// Size returns the size of all the records.
func (a Answers) Size() (size int) {
	for i := range a {
		size += sizeOf(a[i].Records)
	}
	return size
}

// Size returns the size of all the records. r may be nil.
func (r *Result) Size() (size int) {
	for i := 0; r != nil && i < len(r.Ops); i++ {
		size += sizeOf(r.Ops[i].Records) + r.Ops[i].Txn.Size()
	}
	return size
}

// Large reports whether memory has been set aside for t's answer.
func (t *Txn) Large() bool { return t.Room > SmallAnswer }

func (t *Txn) groupRoom() int { return min(cmp.Or(t.Room, MaxGroupAnswer), MaxGroupAnswer) }

// FirstRange returns the first span of t that has more than one key, or an empty one.
func (t *Txn) FirstRange() (first keys.Span) {
	note := func(span keys.Span) {
		if first.Empty() && !span.Empty() && !span.IsPoint() {
			first = span
		}
	}
	t.visit(func(c *Compare) { note(c.Span) }, func(op *Op) { note(op.Span) })
	return first
}

// Rehearsal returns a copy of t that is DraftOnly. The size of an answer is known only after the writes have been made,
// so a write that might return too much must first be rehearsed, if it is to be refused with nothing changed.
//
// It returns nil if the branches that write return only a few records.
func (t *Txn) Rehearsal() *Txn {
	var records int64
	t.visitWritingBranches(func(op *Op) { records += min(op.mostRecords(), fewRecords+1) })
	if records <= fewRecords {
		return nil
	}
	rehearsal := t.copyTree()
	rehearsal.DraftOnly = true
	return rehearsal
}

// Confined returns a copy of t that fails with ErrUnrehearsed, and changes nothing, if it comes to a read that its
// rehearsal did not, in a branch that writes, or makes other writes beneath a read than its rehearsal did. It leaves
// those reads alone if they return only a few records.
func (t *Txn) Confined(rehearsed *Result) *Txn {
	confined, ran := t.copyTree(), make(map[*Op]bool)
	var uncertain []keys.Span // what a nested transaction may write or not, as its comparisons turn out
	var untaken []*[]Op       // the other branches of those transactions
	confined.visitTaken(rehearsed, func(op *Op, result *OpResult) {
		ran[op] = true
		if op.Kind != OpTxn || len(op.Txn.If) == 0 {
			return
		}
		if writes := op.Txn.Footprint().Writes; len(writes) > 0 {
			other := &op.Txn.Then
			if result.Txn.Succeeded {
				other = &op.Txn.Else
			}
			uncertain, untaken = append(uncertain, writes...), append(untaken, other)
		}
	})
	var others []*Op
	var records int64
	written, affected := keys.NewSet(uncertain...), false
	confined.visitWritingBranches(func(op *Op) {
		switch most := min(op.mostRecords(), fewRecords+1); {
		case most == 0:
		case !ran[op]:
			others, records = append(others, op), records+most
		case written.Touches(op.Span):
			affected, records = true, records+most
		}
	})
	if records <= fewRecords {
		return confined
	}
	for _, op := range others {
		op.Failure = cmp.Or(op.Failure, Unrehearsed)
	}
	for i := 0; affected && i < len(untaken); i++ {
		*untaken[i] = append(*untaken[i], Op{Kind: OpGiven, Failure: Unrehearsed}) // it may have been empty
	}
	return confined
}

// Ceiling returns a read of every record that t's writing branches may return, whichever of those are taken, and the
// most that t's own puts may add to them. It heeds no limit or filter, since the writes may move those.
func (t *Txn) Ceiling() (read *Txn, added int) {
	var largest, all int
	t.visit(nil, func(op *Op) {
		if op.Kind == OpPut {
			size := recordOverhead + len(op.Span.Start) + len(op.Value)
			largest, all = max(largest, size), all+size
		}
	})
	read = &Txn{Room: SmallAnswer}
	t.visitWritingBranches(func(op *Op) {
		if op.mostRecords() == 0 {
			return
		}
		read.Then = append(read.Then, Op{Kind: OpRange, Span: op.Span})
		if op.Span.IsPoint() {
			added += largest
		} else {
			added += all
		}
	})
	return read, added
}

// visitTaken shows the operations that gave a result.
func (t *Txn) visitTaken(result *Result, visit func(*Op, *OpResult)) {
	branch := t.Else
	if result.Succeeded {
		branch = t.Then
	}
	for i := range branch {
		visit(&branch[i], &result.Ops[i])
		if branch[i].Kind == OpTxn {
			branch[i].Txn.visitTaken(result.Ops[i].Txn, visit)
		}
	}
}

// Branches reports whether t has a comparison or an Else anywhere, so that some of its operations may not be run.
func (t *Txn) Branches() (found bool) {
	found = len(t.Else) > 0
	t.visit(func(*Compare) { found = true }, func(op *Op) { found = found || op.Kind == OpTxn && len(op.Txn.Else) > 0 })
	return found
}

// Conditions returns a transaction with the keys and the verdicts of t, of which EvaluateAll returns no record.
func (t *Txn) Conditions() *Txn {
	bare, glance := t.copyTree(), &Query{CountOnly: true, Uncounted: true, Limit: 1}
	bare.visit(nil, func(op *Op) {
		if !op.IsAdd() {
			op.Value = nil
		}
		if op.Kind == OpRange {
			op.Query = glance
		}
		op.Given = nil
	})
	return bare
}

// copyTree returns a copy of t whose operations may be replaced.
func (t *Txn) copyTree() *Txn {
	copied := *t
	copied.Then, copied.Else = slices.Clone(t.Then), slices.Clone(t.Else)
	for _, branch := range [...][]Op{copied.Then, copied.Else} {
		for i := range branch {
			if branch[i].Kind == OpTxn {
				branch[i].Txn = branch[i].Txn.copyTree()
			}
		}
	}
	return &copied
}

// visitWritingBranches shows the operations of Then if any of them writes, and likewise those of Else.
func (t *Txn) visitWritingBranches(visit func(*Op)) {
	for _, branch := range [...][]Op{t.Then, t.Else} {
		writes := false
		visitOps(branch, nil, func(op *Op) { writes = writes || op.writes() })
		if writes {
			visitOps(branch, nil, visit)
		}
	}
}

// mostRecords returns how many records op may return after its transaction has committed. Reads at an
// earlier revision are made before that.
func (op *Op) mostRecords() int64 {
	q := op.query()
	switch {
	case op.Span.Empty() || op.Kind != OpRange && !op.Previous || q.CountOnly || q.Revision > 0:
		return 0
	case op.Span.IsPoint():
		return 1
	}
	return cmp.Or(q.Limit, math.MaxInt64)
}
