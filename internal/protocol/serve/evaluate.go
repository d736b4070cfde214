package serve

import (
	"errors"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// lightKeys is how many single keys a read may have and still be made on the node's loop.
const lightKeys = 16

// An Effort says where a read is to be made.
type Effort uint8

// The efforts.
const (
	Light  Effort = iota // on the node's loop if the store's cache has its keys, and otherwise off it
	Urgent               // on the loop: its keys are being written, so are in memory, and will not be still for long
	Heavy                // off the loop
)

func effortOf(req *Request, spans []keys.Span) Effort {
	switch txn := req.Message.Reads(); {
	case len(spans) > lightKeys || slices.ContainsFunc(spans, func(s keys.Span) bool { return !s.IsPoint() }):
		return Heavy
	case req.outgrown || txn != nil && (txn.Large() || txn.MayBeCostly()):
		return Heavy
	case req.Held > 0 || isFirsthand(req.Message.Body):
		return Urgent
	}
	return Light
}

// A Store is the node's versions of keys.
type Store interface {
	kv.Reader
	Changed(span keys.Span, after, upTo kv.Revision) (bool, error)
}

func (h *Handler) evaluate(req *Request, work func(Store) (wire.Reply, error)) {
	h.evaluateOn(req, req.Footprint.All, work, nil)
}

// evaluateOn answers a request with the result of work that reads some spans. If seen is not nil, it is
// shown the result first.
func (h *Handler) evaluateOn(req *Request, spans []keys.Span, work func(Store) (wire.Reply, error), seen func(wire.Reply)) {
	effort := effortOf(req, spans)
	leader, unproven := h.replica.Leader(), req.unproven
	if effort == Heavy {
		h.abandonRound(req)
		req.retryAt = req.Arrived.Add(2 * h.node.Knobs.RequestLifetime) // doing it again would only be slower
	}
	from, request, outgrown := req.From, req.Message.ID, req.outgrown
	h.env.Evaluate(req, spans, effort, work, func(reply wire.Reply) {
		if seen != nil {
			seen(reply)
		}
		reply.Leader, reply.Unproven = leader, unproven
		switch {
		case !outgrown && outgrows(req.Message, &reply):
			if req.outgrown = true; req.handler == h { // if not, its sender will ask again
				h.start(req)
			}
		case req.handler == h:
			h.finish(req, reply)
		default:
			h.node.Out.Reply(from, request, reply) // right when it was read, so still right
		}
	})
}

// outgrows reports whether a reply shows that a request is a replay which must be made again with more room.
func outgrows(request *wire.Request, reply *wire.Reply) bool {
	body, replays := request.Body.(*wire.Replay)
	return replays && reply.Failure == kv.TooLarge && kv.Decide(body.Txn, body.Outcome.Verdicts).Writes
}

func status(s group.Status) wire.Reply { return wire.Reply{Outcome: group.Outcome{Status: s}} }

// answered turns an answer that is too large into a reply. Any other error is the disk's.
func answered(reply wire.Reply, err error) (wire.Reply, error) {
	if errors.Is(err, kv.ErrTooLarge) {
		return wire.Reply{Failure: kv.TooLarge}, nil
	}
	return reply, err
}

func read(txn *kv.Txn, at, header kv.Revision) func(Store) (wire.Reply, error) {
	return func(store Store) (wire.Reply, error) {
		verdicts, err := kv.Check(store, txn, at)
		if err != nil {
			return wire.Reply{}, err
		}
		answers, err := kv.EvaluateAll(store, txn, at)
		outcome := group.Outcome{Status: group.Done, Revision: header, Verdicts: verdicts}
		return answered(wire.Reply{Outcome: outcome, Closed: at, Answers: answers}, err)
	}
}

// replay reads the answers of a transaction that has committed. If it has written, it is too late to refuse,
// so once they have outgrown its Room they are read again without that bound.
func replay(body *wire.Replay, outgrown bool) func(Store) (wire.Reply, error) {
	txn := body.Txn
	if outgrown {
		txn = &kv.Txn{If: txn.If, Then: txn.Then, Else: txn.Else}
	}
	return func(store Store) (wire.Reply, error) {
		rev := body.Outcome.Revision
		answers, err := kv.Evaluate(store, txn, body.Outcome.Verdicts, rev-1, rev)
		return answered(wire.Reply{Answers: answers}, err)
	}
}

// confirm answers whether any key has changed since it was seen.
func (h *Handler) confirm(req *Request, body *wire.Confirm) {
	state := h.replica.State()
	upTo := state.LastWrite
	doubts := h.recent.doubts(body, upTo)
	if len(doubts) == 0 {
		h.finish(req, h.survey(req, group.Done))
		return
	}
	reply := h.survey(req, group.Refused)
	spans := make([]keys.Span, len(doubts))
	for i, piece := range doubts {
		spans[i] = piece.Span
		if piece.At < state.GCThreshold { // the evidence may have been collected
			h.finish(req, reply)
			return
		}
	}
	h.evaluateOn(req, spans, func(store Store) (wire.Reply, error) {
		for _, piece := range doubts {
			if changed, err := store.Changed(piece.Span, piece.At, upTo); changed || err != nil {
				return reply, err
			}
		}
		reply.Outcome.Status, reply.Commits = group.Done, nil
		return reply, nil
	}, nil)
}
