package admin

import (
	"errors"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A pausedHistory is that of a node which is paused just before it moves its clock.
type pausedHistory struct {
	meanwhile func()
	compacted kv.Revision
}

func (h *pausedHistory) assume(kv.Revision) error     { h.meanwhile(); return nil }
func (h *pausedHistory) compact(to kv.Revision) error { h.compacted = to; return nil }

// Clients may have written below that revision since the restore was given up.
func TestAPausedNodeCompactsNothingAfterItsRestore(t *testing.T) {
	for later, want := range map[error]kv.Revision{nil: 1000, errDisplaced: 0} {
		var claim error
		h := &pausedHistory{meanwhile: func() { claim = later }}
		if err := advanceIf(h, 1000, func() error { return claim }); !errors.Is(err, later) || h.compacted != want {
			t.Errorf("it compacted up to %d, want %d, and gave %v", h.compacted, want, err)
		}
	}
}
