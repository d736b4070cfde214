package loop

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/permit"
)

// Permits returns what the host publishes for gets that do without the loop.
func (l *Loop) Permits() *permit.Table { return l.host.Permits() }

// Clocks reads the clocks that the host is given.
func Clocks() (clock.Instant, time.Time) { return clocks() }
