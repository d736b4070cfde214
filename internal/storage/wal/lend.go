package wal

// Under heavy writes the log lends its segments to the store, which then need not write their values a second time. The
// store takes a hard link to the file. The log never changes a byte that it has synced, and never reuses a file
// that is on loan, so it goes on as it would have. See journal/values-in-the-log.md.

// A Borrower keeps links to segments. The log calls it from the goroutine that writes.
type Borrower interface {
	// Offer shows it a batch that is durable at an offset of a segment. It reports whether it has a link to that segment.
	Offer(path string, offset int64, batch []byte) bool
	// Has reports whether it has a link to a segment, made in this boot or an earlier one.
	Has(path string) bool
	// Retired tells it that the log has let go of such a segment for good, and whether it would reuse the file.
	Retired(path string, reusable bool)
	// Spare gives up a file that neither of them needs any more, or returns "".
	Spare() (path string)
	// Scrub tells it that none of the files that it has now may be reused.
	Scrub()
}

const (
	// The sync of a file that grows must write the file's size too. That pays only for a batch of heavyBytes or more.
	heavyBytes = 8 << 10
	// DefaultSurplus is by how much the batches must have exceeded that size, taken together, before any is offered.
	DefaultSurplus = 32 << 20
)

// A lender decides which batches to offer.
type lender struct {
	borrower Borrower // may be nil
	needed   int64    // the surplus from which batches are offered
	surplus  int64    // of recent batches over heavyBytes each; from zero to twice needed
	lent     bool     // the borrower took the last batch
}

// Lend has the log offer its batches while they have a surplus, or all of them if that is zero. If a borrower may have any
// of its segments, Lend must be called before the log retires one.
func (l *Log) Lend(to Borrower, surplus int64) { l.lender = lender{borrower: to, needed: surplus} }

// offer is for a batch that has just been synced.
func (l *Log) offer(batch []byte) {
	e := &l.lender
	if e.borrower == nil {
		return
	}
	e.surplus = min(max(e.surplus+int64(len(batch))-heavyBytes, 0), 2*e.needed)
	e.lent = e.surplus >= e.needed && e.borrower.Offer(l.currentPath, l.offset-int64(len(batch)), batch)
}

func (l *Log) onLoan(s segment) bool {
	return l.lender.borrower != nil && l.lender.borrower.Has(l.pathOf(s.name()))
}

// takeSpare returns the path of a file to write over, or "" if there is none.
func (l *Log) takeSpare() string {
	if last := len(l.spares) - 1; last >= 0 {
		name := l.spares[last]
		l.spares = l.spares[:last]
		return l.pathOf(name)
	}
	if l.lender.borrower != nil {
		return l.lender.borrower.Spare()
	}
	return ""
}
