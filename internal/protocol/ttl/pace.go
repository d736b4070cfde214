package ttl

import (
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A transaction is heavy if it names more than lightKeys. A node's reapers run heavy ones on at most heavyKeys at once, so
// that no replica has a long line of them ahead of its clients' requests.
const lightKeys, heavyKeys = 4 * smallRows, 2 * pieceKeys

// traffic is the transactions of all a node's reapers.
type traffic struct {
	attempts attempts
	pacer    pacer
}

// A pacer has the heavy transactions that are running or waiting, in order of arrival.
type pacer struct {
	mu   sync.Mutex
	line []*heavy
}

type heavy struct {
	keys    int
	running bool
	began   clock.Instant
}

// admit starts a transaction if there is room for it beside those that came before. One that has run for stuckAfter takes
// no room, since its group may be down.
func (p *pacer) admit(mine *heavy, now clock.Instant) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !slices.Contains(p.line, mine) {
		p.line = append(p.line, mine)
	}
	taken := 0
	for _, h := range p.line[:slices.Index(p.line, mine)] {
		if !h.running || now.Sub(h.began) < stuckAfter {
			taken += h.keys
		}
	}
	mine.running, mine.began = taken == 0 || taken+mine.keys <= heavyKeys, now
	return mine.running
}

func (p *pacer) leave(mine *heavy) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.line = slices.DeleteFunc(p.line, func(h *heavy) bool { return h == mine })
}

// A pacedStore is a worker's. Its heavy transactions wait for the pacer.
type pacedStore struct {
	Node
	pacer *pacer
}

func (s pacedStore) Do(t *kv.Txn) (kv.Result, error) {
	const lookEvery = 10 * time.Millisecond
	mine := &heavy{keys: len(t.Footprint().All)}
	if mine.keys <= lightKeys {
		return s.Node.Do(t)
	}
	defer s.pacer.leave(mine)
	for !s.pacer.admit(mine, s.Now()) {
		if !s.Sleep(lookEvery) {
			return kv.Result{}, kv.ErrUnavailable
		}
	}
	return s.Node.Do(t)
}
