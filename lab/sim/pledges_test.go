package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/pledge"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

func TestPledges(t *testing.T) { playSeeds(t, RunPledged, share()/38) }

func TestPledgedReads(t *testing.T) { playSeeds(t, RunPledgedReads, share()/25) }

// farTrip is the round trip from node 3 to the other two, which are near each other.
const farTrip = 200 * time.Millisecond

// newPledgedScript returns three such nodes, whose --clock-error is 1 ms and whose reads get no help from the clocks.
// The world is changed while they are down.
func newPledgedScript(t *testing.T, change func(*script)) *script {
	s := startScript(t, newWorld(1, nil), []int{1, 1, 1}, func(from, to int) time.Duration {
		if max(from, to) == 2 {
			return farTrip
		}
		return 4 * time.Millisecond
	})
	s.scenario.clockError, s.scenario.readLag = time.Millisecond, readLag
	for _, m := range s.machines {
		s.crash(m)
	}
	change(s)
	for _, m := range s.machines {
		s.boot(m, false)
	}
	s.expect(10*time.Second, s.settled)
	return s
}

// pledge has all three vote and read in the group of a key.
func (s *script) pledge(key int, leader plan.NodeID, timing plan.Timing) {
	s.t.Helper()
	all := plan.Nodes{1, 2, 3}
	timing.Pledged = true
	s.aim(keyName(key), plan.Layout{Protocol: plan.Rowaa, Leader: leader, Replicas: all, Voters: all, Readers: all, Timing: timing})
	s.sleep(3 * time.Second)
	s.expect(5*time.Second, s.inPlace)
}

func (s *script) timePut(through plan.NodeID, key int) time.Duration {
	s.t.Helper()
	s.put(through, key, bound)
	o := s.clients.history[len(s.clients.history)-1]
	return o.endedAt - o.sentAt
}

func TestAWriteWaitsForOneTripUntilItsReaderFallsBack(t *testing.T) {
	t.Parallel()
	s := newPledgedScript(t, func(*script) {})
	s.pledge(0, 1, plan.Timing{Ahead: farTrip / 2})
	s.put(1, 0, bound) // a group at rest stamps further ahead
	for _, synchronised := range []bool{true, false, true} {
		s.byID[3].process.setSynchronised(synchronised)
		s.sleep(time.Second)
		for _, through := range (plan.Nodes{1, 2}) {
			if took := s.timePut(through, 0); synchronised && took > farTrip*6/10 || !synchronised && took < farTrip {
				t.Errorf("a put through node %d took %v; the reader's clock is synchronised: %v", through, took, synchronised)
			}
		}
	}
}

// This is the combination that docs/promises.md names. Each of its halves is too small to be noticed.
func TestOnlyAWrongClockOnALopsidedRouteBreaksAPledge(t *testing.T) {
	t.Parallel()
	for _, behind := range []time.Duration{0, 16 * time.Millisecond} {
		for _, share := range []float64{0.5, 0.42} {
			s := newPledgedScript(t, func(s *script) {
				s.byID[3].wallError = -behind
				s.tiltRoute(2, 0, share)
				s.tiltRoute(2, 1, share)
			})
			s.pledge(0, 1, plan.Timing{Ahead: 20 * time.Millisecond})
			s.after(farTrip, s.drop(func(m wire.Message) bool { return is[*wire.Raft](m) }, 3))
			s.startPuts(1, 0)
			s.sleep(time.Second)
			broken := s.failure != nil && s.failure.Check == Unawaited
			kept := s.failure == nil && s.counts[shownEarly] == 1
			if both := behind != 0 && share != 0.5; broken != both || kept == both {
				t.Errorf("with the reader %v behind, and %v of the round trip on its way: %v, kept %v", behind, share, s.failure, kept)
			}
		}
	}
}

// writeBehindASlowClock slows a reader's clock, and then has it miss writes that count on its pledges.
func writeBehindASlowClock(t *testing.T, slow func(s *script, reader *machine)) *script {
	s := newPledgedScript(t, func(*script) {})
	s.pledge(0, 1, plan.Timing{Ahead: 20 * time.Millisecond})
	s.put(1, 0, bound)
	slow(s, s.byID[3])
	s.sleep(150 * time.Millisecond)
	s.after(farTrip, s.drop(func(m wire.Message) bool { return is[*wire.Raft](m) }, 3))
	for range 10 {
		s.startPuts(1, 0)
		s.sleep(7 * time.Millisecond)
	}
	s.sleep(time.Second)
	return s
}

// A time service slews only the wall clock: chrony by up to a twelfth, and any by up to a tenth.
func TestNoSlewOfTheWallClockBreaksAPledge(t *testing.T) {
	t.Parallel()
	for _, part := range []time.Duration{12, 10} {
		s := writeBehindASlowClock(t, func(s *script, reader *machine) {
			for at := time.Millisecond; at < time.Second; at += time.Millisecond {
				s.after(at, func() { reader.wallError -= time.Millisecond / part })
			}
		})
		if s.failure != nil || s.counts[shownEarly] < 10 {
			t.Errorf("with a slew of one part in %d: %v, after %d writes that the reader lacked", part, s.failure, s.counts[shownEarly])
		}
	}
}

// An oscillator drives both clocks. If it is slow by more than the fault model's 5%, that one fault breaks both bounds.
func TestASlowOscillatorBreaksAPledgeOnlyBeyondTheMonotonicBound(t *testing.T) {
	t.Parallel()
	for _, slew := range []float64{0.045, 1.0 / 12} {
		s := writeBehindASlowClock(t, func(s *script, reader *machine) { reader.oscillator.set(s.now, -slew) })
		broken := s.failure != nil && s.failure.Check == Unawaited
		kept := s.failure == nil && s.counts[shownEarly] >= 10
		if beyond := slew > 0.05; broken != beyond || kept == beyond {
			t.Errorf("with a slew of %.3f: %v, after %d writes that the reader lacked", slew, s.failure, s.counts[shownEarly])
		}
	}
}

// The other two are a majority, but the leader's gets may know nothing of the entry until it has acknowledged that.
func TestALeadersPledgeStandsInForNothing(t *testing.T) {
	t.Parallel()
	s := newPledgedScript(t, func(*script) {})
	s.byID[2].process.setSynchronised(false) // so that it sends its acknowledgements
	s.pledge(0, 3, plan.Timing{})
	if took := s.timePut(1, 0); took > farTrip*3/2 {
		t.Errorf("a put took %v", took)
	}
	s.network.alter = func(from plan.NodeID, packet *wire.Packet) {
		packet.Messages = slices.DeleteFunc(packet.Messages, func(m wire.Message) bool { return from == 3 && is[*wire.DirectAck](m) })
	}
	if took := s.timePut(1, 0); took < 2*farTrip {
		t.Errorf("a put took only %v without the leader's acknowledgement", took)
	}
}

// A transaction is answered. Node 3 has its lock on one key, and lacks the prepare record of the other group, whose stamp its
// slow clock has yet to reach. Only the gate keeps it from concluding that the transaction has not committed.
func TestAStatusQueryKeepsItsNodesPledges(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	s := newPledgedScript(t, func(s *script) { s.scenario.clockError, s.byID[3].wallError = 60*ms, -55*ms })
	s.cutAt(2)
	s.expect(5*time.Second, s.inPlace)
	reaches := []plan.Reach{{Node: 3, By: 70 * ms}}
	s.pledge(0, 1, plan.Timing{Ahead: 100 * ms, Reaches: reaches})
	s.pledge(2, 1, plan.Timing{Ahead: 250 * ms, Reaches: reaches})
	s.drop(func(m wire.Message) bool {
		raft, ok := m.(*wire.Raft)
		return ok && raft.Group != plan.FirstGroup
	}, 3)
	load := s.clients.workload
	write, read := load.blank(), load.blank()
	write.then, read.then = []step{load.put(write, 0), load.put(write, 2)}, []step{load.get(0)}
	s.clients.send(s.byID[1].process, write, func() { s.clients.send(s.byID[3].process, read, func() {}) })
	s.expect(bound, s.clients.idle)
	if write.err != nil || read.err != nil || len(read.result.Ops[0].Records) == 0 || s.counts[shownEarly] == 0 {
		t.Errorf("%v\n%v\nentries shown before the reader had them: %d", write, read, s.counts[shownEarly])
	}
}

func TestPledgesCountAgainSoonAfterARouteIsMended(t *testing.T) {
	t.Parallel()
	s := newPledgedScript(t, func(*script) {})
	for _, share := range []float64{0.02, 0.5} {
		s.tiltRoute(2, 0, share)
		s.tiltRoute(2, 1, share)
		s.sleep(10 * time.Second)
		if status := s.byID[3].process.status().Pledges; (status.Standing == pledge.On) != (share == 0.5) {
			t.Errorf("with %v of the round trip on its way, the far node has %+v", share, status)
		}
	}
}

func TestAPausedReadersPledgesRunOut(t *testing.T) {
	t.Parallel()
	s := newPledgedScript(t, func(*script) {})
	s.pledge(0, 1, plan.Timing{})
	s.after(2*farTrip, func() { s.byID[3].process.pause.until, s.counts[shownEarly] = s.now+time.Second, 0 })
	for range 100 {
		s.startPuts(1, 0)
		s.sleep(10 * time.Millisecond)
	}
	if s.expect(bound, s.clients.idle); s.failure != nil || s.counts[shownEarly] < 20 { // a horizon has room for 25
		t.Errorf("%v, after %d writes that the reader lacked", s.failure, s.counts[shownEarly])
	}
}

// A plan may be pledged although its leader or its reader lacks the flag. These clocks and routes would break a pledge.
func TestNothingRestsOnTheClockOfANodeWithoutTheFlag(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ without, through plan.NodeID }{{1, 1}, {3, 1}, {3, 2}} {
		s := newPledgedScript(t, func(s *script) {
			s.byID[3].wallError = -16 * time.Millisecond
			s.tiltRoute(2, 0, 0.42)
			s.tiltRoute(2, 1, 0.42)
		})
		s.scenario.clockError = 0
		s.crash(s.byID[c.without])
		s.boot(s.byID[c.without], false)
		s.scenario.clockError = time.Millisecond
		s.expect(10*time.Second, s.settled)
		s.pledge(0, 1, plan.Timing{Ahead: 20 * time.Millisecond})
		for range 3 {
			if took := s.timePut(c.through, 0); took < farTrip*95/100 || s.failure != nil {
				t.Errorf("%+v: a put took %v: %v", c, took, s.failure)
			}
		}
	}
}
