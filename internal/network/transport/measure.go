package transport

import (
	"slices"
	"time"
)

// maxWrites bounds the writes that a flight times one by one.
const maxWrites = 1 << 14

// A flight is the bytes that a connection has written and not had acknowledged.
type flight struct {
	written, acked int64   // acked <= written
	writes         []write // those that end after acked, in order; the last ends at written
}

type write struct {
	end int64
	at  time.Duration
}

func (f *flight) outstanding() int { return int(f.written - f.acked) }

func (f *flight) add(at time.Duration, bytes int) {
	f.written += int64(bytes)
	if len(f.writes) == maxWrites {
		f.writes[maxWrites-1].end = f.written
		return
	}
	f.writes = append(f.writes, write{end: f.written, at: at})
}

// acknowledge returns how many bytes are newly acknowledged, and when the last of them was written.
func (f *flight) acknowledge(offset int64) (bytes int, written time.Duration, ok bool) {
	if offset < f.acked || offset > f.written {
		return 0, 0, false
	}
	if offset == f.acked {
		return 0, 0, true
	}
	i := slices.IndexFunc(f.writes, func(w write) bool { return w.end >= offset })
	bytes, written = int(offset-f.acked), f.writes[i].at
	if f.writes[i].end == offset {
		i++
	}
	f.writes = slices.Delete(f.writes, 0, i)
	f.acked = offset
	return bytes, written, true
}

// A baseline remembers a round trip for five minutes: longer than an overload lasts before it is
// shed, yet not for ever, since routes change.
const (
	baselinePeriod  = 30 * time.Second
	baselinePeriods = 10
)

// A baseline estimates a path's round trip with empty queues, as the least seen lately on any lane.
type baseline struct {
	least  [baselinePeriods]time.Duration // in each period that had samples, newest first; or zero
	began  time.Duration                  // the newest period
	latest time.Duration                  // the last sample
	level  level
}

func (b *baseline) observe(now, rtt time.Duration) {
	b.latest = max(rtt, 1)
	b.level.observe(now, b.latest)
	if b.least[0] == 0 || now-b.began >= baselinePeriod {
		copy(b.least[1:], b.least[:])
		b.least[0], b.began = b.latest, now
	}
	b.least[0] = min(b.least[0], b.latest)
}

// min returns the estimate, or zero before the first sample.
func (b *baseline) min() time.Duration {
	least := b.least[0]
	for _, rtt := range b.least[1:] {
		if rtt != 0 {
			least = min(least, rtt)
		}
	}
	return least
}

// route is min, but accepts a longer route within seconds. It may take a queue for one, if that is always full.
func (b *baseline) route() time.Duration { return max(b.min(), b.level.raised) }

// A round trip is level if its least, in each of levelPeriods in a row, is within targetDelay of the first.
const levelPeriod, levelPeriods = time.Second, 5

// A level follows a round trip that has stopped changing. That of a queue rises and falls.
type level struct {
	raised time.Duration // the last that was level, or any lower sample since

	least, began time.Duration // of the present period
	first        time.Duration // the least of the first period in the row
	periods      int
}

func (l *level) observe(now, rtt time.Duration) {
	if l.least != 0 && now-l.began >= levelPeriod {
		if (l.least - l.first).Abs() > targetDelay {
			l.first, l.periods = l.least, 0
		}
		if l.periods++; l.periods >= levelPeriods {
			l.raised = min(l.least, l.first)
		}
		l.least = 0
	}
	if l.least == 0 {
		l.least, l.began = rtt, now
	}
	l.least, l.raised = min(l.least, rtt), min(l.raised, rtt)
}

// The estimate of the clocks' drift is corrected after periods that double in length, since a longer one
// sees through more noise. Each step is bounded, so that a change of route is not taken for a very fast clock.
const (
	firstDriftPeriod, longestDriftPeriod = 16 * time.Second, 64 * time.Second
	maxCorrection                        = float64(4 * time.Millisecond) // in one period
)

// A oneWay tells how much of a round trip's queueing was on the way out.
//
// A transit is the peer's clock at a byte's arrival less ours at its departure, so it includes the
// clocks' unknown offset. Its value with empty queues is at most what was seen, and at least that less
// the queueing of the whole round trip. The estimate is kept between those bounds, which meet
// whenever the path is idle. The corrections that this takes show how fast the clocks drift apart,
// and that carries the estimate through the times when both directions have a queue.
type oneWay struct {
	empty float64       // the transit with empty queues, in nanoseconds
	drift float64       // its rate of change
	at    time.Duration // the last sample; zero before the first

	corrected     float64 // the sum of corrections in this period
	began, period time.Duration
}

// observe returns the outbound part of a round trip's queueing. Until it knows better, that is all of it.
func (o *oneWay) observe(now, transit, queueing time.Duration) time.Duration {
	least, most := float64(transit-queueing), float64(transit)
	if o.at == 0 {
		*o = oneWay{empty: least, at: now, began: now, period: firstDriftPeriod}
	}
	expected := o.empty + o.drift*float64(now-o.at)
	o.empty, o.at = min(max(expected, least), most), now
	o.corrected += o.empty - expected
	if age := now - o.began; age >= o.period {
		o.drift += min(max(o.corrected, -maxCorrection), maxCorrection) / float64(age)
		o.corrected, o.began, o.period = 0, now, min(2*o.period, longestDriftPeriod)
	}
	return time.Duration(most - o.empty)
}

const (
	rttPeriod     = 100 * time.Millisecond
	meterLifetime = 2 * time.Second // a reading older than this says nothing of the present
)

// A meter tracks a link's present round trip.
type meter struct {
	// The least round trips in this period and the one before. A queue delays every sample, and
	// a busy scheduler only some.
	least, leastBefore time.Duration
	leastSince         time.Duration
}

func (m *meter) observe(now, rtt time.Duration) {
	switch age := now - m.leastSince; {
	case m.least == 0 || age > meterLifetime:
		m.least, m.leastBefore, m.leastSince = rtt, rtt, now
	case age > rttPeriod:
		m.least, m.leastBefore, m.leastSince = rtt, m.least, now
	default:
		m.least = min(m.least, rtt)
	}
}

// read returns zero if the link has been quiet.
func (m *meter) read(now time.Duration) time.Duration {
	if now-m.leastSince > meterLifetime {
		return 0
	}
	return min(m.least, m.leastBefore)
}
