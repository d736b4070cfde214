package liveness

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

func fiveSites(length int) *membership.View {
	r := new(membership.View)
	for i := range 5 * length {
		site := plan.Site(fmt.Sprint("site", i%5))
		r.Members = append(r.Members, membership.Member{ID: plan.NodeID(i + 1), Name: fmt.Sprint("node", i), Site: site})
	}
	return r
}

func TestWitnessesAreFewAndMutualInAClusterOfAnySize(t *testing.T) {
	for _, length := range []int{3, 20, 200} {
		r := fiveSites(length)
		watched := make(map[plan.NodeID][]plan.NodeID)
		for _, m := range r.Members {
			for _, row := range witnessesOf(m.ID, r) {
				watched[m.ID] = append(watched[m.ID], row[:witnessesPerSite]...)
			}
		}
		for id, witnesses := range watched {
			for _, witness := range witnesses {
				if !slices.Contains(watched[witness], id) {
					t.Fatalf("in rows of %d, %d watches %d, which watches %v", length, id, witness, watched[witness])
				}
			}
		}
	}
}

func TestANodeOfTheSiteIsWatchedOnlyOnceItsAnswersStop(t *testing.T) {
	const self, mate = 1, 6
	var c clock.Clock
	c.Advance(clock.Instant(time.Hour), time.Time{})
	p := New(self, wire.Boot{Nonce: 1}, &c, nil)
	p.SetMembership(fiveSites(20))
	asked := c.Now()
	pass := func() {
		c.Advance(c.Now().Add(Interval), time.Time{})
		p.Watchlist.Await(mate, asked)
	}
	for syncCount := range uint64(20) {
		p.Admit(mate, &wire.Packet{SyncCount: syncCount + 1})
		pass()
	}
	if linked := p.Linked(); len(linked) > 0 {
		t.Errorf("it watches %v, although packets keep coming", linked)
	}
	for range 8 {
		pass()
	}
	if p.Health(mate) != Down {
		t.Error("the node is not suspected within a second of its last packet")
	}
}

func TestANodeWatchesFewOthersThoughEveryAnswerIsLate(t *testing.T) {
	var c clock.Clock
	c.Advance(clock.Instant(time.Hour), time.Time{})
	p, r := New(1, wire.Boot{Nonce: 1}, &c, nil), fiveSites(200)
	p.SetMembership(r)
	asked := c.Now()
	for range 3 * watchFor / Interval {
		c.Advance(c.Now().Add(Interval), time.Time{})
		for _, m := range r.Members {
			p.Watchlist.Await(m.ID, asked)
			p.Watchlist.Inquire(m.ID)
		}
		if watched := len(p.Linked()); watched > 2*maxAwaited+maxInquiries {
			t.Fatalf("it watches %d nodes", watched)
		}
	}
	if p.Watchlist.AllLate() {
		t.Error("it takes much of its site being down for an overload, although its own iterations are punctual")
	}
	p.timing.noteLateness(2 * punctualWithin)
	if !p.Watchlist.AllLate() {
		t.Error("it would still try other replicas")
	}
}

func TestSilentVotersAreAskedNoMoreByALargeClusterThanByASmallOne(t *testing.T) {
	const voter, seconds = 1, 25
	r := fiveSites(76)
	var queries, beats, strangers, seekers int
	for _, m := range r.Members[3:] {
		var c clock.Clock
		c.Advance(clock.Instant(time.Hour), time.Time{})
		p := New(m.ID, wire.Boot{Nonce: 1}, &c, nil)
		p.SetMembership(r)
		p.Lease.Learn(wire.System{Epoch: 1, Voters: plan.Nodes{1, 2, 3}})
		asked, sought := map[plan.NodeID]bool{}, 0
		for range seconds * time.Second / Interval {
			c.Advance(c.Now().Add(Interval), time.Time{})
			p.Watchlist.expire()
			_, nodes := p.Lease.Poll()
			for _, id := range nodes {
				asked[id] = true
			}
			if nodes.Has(voter) {
				queries++
			}
			if slices.Contains(p.Linked(), voter) {
				sought++
			}
		}
		beats, strangers, seekers = beats+sought, max(strangers, len(asked)), seekers+min(sought, 1)
	}
	if most := 3 * crowdSize * int(time.Second/Interval); queries/seconds > most || beats/seconds > most {
		t.Errorf("each second a voter gets %d queries and %d heartbeats", queries/seconds, beats/seconds)
	}
	if strangers > crowdSize {
		t.Errorf("a node asks %d others", strangers)
	}
	if seekers != len(r.Members)-3 {
		t.Errorf("only %d nodes have looked for a detour before their leases would end", seekers)
	}
}
