package kv

import "errors"

// Taken returns the puts and deletes of the branches that some verdicts choose, in order, as a transaction that has no
// comparisons. It has no operations if t would change nothing.
func (t *Txn) Taken(v Verdicts) *Txn {
	taken := new(Txn)
	if !Decide(t, v).Writes {
		return taken
	}
	follow(t, v, func(s step) {
		if s.writes() && !s.Span.Empty() {
			op := *s.Op
			op.Skipped, op.Partial, op.Previous = 0, false, false
			taken.Then = append(taken.Then, op)
		}
	})
	return taken
}

// AllFound returns the verdicts with which each operation of a transaction that has no comparisons takes effect.
func (t *Txn) AllFound() (v Verdicts) {
	t.visitProbes(func(probe) { v = append(v, byte(present)) })
	return v
}

// FailingAdds runs some lists of puts and deletes one after another over a snapshot, and returns the positions of those
// in which an add would fail.
func FailingAdds(r Reader, at Revision, lists [][]Op) (failing []int, err error) {
	d := draft{snapshot: r, at: at, rev: at + 1}
	for i, ops := range lists {
		fails := false
		for j := range ops {
			op := &ops[j]
			if op.IsAdd() {
				record, _, err := d.get(op.Span.Start, true)
				if err != nil && !errors.Is(err, ErrDamaged) {
					return nil, err
				}
				fails = fails || err != nil || judgeAdd(op.Value, record.Value) != 0
			}
			d.add(step{Op: op, found: present})
		}
		if fails {
			failing = append(failing, i)
		}
	}
	return failing, nil
}
