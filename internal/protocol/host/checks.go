package host

import (
	"errors"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// stepsPerIteration is what the loop may spend on reads whose cost depends on what is stored, in the store's steps
// of about 0.2 µs. All beyond it goes to the workers.
const stepsPerIteration = 1 << 16

// maxRunningChecks leaves most of the workers to others, however many groups have a costly entry.
const maxRunningChecks = 4

// checks keeps the scans that log entries ask for off the loop, unless they are short.
//
// kv.CheckEntry bounds the records that an entry may visit, but not the tombstones between them, nor the
// entries in an iteration. So the loop tries each check with a small allowance. If that runs out, a worker makes
// the check, and only that group waits. The verdicts are the same either way.
type checks struct {
	enabled bool     // false until the first turn: booting applies all that is stable, however long it takes
	running int      // on workers
	waiting []func() // to start one; at most one for each replica
}

// tryCheck checks a transaction against the applied state on the loop. It returns nil if that is not cheap.
func (rep *localReplica) tryCheck(txn *kv.Txn) kv.Verdicts {
	h := rep.host
	if h.stepsLeft < 0 {
		return nil
	}
	steps, weight := h.node.Knobs.CheckSteps, txn.KeyWeight()
	brief := h.store.Brief(steps / weight)
	verdicts, err := kv.CheckEntry(brief, txn, rep.state().Closed)
	h.stepsLeft -= steps - weight*brief.Left()
	if err != nil && !errors.Is(err, mvcc.ErrCutShort) {
		h.fail(err)
	}
	return verdicts
}

// Cheap implements serve.Env.
func (rep *localReplica) Cheap(txn *kv.Txn) (cheap, tried bool) {
	tried = rep.host.stepsLeft >= 0
	return rep.tryCheck(txn) != nil, tried
}

// awaitsCheck reports whether the next entry to apply must wait for a worker to check its transaction.
func (rep *localReplica) awaitsCheck(e *replica.Entry) bool {
	txn, k := group.TxnOf(e.Command), &rep.host.checks
	switch {
	case txn == nil || e.Checked != nil || !k.enabled || !txn.MayBeCostly():
		return false
	case rep.checking == e:
		return true
	}
	if e.Checked = rep.tryCheck(txn); e.Checked != nil {
		return false
	}
	rep.checking = e
	k.waiting = append(k.waiting, func() { rep.startCheck(e, txn) })
	k.next()
	return true
}

func (k *checks) next() {
	for k.running < maxRunningChecks && len(k.waiting) > 0 {
		start := k.waiting[0]
		k.waiting[0], k.waiting = nil, k.waiting[1:]
		start()
	}
}

// startCheck relies on the entry being stable and next, so that the state cannot change but by applying it.
func (rep *localReplica) startCheck(e *replica.Entry, txn *kv.Txn) {
	h := rep.host
	if rep.gone || rep.state().Applied.Index >= e.Index {
		return // a snapshot or a merge has overtaken it
	}
	view, at := h.store.View(), rep.state().Closed
	var verdicts kv.Verdicts
	var err error
	h.checks.running++
	h.background(func() {
		defer view.Close()
		verdicts, err = kv.CheckEntry(view, txn, at)
	}, func() {
		h.checks.running--
		if err != nil {
			h.fail(err)
			return
		}
		e.Checked = verdicts
		if rep.checking == e {
			rep.checking = nil
		}
		if !rep.gone {
			rep.Schedule()
		}
		h.checks.next()
	})
}
