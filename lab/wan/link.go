package wan

import (
	"math"
	"sync"
	"time"
)

// instant is a time on the monotonic clock, counted from the start of the process.
type instant = time.Duration

const never instant = math.MaxInt64

var epoch = time.Now()

func now() instant { return time.Since(epoch) }

// link is one direction of a site's cap: a first-come, first-served queue with a fixed rate.
//
// A connection may book one quantum at a time, and books its next only when that one is about to
// leave. So busy connections take turns and get equal shares, a quiet one waits for at most one
// turn of each, and the queue is bounded by the number of connections.
type link struct {
	bytesPerSecond float64
	quantum        int // about 0.4 ms of the link

	mu   sync.Mutex
	free instant // when everything booked so far will have left
}

func newLink(mbit float64) *link {
	rate := mbit * 1e6 / 8
	return &link{bytesPerSecond: rate, quantum: int(min(max(rate/2500, cappedSegment), largestRead))}
}

// book queues size bytes that were sent at a given time, and returns when the last will have left.
func (l *link) book(sent instant, size int) instant {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.free = max(l.free, sent) + time.Duration(float64(size)/l.bytesPerSecond*float64(time.Second))
	return l.free
}
