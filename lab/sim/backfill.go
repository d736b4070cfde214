package sim

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Clients seldom read the very revisions that a replica has fetched after a snapshot. So when a fetch ends, the witness
// reads them all.

// notePages remembers the GC threshold of each replica that is sent a page of history.
func (p *process) notePages(packet *wire.Packet) {
	for _, message := range packet.Messages {
		if page, ok := message.(*wire.HistoryPage); ok && len(page.Data) > 0 && !p.scenario.fullSize {
			if p.filling == nil {
				p.filling = make(map[plan.GroupID]kv.Revision)
			}
			p.filling[page.Query.Group] = page.Query.Rest.UpTo
			p.counts["page of history"]++
		}
	}
}

// checkBackfills checks the history of those whose thresholds have since fallen.
func (p *process) checkBackfills() {
	if len(p.filling) == 0 {
		return
	}
	for _, r := range p.host.Replicas() {
		if state := r.State(); state.GCThreshold < p.filling[state.ID] && r.Status().InService() {
			delete(p.filling, state.ID)
			p.counts["history fetched"]++
			p.witness.checkHistory(p, state)
		}
	}
}

// checkHistory fails unless a replica holds the right version on both sides of each change that it claims to have.
func (w *witness) checkHistory(p *process, state *group.State) {
	for key, chain := range w.versions {
		if !state.Span.Contains(keyName(key)) {
			continue
		}
		revisions := []kv.Revision{state.GCThreshold}
		for _, v := range chain[1:] {
			revisions = append(revisions, v.revision-1, v.revision)
		}
		for _, revision := range revisions {
			if !state.Readable(revision) || revision > state.Resolved() {
				continue
			}
			record, exists, err := p.store.Get(keyName(key), revision)
			if held, want := (version{exists: exists, record: record}), chain[at(chain, revision)]; err != nil || !held.same(want) {
				w.fail(Diverged, "node %d has fetched %v for key %c at %d, and not %v (%v)", p.id, held, 'a'+key, revision, want, err)
			}
		}
	}
}
