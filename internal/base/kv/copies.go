package kv

// A put that keeps its key's value is a few bytes in a request and in a log, but writes a whole new copy of that value
// to every replica's store. This file tells how much that may come to.

// KeepsValues reports whether any branch of t has such a put.
func (t *Txn) KeepsValues() (found bool) {
	t.visit(nil, func(op *Op) { found = found || op.keepsValue() })
	return found
}

// keepsValue is false of an add, which writes only a number.
func (op *Op) keepsValue() bool {
	return op.Kind == OpPut && op.IgnoreValue && !op.IsAdd() && !op.Span.Empty()
}

// Copies returns the most bytes of stored values that t may copy as a log entry, given the most that each key may hold.
func (t *Txn) Copies(length func(key string) int) (bytes int) {
	seen := make(map[string]bool)
	t.visit(nil, func(op *Op) {
		if key := op.Span.Start; op.keepsValue() && bytes < entryBudget && !seen[key] {
			seen[key] = true
			bytes += length(key)
		}
	})
	return min(bytes, entryBudget) // with more, CheckEntry fails it
}

// VisitValues shows the length of each value that any branch of t puts.
func (t *Txn) VisitValues(visit func(key string, length int)) {
	t.visit(nil, func(op *Op) {
		if op.Kind == OpPut && len(op.Value) > 0 && !op.Span.Empty() {
			visit(op.Span.Start, len(op.Value))
		}
	})
}
