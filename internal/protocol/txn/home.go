package txn

import (
	"maps"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A recovery is this node's attempt to finish one transaction.
type recovery struct {
	id       group.RequestID
	resolved func()
	// met has the keys of the records that wait for the home's answer, which is asked for once for them all.
	met map[keys.Span]bool
}

func (rec *recovery) meet(record *group.PrepareRecord) {
	for i := 0; rec.met != nil && i < len(record.Keys); i++ {
		rec.met[record.Keys[i]] = true
	}
}

// askHome begins a recovery from a record that has no list (see group.Home). It has a refusal logged at the home, unless
// that has a record.
func (r *resolver) askHome(rec *recovery, record *group.PrepareRecord) {
	rec.met = make(map[keys.Span]bool)
	rec.meet(record)
	outcome := record.Outcome
	var list keys.Set
	job := r.job(record.Home.Keys(), func(home keys.Set) wire.Body {
		return &wire.Propose{Request: &group.Refuse{Request: rec.id, Keys: home, WantsList: true}}
	})
	job.Each = func(_ keys.Span, reply *wire.Reply) {
		if list = reply.Everywhere; !final(outcome) {
			outcome = reply.Outcome
		}
	}
	job.Done = func(err error) {
		met := keys.NewSet(slices.Collect(maps.Keys(rec.met))...)
		switch rec.met = nil; {
		case err != nil:
			r.endRecovery(rec, false)
		case len(list) > 0:
			r.recoverListed(rec, list, outcome)
		case final(outcome): // the home has forgotten it, so every group has resolved it
			r.endRecovery(rec, true)
		default: // the home has refused it, and nobody knows of its other locks. Their leaders will ask too
			invariant.Check(outcome.Status != group.Prepared, "a home that has prepared has the list")
			r.resolve(rec.id, met, tally{Outcome: outcome}, func(error) { r.endRecovery(rec, false) })
		}
	}
	r.Router.Start(job)
}
