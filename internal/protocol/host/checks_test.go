package host

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
)

// Two replicas hold the same keys, but one has yet to collect many tombstones between them.
func TestTombstonesMoveACheckOffTheLoopButLeaveItsVerdicts(t *testing.T) {
	txn := &kv.Txn{If: []kv.Compare{{Span: keys.Users, Target: kv.TargetVersion, Relation: kv.Less, Number: 2}}}
	check := func(tombstones int) (verdicts kv.Verdicts, deferred bool) {
		state := group.New(plan.FirstGroup, keys.Users, plan.Quorum, 1)
		state.Closed = 2
		h, env := hostOf(t, state), new(heldJobs)
		h.env = env
		for i := range tombstones {
			key := keys.User(fmt.Sprint("dead", i))
			h.store.Put(kv.Record{Key: key, Created: 1, Modified: 1, Version: 1})
			h.store.Delete(keys.Point(key), 2)
		}
		h.store.Put(kv.Record{Key: keys.User("live"), Created: 1, Modified: 2, Version: 2})
		h.Advance(2, time.Unix(2, 0))

		rep := h.replicas.All()[0]
		e := &replica.Entry{Position: group.Position{Term: 1, Index: 2}}
		e.Command = &group.Write{Txn: txn}
		deferred = rep.Defers(e)
		for _, job := range env.jobs {
			job()
		}
		if rep.Defers(e) {
			t.Error("the entry still waits, although its check is done")
		}
		return e.Checked, deferred
	}
	clean, cleanDeferred := check(0)
	littered, litteredDeferred := check(10_000)
	if cleanDeferred || !litteredDeferred {
		t.Errorf("deferred: %v without tombstones, and %v with them", cleanDeferred, litteredDeferred)
	}
	if !clean.Refutes(txn) || !bytes.Equal(clean, littered) {
		t.Errorf("the verdicts are %v without tombstones, and %v with them", clean, littered)
	}
}
