package clock

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// Unit is the time from one revision to the next. Revisions must stay below 2^53, where JavaScript loses count, and be
// dense enough for every write to have one of its own. This unit gives 7.8 million a second until the year 2062.
const Unit = 128 * time.Nanosecond

// MaxReading is about a year short of 2^53. No clock is set to it or beyond, however wrong the wall clocks are.
const MaxReading = kv.Revision(1<<53 - 1<<48)

// origin is the time of revision zero.
var origin = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

// Revisions returns how far readings move in d.
func Revisions(d time.Duration) kv.Revision { return kv.Revision(d / Unit) }

// Duration is the inverse of Revisions.
func Duration(readings kv.Revision) time.Duration { return time.Duration(readings) * Unit }

// FromTime returns the revision of a time of day. It is negative before 2026.
func FromTime(t time.Time) kv.Revision { return Revisions(t.Sub(origin)) }

// Time is the inverse of FromTime. The result is in UTC.
func Time(rev kv.Revision) time.Time { return origin.Add(Duration(rev)) }
