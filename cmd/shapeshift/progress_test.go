package main

import (
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/backup"
)

func TestAResumedRestoresRateCountsOnlyWhatItHasLoaded(t *testing.T) {
	began, total := time.Now(), backup.Size{Keys: 100, Bytes: 1000e6}
	first := progress{"restoring", backup.Size{Keys: 50, Bytes: 500e6}, total, began}
	later := progress{"restoring", backup.Size{Keys: 60, Bytes: 600e6}, total, began.Add(20 * time.Second)}
	if got, want := later.since(first), "restoring: 60 keys, 600.0 MB (60%), 5.0 MB/s, about 1m20s left"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestARebuildIsTimedFromWhenItBegins(t *testing.T) {
	var out strings.Builder
	c, now := copying{out: &out}, time.Now()
	for _, replicas := range []int{4, 4, 3, 0} {
		left := admin.Copies{Replicas: replicas, Bytes: int64(replicas) << 30}
		nodes := []admin.Node{{Replicas: new(1), Outgoing: left}, {Replicas: new(1), Incoming: left}}
		now = now.Add(10 * time.Second)
		if c.ended(nodes, now) != (replicas == 0) {
			t.Errorf("wrong with %d replicas left", replicas)
		}
	}
	if want := "to copy: 3.0 GiB in 3 replicas, 107.4 MB/s, about 30s left\n"; !strings.HasSuffix(out.String(), want) {
		t.Errorf("got %q, want it to end with %q", &out, want)
	}
	if c.ended([]admin.Node{{}}, now) {
		t.Error("it ended though the groups could not be listed")
	}
}
