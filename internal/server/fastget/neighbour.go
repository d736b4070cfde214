package fastget

import (
	"bufio"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/permit"
)

const (
	// maxWaiting bounds the bytes of the requests that wait behind those being answered. Further gets take the ordinary
	// path, where admission control sees them.
	maxWaiting  = 256 << 10
	redialAfter = 100 * time.Millisecond
	// maxUnflushed is how many clients' connections may be given answers before any is written to.
	maxUnflushed = 32
)

// A neighbour is another node of the site, as the gets that are forwarded to it see it. One goroutine dials it and then
// reads its replies. Requests are written by whoever has them, so sending wakes nobody.
type neighbour struct {
	service *Service
	id      plan.NodeID
	running atomic.Bool // that goroutine is
	open    atomic.Bool // conn is set

	mu         sync.Mutex
	conn       net.Conn
	sent       calls  // since the reader last took them
	out, spare []byte // the requests that have yet to be written, and those that last were
	writing    bool   // some goroutine will write out
	timed      bool   // conn has a read deadline
}

// calls is some forwarded gets, in order.
type calls struct {
	requests []byte
	batches  []caller
}

// A caller is the owner of a run of requests.
type caller struct {
	waiter Waiter
	began  time.Time
	bytes  int
}

func (s *Service) neighbour(id plan.NodeID) *neighbour {
	n, _ := s.neighbours.LoadOrStore(id, &neighbour{service: s, id: id})
	return n.(*neighbour)
}

// ready reports whether there is a connection, and if not has one dialled for later gets.
func (n *neighbour) ready() bool {
	if !n.running.Load() && n.running.CompareAndSwap(false, true) {
		go func() {
			_ = n.service.config.Duplex(n.id, n.use) // the transport logs why a peer cannot be reached
			time.Sleep(redialAfter)
			n.running.Store(false)
		}()
	}
	return n.open.Load()
}

// send forwards a getter's requests, and sees to it that the waiter is told of each.
func (n *neighbour) send(requests []byte, waiter Waiter, began time.Time) {
	owner := caller{waiter, began, len(requests)}
	n.mu.Lock()
	if n.conn == nil || len(n.sent.requests) > maxWaiting {
		n.mu.Unlock()
		r := &replies{service: n.service}
		go r.abandon(calls{slices.Clone(requests), []caller{owner}})
		return
	}
	n.sent = calls{append(n.sent.requests, requests...), append(n.sent.batches, owner)}
	n.out = append(n.out, requests...)
	if !n.timed {
		n.timed = true
		_ = n.conn.SetReadDeadline(time.Now().Add(permit.Patience)) // it fails only on a closed connection
	}
	first := !n.writing
	n.writing = true
	if n.mu.Unlock(); first && n.write() {
		go func() { // the caller has its own connection to read
			for n.write() {
			}
		}()
	}
}

// write writes all that is waiting, and reports whether more has come meanwhile. If so, it must be called again.
func (n *neighbour) write() (more bool) {
	n.mu.Lock()
	conn, data := n.conn, n.out
	n.out, n.spare = n.spare[:0], data
	n.mu.Unlock()
	if len(data) > 0 {
		if _, err := conn.Write(data); err != nil {
			conn.Close() // which the reader finds
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.writing = len(n.out) > 0
	return n.writing
}

// use gives out the replies on a connection, until it fails or one is overdue. The gets that are left take the ordinary path.
func (n *neighbour) use(conn net.Conn) {
	n.mu.Lock()
	n.conn, n.timed = conn, false
	n.mu.Unlock()
	n.open.Store(true)

	r := replies{service: n.service}
	n.read(conn, &r)

	n.open.Store(false)
	conn.Close()
	n.mu.Lock()
	untaken := n.sent
	n.conn, n.sent, n.out = nil, calls{}, nil
	n.mu.Unlock()
	r.abandon(r.left)
	r.abandon(untaken)
}

func (n *neighbour) read(conn net.Conn, r *replies) {
	var (
		pass    permit.Pass
		answer  Answer
		replied uint64 // the number of the last request that has had its first reply
	)
	for in := bufio.NewReaderSize(conn, bufferBytes); ; {
		data, err := receive(in, replyHeader)
		if err != nil && !(errors.Is(err, os.ErrDeadlineExceeded) && n.extendDeadline(r)) {
			return
		}
		_, serving := n.service.begin(&pass)
		serving = serving && pass.Heeds(n.id)
		for len(data) > 0 {
			var message []byte
			message, data = cut(data, replyHeader)
			h := parseReply(message, &answer)
			if !serving {
				h.outcome = permit.NotServing
			}
			switch h.outcome = reveal(&pass, h.outcome, &answer); {
			case h.flags&late != 0:
				if get, waits := r.slow.LoadAndDelete(h.number); waits {
					get.(*slowGet).finish(h.outcome, &answer)
				}
			case n.awaited(r) && h.number == replied+1:
				replied++
				r.give(h, &answer)
			default: // it may be the value of another key
				return
			}
		}
		r.flush()
	}
}

// awaited reports whether any call has yet to have its first reply.
func (n *neighbour) awaited(r *replies) bool {
	if len(r.left.batches) == 0 {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.take(r)
	}
	return len(r.left.batches) > 0
}

// take gives the reader the calls that have been sent, in place of those that it has finished with. The caller holds mu.
func (n *neighbour) take(r *replies) {
	clear(r.taken.batches)
	r.taken, n.sent = n.sent, calls{r.taken.requests[:0], r.taken.batches[:0]}
	r.left = r.taken
}

// extendDeadline moves the read deadline to that of the oldest get, if there is one. It reports false if that has passed.
// So a busy connection sets its timer a few times a second, and an idle one has none.
func (n *neighbour) extendDeadline(r *replies) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(r.left.batches) == 0 {
		n.take(r)
	}
	var deadline time.Time
	if n.timed = len(r.left.batches) > 0; n.timed {
		deadline = r.left.batches[0].began.Add(permit.Patience)
	}
	return (!n.timed || time.Now().Before(deadline)) && n.conn.SetReadDeadline(deadline) == nil
}

// replies ends calls in order, on one goroutine.
type replies struct {
	service     *Service
	taken, left calls // the second is the end of the first
	counts      Counts
	unflushed   []Waiter
	slow        sync.Map // from the number of a request to its *slowGet
}

// give takes in the reply to the first call that is left.
func (r *replies) give(h reply, a *Answer) {
	var message []byte
	message, r.left.requests = cut(r.left.requests, requestHeader)
	asked, owner := parseRequest(message), &r.left.batches[0]
	if h.flags&fetching != 0 {
		get := &slowGet{service: r.service, waiter: owner.waiter, tag: asked.tag, key: string(asked.key), began: owner.began}
		r.slow.Store(h.number, get)
		get.start(func() { r.slow.Delete(h.number) })
	} else {
		r.tell(owner.waiter, asked, h.outcome, a)
	}
	if owner.bytes -= len(message); owner.bytes > 0 {
		return
	}
	r.service.report(&r.counts, owner.began)
	if r.left.batches = r.left.batches[1:]; len(r.unflushed) >= maxUnflushed {
		r.flush()
	}
}

func (r *replies) tell(waiter Waiter, asked request, outcome permit.Outcome, a *Answer) {
	if r.counts[outcome]++; outcome != permit.OK {
		a = nil
	}
	waiter.Got(asked.tag, asked.key[len(keys.Users.Start):], a)
	if !slices.Contains(r.unflushed, waiter) {
		r.unflushed = append(r.unflushed, waiter)
	}
}

func (r *replies) flush() {
	for _, waiter := range r.unflushed {
		waiter.Flush()
	}
	clear(r.unflushed)
	r.unflushed = r.unflushed[:0]
}

// abandon has some gets take the ordinary path.
func (r *replies) abandon(unanswered calls) {
	for r.left = unanswered; len(r.left.batches) > 0; {
		r.give(reply{outcome: permit.Unanswered}, nil)
	}
	r.flush()
}
