package rollback

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// Two boots have the same first session if the disk was put back between them, and no peer remembers the first.
// Groups refuse the writes of the second unless its incarnation is the higher.
func TestALaterBootFromTheSameDiskHasAHigherIncarnation(t *testing.T) {
	if knownbug.Fails(t, "bug-incarnation-wrap.md", `has the lower incarnation`) {
		return
	}
	for at := time.Hour; at < 30*24*time.Hour; at += time.Hour {
		if Incarnation(7, clock.Revisions(at)) <= Incarnation(7, clock.Revisions(at-time.Hour)) {
			t.Fatalf("of boots at %v and %v, the later has the lower incarnation", at-time.Hour, at)
		}
	}
}
