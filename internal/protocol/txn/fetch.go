package txn

import (
	"cmp"
	"errors"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// errDeposed means that a reply which a finding relies on came from a leader that no longer was one.
var errDeposed = errors.New("the leader had been deposed")

// finish fetches the answers while the finding is vouched for, and gives them once it has been.
func (r *reading) finish(found *finding) {
	var read parts
	var header kv.Revision
	var failed error
	waiting, hedged := 2, false
	done := func(err error) {
		failed = cmp.Or(failed, err)
		waiting--
		switch {
		case waiting > 0:
		case failed != nil && hedged:
			r.op.done = func(kv.Result, error) {} // the other attempt will answer
			r.fail(r.op, failed)
		case errors.Is(failed, errDeposed) || errors.Is(failed, kv.ErrCompacted):
			r.retry(r.op, r.readHere)
		case failed != nil:
			r.fail(r.op, harmless(failed))
		default:
			r.Clock.Saw(header)
			r.concludeRead(r.op, read, header)
		}
	}
	r.vouch(found, done)
	r.fetch(found, func(got parts, at kv.Revision, err error) {
		read, header = got, at
		done(err)
	})
	inDoubt := func(p part) bool {
		return p.reply.Unproven != nil && r.Peers.Contact(p.reply.Leader) == liveness.Silent
	}
	var watch func()
	watch = func() {
		if waiting == 0 {
			return
		}
		hedged = slices.ContainsFunc(found.evidence, inDoubt) && r.Router.Parts() <= crowdedParts
		if hedged {
			r.hedge(r.op) // its proof may be lost with it, and that will be known only after the failover
		} else {
			r.after(watchEvery, watch)
		}
	}
	if waiting > 0 && r.op.firsthand {
		r.after(2*watchEvery, watch)
	}
}

// vouch has each leader that answered without a lease prove that it still led.
func (r *reading) vouch(found *finding, vouched func(error)) {
	var asked []wire.Proof
	var failed error
	waiting, deposed := 1, false
	done := func(err error) {
		failed = cmp.Or(failed, err)
		waiting--
		switch {
		case waiting > 0:
		case failed == nil && deposed:
			vouched(errDeposed)
		default:
			vouched(failed)
		}
	}
	for _, p := range found.evidence {
		proof := p.reply.Unproven
		if proof == nil || slices.Contains(asked, *proof) {
			continue
		}
		asked, waiting = append(asked, *proof), waiting+1
		r.Router.Start(&route.Job{
			Keys: keys.Set{keys.Point(proof.Start)}, Origin: r.op.origin, Deadline: r.op.deadline,
			Body: func(keys.Span) wire.Body { return &wire.Vouch{Proof: *proof} },
			Each: func(_ keys.Span, reply *wire.Reply) { deposed = deposed || reply.Outcome.Status != group.Done },
			Done: done,
		})
	}
	done(nil)
}

// fetch reads what the first round did not, from the versions that make up the state found.
func (r *reading) fetch(found *finding, done func(read parts, header kv.Revision, err error)) {
	var read parts
	var pieces []wire.Piece
	var header kv.Revision
	for _, p := range r.first {
		if !r.stale.Touches(p.span) {
			read = append(read, p)
			continue
		}
		r.setHeld(r.op, r.op.held-p.reply.Size()) // it is about to be read again
		for _, seen := range found.state.within(p.span) {
			header = max(header, r.survey.header(seen.part, found.round))
			for _, piece := range r.survey.pieces(seen.part, found.round) {
				piece.Span = piece.Span.Intersect(p.span)
				if r.survey.all.Touches(piece.Span) {
					pieces = append(pieces, piece)
				}
			}
		}
	}
	r.recountPieces(pieces, func(got parts, err error) {
		read = append(read, got...)
		slices.SortFunc(read, compareParts)
		done(read, header, err)
	})
}

func (r *reading) recountPieces(pieces []wire.Piece, done func(parts, error)) {
	var all parts
	var failed error
	waiting := len(pieces)
	if waiting == 0 {
		done(nil, nil)
	}
	for _, piece := range pieces {
		body := func(span keys.Span) wire.Body { return &wire.ReadAt{Txn: r.op.txn.Clip(span), At: piece.At} }
		r.gather(r.op, r.survey.all.Within(piece.Span), body, func(got parts, err error) {
			for _, p := range got {
				p.reply.Outcome.Revision = 0 // a closed revision may be ahead of every write
			}
			failed = cmp.Or(failed, err)
			if failed == nil {
				all = append(all, got...)
			}
			waiting--
			if waiting == 0 {
				done(all, failed)
			}
		})
	}
}

func (c *Coordinator) concludeRead(op *operation, read parts, header kv.Revision) {
	var verdicts kv.Verdicts
	for _, p := range read {
		verdicts = verdicts.Combine(p.reply.Outcome.Verdicts)
		header = max(header, p.reply.Outcome.Revision)
	}
	c.conclude(op, verdicts, read.answers(), header)
}
