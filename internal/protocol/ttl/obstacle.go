package ttl

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A row that is in doubt, or locked by a transaction that cannot finish, stops every read and feed of a span that has it.
// No error says which row that is. So the span is cut in four, again and again, until few leases share the row's part.
const (
	// probeEvery is how often a reaper looks for such a row, since its feed only falls silent.
	probeEvery = 4 * time.Second
	// A node makes at most maxCuts, and no part narrower than leastWidth.
	maxCuts, leastWidth = 1024, 1 << 36
	// The cuts are forgotten once nothing has been in the way for uncutAfter.
	uncutAfter = time.Minute
)

// cuts are where a node's reapers are divided, besides the bounds of groups.
type cuts struct {
	mu       sync.Mutex
	keys     []string // in order
	neededAt clock.Instant
}

// IsObstacle reports whether an error comes of single keys, so that a transaction without them would succeed.
func IsObstacle(err error) bool { return errors.Is(err, kv.ErrLocked) || errors.Is(err, kv.ErrInDoubt) }

// first returns a span's first part.
func (c *cuts) first(span keys.Span, now clock.Instant) keys.Span {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Sub(c.neededAt) > uncutAfter {
		c.keys = nil
	}
	if i, _ := slices.BinarySearch(c.keys, span.Start+"\x00"); i < len(c.keys) {
		span.End = min(span.End, c.keys[i])
	}
	return span
}

// divide cuts a span that has an obstacle, and reports whether it could.
func (c *cuts) divide(span keys.Span, now clock.Instant) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	start := positionAt(span.Start)
	width := (positionAt(span.End) - start) / 4
	if c.neededAt = now; width < leastWidth || len(c.keys) >= maxCuts {
		return false
	}
	for i := range position(3) {
		c.keys = append(c.keys, (start + (i+1)*width).in(leaseTable))
	}
	slices.Sort(c.keys)
	return true
}

// positionAt returns the position of a bound of some part of leaseTable.
func positionAt(bound string) position {
	rest, within := strings.CutPrefix(bound, leaseTable)
	if !within {
		return math.MaxUint64
	}
	var padded [8]byte
	copy(padded[:], rest)
	return position(binary.BigEndian.Uint64(padded[:]))
}

// probe has the reaper replaced by several once its span has an obstacle.
func (r *reaper) probe() {
	for r.Sleep(probeEvery) && !r.ended.Load() {
		if _, err := r.Do(&kv.Txn{If: []kv.Compare{absent(r.span)}}); IsObstacle(err) && r.cuts.divide(r.span, r.Now()) {
			r.ended.Store(true)
		}
	}
}
