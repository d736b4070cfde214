package transport

import (
	"testing"
	"time"
)

func TestOnlyAReaderThatStaysBehindExcusesDelays(t *testing.T) {
	var at time.Duration
	var unread, asked int
	w := unreadWatch{unread: func() int { asked++; return unread }}
	for i, step := range []struct {
		size, unread int
		want         time.Duration
	}{
		{1 << 20, 0, 0},
		{1 << 20, 4 << 20, 0}, // a burst, such as follows a retransmission
		{1 << 20, 4 << 20, time.Second},
		{100, 4 << 20, time.Second},
		{1 << 20, 4 << 20, 3 * time.Second},
		{1 << 20, 1000, 0},
	} {
		at, unread = at+time.Second, step.unread
		if got := w.waited(step.size, func() time.Duration { return at }); got != step.want {
			t.Errorf("packet %d is excused %v, want %v", i, got, step.want)
		}
	}
	if asked != 5 {
		t.Errorf("the kernel was asked %d times, want once for each large packet", asked)
	}
}
