package shard

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// This file is the shard's part in a warm restart that the system group vouches for. Package liveness has the rule.

// Vouch resumes every replica that has counted in this lineage. lacked is what Lacked returned in the last boot.
func (sh *Shard) Vouch(lacked keys.Set) {
	sh.boot.Vouch(lacked)
	for _, rep := range sh.replicas.All() {
		if rep.replica.HasCounted() || lacked.Contains(rep.state().Span.Start) { // the second may have only just been installed
			rep.replica.Vouch()
			rep.drain()
		}
	}
}

// Logged returns the epoch of the newest plan in a group's log, or zero unless its replica has counted in this lineage.
func (sh *Shard) Logged(id plan.GroupID) plan.Epoch {
	if rep := sh.replicas.Get(id); rep != nil && rep.inService() && rep.replica.HasCounted() {
		return rep.replica.Newest().Epoch
	}
	return 0
}

// Resumed implements node.Replicas.
func (sh *Shard) Resumed(id plan.GroupID) bool {
	rep := sh.replicas.Get(id)
	return rep != nil && rep.replica.RollbackCheck().Resumed()
}

// lack notes the keys of a replica that has been removed, but for those of the snapshot or the news that removed it.
func (rep *localReplica) lack(accounted keys.Span) {
	if sh := rep.shard; rep.passed() && rep.state().Plan.Replicas.Has(sh.view.Self) {
		sh.boot.Lack(keys.Set{rep.state().Span}.Without(keys.Set{accounted}))
		sh.boot.Settle(sh.accountedFor)
	}
}

// Lacked returns keys that the node has had, and may still vote on with no replica.
func (sh *Shard) Lacked() keys.Set { return sh.boot.Lacked() }

// ReviewLacked finds out what has become of those. It must be called at each tick.
func (sh *Shard) ReviewLacked() {
	sh.boot.Settle(sh.accountedFor)
	if lacked := sh.boot.Lacked(); len(lacked) > 0 && sh.view.Clock.Since(sh.lackSoughtAt) > seekAgainAfter {
		sh.lackSoughtAt = sh.view.Clock.Now()
		sh.host.Locate(lacked[0].Start)
	}
}

// accountedFor returns the spans, within one, of the replicas that have passed their checks and the groups that have none here.
func (sh *Shard) accountedFor(span keys.Span) (spans []keys.Span) {
	const atOnce = 64
	for _, rep := range sh.replicas.Overlapping(span) {
		if rep.passed() {
			spans = append(spans, rep.state().Span)
		}
	}
	for _, d := range sh.view.Directory.Within(span, atOnce) {
		if !d.Replicas.Has(sh.view.Self) {
			spans = append(spans, d.Span)
		}
	}
	return spans
}
