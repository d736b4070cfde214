package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// This is TestLostNodesDoNotServeBesideASurvivorWhoseDiskIsNotMounted, but the survivor's machine has an old copy of its
// disk, from before the recovery, and says so.
func TestLostNodesDoNotServeBesideASurvivorWhoseDiskIsOld(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	lost := s.machines[:2]
	s.sever(3)
	wake := []func(){s.suspend(lost[0]), s.suspend(lost[1])}
	s.recoverWithout(recovery.Options{}, lost...)
	s.put(3, 0, 2*bound)
	s.crash(s.byID[3])
	for _, f := range wake {
		f()
	}
	s.sleep(3 * time.Second)
	if s.tellAwaiting(3, (*host.Host).ExcuseOld) == 0 {
		t.Fatal("nobody has looked for node 3's disk")
	}
	s.expectSilence(lost, 10*time.Second)
}

// Node 3 was found with an old copy of its disk. It has since been started with the right one, behind the cut.
func TestLostNodesDoNotServeBecauseASurvivorOnceHadAnOldDisk(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	lost := s.machines[:2]
	s.crash(s.byID[3])
	s.sleep(time.Second)
	for _, m := range lost {
		p := m.process
		p.input(func() { p.host.ExcuseOld(3) })
	}
	s.sleep(time.Second)
	s.sever(3)
	s.cluster.start(s.byID[3], false)
	wake := []func(){s.suspend(lost[0]), s.suspend(lost[1])}
	s.recoverWithout(recovery.Options{}, lost...)
	s.put(3, 0, 2*bound)
	for _, f := range wake {
		f()
	}
	s.expectSilence(lost, 10*time.Second)
}

// They cannot tell this from a power cut after which node 3 has an old disk.
func TestLostNodesThatRestartDoNotServeBesideASurvivorWhoseDiskIsOld(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-given-up-nodes-serve.md", "has been given up, and has answered") {
		return
	}
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	lost := s.machines[:2]
	s.sever(3)
	s.crash(lost[0])
	s.crash(lost[1])
	s.recoverWithout(recovery.Options{}, lost...)
	s.put(3, 0, 2*bound)
	s.crash(s.byID[3])
	for _, m := range lost {
		s.cluster.start(m, false)
	}
	s.sleep(5 * time.Second)
	if s.tellAwaiting(3, (*host.Host).ExcuseOld) == 0 {
		t.Fatal("nobody has looked for node 3's disk")
	}
	s.expectSilence(lost, 10*time.Second)
}

// Node 3 is away throughout, and then comes back with an old disk. Nobody has run a recovery.
func TestAnOldDiskNeedsAnOperatorOnlyAfterALapse(t *testing.T) {
	t.Parallel()
	apart := func(lasts time.Duration) func(*script) {
		return func(s *script) {
			defer s.sever(2)()
			s.sleep(lasts)
		}
	}
	for name, story := range map[string]struct {
		outage func(*script)
		waits  bool
	}{
		"the others run on":             {outage: func(s *script) { s.sleep(longOutage) }},
		"the others are apart for 20 s": {outage: apart(20 * time.Second)},
		"a long power cut": {outage: func(s *script) {
			s.crash(s.byID[1])
			s.crash(s.byID[2])
			s.sleep(longOutage)
			s.bootAll(1, 2)
		}},
		"the others have lapsed": {outage: apart(longOutage), waits: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScript(t, 1, 1, 1)
			s.rejoinOld = s.rejoinWhenSpared
			s.quorum(1, 2, 3)
			m := s.byID[3]
			copied := m.disk.clone()
			s.put(1, 0, bound)
			s.sleep(5 * time.Second)
			s.crash(m)
			story.outage(s)
			m.disk = copied
			m.disk.old = true
			s.boot(m, false)
			s.sleep(20 * time.Second)
			if rejoined := m.disk.id != 3; rejoined == story.waits {
				t.Fatalf("node 3 is now node %d", m.disk.id)
			}
			if story.waits {
				for _, other := range s.machines[:2] {
					status := other.process.host.Status()
					if status.Serving || len(status.Blocked) != 1 ||
						!strings.Contains(status.Membership.Explain(status.Blocked[0].Blocker), "shapeshift recover --lost") {
						t.Errorf("node %d serves=%v, and waits for %+v", other.disk.id, status.Serving, status.Blocked)
					}
				}
				if spans := s.recoverFrom(m); len(spans) > 0 {
					t.Errorf("the recovery has rebuilt %v", spans)
				}
			}
			s.put(1, 0, bound)
			s.checkAnswers()
		})
	}
}

// Node 3's machine is seen by node 1 with its old disk all through the outage, so it has run no recovery.
func TestAnOldDiskThatWasFoundBeforeALapseNeedsNoOperator(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.rejoinOld = s.rejoinWhenSpared
	s.quorum(1, 2, 3)
	m := s.byID[3]
	copied := m.disk.clone()
	s.put(1, 0, bound)
	s.sleep(5 * time.Second)
	s.crash(m)
	m.disk = copied
	m.disk.old = true
	s.boot(m, false)
	s.sleep(100 * time.Millisecond)
	s.crash(s.byID[2])
	if s.sleep(longOutage); m.disk.id != 3 || s.byID[1].process.host.Status().Serving {
		t.Fatal("the script has not kept a majority away")
	}
	s.boot(s.byID[2], false)
	if s.sleep(20 * time.Second); m.disk.id == 3 {
		t.Fatal("node 3 has not rejoined")
	}
	s.put(1, 0, bound)
	s.checkAnswers()
}

func TestANodeWithAnOldDiskRejoinsUnaidedAfterALongOutage(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-given-up-nodes-serve.md", `the majority waits for an operator`) {
		return
	}
	s := newScript(t, 1, 1, 1)
	s.rejoinOld = s.rejoinWhenSpared
	s.quorum(1, 2, 3)
	m := s.byID[3]
	copied := m.disk.clone()
	s.put(1, 0, bound)
	s.sleep(5 * time.Second)
	s.crash(m)
	mend := s.sever(2)
	s.sleep(longOutage)
	mend()
	m.disk = copied
	m.disk.old = true
	s.boot(m, false)
	if s.sleep(30 * time.Second); m.disk.id == 3 {
		t.Error("the majority waits for an operator, so nobody can give the node a new ID")
	}
}
