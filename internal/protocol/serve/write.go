package serve

import (
	"cmp"
	"hash/crc32"
	"reflect"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// writes is the requests that wait for a command's outcome.
type writes struct {
	byID      map[group.RequestID][]*Request
	parked    keys.Index[*Request] // behind a lock: reads at any replica, and writes at the leader
	freed     []keys.Span          // whose queues are to be woken at the next tick
	costly    group.Position       // of the last entry proposed here whose comparisons were not cheap
	congested bool                 // a write has been held back for a full link since the last tick
}

func requestOf(req *Request) group.Request {
	if propose, ok := req.Message.Body.(*wire.Propose); ok {
		return propose.Request
	}
	return nil
}

// idOf returns the request whose outcome a request waits for, if it is such a request.
func idOf(req *Request) (group.RequestID, bool) {
	switch body := req.Message.Body.(type) {
	case *wire.Propose:
		return body.Request.ID(), true
	case *wire.Await:
		return body.Request, true
	}
	return group.RequestID{}, false
}

func (w *writes) enter(req *Request) {
	if w.byID == nil {
		w.byID = make(map[group.RequestID][]*Request)
	}
	if id, _ := idOf(req); !slices.Contains(w.byID[id], req) {
		w.byID[id] = append(w.byID[id], req)
	}
}

// repeats reports whether a request is a router's second sending of one that is still in hand, and if so
// has the first answer it. Passing both on would double the load on a way that is already slow.
func (w *writes) repeats(req *Request) bool {
	request := requestOf(req)
	if request == nil || req.Message.Hops > 0 || req.sent > 0 {
		return false
	}
	for _, first := range w.byID[request.ID()] {
		_, contends := ageOf(request)
		same := reflect.TypeOf(requestOf(first)) == reflect.TypeOf(request) &&
			slices.Equal(first.Footprint.All, req.Footprint.All)
		if contends && same && first.From == req.From && first.Message.Hops == 0 && first.Message.ID < req.Message.ID {
			first.Message, first.renewedAt = req.Message, req.Arrived
			return true
		}
	}
	return false
}

func (w *writes) leave(req *Request) {
	id, waits := idOf(req)
	if !waits {
		return
	}
	requests := w.byID[id]
	switch i := slices.Index(requests, req); {
	case i < 0:
	case len(requests) == 1:
		delete(w.byID, id)
	default:
		w.byID[id] = slices.Concat(requests[:i], requests[i+1:]) // somebody may be ranging over calls
	}
}

func (w *writes) park(req *Request, now clock.Instant) {
	if req.parkedAt == 0 {
		req.parkedAt = now
		w.parked.Add(req.Footprint.All, req)
	}
}

func (w *writes) unpark(req *Request, now clock.Instant) {
	if req.parkedAt != 0 {
		req.Held += now.Sub(req.parkedAt)
		req.parkedAt = 0
		w.parked.Remove(req.Footprint.All, req)
	}
}

// ageOf returns a request's age, if it is one that locks can hold up.
func ageOf(request group.Request) (group.Age, bool) {
	switch r := request.(type) {
	case *group.Write:
		return r.Age, true
	case *group.Prepare:
		return r.Age, true
	}
	return group.Age{}, false
}

func (h *Handler) write(req *Request, request group.Request) {
	r := h.replica
	if h.answerIfDecided(req, request) {
		return
	}
	if !r.Leads() {
		h.forwardToLeader(req)
		return
	}
	if r.Stopped() {
		return
	}
	for e := range r.InFlight(request.ID()) {
		if decides(e, request, req.Footprint.All) {
			req.sent++
			return
		}
	}
	if age, contends := ageOf(request); contends {
		if req.sent == 0 && h.refuses(req, request) {
			return
		}
		if h.awaitsLink(req) || h.paceImport(req) || h.pace(req) {
			return
		}
		if h.giveWay(req, age) || h.paceCostly(req, group.TxnOf(request)) {
			return
		}
	}
	if prepare, ok := request.(*group.Prepare); ok {
		if h.hides(req) || h.isWanted(req.Footprint.All) {
			h.resolveEarly(prepare.ID(), req.Footprint.All, prepare.Everywhere)
		}
		request = h.lastPrepare(prepare, req.Footprint.All)
	}
	if _, unlocks := request.(*group.Resolve); !unlocks {
		h.propose(req, h.listener(req), request)
	} else if h.propose(req, 0, request) {
		h.wake(req.Footprint.All) // they will follow it in the log, so they need not wait for it to be stable
	}
}

// refuses turns away a new write that the group has no time or no room for, and reports whether it did.
// Deletes need no room, and the cluster's own records are exempt, or an operator could not add any.
func (h *Handler) refuses(req *Request, request group.Request) bool {
	switch {
	case len(h.replica.FullReplicas()) > 0 && req.OpensWork() && group.TxnOf(request).Has(kv.OpPut):
		h.finish(req, wire.Reply{Disposition: wire.Busy, Failure: kv.NoSpace})
	case h.replica.Overloaded():
		h.reject(req)
	default:
		return false
	}
	return true
}

// propose logs a request's request, and reports whether it could.
func (h *Handler) propose(req *Request, waiter plan.NodeID, request group.Request) bool {
	_, err := h.replica.ProposeFor(waiter, request, req.Footprint)
	h.env.Schedule()
	if err == nil {
		req.sent++
		return true
	}
	h.node.Logger.Error("refused a request that would not decode from the log; please report this as a bug",
		"group", h.replica.State().ID, "origin", req.Message.Origin, "err", err)
	if req.sent == 0 {
		h.reject(req)
	} else {
		h.drop(req) // it has been passed on before, so nothing can be said of its outcome
	}
	return false
}

// awaitsLink holds back a new write while the leader's link is full, and reports whether it did. Once logged, a
// write must cross that link however late it is. Here it costs the link nothing, can follow the lead to another
// site, and can be refused with no effect. Writes go on in the order that they came.
func (h *Handler) awaitsLink(req *Request) bool {
	// longest gives the controller time to relieve the link before anything is refused.
	const longest = 3 * time.Second
	if !req.OpensWork() || !h.writes.congested && !h.replica.Congested() {
		return false
	}
	h.writes.congested = true
	h.holdBack(req, longest)
	return true
}

// pace holds back or refuses a large write for the sake of the slowest replica, and reports whether it
// did. A bulk load goes as fast as it is answered, which a majority alone would make faster than the
// far sites can follow. They could then neither read nor move, so the load would never spread.
func (h *Handler) pace(req *Request) bool {
	const bulkBytes = 64 << 10
	size := req.Message.Size()
	if size < bulkBytes || len(req.Footprint.All) == 1 { // one large value is no sign of a load
		return false
	}
	if !h.replica.Outruns() || h.node.Admission.MayOutrun(size) {
		return false
	}
	h.holdBack(req, time.Second)
	return true
}

// paceImport holds back a batch of new keys while some replica's link cannot follow, and reports whether it did.
// A replica that misses overwrites has only the data to fetch afterwards, however many they were. New keys add
// to that without end, and its site meanwhile reads them over the same link.
//
// A batch that is refused comes back as a new request, at the end of the line, and could lose for ever. So each
// has a few seconds of every period, chosen by its first key, in which it goes ahead whatever the link does.
func (h *Handler) paceImport(req *Request) bool {
	const importBytes, longest, period = 16 << 10, 3 * time.Second, 45 * time.Second
	writes := req.Footprint.Writes
	if req.sent > 0 || len(writes) < 2 || req.Message.Size() < importBytes || !h.replica.OutrunsLink() || !h.addsKeys(req) {
		return false
	}
	offset := time.Duration(crc32.ChecksumIEEE([]byte(writes[0].Start))) * time.Millisecond
	if (clock.Duration(h.node.Clock.Reading())+offset)%period < longest {
		return false
	}
	h.holdBack(req, longest)
	return true
}

// addsKeys reports whether the first key that a request writes is new. The store is asked only once.
func (h *Handler) addsKeys(req *Request) bool {
	if req.addsKeys == nil {
		_, exists, err := h.node.Store.Head(req.Footprint.Writes[0].Start, h.replica.State().Closed)
		adds := !exists && err == nil // the store's errors stop the node at the next tick
		req.addsKeys = &adds
	}
	return *req.addsKeys
}

// maxCostlyWaiting is about as many costly entries as can be applied, one after another, in a second.
const maxCostlyWaiting = 8

// paceCostly keeps the log to one unapplied entry that is costly to check, and reports whether it held
// a request back for that. Entries are applied in order, so every write to the group waits for the scans
// ahead of it. If it reports false, the request must be proposed at once.
func (h *Handler) paceCostly(req *Request, txn *kv.Txn) bool {
	if !txn.MayBeCostly() {
		return false
	}
	if !req.costly {
		cheap, tried := h.env.Cheap(txn)
		if cheap {
			return false
		}
		if tried && req.sent == 0 && h.costlyWaiting() >= maxCostlyWaiting {
			h.reject(req)
			return true
		}
		req.costly = tried
	}
	if !h.replica.State().Applied.Passed(h.writes.costly) {
		h.holdBack(req, time.Second)
		return true
	}
	h.writes.costly = h.replica.Promise()
	return false
}

// costlyWaiting returns how many requests paceCostly is holding back.
func (h *Handler) costlyWaiting() (n int) {
	h.each(func(req *Request) {
		if req.costly && req.blocked {
			n++
		}
	})
	return n
}

// holdBack has a write tried again at the next tick, or refuses it if it has waited for long.
func (h *Handler) holdBack(req *Request, longest time.Duration) {
	if req.sent == 0 && h.node.Clock.Since(req.Arrived) > longest {
		h.reject(req)
	} else {
		req.blocked = true
	}
}

func (h *Handler) answerIfDecided(req *Request, request group.Request) bool {
	state := h.replica.State()
	outcome, decided := state.Outcome(request, req.Footprint.All)
	if asksOwnOutcome(req, request) && state.Dismissed(request.ID()) {
		h.drop(req)
		return true
	}
	if !decided {
		return false
	}
	reply := wire.Reply{Outcome: outcome}
	if outcome.Status == group.Refused && h.meetsStaleLock(req) {
		reply.Failure = kv.Locked
	}
	h.finish(req, reply)
	return true
}

// asksOwnOutcome reports whether a request is from the coordinator, which will tell its client the answer.
func asksOwnOutcome(req *Request, request group.Request) bool {
	_, contends := ageOf(request)
	_, fences := request.(*group.Refuse)
	return contends || fences && req.Message.Origin == request.ID().Node
}

// decides reports whether an entry for the same request makes it pointless to propose this one.
func decides(e *replica.Entry, request group.Request, on keys.Set) bool {
	if len(on.Without(e.Footprint.All)) > 0 {
		return false
	}
	_, refusal := e.Command.(*group.Refuse)
	_, contends := ageOf(request)
	return reflect.TypeOf(e.Command) == reflect.TypeOf(request) || (refusal && contends)
}

// parkedOn returns the parked requests that want any of the keys: reads first, and then the oldest.
func (h *Handler) parkedOn(set keys.Set) []*Request {
	return slices.Compact(slices.SortedFunc(h.writes.parked.Overlapping(set), func(a, b *Request) int {
		ageA, _ := ageOf(requestOf(a))
		ageB, _ := ageOf(requestOf(b))
		return cmp.Or(ageA.Compare(ageB), cmp.Compare(a.From, b.From), cmp.Compare(a.Message.ID, b.Message.ID))
	}))
}

// wake carries on with the requests that wait for any of the keys, and first with those that take no lock.
// Most of a long queue is still behind its head, and is passed over: starting each again would take
// time that grows with the square of its length.
func (h *Handler) wake(set keys.Set) {
	if len(set) == 0 {
		return
	}
	var heads []*Request
	parked := h.parkedOn(set)
	for _, req := range parked {
		if req.parkedAt != 0 && (requestOf(req) == nil || h.isReady(req)) {
			h.resume(req)
		}
	}
	for _, req := range parked {
		prepare, prepares := requestOf(req).(*group.Prepare)
		if req.parkedAt == 0 || !prepares || h.isReady(req) {
			continue
		}
		ahead := func(head *Request) bool { return head.parkedAt != 0 && group.Conflict(head.Footprint, req.Footprint) }
		if slices.ContainsFunc(heads, ahead) && !h.replica.State().Doomed(h.node.Store, prepare) {
			continue
		}
		h.resume(req)
		if req.parkedAt != 0 {
			heads = append(heads, req)
		}
	}
}

// writeApplied answers the requests that an entry has decided. Any replica does so, not only the leader.
func (h *Handler) writeApplied(applied group.Request, footprint kv.Footprint) {
	for _, req := range h.writes.byID[applied.ID()] {
		switch request := requestOf(req); {
		case req.handler != h:
		case request == nil:
			h.start(req)
		case !h.answerIfDecided(req, request) && h.replica.Leads():
			h.start(req) // it met a lock
		}
	}
	h.settle(applied.ID())
	if _, plain := applied.(*group.Write); !plain {
		h.wake(footprint.All)
	} else {
		h.wakeSoon(footprint.Writes) // it has freed nothing, but may have doomed some
	}
}

// isWanted reports whether any request waits for some of the keys.
func (h *Handler) isWanted(set keys.Set) bool {
	for range h.writes.parked.Overlapping(set) {
		return true
	}
	return false
}
