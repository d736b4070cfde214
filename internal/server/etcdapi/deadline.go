package etcdapi

import "time"

// TimeLeft makes a caller txn.Timed.
func (c caller) TimeLeft() (time.Duration, bool) { return timeLeft(c.Deadline()) }

// TimeLeft makes a direct call txn.Timed.
func (d *directCall) TimeLeft() (time.Duration, bool) { return timeLeft(d.stream.Deadline()) }

func timeLeft(deadline time.Time, ok bool) (time.Duration, bool) { return time.Until(deadline), ok }
