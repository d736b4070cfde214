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
	var queries, strangers int
	for _, m := range r.Members[3:] {
		var c clock.Clock
		c.Advance(clock.Instant(time.Hour), time.Time{})
		p := New(m.ID, wire.Boot{Nonce: 1}, &c, nil)
		p.SetMembership(r)
		p.Lease.Learn(wire.System{Epoch: 1, Voters: plan.Nodes{1, 2, 3}})
		p.Lease.AskRules(RulesQuestion{Timeout: time.Minute}, nil)
		asked := map[plan.NodeID]bool{}
		for range seconds * time.Second / Interval {
			c.Advance(c.Now().Add(Interval), time.Time{})
			_, nodes := p.Lease.Poll()
			for _, id := range nodes {
				asked[id] = true
			}
			if nodes.Has(voter) {
				queries++
			}
			if _, nodes := p.Lease.PollRules(); nodes.Has(voter) {
				queries++
			}
			if linked := p.Linked(); len(linked) > 0 {
				t.Fatalf("node %d has begun heartbeats with %v", m.ID, linked)
			}
		}
		strangers = max(strangers, len(asked))
	}
	const small = 32
	if most := 3 * small * int(time.Second/Interval); queries/seconds > most {
		t.Errorf("each second a voter gets %d queries", queries/seconds)
	}
	if strangers > small {
		t.Errorf("a node asks %d others", strangers)
	}
}

func TestANodeDialsFewWitnessesWhileItsClusterGrows(t *testing.T) {
	var c clock.Clock
	c.Advance(clock.Instant(time.Hour), time.Time{})
	p, all := New(40, wire.Boot{Nonce: 1}, &c, nil), fiveSites(76).Members
	dialled := map[plan.NodeID]bool{}
	pass := func() {
		c.Advance(c.Now().Add(Interval), time.Time{})
		p.Watchlist.WatchSites()
		for _, row := range p.Watchlist.witnesses {
			dialled[row[0]], dialled[row[1]] = true, true
		}
	}
	for size := 40; size <= len(all); size++ {
		p.SetMembership(&membership.View{Members: all[:size]})
		pass()
	}
	for range watchFor / Interval {
		pass()
	}
	if len(dialled) > 50 {
		t.Errorf("it has had %d witnesses", len(dialled))
	}
	if want := witnessesOf(40, p.members); !slices.EqualFunc(p.Watchlist.witnesses, want, slices.Equal) {
		t.Error("it has not taken up its last place")
	}
}
