package sim

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/readlease"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// readAfterFreeze freezes a reader's machine while a write goes on without it. The first thing that reaches it
// afterwards is a read. meanwhile is called as the freeze begins.
func readAfterFreeze(t *testing.T, lasts time.Duration, meanwhile func(*machine)) {
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.put(1, 0, bound)
	s.sleep(time.Second)
	mend, thawsAt := s.sever(3), s.now+lasts
	s.byID[3].process.freeze(lasts)
	meanwhile(s.byID[3])
	s.put(1, 0, lasts)
	newest := s.clients.history[1].then[0].value
	s.sleep(thawsAt - s.now)
	s.after(100*time.Millisecond, mend)
	read := s.start(3, func(*operation) []step { return []step{s.clients.workload.get(0)} })
	if s.expect(bound, s.clients.idle); read.err != nil {
		t.Fatal(read)
	}
	if !bytes.Equal(read.result.Ops[0].Records[0].Value, newest) {
		t.Errorf("frozen for %v, the reader missed an acknowledged write", lasts)
	}
}

func TestAReaderThatIsFrozenWithItsMonotonicClockServesNothingStale(t *testing.T) {
	t.Parallel()
	for _, lasts := range []time.Duration{time.Second, 4 * time.Second, time.Minute} {
		readAfterFreeze(t, lasts, func(*machine) {})
	}
}

// Nothing that the node can see tells this from no freeze at all.
func TestAReaderThatIsFrozenWithBothItsClocksServesNothingStale(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-frozen-reader.md", "the reader missed an acknowledged write") {
		return
	}
	const lasts = 4 * time.Second
	readAfterFreeze(t, lasts, func(m *machine) { m.wallError -= lasts })
}

// The seeds step clocks back during freezes too, and must excuse no more than the bug above.
func TestOnlyReadsUnderALeaseFromBeforeABlackoutAreExcused(t *testing.T) {
	t.Parallel()
	const lasts = 4 * time.Second
	for name, c := range map[string]struct {
		stepped, reader plan.NodeID
		step, delay     time.Duration
		quorum, excused bool
	}{
		"as it resumes":    {stepped: 3, reader: 3, step: -lasts, excused: true},
		"a longer step":    {stepped: 3, reader: 3, step: -time.Hour, excused: true},
		"after its lease":  {stepped: 3, reader: 3, step: -lasts, delay: readlease.MaxTerm},
		"at another node":  {stepped: 3, reader: 2, step: -lasts},
		"under quorum":     {stepped: 3, reader: 3, step: -lasts, quorum: true},
		"a step forward":   {stepped: 3, reader: 3, step: lasts},
		"a short step":     {stepped: 3, reader: 3, step: -time.Second},
		"without a freeze": {stepped: 2, reader: 2, step: -lasts},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 1, 1, 1)
			if s.move(0, 1, 2, 3); c.quorum {
				s.quorum(1, 2, 3)
			}
			s.put(1, 0, bound)
			s.sleep(time.Second)
			mend, thawsAt := s.sever(3), s.now+lasts
			s.byID[3].process.freeze(lasts)
			s.byID[c.stepped].stepWall(c.step)
			s.put(1, 0, lasts)
			s.sleep(thawsAt - s.now)
			s.after(100*time.Millisecond, mend)
			s.sleep(c.delay)
			read := s.start(c.reader, func(*operation) []step { return []step{s.clients.workload.get(0)} })
			if s.expect(bound, s.clients.idle); read.err != nil || read.blind != c.excused {
				t.Fatalf("%v; excused: %v", read, read.blind)
			}
			s.checkAnswers()
			if read.blind = false; c.excused && checkHistory(s.clients.history, s.witness.versions, true) == nil {
				t.Errorf("%v needed no excuse", read)
			}
		})
	}
}

// Each step forward ends the reader's leases. Its site's requests must then find another way.
func TestAWallClockThatKeepsSteppingCostsAReaderOnlyTime(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.ownedBy(1, 2, 3)
	stepping := true
	var leap func()
	leap = func() {
		if stepping {
			s.byID[1].wallError += time.Second
			s.after(20*time.Millisecond, leap)
		}
	}
	leap()
	for range 20 {
		s.put(2, 0, bound/4)
		s.get(1, 0, bound/4)
		s.get(3, 0, bound/4)
	}
	stepping = false
	s.sleep(time.Second)
	s.get(1, 0, 10*time.Millisecond)
	s.checkAnswers()
}

// countVoteAfterFreeze freezes a candidate's machine once it has node 2's vote. Node 2 comes back with an old disk, and so
// helps the old leader to commit a write that nodes 3 and 5 lack. Only then does the request for a vote reach node 3.
func countVoteAfterFreeze(t *testing.T, meanwhile func(m *machine, lasts time.Duration)) {
	const lasts = 10 * time.Second
	s := newScript(t, 1, 1, 1, 1, 1)
	s.quorum(1, 2, 3, 4, 5)
	s.put(1, 0, bound)
	s.sleep(time.Second)
	_, term := s.serving()
	mend := s.sever(1)
	var old disk
	var reveal func()
	var thawsAt time.Duration
	allow := s.network.censor(func(to *machine, message wire.Message) bool {
		m, ok := message.(*wire.Raft)
		if !ok {
			return false
		}
		switch id := to.disk.id; raftpb.MessageType(m.Type) {
		case raftpb.MsgApp:
			return id == 3
		case raftpb.MsgPreVoteResp:
			return id != 5
		case raftpb.MsgVote:
			if id == 2 && reveal == nil { // no other node learns of its later syncs
				old, reveal = to.disk.clone(), s.lose(func(from, to int) bool { return from == 1 && to != 4 })
			}
			return id != 2
		case raftpb.MsgVoteResp:
			thawsAt = s.now + lasts
			s.after(time.Millisecond, func() {
				to.process.freeze(lasts)
				meanwhile(to, lasts)
			})
		}
		return false
	})
	for until := s.now + 10*time.Second; s.now < until && !s.anyTermAfter(term); {
		s.sleep(100 * time.Microsecond) // less than the sync that its requests wait for
	}
	release := s.network.disturb(&linkFault{lanes: allLanes, holds: true}, func(from, to int) bool { return from == 4 && to == 2 })
	s.expect(time.Second, func() error {
		if thawsAt == 0 {
			return errors.New("nobody has voted")
		}
		return nil
	})
	s.sleep(200 * time.Millisecond)
	s.crash(s.byID[2])
	s.byID[2].disk = old
	s.byID[2].disk.unseen = true
	heal := s.lose(func(from, to int) bool { return to == 4 })
	s.bootAll(2)
	reveal()
	mend()
	s.sleep(4 * time.Second)
	healBoth := s.sever(3, 5)
	s.put(1, 0, bound)
	s.sleep(thawsAt - 200*time.Millisecond - s.now)
	heal()
	allow()
	release()
	s.sleep(500 * time.Millisecond)
	healBoth()
	s.sleep(3 * time.Second)
	s.get(5, 0, bound)
	s.checkAnswers()
}

func (s *script) anyTermAfter(term uint64) bool {
	for _, r := range s.replicas() {
		if r.State().Span.Contains(keyName(0)) && r.Term() > term {
			return true
		}
	}
	return false
}

func TestACandidateThatIsFrozenWithItsMonotonicClockCountsNoOldVote(t *testing.T) {
	t.Parallel()
	countVoteAfterFreeze(t, func(*machine, time.Duration) {})
}

func TestACandidateThatIsFrozenWithBothItsClocksCountsNoOldVote(t *testing.T) {
	t.Parallel()
	countVoteAfterFreeze(t, func(m *machine, lasts time.Duration) { m.wallError -= lasts })
}
