package admission

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
)

// A Sweep spaces out the searches of one queue for overdue requests, so that they never take more than a small share
// of the loop, however long the queue is. The zero value is due.
type Sweep struct{ at clock.Instant }

// Due reports whether a queue of that length should be searched now.
func (s *Sweep) Due(c *Controller, length int) bool {
	const (
		// Looking at one request takes about a twentieth of this.
		pausePerRequest = 10 * time.Microsecond
		// A saturated node has many long queues, whose searches add up just when it has no time for them. It makes
		// them so many times rarer, as long as that leaves no longer a pause than this.
		saturatedFactor, saturatedPause = 8, 150 * time.Millisecond
	)
	now := c.clock.Now()
	if now < s.at {
		return false
	}
	pause := time.Duration(length) * pausePerRequest
	if c.Saturated() {
		pause = max(pause, min(saturatedFactor*pause, saturatedPause))
	}
	s.at = now.Add(pause)
	return true
}
