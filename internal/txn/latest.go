package txn

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/clock"
	"github.com/shapeshift-kv/shapeshift/internal/keys"
	"github.com/shapeshift-kv/shapeshift/internal/kv"
	"github.com/shapeshift-kv/shapeshift/internal/route"
	"github.com/shapeshift-kv/shapeshift/internal/wire"
)

const (
	// A read asks for a truce once it has been trying for this long, and again this often.
	truceAfter = 400 * time.Millisecond
	truceEvery = 300 * time.Millisecond
	// A truce begins at the next multiple of this, so that many reads share one, and so that it has
	// mostly reached all the leaders by then.
	truceStretch = 800 * time.Millisecond
	// If even that has not helped by now, it joins the queues for locks, in which nobody starves.
	locksAfter = 3 * time.Second
)

// A reading is a transaction that writes nothing, on its way through the rounds of a survey. The
// first round also fetches the answers, so if nothing is in the way the second is the last.
type reading struct {
	*Coordinator
	op      *operation
	survey  survey
	first   parts
	stale   keys.Set // the spans whose answers from the first round may not do
	began   clock.Instant
	truceAt clock.Instant // when it last asked for one
}

// readHere reads the latest state of any keys, as of one instant.
func (c *Coordinator) readHere(op *operation) {
	began := c.Clock.Now()
	body := func(span keys.Span) wire.Body { return &wire.Read{Txn: op.txn.Clip(span)} }
	c.gather(op, op.footprint.All, body, func(got parts, err error) {
		switch {
		case err != nil:
			c.fail(op, err)
		case len(got) == 1 && !got[0].refused():
			c.concludeRead(op, got, 0)
		default:
			r := &reading{Coordinator: c, op: op, survey: survey{all: op.footprint.All, round: 1}, first: got, began: began}
			r.judge(got)
		}
	})
}

// judge ends a round, and starts what comes next.
func (r *reading) judge(got parts) {
	for _, p := range got {
		if p.refused() || len(p.reply.Locks) > 0 {
			r.stale = keys.NewSet(append(slices.Clone(r.stale), p.span)...)
		}
	}
	state, known := r.survey.conclude(got)
	trying := r.Clock.Since(r.began)
	switch {
	case known:
		r.endTruce()
		r.fetch(state)
		return
	case trying > locksAfter && r.survey.round > 4:
		r.endTruce()
		r.commit(r.op)
		return
	case trying >= truceAfter && (r.truceAt == 0 || r.Clock.Since(r.truceAt) > truceEvery):
		stretch := clock.Revisions(truceStretch)
		r.truceAt = r.Clock.Now()
		r.truce(((r.op.age.Born+clock.Revisions(truceAfter))/stretch + 1) * stretch)
	}
	if time.Duration(r.survey.round-4)*10*time.Millisecond > trying {
		r.after(0, r.confirm) // local rounds take no time, and must not spin
	} else {
		r.confirm()
	}
}

// confirm runs a round: it asks every group what has changed, and canvasses the suspects' votes.
func (r *reading) confirm() {
	s := &r.survey
	var got parts
	var failed error
	waiting := 1 + len(s.suspects)
	done := func(err error) {
		failed = cmp.Or(failed, err)
		switch waiting--; {
		case waiting > 0:
		case failed != nil:
			r.endTruce()
			r.fail(r.op, failed)
		default:
			r.judge(got)
		}
	}
	for _, x := range s.suspects {
		r.canvass(x, done)
	}
	r.gather(r.op, s.all, s.confirmation, func(replies parts, err error) {
		got = replies
		done(err)
	})
}

func (r *reading) canvass(x *suspect, done func(error)) {
	set := x.unheard
	if x.decidedIn != 0 {
		done(nil)
		return
	}
	job := &route.Job{Keys: set, Origin: r.op.origin, Deadline: r.op.deadline}
	job.Body = func(span keys.Span) wire.Body { return &wire.Canvass{Request: x.id, Keys: set.Within(span)} }
	job.Each = func(span keys.Span, reply *wire.Reply) {
		if reply.Failure == 0 {
			r.survey.hear(x, set.Within(span), reply.Outcome)
		}
		if x.decidedIn != 0 || x.shortIn == r.survey.round {
			job.Cancel()
			done(nil)
		}
	}
	job.Done = func(err error) { done(harmless(err)) }
	r.Router.Start(job)
}

func (r *reading) truce(from kv.Revision) {
	all, alone := r.survey.all, len(r.survey.last) == 1
	r.Router.Start(&route.Job{
		Keys: all, Origin: r.op.origin, Deadline: r.Clock.Now().Add(truceEvery),
		Body: func(span keys.Span) wire.Body {
			return &wire.Truce{Reader: r.op.age, Keys: all.Within(span), From: from, Alone: alone}
		},
		Each: func(keys.Span, *wire.Reply) {},
		Done: func(error) {},
	})
}

func (r *reading) endTruce() {
	if r.truceAt != 0 {
		r.truce(0)
	}
}

// fetch reads what the first round did not, from the versions that make up the state found.
func (r *reading) fetch(state parts) {
	var read parts
	var pieces []wire.Piece
	var header kv.Revision
	for _, p := range r.first {
		if !r.stale.Touches(p.span) {
			read = append(read, p)
			continue
		}
		for _, seen := range state.within(p.span) {
			header = max(header, r.survey.header(seen))
			for _, piece := range r.survey.pieces(seen) {
				if piece.Span = piece.Span.Intersect(p.span); r.survey.all.Touches(piece.Span) {
					pieces = append(pieces, piece)
				}
			}
		}
	}
	r.recountPieces(pieces, func(got parts, err error) {
		switch {
		case errors.Is(err, kv.ErrCompacted):
			r.retry(r.op, r.readHere)
		case err != nil:
			r.fail(r.op, err)
		default:
			read = append(read, got...)
			slices.SortFunc(read, compareParts)
			r.Clock.Saw(header)
			r.concludeRead(r.op, read, header)
		}
	})
}

func (r *reading) recountPieces(pieces []wire.Piece, done func(parts, error)) {
	var all parts
	var failed error
	waiting, size := len(pieces), 0
	if waiting == 0 {
		done(nil, nil)
	}
	for _, piece := range pieces {
		body := func(span keys.Span) wire.Body { return &wire.Recount{Txn: r.op.txn.Clip(span), At: piece.At} }
		r.gather(r.op, r.survey.all.Within(piece.Span), body, func(got parts, err error) {
			for _, p := range got {
				p.reply.Outcome.Revision = 0 // a floor may be ahead of every write
				size += p.reply.Size()
			}
			if size > maxAnswerBytes {
				err = kv.ErrTooLarge
			}
			if failed = cmp.Or(failed, err); failed == nil {
				all = append(all, got...)
			}
			if waiting--; waiting == 0 {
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
