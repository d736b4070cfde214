package transport

import (
	"testing"
	"time"
)

func TestOnlyABacklogBehindTCPsOwnWindowIsExcused(t *testing.T) {
	// A connection across an ocean that fills a send buffer of 4 MB.
	full := tcpState{
		roundTrip: 152 * ms, leastRoundTrip: 150 * ms, inFlight: 3 << 20, busy: 100 * ms, bufferLimited: 80 * ms,
	}
	for name, test := range map[string]struct {
		change  func(*tcpState)
		excused bool
	}{
		"a full buffer":         {func(*tcpState) {}, true},
		"a slow start":          {func(s *tcpState) { s.bufferLimited, s.starting, s.unsent = 0, true, 1 }, true},
		"no backlog":            {func(s *tcpState) { s.bufferLimited, s.starting = 0, true }, false},
		"the path's own rate":   {func(s *tcpState) { s.bufferLimited, s.unsent = 0, 1 }, false},
		"a deep queue":          {func(s *tcpState) { s.roundTrip = 300 * ms }, false},
		"a shallow one":         {func(s *tcpState) { s.retransmitted++ }, false},
		"a proxy nearby":        {func(s *tcpState) { s.roundTrip, s.leastRoundTrip = ms, ms }, false},
		"one far away":          {func(s *tcpState) { s.inFlight, s.starting, s.unsent = 64<<10, true, 1 }, false},
		"a kernel that is mute": {func(s *tcpState) { *s = tcpState{} }, false},
	} {
		state := full
		test.change(&state)
		var w windowWatch
		read := func() tcpState { return state }
		if excused := w.excuse(time.Hour, read) > 0; excused != test.excused {
			t.Errorf("%s: excused is %v", name, excused)
		}
		state.unsent = 0
		if w.excuse(time.Hour+time.Second, read) > 0 {
			t.Errorf("%s: it is still excused a second after the backlog has gone", name)
		}
	}
}
