package transport

import "time"

const (
	// A paced write carries this long's worth of bytes, and at least leastPaced.
	pacedWrite = 4 * time.Millisecond
	leastPaced = 1 << 10
	// A writer that is held back looks this often whether its pace has been raised.
	longestPause = 100 * time.Millisecond
)

// A pacer keeps a connection to the rate that the protocol has set for it, in small and even writes.
// A rate of zero is no limit.
type pacer struct {
	owed   float64 // bytes written ahead of the rate
	paidAt time.Duration
}

// admit returns how many of the wanted bytes may be written now, or else how long to wait.
func (p *pacer) admit(now time.Duration, want int, rate float64) (n int, wait time.Duration) {
	if rate == 0 {
		return want, 0
	}
	chunk := max(rate*pacedWrite.Seconds(), leastPaced)
	p.owed, p.paidAt = max(p.owed-rate*(now-p.paidAt).Seconds(), -chunk), now // a late writer catches up by one
	if p.owed > 0 {
		return 0, min(time.Duration(p.owed/rate*float64(time.Second))+1, longestPause)
	}
	return min(want, int(chunk)), 0
}

func (p *pacer) wrote(bytes int, rate float64) {
	if rate > 0 {
		p.owed += float64(bytes)
	}
}
