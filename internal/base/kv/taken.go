package kv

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
