package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A rangesScript is a controlled cluster whose rows make 64 ranges, in a few large groups.
type rangesScript struct {
	*script
	groups       int   // of users' keys, once the rows were loaded
	mostGroups   int   // at any time since
	largestOffer int64 // of a snapshot, likewise
}

const rangeRows, rowBytes, rowsPerRange = 1024, 1000, 16

func rowKey(row int) string { return fmt.Sprintf("%s/%04d", keyName(0), row) }

func withRanges(t *testing.T, sites ...int) *rangesScript {
	return fillRanges(startScript(t, newWorld(*firstFlag, nil), sites, func(_, _ int) time.Duration { return 40 * time.Millisecond }))
}

func fillRanges(started *script) *rangesScript {
	s, t, sites := &rangesScript{script: started}, started.t, started.scenario.sites
	s.tuning.knobs.RangeBytes, s.tuning.knobs.MinPieceBytes = rowsPerRange*rowBytes, 0
	s.control()
	s.scenario.fullSize = true // so that the checks do not visit every group in every iteration
	s.writeRows(1)
	s.sleep(40 * time.Second)
	s.expect(time.Minute, s.settled)
	if s.groups = s.countGroups(); s.groups > 12*len(s.machines)/len(sites) {
		t.Fatalf("%d ranges make %d groups", rangeRows/rowsPerRange, s.groups)
	}
	s.drop(where(func(offer *wire.Offer) bool {
		s.largestOffer = max(s.largestOffer, offer.Bytes)
		return false
	}))
	return s
}

func (s *rangesScript) countGroups() int { return len(s.leaders()) - 1 }

// writeRows writes one row in every so many, through node 1.
func (s *rangesScript) writeRows(every int) {
	s.t.Helper()
	const batch = 64
	for first := 0; first < rangeRows; first += batch * every {
		txn := new(kv.Txn)
		for row := first; row < min(first+batch*every, rangeRows); row += every {
			txn.Then = append(txn.Then, kv.Op{Kind: kv.OpPut, Span: keys.Point(rowKey(row)), Value: make([]byte, rowBytes)})
		}
		s.run(1, txn, 10*time.Second)
	}
}

func (s *rangesScript) run(through plan.NodeID, txn *kv.Txn, limit time.Duration) (result kv.Result) {
	s.t.Helper()
	outcome := fmt.Errorf("a request for %v has had no answer", txn.Then[0].Span)
	s.byID[through].process.submit(txn, 0, func() {}, func(r kv.Result, err error) { result, outcome = r, err })
	s.expect(limit, func() error { return outcome })
	return result
}

// serveUntil writes small keys all over the rows, each within the bound, until nothing is left to wait for.
func (s *rangesScript) serveUntil(limit time.Duration, obstacle func() error) {
	s.t.Helper()
	began := s.now
	for err := obstacle(); err != nil; err = obstacle() {
		if s.now-began > limit {
			s.t.Fatalf("after %v: %v", limit, err)
		}
		s.run(1, &kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: keys.Point(rowKey(s.IntN(rangeRows)) + "/note")}}}, bound)
		s.mostGroups = max(s.mostGroups, s.countGroups())
		s.sleep(100 * time.Millisecond)
	}
	s.t.Logf("took %v; groups: %d, at most %d, now %d; largest snapshot %d", s.now-began, s.groups, s.mostGroups, s.countGroups(), s.largestOffer)
}

// holdsAll returns an error unless a node's replicas have all the rows' keys.
func (s *rangesScript) holdsAll(id plan.NodeID) error {
	var held []keys.Span
	for _, r := range s.dataReplicas(id) {
		held = append(held, r.State().Span)
	}
	if missing := (keys.Set{keys.Users}).Without(keys.NewSet(held...)); len(missing) > 0 {
		return fmt.Errorf("node %d lacks %v", id, missing)
	}
	return nil
}

// mergedAgain returns an error unless all has settled, in about as many groups as at first.
func (s *rangesScript) mergedAgain() error {
	if now := s.countGroups(); now > 2*s.groups {
		return fmt.Errorf("there are %d groups, where there were %d", now, s.groups)
	}
	return s.settled()
}

func (s *rangesScript) expectSmallSnapshots() {
	s.t.Helper()
	if s.largestOffer == 0 || s.largestOffer > 3*rowsPerRange*rowBytes {
		s.t.Errorf("the largest snapshot had %d bytes", s.largestOffer)
	}
}

func (s *rangesScript) expectRows(through plan.NodeID) {
	s.t.Helper()
	all := &kv.Txn{Then: []kv.Op{{Kind: kv.OpRange, Span: keys.Span{Start: rowKey(0), End: rowKey(rangeRows)}}}}
	rows := 0
	for _, record := range s.run(through, all, 5*time.Second).Ops[0].Records {
		if len(record.Value) == rowBytes {
			rows++
		}
	}
	if rows != rangeRows {
		s.t.Errorf("node %d reads %d rows of %d", through, rows, rangeRows)
	}
}

// leaveBehind has a node miss more than its leaders' logs keep, and returns what reconnects it.
func (s *rangesScript) leaveBehind(id plan.NodeID) (reconnect func()) {
	reconnect = s.sever(id)
	s.sleep(3 * time.Second)
	s.writeRows(8)
	s.sleep(time.Second)
	return reconnect
}

func TestAReplicaOfALargeGroupCatchesUpARangeAtATime(t *testing.T) {
	t.Parallel()
	s := withRanges(t, 1, 1, 1)
	s.leaveBehind(3)()
	s.sleep(time.Second)
	s.serveUntil(2*time.Minute, s.mergedAgain)
	s.expectSmallSnapshots()
	s.expectRows(3)
	if s.mostGroups > rangeRows/rowsPerRange*2/3 {
		t.Errorf("there were %d groups at once, so the pieces were not merged as they arrived", s.mostGroups)
	}
}

// The link takes ten seconds to carry the rows, and a sixth of one for a range.
func TestALargeGroupCrossesAThinLinkARangeAtATime(t *testing.T) {
	t.Parallel()
	s := withRanges(t, 1, 1, 1)
	reconnect := s.leaveBehind(3)
	s.network.capacity.limit(2, 100e3, 100e3)
	reconnect()
	s.sleep(time.Second)
	s.serveUntil(3*time.Minute, s.mergedAgain)
	s.expectSmallSnapshots()
	s.expectRows(1)
	if err := s.holdsAll(3); err != nil {
		t.Error(err)
	}
}

// The leader cannot commit a split without the follower that needs the snapshot.
func TestALargeGroupThatNeedsItsLaggingVoterIsSentWhole(t *testing.T) {
	t.Parallel()
	s := withRanges(t, 1, 1, 1)
	reconnect := s.leaveBehind(3)
	s.sever(2)
	reconnect()
	s.sleep(15 * time.Second)
	s.writeRows(8)
	s.expectRows(3)
}

// A merge needs every replica, so the pieces stay apart for as long as a site is down. There is then a group for each range.
func TestLargeGroupsAreMovedWhileADeadSiteBlocksTheirMerges(t *testing.T) {
	t.Parallel()
	s := withRanges(t, 1, 1, 1, 2, 1)
	reconnect := s.sever(6)
	s.sleep(3 * time.Second)
	s.tell(func(next *membership.View) { next.Members[3].Standing = membership.Draining })
	s.serveUntil(2*time.Minute, func() error {
		if n := len(s.dataReplicas(4)); n > 0 {
			return fmt.Errorf("the drained node has %d replicas", n)
		}
		return s.holdsAll(5)
	})
	reconnect()
	s.sleep(time.Second)
	s.serveUntil(3*time.Minute, s.mergedAgain)
	s.expectSmallSnapshots()
	s.expectRows(5)
}

// The split would need the very voter that it is for, so its snapshot does not wait for one.
func TestALargeGroupThatNeedsItsLaggingVoterWaitsForNoSplit(t *testing.T) {
	t.Parallel()
	s := withRanges(t, 1, 1, 1)
	reconnect := s.leaveBehind(3)
	s.sever(2)
	reconnect()
	offers := 0
	s.tally(&offers, snapshotOffers, 3)
	if s.sleep(1500 * time.Millisecond); offers == 0 {
		t.Error("no snapshot has been offered")
	}
}
