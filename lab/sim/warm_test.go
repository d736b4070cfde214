package sim

import (
	"flag"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

func init() {
	flag.BoolVar(&warmByDefault, "warm", false, "every crash ends only the process, and its machine stays up")
}

func TestWarm(t *testing.T) { playSeeds(t, RunWarm, share()/25) }

// kill ends a process, and leaves its machine up.
func (s *script) kill(m *machine) {
	kept := m.token
	s.crash(m)
	m.token = kept
}

// An otherMachine is one that a node is not running on, with the disk and the token that are there.
type otherMachine struct {
	disk  disk
	token token
}

// swapMachines kills a node, and starts it on its other machine. Nobody notices if that disk is old.
func (s *script) swapMachines(m *machine, other *otherMachine) {
	s.kill(m)
	left := otherMachine{m.disk, m.token}
	m.token = other.token
	s.bootFromCopy(m, other.disk)
	*other = left
}

func eachSeed(t *testing.T, usual uint64, play func(*testing.T, *world)) {
	t.Parallel()
	for seed := *firstFlag; seed < *firstFlag+max(*seedsFlag, usual); seed++ {
		t.Run(fmt.Sprint(seed), func(one *testing.T) {
			if one.Parallel(); !t.Failed() {
				play(one, newWorld(seed, nil))
			}
		})
	}
}

// startVoters returns three or five sites of one node, which all vote, in the order of the leader first.
func startVoters(t *testing.T, w *world) (*script, []*machine) {
	rtt := w.between(2*time.Millisecond, 80*time.Millisecond)
	s := startScript(t, w, []int{1, 1, 1, 1, 1}[:pick(w, 3, 5)], func(_, _ int) time.Duration { return rtt })
	mixed := shuffled(w, s.machines)
	s.quorum(nodesOf(mixed)...)
	if w.chance(0.5) {
		s.move(0, nodesOf(mixed)...)
	}
	return s, mixed
}

func TestAWarmRestartBesideADeadVoterServesWithinTheBound(t *testing.T) {
	t.Parallel()
	for _, restarted := range []plan.Nodes{{1}, {2}, {1, 2}} {
		s := newScript(t, 1, 1, 1)
		s.ownedBy(1, 2, 3)
		s.put(1, 0, bound)
		s.crash(s.byID[3])
		for range 3 {
			s.sleep(2 * time.Second)
			for _, id := range restarted {
				s.kill(s.byID[id])
			}
			s.sleep(2 * time.Second)
			s.bootAll(restarted...)
			s.putOnceServing(2, 0, bound)
		}
		s.expectAnswer(1)
	}
}

// A reboot is not made up for by a second, warm restart.
func TestAWarmRestartDoesNotEndTheCheckOfAColdBoot(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	s.loseWrite([]plan.NodeID{1, 2}, 2)
	for range 3 {
		s.bootAll(2)
		s.sleep(5 * time.Second)
		if o := s.tryGet(3); o.err == nil {
			t.Fatalf("%v was answered", o)
		}
		s.kill(s.byID[2])
	}
	s.bootAll(1, 2)
	s.expectAnswer(3)
}

// Nodes 1 and 2 see the clocks leap behind a cut, while node 2 runs on a copy of its disk. Its first machine knows of no
// ceiling that the copy has granted, and resumes beside node 3.
func TestAMovedDiskLetsNoWriteInBelowARead(t *testing.T) {
	t.Parallel()
	s := newScript(t, 3)
	s.ownedBy(1, 2, 3)
	s.put(1, 0, bound)
	s.sleep(time.Second)
	one, two := s.byID[1], s.byID[2]
	hear := s.network.censor(func(to *machine, m wire.Message) bool { // node 3 hears only node 1, which so keeps its place
		beat, ok := m.(*wire.Heartbeat)
		return to.disk.id == 3 && (ok && beat.Lease.WantsHighest || is[*wire.LogQuery](m) || is[*wire.MemberQuery](m))
	})
	other := otherMachine{disk: two.disk.clone()}
	s.swapMachines(two, &other)
	s.sleep(3 * time.Second)
	mend := s.sever(3)
	s.sleep(100 * time.Millisecond)
	hear()
	one.wallError, two.wallError = time.Hour, time.Hour
	var closed kv.Revision
	for range 100 {
		if s.sleep(20 * time.Millisecond); s.leaders()[keys.Users.Start] != nil {
			closed = max(closed, s.leaders()[keys.Users.Start].Closed(math.MaxInt64))
		}
	}
	s.crash(one)
	one.wallError, two.wallError = 0, 0
	s.swapMachines(two, &other)
	s.sleep(time.Second)
	mend()
	s.sleep(3 * time.Second)
	write := s.startPuts(3, 0)
	s.sleep(5 * time.Second)
	s.expectNoFailure()
	if write.err != nil || write.result.Revision <= closed {
		t.Errorf("%v is not above %d, which node 1 had closed", write, closed)
	}
}

// Each seed loses as many voters as it can spare. The processes of the rest are killed in waves, under load and amid a
// split, and often again before they have rejoined. They must serve with no operator.
func TestWarmRestartsBesideDeadVoters(t *testing.T) {
	eachSeed(t, share()/200, func(t *testing.T, w *world) {
		s, mixed := startVoters(t, w)
		unload := s.loadEveryNode()
		mixed = shuffled(w, mixed)
		dead, rest := mixed[:len(mixed)/2], mixed[len(mixed)/2:]
		for _, m := range dead {
			s.after(w.between(0, time.Second), func() { s.crash(m) })
		}
		s.after(w.between(0, 2*time.Second), func() {
			if p := rest[0].process; p != nil {
				p.split(keyName(2), func(error) {})
			}
		})
		for range 4 {
			part, spread := pick(w, 0.5, 1), pick(w, 0, 100*time.Millisecond, 2*time.Second)
			s.sleep(w.between(0, pick(w, time.Second, 4*time.Second)))
			for _, m := range rest {
				if w.chance(part) {
					s.after(w.between(0, spread), func() {
						s.kill(m)
						s.after(w.between(0, time.Second), func() { s.boot(m, false) })
					})
				}
			}
			s.sleep(spread)
		}
		unload()
		s.sleep(10 * time.Second)
		s.put(rest[0].disk.id, 0, bound)
		s.put(rest[1].disk.id, 3, bound)
		s.expectAnswer(rest[1].disk.id)
	})
}

// Each seed starts copies of a minority's disks on other machines, where some voters cannot hear them, and goes back to
// the first machines, where only those can. The tokens there still match, and the voters may have changed meanwhile.
func TestMovedDisks(t *testing.T) {
	eachSeed(t, share()/200, func(t *testing.T, w *world) {
		s, mixed := startVoters(t, w)
		unload := s.loadEveryNode()
		mixed = shuffled(w, mixed)
		moved := mixed[:1+w.IntN(len(mixed)/2)]
		others := make([]otherMachine, len(moved))
		s.sleep(time.Second)
		for i, m := range moved {
			others[i].disk = m.disk.clone()
		}
		rest := mixed[len(moved):]
		move := func(spread time.Duration) {
			for i, m := range moved {
				s.after(w.between(0, spread), func() { s.swapMachines(m, &others[i]) })
			}
		}
		move(pick(w, 0, 3*time.Second))
		for range 1 + w.IntN(3) {
			rest = shuffled(w, rest)
			few := len(mixed)/2 + 1 - len(moved) // with those that move, they are a majority
			lagging, ahead := rest[:few], rest[few:]
			if m := pick(w, mixed...); w.chance(0.4) {
				s.after(w.between(0, 8*time.Second), func() {
					pick(w, s.kill, s.crash)(m)
					s.boot(m, false)
				})
			}
			mend := s.sever(nodesOf(lagging[:w.IntN(2)])...)
			s.sleep(5 * time.Second)
			if w.chance(0.3) {
				voters := nodesOf(shuffled(w, mixed)[:pick(w, 2*len(moved)+1, len(mixed))])
				s.aim(keyName(0), plan.Layout{
					Protocol: plan.Quorum, Leader: voters[0], Replicas: plan.NewNodes(nodesOf(mixed)...), Voters: plan.NewNodes(voters...),
				})
			}
			mend()
			mend = s.sever(nodesOf(lagging)...)
			s.sleep(w.between(200*time.Millisecond, 2*time.Second))
			move(0)
			mend()
			mend = s.sever(nodesOf(ahead)...)
			s.sleep(5 * time.Second)
			mend()
		}
		unload()
		s.sleep(10 * time.Second)
		s.expect(time.Minute, s.allServe)
		s.expectAnswer(rest[0].disk.id)
	})
}
