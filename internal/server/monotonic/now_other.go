//go:build !linux

package monotonic

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
)

var origin = time.Now().Add(-time.Hour)

// Now reads Go's monotonic clock, which on some systems stands still while the machine is suspended.
// Such a machine must not be suspended while it is one node of several.
func Now() clock.Instant { return clock.Instant(time.Since(origin)) }
