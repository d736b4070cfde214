package kv

// An answer that there is no memory to keep can be dropped and read again later, even if its transaction has written.

// Rereading returns a transaction that gives the records of t's result again, and changes nothing. It drops those
// records from the result, until Refill. It returns nil if the branches taken have no write, so t may simply be run again.
func (t *Txn) Rereading(result *Result) *Txn {
	again, writes := &Txn{DraftOnly: true, Committed: result.Revision}, false
	t.visitTaken(result, func(op *Op, answer *OpResult) {
		if op.Kind != OpTxn {
			again.Then, writes, answer.Records = append(again.Then, *op), writes || op.writes(), nil
		}
	})
	if !writes {
		return nil
	}
	return again
}

// Refill gives t's result the records that its Rereading has found.
func (t *Txn) Refill(result *Result, reread Result) {
	t.visitTaken(result, func(op *Op, answer *OpResult) {
		if op.Kind != OpTxn {
			answer.Records, reread.Ops = reread.Ops[0].Records, reread.Ops[1:]
		}
	})
}

// CommittedVerdicts returns the verdicts of a Rereading. A delete that found nothing gives the same answers with them.
func (t *Txn) CommittedVerdicts() Verdicts { return t.assume(present) }
