package memory

import (
	"cmp"
	"container/list"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A request takes memory from its first header until its last answer has left: while it waits to be received, while
// it runs, for as long as it is a stream that is open, and while its client leaves a small answer unread. Each
// connection has an account of all that, and the node a limit on their sum. Below the limit nothing is refused. Above
// it the connections that hold more than a share get no more, and lose what can be ended without harm.
const (
	// streamBytes is about what gRPC and a goroutine take for any request.
	streamBytes = 10 << 10
	// A share is the limit, divided by shares times the number of connections that hold anything. One that comes
	// later gets less, so that however they come, their shares add up to about half of the limit.
	shares     = 16
	leastShare = 16 << 10
	// mostUnsent is the most that a response counts for. Anything larger is part of an answer that has an allocation.
	mostUnsent = 128 << 10
	// readAhead is what gRPC and TLS may have read from a socket, and not yet looked at.
	readAhead = 64 << 10
)

// A ledger is the sum of the accounts.
type ledger struct {
	limit         int64
	held, holders atomic.Int64

	connections sync.Map // the set of those that are open
	relieving   sync.Mutex
	relievedAt  time.Time
}

// An account is what one connection's requests hold.
//
// gRPC does not tell how much it has of the requests that are yet to be received. That is at most what flow control
// allows them, and at most what has come from the socket and has not turned up in any request.
type account struct {
	ledger *ledger

	mu        sync.Mutex
	known     int // the bytes of the requests and responses themselves
	allowed   int // what flow control allows those that are not received
	unclaimed int // what has come from the socket
	announced int // the requests whose headers have been read, and that have no passage yet
	held      int // the result, as the ledger has it
	closed    bool

	// endable holds the passages that can be ended without leaving an outcome unknown, oldest first.
	endable list.List

	// gRPC keeps a stream until it has written its end, which it cannot do while it waits for the socket.
	writing                          atomic.Bool
	lingeringKnown, lingeringAllowed int

	unsent, sent int // responses

	// These belong to whoever relieves the ledger.
	sentBefore int
	stillSince time.Time
}

// settle brings the ledger up to date, and unlocks the account. It reports whether that holds too much.
func (a *account) settle() (over bool) {
	allowed := a.allowed + a.lingeringAllowed
	a.unclaimed = max(min(a.unclaimed, allowed+a.announced*StreamWindow+readAhead), 0)
	held := a.known + a.lingeringKnown + min(a.unclaimed, allowed)
	if a.closed {
		held = 0
	}
	switch {
	case a.held == 0 && held > 0:
		a.ledger.holders.Add(1)
	case a.held > 0 && held == 0:
		a.ledger.holders.Add(-1)
	}
	if held != a.held {
		a.ledger.held.Add(int64(held - a.held))
	}
	a.held = held
	a.mu.Unlock()
	return a.ledger.exceeded(int64(held))
}

// exceeded reports whether it is too much for one connection to hold so many bytes.
func (l *ledger) exceeded(held int64) bool {
	if held <= leastShare {
		return false
	}
	return held > l.limit/4*3 || l.held.Load() > l.limit && held > l.limit/(shares*max(l.holders.Load(), 1))
}

// read notes that some bytes have come from the socket. A client may open its streams first and fill them
// afterwards, so it is not enough to refuse new ones.
func (a *account) read(bytes int) {
	a.mu.Lock()
	a.unclaimed += bytes
	for ended := 1; a.settle(); ended++ {
		p := a.endNewest(true)
		if p == nil {
			return
		}
		p.interrupt()
		giveWay(ended)
		a.mu.Lock()
	}
}

// giveWay is called by one who has woken so many requests' goroutines in a row, and lets those run. See mostReady.
func giveWay(woken int) {
	if woken%mostReady == 0 {
		runtime.Gosched()
	}
}

// wrote notes that a write to the socket has returned.
func (a *account) wrote() {
	a.mu.Lock()
	a.writing.Store(false)
	a.lingeringKnown, a.lingeringAllowed = 0, 0
	a.settle()
}

// endNewest refuses the newest request that can be ended, or that has yet to be received, if there is one.
// The caller must interrupt it.
func (a *account) endNewest(unreceived bool) *passage {
	a.mu.Lock()
	if unreceived && a.allowed == 0 {
		a.mu.Unlock()
		return nil
	}
	e := a.endable.Back()
	for e != nil && unreceived && e.Value.(*passage).allowed == 0 {
		e = e.Prev()
	}
	if e == nil {
		a.mu.Unlock()
		return nil
	}
	p := e.Value.(*passage)
	p.refusal = p.gate.rules.Refuse()
	p.drop()
	a.settle()
	return p
}

// relieve makes room, if there is none, at the cost of the connections that hold more than the average. Otherwise
// streams that never end would keep everybody else to a share for good.
func (l *ledger) relieve() {
	if l.held.Load() <= l.limit || !l.relieving.TryLock() {
		return
	}
	defer l.relieving.Unlock()
	now := time.Now()
	if now.Sub(l.relievedAt) < stuckAfter/8 {
		return
	}
	l.relievedAt = now
	type holder struct {
		*Connection
		held  int64
		stuck bool
	}
	var large []holder
	average := l.held.Load() / max(l.holders.Load(), 1)
	for key := range l.connections.Range {
		c := key.(*Connection)
		a := &c.account
		a.mu.Lock()
		if a.sent != a.sentBefore || a.unsent == 0 && a.lingeringKnown == 0 || a.stillSince.IsZero() {
			a.sentBefore, a.stillSince = a.sent, now
		}
		if held := int64(a.held); held >= average && l.exceeded(held) {
			large = append(large, holder{c, held, now.Sub(a.stillSince) > stuckAfter && c.stalled(now)})
		}
		a.mu.Unlock()
	}
	slices.SortFunc(large, func(a, b holder) int { return cmp.Compare(b.held, a.held) })
	enough := func() bool { return l.held.Load() <= l.limit/8*7 }
	for _, h := range large {
		if h.stuck && !enough() {
			_ = h.Close() // its client sees the connection break, which is all that could be reported
		}
		var ended []*passage
		for !enough() && h.account.holds() > h.held/2 {
			p := h.account.endNewest(false)
			if p == nil {
				break
			}
			ended = append(ended, p)
		}
		go func() { // gRPC has locked the connection that announces a request, and may lock it to end a stream
			for i, p := range ended {
				p.interrupt()
				giveWay(i + 1)
			}
		}()
	}
}

func (a *account) holds() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return int64(a.held)
}
