package backup

import (
	"context"
	"fmt"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
)

// This file relates revisions to times of day.
//
// A revision is a reading of the cluster time, which is the nodes' wall clocks plus a lead. The lead is usually zero. It
// can jump up at any moment, and otherwise shrinks at a known rate. So a time that is counted on from one backup's is
// never given too high a revision, and the next backup shows whether it may be given too low a one.

// clocksAgree is how far apart two accounts of the same time may be, besides 0.1% of any interval.
const clocksAgree = 5 * time.Second

// A clockReading is a node's cluster time and its lead, at one instant. No delay in a request can set them apart.
type clockReading struct {
	Revision kv.Revision
	Lead     time.Duration
}

func (n local) readClock(ctx context.Context) (*clockReading, error) {
	return loop.Read(ctx, n.loop, func(h *host.Host) *clockReading {
		s := h.Status()
		return &clockReading{s.Reading, s.Time.Lead}
	})
}

// clocks relates the cluster time to the nodes' wall clocks, and those to this machine's.
type clocks struct {
	revision kv.Revision // the cluster time, when they were read
	lead     time.Duration
	skew     time.Duration // the least by which the nodes' clocks can be ahead of this machine's, or if negative behind
}

func (c *cluster) readClocks(ctx context.Context) (found clocks, err error) {
	err = c.call(ctx, func(ctx context.Context, n node) error {
		sent := time.Now()
		o, err := n.inquire(ctx, task{Clock: true})
		if o.Clock != nil {
			wall := clock.Time(o.Clock.Revision).Add(-o.Clock.Lead)
			found = clocks{o.Clock.Revision, o.Clock.Lead, max(time.Until(wall), 0) + min(wall.Sub(sent), 0)}
		}
		return err
	})
	return found, err
}

// date sets the time of a manifest from its revision, which has just been taken.
func (c clocks) date(m *Manifest) {
	m.Time, m.Skew = clock.Time(kv.Revision(m.Revision)).Add(-c.lead-c.skew), &c.skew
}

// A fix says when a cluster was at a revision.
type fix struct {
	revision   int64
	time       time.Time // by whichever clock was ahead, so that no write after a time is taken for one before it
	lead, skew time.Duration
}

func (m *Manifest) fix() fix {
	f := fix{revision: m.Revision, time: m.Time}
	ahead := clock.Time(kv.Revision(m.Revision)).Sub(m.Time)
	if m.Skew != nil {
		f.time, f.lead, f.skew = m.Time.Add(max(*m.Skew, 0)), max(ahead-*m.Skew, 0), *m.Skew
	} else if 0 < ahead && ahead <= clocksAgree { // the time was that of a request, which may have waited
		f.time = m.Time.Add(ahead)
	}
	return f
}

// reach returns the least revision that the cluster can have had at a later time.
func (f fix) reach(at time.Time) int64 {
	passed := at.Sub(f.time)
	return f.revision + int64(clock.Revisions(passed-min(f.lead, passed/clock.Slowing)))
}

// revisionAt returns the revision of a time between two fixes. It fails if the clocks leave that in much doubt.
func revisionAt(at time.Time, from, to fix) (int64, error) {
	if !at.Before(to.time) {
		return to.revision, nil
	}
	within := func(revision int64) int64 { return min(max(revision, from.revision), to.revision) }
	onward, missed := from.reach(at), to.revision-from.reach(to.time)
	revision, jump := within(onward+min(missed, 0)), clock.Duration(kv.Revision(missed))
	if jump.Abs() > clocksAgree+to.time.Sub(from.time)/1000 {
		return 0, fmt.Errorf("a clock jumped by %v between the backups around that time, so give a revision: "+
			"%d if it jumped before then, and %d if after", jump.Round(time.Second), within(onward+missed), within(onward))
	}
	if min(from.skew.Abs(), to.skew.Abs()) > clocksAgree {
		apart := int64(clock.Revisions(to.skew))
		return 0, fmt.Errorf("the clock of the machine that made the backups was %v from the nodes', so give a revision: "+
			"%d if the nodes were right, and %d if it was", to.skew.Abs().Round(time.Second), revision-min(apart, 0), revision+max(apart, 0))
	}
	return revision, nil
}
