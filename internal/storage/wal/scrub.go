package wal

// A file that is reused keeps its old bytes beyond the new ones, and a spare keeps them all. A scrub gets rid of both.

// The states of a scrub.
const (
	notScrubbing = iota
	awaitingRotate
	awaitingRetire
)

// Scrub has the next rotation start a new file, and the retirement after that delete all the others. It may be called
// from any goroutine.
func (l *Log) Scrub() { l.scrub.Store(awaitingRotate) }

// Scrubbing reports whether the log may still have a file from before the last Scrub. It may be called from any goroutine.
func (l *Log) Scrubbing() bool { return l.scrub.Load() != notScrubbing }

// rotate starts the next segment.
func (l *Log) rotate() error {
	if l.scrub.CompareAndSwap(awaitingRotate, awaitingRetire) {
		if l.lender.borrower != nil {
			l.lender.borrower.Scrub()
		}
		for ; len(l.spares) > 0; l.spares = l.spares[1:] {
			if err := l.fs.Remove(l.pathOf(l.spares[0])); err != nil {
				return err
			}
		}
	}
	return l.startSegment()
}
