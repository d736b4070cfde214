package snapshot

import (
	"maps"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
)

// setbackLasts is how long a setback is remembered. After that the link may have more to spare.
const setbackLasts = 10 * time.Second

// setbacks has the last snapshot of each pair, if it has only just been abandoned or sent in full.
type setbacks map[pair]setback

type setback struct {
	at clock.Instant
	// If it was abandoned, another would be too while the group is written to faster than this. That is what it was
	// getting, or half of what was being written, since a snapshot gets more when the writes leave more.
	outrunAbove float64
}

// persists reports whether a new snapshot would be outrun too, by writes of so many bytes a second.
func (s setback) persists(rate float64) bool { return s.outrunAbove > 0 && rate > s.outrunAbove }

func (s setbacks) expire(now clock.Instant) {
	maps.DeleteFunc(s, func(_ pair, last setback) bool { return now.Sub(last.at) > setbackLasts })
}
