package oracle

import (
	"strconv"
	"sync/atomic"

	"github.com/shapeshift-kv/shapeshift/lab/workload"
)

// The rows of a table of places are numbers that bookings take from. Such a row's Floor is how many are known to be taken.
// A read must show at least so many, and no more than have been asked for.

// A count is what one process knows of such a row.
type count struct{ asked, acknowledged, seen atomic.Int64 }

// Book notes that a place in a row is about to be asked for.
func (t *Table) Book(row workload.Row) { t.counts[row].asked.Add(1) }

// Booked notes that it has been given.
func (t *Table) Booked(row workload.Row) error {
	if taken := t.counts[row].acknowledged.Add(1); taken > int64(t.Places) {
		return t.Wrong(Oversold, row, "%d of its %d places have been given", taken, t.Places)
	}
	return nil
}

// MayBeFull reports whether a booking may rightly have been refused for the sake of a row.
func (t *Table) MayBeFull(row workload.Row) bool {
	return !t.oracle.alone || t.counts[row].asked.Load() > int64(t.Places)
}

func (t *Table) taken(row workload.Row) Floor {
	return Floor(max(t.counts[row].acknowledged.Load(), t.counts[row].seen.Load()))
}

func (t *Table) readPlaces(row workload.Row, before Floor, value []byte) error {
	left, err := strconv.ParseInt(string(value), 10, 64)
	c, taken := &t.counts[row], int64(t.Places)-left
	switch {
	case err != nil:
		return t.Wrong(NeverWritten, row, "%q is no number", value)
	case left < 0, t.oracle.alone && taken > c.asked.Load():
		return t.Wrong(Oversold, row, "%d places are left, and %d were asked for", left, c.asked.Load())
	case taken < int64(before):
		return t.Wrong(Stale, row, "%d places are taken, after %d were known to be", taken, before)
	}
	for seen := c.seen.Load(); seen < taken && !c.seen.CompareAndSwap(seen, taken); {
		seen = c.seen.Load()
	}
	return nil
}
