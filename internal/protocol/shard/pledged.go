package shard

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
)

// This file flushes the replicas whose entries become stable as time passes, and not as a message arrives.

// A pledgeWait has what a pass over all of them needs, so that it touches no replica.
type pledgeWait struct {
	replica *localReplica
	due     clock.Instant
}

// awaitPledges must follow each flush of a replica.
func (s *replicaSet) awaitPledges(rep *localReplica) {
	if due := rep.replica.PledgeDue(); due != 0 && (rep.pledgeDue == 0 || due < rep.pledgeDue) {
		rep.pledgeDue, s.pledged = due, append(s.pledged, pledgeWait{rep, due})
	}
}

// schedulePledged queues the replicas whose time has come.
func (s *replicaSet) schedulePledged() {
	now := s.clock.Now()
	s.pledged = slices.DeleteFunc(s.pledged, func(w pledgeWait) bool {
		if rep := w.replica; w.due <= now && w.due == rep.pledgeDue {
			if rep.pledgeDue = 0; !rep.gone && rep.replica.PledgeDue() != 0 {
				s.queue(rep)
			}
		}
		return w.due <= now
	})
}

// PledgesDue returns the instant by which Resume should be called for their sake, or zero. It is rounded up, so that
// replicas share a wake-up. A busy node needs none, and finds each at its exact time.
func (sh *Shard) PledgesDue() (due clock.Instant) {
	const grid = clock.Instant(time.Millisecond)
	for _, w := range sh.replicas.pledged {
		due = clock.Sooner(due, w.due)
	}
	return (due + grid - 1) / grid * grid
}
