package gauge

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

var sites = []plan.Site{"a", "b", "c", "d", "e"}

// hear gives the gauge a reading from each site, 100 ms from all the others, with these backlogs.
func hear(g *Gauge, now clock.Instant, queues bool, backlog func(from, to int) time.Duration) {
	for from, name := range sites {
		var m Meter
		for range 4 {
			for to, other := range sites {
				if to != from {
					m.Trip(other, 100*time.Millisecond)
					m.Acked(other, 100*time.Millisecond+backlog(from, to))
				}
			}
			g.Hear(now, plan.NodeID(from+1), name, m.Read())
		}
	}
	g.Update(now, queues)
}

func into(site int, d time.Duration) func(from, to int) time.Duration {
	return func(_, to int) time.Duration {
		if to == site {
			return d
		}
		return 0
	}
}

func TestASiteIsBackloggedUntilItHasNearlyCaughtUp(t *testing.T) {
	g := New(sites)
	for i, step := range []struct {
		backlog    time.Duration
		backlogged model.Sites
	}{{200, 0}, {900, model.Only(4)}, {200, model.Only(4)}, {10, 0}} {
		hear(g, 1, true, into(4, step.backlog*time.Millisecond))
		if g.Backlogged != step.backlogged || g.World.Queues[0].Backlog != 0 || g.World.RTT[0][4] != 100 {
			t.Errorf("step %d: backlogged %b, world %+v", i, g.Backlogged, g.World)
		}
	}
}

func TestAQueueOnEveryPathIsTheSendersOwn(t *testing.T) {
	g := New(sites)
	hear(g, 1, true, func(from, _ int) time.Duration { return into(2, 525*time.Millisecond)(0, from) })
	for site, q := range g.World.Queues {
		if want := map[int]float64{2: 500}[site]; q.Backlog != want || g.Backlogged != 0 {
			t.Errorf("site %d has a backlog of %v ms, want %v; backlogged %b", site, q.Backlog, want, g.Backlogged)
		}
	}
}

func TestQueuesCanBeLeftOut(t *testing.T) {
	g := New(sites)
	hear(g, 1, false, into(4, time.Second))
	if g.Backlogged != 0 || g.World.Queues[4] != (model.Queues{}) {
		t.Errorf("backlogged %b, queues %+v", g.Backlogged, g.World.Queues)
	}
}

func TestAQueueCountsForDecisionsOnlyOnceItHasLasted(t *testing.T) {
	g, now := New(sites), clock.Instant(0)
	pass := func(seconds int, backlog time.Duration) {
		for range seconds {
			now = now.Add(time.Second)
			hear(g, now, true, into(4, backlog))
		}
	}
	heeded := func(after time.Duration) bool { return g.Lasting(after).Queues[4].Backlog > 0 }
	pass(4, 200*time.Millisecond)
	if !heeded(3*time.Second) || heeded(5*time.Second) {
		t.Errorf("after 4 s, the queue has stood out for %v", g.queuedFor)
	}
	pass(1, 0)
	pass(2, 200*time.Millisecond)
	if heeded(3*time.Second) || g.World.Queues[4].Backlog == 0 {
		t.Errorf("after a break, the queue has stood out for %v, and the world is %+v", g.queuedFor, g.World)
	}
}
