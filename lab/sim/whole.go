package sim

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
)

// This file checks that every voter has all retained history. Clients seldom read the very revisions that a replica
// lacks, and the others would answer for it. So each replica is looked at whenever its history or its vote changes.
// What is retained is judged by what clients have been given, and when, and not by what the replica believes.

// clocksApart allows for a revision that one node gave out by its cluster time, and another has aged by its own.
const clocksApart = time.Second

// A holding is how much history a replica has, and whether any plan in its state or log gives it a vote.
type holding struct {
	from  kv.Revision
	votes bool
}

// checkWhole judges the replicas whose holdings have changed.
func (p *process) checkWhole(replicas []*replica.Replica) {
	if p.promisedBelow == nil {
		return
	}
	if p.holdings == nil {
		p.holdings = make(map[plan.GroupID]holding)
	}
	for _, r := range replicas {
		state := r.State()
		before, now := p.holdings[state.ID], holding{state.GCThreshold, state.Plan.Votes(p.id) || r.Newest().Votes(p.id)}
		if now == before || !r.Status().InService() {
			continue
		}
		p.holdings[state.ID] = now
		lacked := p.promisedBelow(now.from)
		switch {
		case lacked == 0:
		case !now.votes:
			p.counts["gap in a learner's history"]++
		case p.loss != nil && lacked < state.Forfeited || p.scenario.votersHaveGaps:
		default:
			p.fail(Fragile, "node %d votes in group %d, and lacks revision %d, which is retained", p.id, state.ID, lacked)
		}
		if now.from < before.from {
			p.counts["history regained by snapshot"]++
			p.witness.checkHistory(p, state)
		}
	}
}

// newestPromised returns the newest revision below some one that a client has been given and may still read, or zero.
func (c *clients) newestPromised(limit kv.Revision) (newest kv.Revision) {
	for _, o := range c.workload.answered {
		if o.result.Revision < limit {
			newest = max(newest, o.result.Revision)
		}
	}
	if newest < c.compacted || c.now-c.workload.firstGiven(newest) >= keptFor-c.scenario.readLag-clocksApart {
		return 0
	}
	return newest
}

// checkHistory fails unless a replica holds the right version on both sides of each change that it claims to have.
func (w *witness) checkHistory(p *process, state *group.State) {
	for key, chain := range w.versions {
		if !state.Span.Contains(keyName(key)) {
			continue
		}
		revisions := []kv.Revision{state.ThresholdOf(keys.Point(keyName(key)))}
		for _, v := range chain[1:] {
			revisions = append(revisions, v.revision-1, v.revision)
		}
		for _, revision := range revisions {
			if !state.Keeps(keys.Set{keys.Point(keyName(key))}, revision) || revision > state.Resolved() {
				continue
			}
			record, exists, err := p.peek(keyName(key), revision)
			if held, want := (version{exists: exists, record: record}), chain[at(chain, revision)]; err != nil || !held.same(want) {
				w.fail(Diverged, "node %d has %v for key %c at %d, and not %v (%v)", p.id, held, 'a'+key, revision, want, err)
			}
		}
	}
}
