package shard

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// strandedNames returns the records of finished transactions that cross the bounds of a confined prefix, and whose
// coordinators are not there to have them forgotten.
func (sh *Shard) strandedNames(state *group.State) (records []*group.PrepareRecord) {
	members := sh.view.Peers.Membership()
	if !members.Policies.Confines() {
		return nil
	}
	for record := range state.PrepareRecords() {
		reach := record.Reach()
		crosses := func(p policy.Policy) bool {
			names := reach.Touches(p.Span()) || reach.Named().Touches(p.Span())
			return len(p.Sites) > 0 && names && !p.Span().Covers(reach.Bounds())
		}
		if record.Status != group.Prepared && !sh.view.Peers.Health(record.Request.Node).Alive() &&
			sh.view.Clock.Age(record.Age.Born) > sh.view.Knobs.OrphansEvery && slices.ContainsFunc(members.Policies, crosses) {
			records = append(records, record)
		}
	}
	return records
}

// HideNames widens the ties of some replicas, so that those name no key that a policy confines to other sites. A transaction
// from before the policy leaves such names. Like a padded one's, they become the bounds of their groups, as far as lookUp
// knows those. It starts at the nth replica, and returns where to go on from, or zero after the last.
func (sh *Shard) HideNames(nth, limit int, lookUp func(key string) (plan.Descriptor, bool)) (next int) {
	policies, all := sh.view.Peers.Membership().Policies, sh.replicas.All()
	for next = nth; next < min(nth+limit, len(all)); next++ {
		rep := all[next]
		// around returns the span whose bounds stand for a key's name, or an empty one at that key.
		around := func(key string) keys.Span {
			zone, confined := policies.Zone(key)
			if !confined || zone.Overlaps(rep.state().Span) {
				return keys.Span{Start: key, End: key}
			}
			if d, known := lookUp(key); known {
				return zone.Intersect(d.Span)
			}
			return zone
		}
		widen := func(span keys.Span) keys.Span {
			if last := around(span.End); last.Start != span.End {
				span.End = last.End
			}
			return keys.Span{Start: around(span.Start).Start, End: span.End}
		}
		if rep.inService() && rep.state().WidenTies(widen) {
			rep.save()
		}
	}
	if next >= len(all) {
		return 0
	}
	return next
}
