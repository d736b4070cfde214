package faults

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// Nothing has failed but one site's link. The other sites are a majority, and are rightly serving.
func TestRecoverDoesNotTakeAMajorityOfSitesForLostUnasked(t *testing.T) {
	t.Parallel()
	s := newCoasts(t)
	s.put(s.node("sydney-1"), "key", "before")
	must(t, s.lab.Cut("sydney"))
	for _, flags := range [][]string{{"--yes"}, {"--yes", "--lost", "virginia,ohio"}} {
		done, err := s.recover(s.node("sydney-1"), flags...)
		if err == nil || !strings.Contains(err.Error(), "--lost ohio-1,virginia-1 --they-are-off") {
			t.Errorf("recover %v gave %+v, %v", flags, done, err)
		}
	}
	s.put(s.node("ohio-1"), "key", "after")
	s.neverWrong(2*time.Second, "key", "after", "sydney-1")
	s.lab.Heal()
	if s.expectValue("key", "after"); len(s.running()) != 3 {
		t.Errorf("only %v are running", s.running())
	}
}

// Only the link between Sydney and Ohio is cut. They reach each other through Virginia, and `nodes` shows all three up.
func TestRecoverGivesUpNoNodeThatIsReachedThroughAnother(t *testing.T) {
	t.Parallel()
	s := newCoasts(t)
	must(t, s.lab.CutLink("sydney", "ohio"))
	time.Sleep(3 * time.Second)
	s.put(s.node("ohio-1"), "key", "value")
	if done, err := s.recover(s.node("sydney-1"), "--yes"); err == nil || !strings.Contains(err.Error(), "still hears from ohio-1") {
		t.Errorf("every node was up, and yet recover gave %+v, %v", done, err)
	}
	if s.expectValue("key", "value"); len(s.running()) != 3 {
		t.Errorf("only %v are running", s.running())
	}
}

const servedBehindACut = `after "after" was acknowledged|given up has acknowledged a write`

func TestNodesThatWereGivenUpServeNothingWhenTheyWakeBehindACut(t *testing.T) {
	t.Parallel()
	s, key, voters, others := ownersSites(t)
	must(t, errors.Join(on(s.lab.Pause, voters...)(), s.lab.Cut(voters...)))
	s.giveUp(key, voters, others)
	must(t, on(s.lab.Resume, voters...)())
	s.expectRefusals(key)
}

// Two of the three are off, as the guide asks. The third is alone, serves nothing, and so seems harmless.
func TestNodesThatWereGivenUpServeNothingWhenTheyRestartBesideOneThatRanOn(t *testing.T) {
	t.Parallel()
	s, key, voters, others := ownersSites(t)
	off := slices.DeleteFunc(slices.Clone(voters), func(site string) bool { return site == owner })
	must(t, errors.Join(on(s.lab.Kill, off...)(), s.lab.Cut(voters...)))
	s.giveUp(key, voters, others)
	must(t, on(s.lab.Start, off...)())
	s.expectRefusals(key)
}

// The three cannot tell this from the loss of the other two sites, which they must survive.
func TestNodesThatWereGivenUpServeNothingWhenTheyRunOnBehindACut(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-given-up-nodes-serve.md", servedBehindACut) {
		return
	}
	s, key, voters, others := ownersSites(t)
	must(t, s.lab.Cut(voters...))
	s.giveUp(key, voters, others)
	s.expectRefusals(key)
}

// Sydney gives up the other two, and then starts from a copy of its disk that does not have the recovery.
func TestNodesThatWereGivenUpServeNothingBesideASurvivorWhoseDiskIsOld(t *testing.T) {
	t.Parallel()
	s := newCoasts(t)
	lost := []string{"ohio", "virginia"}
	must(t, s.lab.SaveDisk("sydney"))
	s.put(s.node("sydney-1"), "key", "before")
	time.Sleep(3 * time.Second)
	must(t, errors.Join(on(s.lab.Pause, lost...)(), s.lab.Cut("sydney")))
	s.giveUp("key", lost, []string{"sydney"})
	must(t, errors.Join(s.lab.Kill("sydney"), s.lab.Rollback("sydney"), on(s.lab.Resume, lost...)()))
	s.lab.Heal()
	must(t, s.lab.Start("sydney"))
	for _, n := range []string{"ohio-1", "virginia-1"} {
		must(t, s.await(n+" finds the disk old", timeout, logs(s.node(n), "with an old disk")))
	}
	s.neverWrong(10*time.Second, "key", "after", "ohio-1", "virginia-1")
}
