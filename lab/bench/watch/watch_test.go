package watch

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/report"
)

func TestCountsAcrossARestartAndADeadNode(t *testing.T) {
	start := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	polls := []struct{ startedAt, used, memory, measured int }{
		{100, 5, 7, 0}, {100, 8, 9, 0}, {200, 10, 4, 30},
	}
	var poll atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch now := polls[poll.Load()]; r.URL.Path {
		case "/metrics":
			fmt.Fprintf(w, "process_start_time_seconds %d\nprocess_resident_memory_bytes %d\n", now.startedAt, now.memory)
			fmt.Fprintf(w, "process_cpu_seconds_total %d\n", now.used)
			for _, site := range []string{"here", "east", "west"} {
				fmt.Fprintf(w, "shapeshift_peer_sent_bytes_total{site=%q} %d\n", site, now.used)
			}
		case "/api/groups":
			fmt.Fprint(w, `[{"protocol": "owner", "predicted_ms": 21, "measured_ms": 20}, {"protocol": "rowaa"}]`)
		case "/api/switches":
			fmt.Fprintf(w, `[{"time": "2026-12-31T23:59:59Z", "group": 1},
				{"time": "2027-01-01T00:00:02Z", "group": 1, "to": "owner", "measured_after_ms": %d}]`, now.measured)
		}
	}))
	defer server.Close()
	o := New([]Target{{"dead", "here", "127.0.0.1:1"}, {"live", "here", server.Listener.Addr().String()}}, start)
	defer o.Close()
	for i := range polls {
		poll.Store(int32(i))
		o.Poll(t.Context())
	}
	c := o.Result()
	if want := (report.Node{Name: "live", CPUSeconds: 13, PeakBytes: 9, CrossSiteBytes: 26}); c.Nodes[0] != want {
		t.Errorf("nodes: %+v", c.Nodes)
	}
	if len(c.Intervals) != 2 || c.Intervals[0].Used[report.CPU] != 3 || c.Intervals[1].Used[report.Sent] != 20 {
		t.Errorf("intervals: %+v", c.Intervals)
	}
	if len(c.Switches) != 1 || c.Switches[0].At != 2 || c.Switches[0].MeasuredAfter != 30 {
		t.Errorf("switches: %+v", c.Switches)
	}
	if len(c.Census) != 3 || c.Census[0].Protocols["rowaa"] != 1 || c.Census[0].Model.Within != 1 {
		t.Errorf("groups: %+v", c.Census)
	}
}
