package shard

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
)

// A replica that is in use asks for every tick, however little traffic it has. While more than easyTicks are due at
// once, each is made to wait longer, up to maxSlack. That delays retries and the feeding of learners, but no message.
const easyTicks, maxSlack = 48, 3 * replica.Soon

// A follower with no requests is ticked only to ask for news that is overdue, so it waits for so many more slacks.
const followerSlacks = 3

// alarms says when each replica that is awake is to be ticked.
type alarms struct {
	awake []alarm
	// times is indexed by scheduling.alarm, from 1. They are kept together, so that finding the few that are due among
	// thousands reads no replica.
	times []clock.Instant
	free  []int
	slack time.Duration
	// electing is whether replicas are waiting for turns to campaign. Elections run on ticks, so only followers have slack then.
	electing bool
}

type alarm struct {
	rep   *localReplica
	index int
}

// set has a replica ticked at an instant, unless it is due sooner.
func (a *alarms) set(rep *localReplica, at clock.Instant) {
	if rep.alarm != 0 {
		a.times[rep.alarm] = min(a.times[rep.alarm], at)
		return
	}
	if last := len(a.free) - 1; last >= 0 {
		rep.alarm, a.free = a.free[last], a.free[:last]
	} else {
		rep.alarm = max(len(a.times), 1)
		a.times = slices.Grow(a.times, 2)[:rep.alarm+1]
	}
	a.times[rep.alarm], a.awake = at, append(a.awake, alarm{rep, rep.alarm})
}

// prefer puts some replicas ahead of the others that are awake.
func (a *alarms) prefer(first func(*localReplica) bool) {
	var rest []alarm
	a.awake = slices.DeleteFunc(a.awake, func(next alarm) bool {
		later := !first(next.rep)
		if later {
			rest = append(rest, next)
		}
		return later
	})
	a.awake = append(a.awake, rest...)
}

// due takes up to maxTicks replicas whose time has come, those that have been awake longest first. Each must be cleared.
func (a *alarms) due(now clock.Instant) (due []*localReplica) {
	a.awake = slices.DeleteFunc(a.awake, func(next alarm) bool {
		taken := a.times[next.index] <= now && len(due) < maxTicks
		if taken {
			due = append(due, next.rep)
		}
		return taken
	})
	return due
}

// clear puts a replica that was due to sleep.
func (a *alarms) clear(rep *localReplica) { a.free, rep.alarm = append(a.free, rep.alarm), 0 }

// adjust sets the slack, given the replicas that are due.
func (a *alarms) adjust(due []*localReplica, electing bool) {
	const step = replica.Soon / 8
	inUse := 0
	for _, rep := range due {
		if !rep.roused {
			inUse++
		}
	}
	if a.electing = electing; inUse > easyTicks {
		a.slack = min(a.slack+step, maxSlack)
	} else {
		a.slack = max(a.slack-step, 0)
	}
}
