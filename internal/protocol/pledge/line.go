package pledge

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A Line is an upper bound on all that one boot has pledged, as a function of clock.Latest. The cluster time would not do,
// since it can run slow. A Line is a plain value, so that a get off the loop can have a copy. The zero value is no pledge.
//
// Pledges are gathered into two ramps, and the older is folded into the floor when it has ended. So the line exceeds the
// exact maximum only by what the cluster time has lost on clock.Latest in two horizons.
type Line struct {
	floor        kv.Revision
	older, newer ramp
}

// A ramp is offset past the clock until an instant, and level from then on.
type ramp struct {
	offset time.Duration
	until  clock.Instant
}

func (r ramp) at(latest clock.Instant) kv.Revision {
	return clock.Revisions(time.Duration(min(latest, r.until)) + r.offset)
}

// At returns the most that has been pledged for a read that had arrived by an instant.
func (l *Line) At(latest clock.Instant) kv.Revision {
	return max(l.floor, l.older.at(latest), l.newer.at(latest))
}

// add raises the line for a pledge that is made at an instant.
func (l *Line) add(revision kv.Revision, latest clock.Instant) {
	offset := clock.Duration(revision) - time.Duration(latest)
	if latest >= l.older.until {
		l.floor, l.older, l.newer = max(l.floor, l.older.at(latest)), l.newer, ramp{offset: offset}
	}
	l.newer = ramp{max(l.newer.offset, offset), latest.Add(Horizon)}
}
