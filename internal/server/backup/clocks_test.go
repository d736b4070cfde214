package backup

import (
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// Two backups are 60 s apart by the nodes' clocks, and the time asked for is halfway.
func TestNoClockGivesATimeTooHighARevision(t *testing.T) {
	const s, half = time.Second, 30 * time.Second
	for name, c := range map[string]struct {
		leads   [3]time.Duration // at the first backup, at the time, and at the second
		skew    time.Duration
		early   time.Duration // how much too low the revision may be
		refused bool
	}{
		"all agree":                {},
		"a lead shrinks":           {leads: [3]time.Duration{time.Hour, time.Hour - half/clock.Slowing, time.Hour - 2*half/clock.Slowing}},
		"a small jump after":       {leads: [3]time.Duration{0, 0, 3 * s}},
		"a small jump before":      {leads: [3]time.Duration{0, 3 * s, 3*s - half/clock.Slowing}, early: 3 * s},
		"a large jump":             {leads: [3]time.Duration{0, 0, time.Hour}, refused: true},
		"the operator is behind":   {skew: 3 * s},
		"the operator is ahead":    {skew: -3 * s, early: 3 * s},
		"the operator is far away": {skew: 20 * s, refused: true},
	} {
		revision := func(i int) kv.Revision { return clock.FromTime(afterNoon(30 * i).Add(c.leads[i])) }
		fixAt := func(i int) fix {
			m := Manifest{Revision: int64(revision(i))}
			clocks{0, c.leads[i], c.skew}.date(&m)
			return m.fix()
		}
		got, err := revisionAt(afterNoon(30), fixAt(0), fixAt(2))
		if (err != nil) != c.refused || c.refused && !strings.Contains(err.Error(), "give a revision") {
			t.Errorf("%s: got %v", name, err)
		}
		if early := clock.Duration(revision(1) - kv.Revision(got)).Round(time.Millisecond); err == nil && (early < 0 || early > c.early) {
			t.Errorf("%s: the revision is %v early", name, early)
		}
	}
}
