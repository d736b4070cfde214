package clock

import "time"

// slewedFor bounds the time over which Later lets the two clocks part, so that no step of 5 ms passes for a slew.
const slewedFor = 50 * time.Millisecond

// Later returns the clock as an iteration would find it if one began now, for a goroutine that has a copy of it. It reports
// false if the monotonic and wall clocks disagree on how long it has been, since only the loop can tell what that means.
//
// The reading of a node that is alone stands still. It is above all that has been acknowledged, and a later one is not closed.
func (c Clock) Later(now Instant, wall time.Time) (later Clock, ok bool) {
	later = c
	later.Advance(now, wall)
	passed, byWall := later.now.Sub(c.now), later.wall-c.wall
	ok = (Duration(byWall) - passed).Abs() <= min(passed, slewedFor)/Slowing+time.Millisecond
	if c.slowTarget {
		byWall -= byWall / Slowing
	}
	later.Steer(c.target+byWall, c.slowTarget)
	if c.epsilon == 0 {
		later.Start(c.Reading())
	}
	return later, ok
}
