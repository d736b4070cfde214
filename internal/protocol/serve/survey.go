package serve

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/locktable"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file is a replica's side of the survey, by which a coordinator finds one instant for a read across groups.

// survey returns a reply that says how the keys stand: at which closed revision, and under which locks.
func (r *readPath) survey(req *Request, verdict group.Status) wire.Reply {
	state, reply := r.replica.State(), status(verdict)
	reply.Leader, reply.Unproven = r.replica.Leader(), req.unproven
	if req.firsthand() {
		reply.Coming = r.firsthand.coming(req.Footprint.All)
	}
	locks := state.LocksAgainst(req.Footprint)
	slices.SortFunc(locks, locktable.CompareLocks)
	locks = slices.Compact(locks)
	if len(locks) > r.node.Knobs.MaxListedLocks {
		return reply
	}
	reply.Closed, reply.Outcome.Revision = state.Closed, r.replica.Header(req.Footprint.All)
	for _, v := range locks {
		reply.Locks = append(reply.Locks, wire.Lock{
			Request: v.Request, Revision: v.Revision, Keys: v.Keys, Writes: v.Writes(), Everywhere: v.Everywhere,
		})
	}
	if verdict == group.Refused {
		reply.Commits = r.commits.on(req.Footprint.All)
	}
	return reply
}

// confirm answers whether any key has changed since it was seen.
func (r *readPath) confirm(req *Request, body *wire.Confirm) {
	state := r.replica.State()
	upTo := state.LastWrite
	doubts := r.firsthand.recent.doubts(body, upTo)
	if len(doubts) == 0 {
		r.answer(req, r.survey(req, group.Done))
		return
	}
	reply := r.survey(req, group.Refused)
	spans := make([]keys.Span, len(doubts))
	for i, piece := range doubts {
		spans[i] = piece.Span
		if piece.At < state.GCThreshold { // the evidence may have been collected
			r.answer(req, reply)
			return
		}
	}
	r.evaluate(Evaluation{Request: req, Spans: spans, Work: func(store Store) (wire.Reply, error) {
		for _, piece := range doubts {
			if changed, err := store.Changed(piece.Span, piece.At, upTo); changed || err != nil {
				return reply, err
			}
		}
		reply.Outcome.Status, reply.Commits = group.Done, nil
		return reply, nil
	}})
}

// commits is the last few cross-group transactions that have committed here. Telling a read of them spares it the round
// in which it would ask about the locks that other groups still hold for them.
type commits struct {
	ring  [16]*group.Resolve
	count int
}

func (c *commits) note(e *replica.Entry) {
	if resolve, ok := e.Command.(*group.Resolve); ok && resolve.Revision != 0 {
		c.ring[c.count%len(c.ring)] = resolve
		c.count++
	}
}

func (c *commits) on(set keys.Set) (found []wire.Commit) {
	for _, resolve := range c.ring {
		if resolve != nil && set.Overlaps(resolve.Keys) {
			found = append(found, wire.Commit{Request: resolve.Request, Revision: resolve.Revision})
		}
	}
	return found
}
