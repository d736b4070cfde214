package loop

import (
	"fmt"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/server/monotonic"
)

// stallLimit is how old the published status may be. An idle loop publishes one every statusInterval, and an overloaded
// one bounds each iteration, so a loop that has published none for this long is blocked.
const stallLimit = 3 * time.Second

// Stalled returns an error while the loop makes no progress. Status is then out of date.
func (l *Loop) Stalled() error {
	if age := monotonic.Now().Sub(clock.Instant(l.publishedAt.Load())); age > stallLimit {
		return fmt.Errorf("the node's event loop has been stuck for over %v; check its disk, and send SIGQUIT for its stacks", stallLimit)
	}
	return nil
}
