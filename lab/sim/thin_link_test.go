package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	reported "github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// steadyWrites has a node put values of some size under new keys, at so many bytes a second, until some time. It
// returns the number that have failed and the longest that any has taken, both of which it keeps up to date.
func (s *script) steadyWrites(through plan.NodeID, size int, rate float64, until time.Duration) (failed *int, longest *time.Duration) {
	failed, longest = new(int), new(time.Duration)
	var write func()
	write = func() {
		p, began := s.byID[through].process, s.now
		put := kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(keyName(0), s.IntN(1e9))), Value: make([]byte, size)}
		p.request(&kv.Txn{Then: []kv.Op{put}}, func(_ kv.Result, err error) {
			if *longest = max(*longest, s.now-began); err != nil {
				*failed++
			}
		})
		if s.now < until {
			s.after(time.Duration(float64(size)/rate*float64(time.Second)), write)
		}
	}
	write()
	return failed, longest
}

// This is TestWritesThatFitALinkAreNotPacedWhenItsVoterReturns, but the leader that saw node 3 away is not the only one
// that it has to catch up with.
func TestWritesThatFitALinkAreNotPacedByANewLeader(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*script){
		"split": func(s *script) {
			s.mustSplit(keyName(0) + "1")
		},
		"transfer": func(s *script) { s.expect(10*time.Second, s.pinTo(plan.Quorum, "B")) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const away = 15 * time.Second
			s := newScript(t, 1, 1, 1)
			s.scenario.logBytes, s.scenario.segmentBytes = 0, 0 // production's, from the next boot
			s.control()
			s.expect(10*time.Second, s.pinTo(plan.Quorum, "A"))
			s.scenario.fullSize = true // the witness is not told of these writes
			s.network.capacity.limit(2, 1e6, 0)
			end := s.now + away + 14*time.Second
			failed, longest := s.steadyWrites(1, 4000, 0.7e6, end)
			s.after(away, s.sever(3))
			s.sleep(away + 2*time.Second)
			change(s)
			s.sleep(end + 4*time.Second - s.now)
			if *failed > 0 || *longest > bound/2 {
				t.Errorf("writes that fit the link were held back: %d failed, and the longest took %v", *failed, *longest)
			}
		})
	}
}

// Node 1 leads from behind a thin uplink, which for 4 s cannot carry its own clients' writes to both followers. Node 2's
// small writes keep the bound if it stays. They must too if it hands over to node 2 meanwhile.
func TestALeaderThatLeavesAFullLinkHoldsNoWriteForLong(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-far-leader.md", `while the leader left`) {
		return
	}
	longestWrite := func(link float64, leaves bool) time.Duration {
		s := newScript(t, 1, 1, 1)
		s.scenario.logBytes, s.scenario.segmentBytes = 0, 0 // production's, from the next boot
		for _, m := range s.machines {
			s.crash(m)
			s.boot(m, false)
		}
		s.expect(10*time.Second, s.settled)
		s.quorum(1, 2, 3)
		s.scenario.fullSize = true // the witness is not told of these writes
		s.network.capacity.limit(0, 0, link)
		end := s.now + 12*time.Second
		s.steadyWrites(1, 4000, link*0.55, s.now+4*time.Second)
		_, longest := s.steadyWrites(2, 10, 100, end)
		s.sleep(2 * time.Second)
		if all := (plan.Nodes{1, 2, 3}); leaves {
			s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 2, Replicas: all, Voters: all})
		}
		s.sleep(end - s.now)
		return *longest
	}
	for _, link := range []float64{100e3, 140e3} {
		if stayed, left := longestWrite(link, false), longestWrite(link, true); stayed > bound {
			t.Errorf("a small write took %v with no change of leader", stayed)
		} else if left > bound {
			t.Errorf("a small write took %v while the leader left a link of %.0f bytes a second, and %v if it stayed", left, link, stayed)
		}
	}
}

// No link has a limit. For 3 s node 3's machine is so crowded that packets wait 80 ms before its loop is handed them,
// though the loop itself does not stall. Its link must not be taken for a thin one once that is over.
func TestALinkIsNotHeldToBeFullOnceItsNodeHasCoresAgain(t *testing.T) {
	t.Parallel()
	delayPacketsAtNode3(t, 80*time.Millisecond)
}

func TestALinkIsNotHeldToBeFullAfterPacketsHaveWaitedLongerForCores(t *testing.T) {
	t.Parallel()
	delayPacketsAtNode3(t, 150*time.Millisecond)
}

func delayPacketsAtNode3(t *testing.T, by time.Duration) {
	s := newScript(t, 1, 1, 1)
	s.scenario.logBytes, s.scenario.segmentBytes = 0, 0 // production's, from the next boot
	s.control()
	s.expect(10*time.Second, s.pinTo(plan.Quorum, "A"))
	s.scenario.fullSize = true // the witness is not told of these writes
	s.steadyWrites(1, 4000, 400e3, s.now+time.Minute)
	for _, late := range []time.Duration{0, by, -by} {
		for from := range 2 {
			s.network.links[from][2].delay += late
		}
		s.sleep(3 * time.Second)
	}
	events := s.byID[3].process.status().Events
	if events.Total(reported.LinkLimited) > events.Total(reported.LinkUnlimited) {
		t.Error("a link with no limit is still held to be full, 3 s after the last late packet")
	}
}

// Node 3 imports 16 MB through a link of 1.25 MB/s that has one deep queue. Once the last batch has been acknowledged, a
// small write there should take about the 90 ms that it does if the link is shared fairly.
func TestAnImportLeavesNoQueueOnABloatedLink(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-unknown-downlink.md", `after the import`) {
		return
	}
	const link, total = 1.25e6, 16_000_000
	for _, c := range []struct{ loaders, size int }{{16, 500_000}, {32, 500_000}, {16, 100_000}, {4, 500_000}} {
		s := newScript(t, 1, 1, 1)
		s.scenario.logBytes, s.scenario.segmentBytes = 0, 0 // production's, from the next boot
		s.control()
		s.expect(10*time.Second, s.pinTo(plan.Quorum, "A"))
		s.scenario.fullSize = true // the witness is not told of these writes
		s.network.capacity.limit(2, link, link)
		s.network.capacity.discipline = Bloated
		p, batches, loaded := s.byID[3].process, total/c.size, 0
		var load func(batch int)
		load = func(batch int) {
			put := kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(keyName(0), batch)), Value: make([]byte, c.size)}
			p.request(&kv.Txn{Then: []kv.Op{put}}, func(_ kv.Result, err error) {
				if err != nil {
					s.after(100*time.Millisecond, func() { load(batch) })
				} else if loaded++; batch+c.loaders < batches {
					load(batch + c.loaders)
				}
			})
		}
		for batch := range c.loaders {
			load(batch)
		}
		for end := s.now + 3*time.Minute; loaded < batches; s.sleep(10 * time.Millisecond) {
			if s.now > end {
				t.Fatalf("only %d of %d batches have been loaded", loaded, batches)
			}
		}
		_, longest := s.steadyWrites(3, 10, 100, s.now+time.Second)
		if s.sleep(9 * time.Second); *longest > 500*time.Millisecond {
			t.Fatalf("a small write took %v after the import, for which the uplink carried %v bytes by lane",
				*longest, s.network.capacity.out[2].carried)
		}
	}
}

// This is TestWritesAreNotPacedForAVoterThatGetsNothing, but node 3's link has been full before, and has room for the writes.
func TestWritesAreNotPacedForAStuckConnectionOverAThinLink(t *testing.T) {
	t.Parallel()
	s, _, _ := thinThirdSite(t, 1e6, 0)
	s.steadyWrites(1, 15000, 1.5e6, s.now+4*time.Second) // so that the limit is known
	s.sleep(8 * time.Second)
	stuck := &linkFault{lanes: [wire.Lanes]bool{wire.Log: true, wire.Bulk: true}, holds: true, clogs: true}
	s.network.disturb(stuck, func(from, to int) bool { return from == 0 && to >= 2 })
	failed, longest := s.steadyWrites(1, 4000, 0.7e6, s.now+6*time.Second)
	if s.sleep(10 * time.Second); *failed > 0 || *longest > bound/2 {
		t.Errorf("%d writes failed for a voter that gets nothing, and the longest took %v", *failed, *longest)
	}
}

// The third site was away, and has long since caught up. A flood must be paced as if it had never been, though the group
// gets a new leader or a new replica meanwhile. Nor may a new leader let in at once the writes that were held back.
func TestAnAbsenceThatHasBeenMadeUpForExcusesNoFlood(t *testing.T) {
	t.Parallel()
	onBothLayouts(t, floodLongAfterAnAbsence)
}

func floodLongAfterAnAbsence(t *testing.T, systemOn systemMover) {
	for _, change := range []string{"split", "transfer", "move"} {
		t.Run(change, func(t *testing.T) {
			t.Parallel()
			const away = 20 * time.Second
			s, _, spare := thinThirdSite(t, 1e6, 0)
			systemOn(s, 1, 2, spare) // or the balancer would move a half of the split there
			s.after(away, s.sever(3, 4))
			s.sleep(away + 10*time.Second)
			end := s.now + 20*time.Second
			s.steadyWrites(1, 15000, 1.5e6, end)
			s.sleep(6 * time.Second)
			voters := s.plan().Voters
			switch change {
			case "split":
				s.mustSplit(keyName(0) + "1")
			case "transfer":
				s.expect(10*time.Second, s.pinTo(plan.Quorum, "B"))
			case "move":
				voters = plan.Nodes{1, 2, 3 + 4 - voters[2]}
				s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: voters, Voters: voters})
			}
			var worst time.Duration
			for ; s.now < end && s.failure == nil; s.sleep(100 * time.Millisecond) {
				for _, r := range s.leaders() {
					if r.State().Plan.Voters.Has(voters[2]) {
						lag, _ := r.Leadership().Lag(voters[2])
						worst = max(worst, lag)
					}
				}
			}
			if t.Logf("node %d voted up to %v behind", voters[2], worst); worst > bound || !s.plan().Voters.Has(voters[2]) {
				t.Errorf("that is too far, or it has no vote: %+v", *s.plan())
			}
		})
	}
}

// Writes exceed node 3's downlink, so they are paced to it. That keeps its replica near, but never lets it catch up.
func TestALeaderIsPinnedToASiteWhoseLinkSetsTheRateOfWrites(t *testing.T) {
	t.Parallel()
	const link = 200e3
	s := newScript(t, 1, 1, 1)
	s.scenario.logBytes, s.scenario.segmentBytes = 0, 0 // production's, from the next boot
	s.control()
	s.expect(10*time.Second, s.pinTo(plan.Quorum, "A"))
	s.scenario.fullSize = true // the witness is not told of these writes
	s.network.capacity.limit(2, link, 0)
	failed, _ := s.steadyWrites(1, 4000, 1.2*link, s.now+35*time.Second)
	s.sleep(10 * time.Second)
	pinned := s.pinTo(plan.Rowaa, "C")
	s.sleep(25 * time.Second)
	during := pinned()
	s.expect(10*time.Second, pinned) // the writes have ended
	if during != nil {
		t.Errorf("a pin to a site waited 25 s while its link set the rate of writes, of which %d failed: %v", *failed, during)
	}
}
