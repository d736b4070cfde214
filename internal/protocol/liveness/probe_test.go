package liveness

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A crowd is a cluster in which every other node waits for node 1.
type crowd struct {
	clock  clock.Clock
	late   *Peers
	others []*Peers
}

func newCrowd(nodes int, v version.Version) *crowd {
	c, members := new(crowd), fiveSites(nodes/5)
	members.Version = version.At(v)
	c.clock.Advance(clock.Instant(time.Hour), time.Time{})
	for _, m := range members.Members {
		p := New(m.ID, wire.Boot{Nonce: 1}, &c.clock, nil)
		p.SetMembership(members)
		c.others = append(c.others, p)
	}
	c.late, c.others = c.others[0], c.others[1:]
	return c
}

// wait returns the probes that node 1 gets in a second. It answers the direct ones, the others, both or neither.
func (c *crowd) wait(lasts time.Duration, direct, around bool) (rate int) {
	const tick = 25 * time.Millisecond
	for range lasts / tick {
		c.clock.Advance(c.clock.Now().Add(tick), time.Time{})
		for _, p := range c.others {
			p.Watchlist.Await(1, 1)
			p.Watchlist.Inquire(1)
			due, dueAround := p.Watchlist.DueProbes()
			rate += len(due) + len(dueAround)
			if direct && len(due) > 0 {
				p.Watchlist.HearReport(1, c.late.Watchlist.AnswerProbe(p.self, &wire.HealthProbe{}))
			}
			if around && len(dueAround) > 0 {
				p.Watchlist.HearReport(1, c.late.Watchlist.AnswerProbe(p.self, &wire.HealthProbe{Around: true}))
			}
			if p.Watched(1) {
				c.late.Hear(p.self, &wire.Heartbeat{Wanted: true}, true)
			}
		}
	}
	return rate / int(lasts.Seconds())
}

func (c *crowd) count(match func(*Peers) bool) (n int) {
	for _, p := range c.others {
		if match(p) {
			n++
		}
	}
	return n
}

func seesAs(health Health) func(*Peers) bool {
	return func(p *Peers) bool { return p.Health(1) == health }
}

func TestWhatALateNodeIsSentDoesNotGrowWithItsCluster(t *testing.T) {
	for _, nodes := range []int{40, 380, 1000} {
		for _, answers := range []struct{ direct, around bool }{{true, true}, {false, true}, {false, false}} {
			c := newCrowd(nodes, version.Latest)
			c.wait(10*time.Second, answers.direct, answers.around)
			if rate := c.wait(25*time.Second, answers.direct, answers.around); rate == 0 || rate > 340 {
				t.Errorf("%d nodes, answers %+v: %d probes a second", nodes, answers, rate)
			}
			want := 0
			if !answers.direct && answers.around {
				want = maxGuests
			}
			if peers := c.late.Linked(); len(peers) != want {
				t.Errorf("%d nodes, answers %+v: heartbeats with %d", nodes, answers, len(peers))
			}
		}
	}
}

func TestNobodyWaitsLongerForANodeThatFailsWhileItIsCrowded(t *testing.T) {
	for _, nodes := range []int{40, 100, 380} {
		c := newCrowd(nodes, version.Latest)
		c.wait(5*time.Second, true, true)
		if healthy := c.count(seesAs(Healthy)); nodes == 40 && healthy != len(c.others) {
			t.Errorf("only %d of a few nodes see it as healthy", healthy)
		}
		c.wait(time.Second, false, false)
		if avoiding := c.count(seesAs(Down)) + c.count(seesAs(Degraded)); avoiding != len(c.others) {
			t.Errorf("only %d of %d nodes avoid it after a second", avoiding, nodes)
		}
	}
}

func TestNodesAreNotProbedUntilEveryReleaseAnswers(t *testing.T) {
	c := newCrowd(40, version.RowChecksums)
	if rate := c.wait(time.Second, true, true); rate > 0 || len(c.late.Linked()) != len(c.others) {
		t.Errorf("%d probes a second, and heartbeats with %d nodes", rate, len(c.late.Linked()))
	}
}
