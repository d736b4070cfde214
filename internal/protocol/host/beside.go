package host

import "github.com/shapeshift-kv/shapeshift/internal/protocol/shard"

// This file has a busy node's coordinator run beside its replicas, as one more task of their forked steps. The two share
// nothing but the outbox and the watchlist, which the router leaves alone while it is held.
//
// Requests that start beside one step reach the replicas in the next, and the replies from that one are taken up beside
// the one after. So neither side has to wait for the other.

// tasks has the host's methods that run beside a step. Each use of one as a value would otherwise allocate.
type tasks struct{ continueJobs, submitWaiting func() }

// SubmitSoon has submit called once in this iteration, perhaps on another thread. It should submit about so many
// transactions, and may call only Submit, SubmitLate and NotStarted.
func (h *Host) SubmitSoon(transactions int, submit func()) {
	if !h.node.Threads.Spread() {
		submit()
		return
	}
	h.submitters, h.submitting = append(h.submitters, submit), h.submitting+transactions
}

// sendEarly is Shard.SendEarly, with the next steps of the transactions that have had replies beside it.
func (h *Host) sendEarly() (due int) {
	h.router.Hold(h.node.Threads.Spread())
	defer h.router.Release()
	return h.shard.SendEarly(shard.Task{Work: h.router.Waiting(), Run: h.tasks.continueJobs})
}

// flushReplicas is Shard.Flush, with the start of new transactions beside it.
func (h *Host) flushReplicas() (found bool) {
	h.router.Hold(h.node.Threads.Spread())
	defer h.router.Release()
	return h.shard.Flush(shard.Task{Work: h.submitting, Run: h.tasks.submitWaiting})
}

func (h *Host) continueJobs() {
	for progress, ok := h.router.Next(); ok; progress, ok = h.router.Next() {
		progress.Continue()
	}
}

func (h *Host) submitWaiting() {
	for _, submit := range h.submitters {
		submit()
	}
	clear(h.submitters)
	h.submitters, h.submitting = h.submitters[:0], 0
}
