package host

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
)

// prefetchTimeout is the longest that an entry is kept for its keys, from when it came.
const prefetchTimeout = 250 * time.Millisecond

// A prefetcher has the keys of entries looked up off the loop, before they are applied.
//
// A node that has fallen behind gets entries that are stable already. If it applied those at once, its
// loop would look up every key itself, just when it had the least time. So they wait for their keys.
type prefetcher struct {
	heldUp []*localReplica // those whose next entry does
}

// start ends each iteration.
func (p *prefetcher) start(h *Host) {
	for prefetch := h.store.Prefetch(); prefetch != nil; prefetch = h.store.Prefetch() {
		h.background(prefetch.Run, func() {
			prefetch.Finish()
			p.release()
		})
	}
}

// release has the replicas that are held up try again.
func (p *prefetcher) release() {
	for _, rep := range p.heldUp {
		rep.heldUp = false
		if !rep.gone {
			rep.Schedule()
		}
	}
	p.heldUp = nil
}

// Appended has the keys of an entry that has come into the log looked up.
func (rep *localReplica) Appended(e *replica.Entry) {
	if _, resolves := e.Command.(*group.Resolve); resolves {
		return // its keys came with the prepare
	}
	for _, span := range e.Footprint.All {
		if span.IsPoint() {
			rep.host.store.Expect(span.Start)
		}
	}
}

// Defers reports whether a stable entry had better be applied a little later. The replica is then scheduled again.
func (rep *localReplica) Defers(e *replica.Entry) bool {
	return rep.awaitsKeys(e) || rep.awaitsCheck(e)
}

func (rep *localReplica) awaitsKeys(e *replica.Entry) bool {
	h := rep.host
	fetching := func(span keys.Span) bool { return h.store.Fetching(span.Start) }
	if h.node.Clock.Since(e.At) > prefetchTimeout || !slices.ContainsFunc(e.Footprint.All, fetching) {
		return false
	}
	if !rep.heldUp {
		rep.heldUp, h.prefetcher.heldUp = true, append(h.prefetcher.heldUp, rep)
	}
	return true
}
