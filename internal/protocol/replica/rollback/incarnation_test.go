package rollback

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
)

// Two boots have the same first session if the disk was put back between them, and no peer remembers the first.
// Groups refuse the writes of the second unless its incarnation is the higher.
func TestALaterBootFromTheSameDiskHasAHigherIncarnation(t *testing.T) {
	for at := time.Hour; at < 30*24*time.Hour; at += time.Hour {
		if Incarnation(7, clock.Revisions(at)) <= Incarnation(7, clock.Revisions(at-time.Hour)) {
			t.Fatalf("of boots at %v and %v, the later has the lower incarnation", at-time.Hour, at)
		}
	}
}

// The earlier boot may have been of a version that kept only 20 bits of the time.
func TestALaterSessionHasAHigherIncarnation(t *testing.T) {
	for at := time.Hour; at < 30*24*time.Hour; at += time.Hour {
		later := Incarnation(8, clock.Revisions(at-time.Hour))
		if later <= Incarnation(7, clock.Revisions(at)) || later < 8<<20 {
			t.Fatalf("at %v, the later session has the lower incarnation", at)
		}
	}
}
