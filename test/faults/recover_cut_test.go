package faults

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"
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

func TestNodesThatWereGivenUpAreAnotherStoreWhenTheyWakeBehindACut(t *testing.T) {
	t.Parallel()
	s, key, voters, others := ownersSites(t)
	must(t, errors.Join(on(s.lab.Pause, voters...)(), s.lab.Cut(voters...)))
	p := s.giveUp(key, voters, others)
	must(t, on(s.lab.Resume, voters...)())
	p.expectTwoStores()
}

// Two of the three are off, as the guide asks. The third is alone, serves nothing, and so seems harmless.
func TestNodesThatWereGivenUpAreAnotherStoreWhenTheyRestartBesideOneThatRanOn(t *testing.T) {
	t.Parallel()
	s, key, voters, others := ownersSites(t)
	off := slices.DeleteFunc(slices.Clone(voters), func(site string) bool { return site == owner })
	must(t, errors.Join(on(s.lab.Kill, off...)(), s.lab.Cut(voters...)))
	p := s.giveUp(key, voters, others)
	must(t, on(s.lab.Start, off...)())
	p.expectTwoStores()
}

// The three cannot tell this from the loss of the other two sites, which they must survive.
func TestNodesThatWereGivenUpAreAnotherStoreWhenTheyRunOnBehindACut(t *testing.T) {
	t.Parallel()
	s, key, voters, others := ownersSites(t)
	must(t, s.lab.Cut(voters...))
	p := s.giveUp(key, voters, others)
	if p.expectTwoStores() == 0 {
		t.Error("the majority has not gone on serving its own clients")
	}
}

// Sydney gives up the other two, and then starts from a copy of its disk that does not have the recovery.
// With that it would be a node of the old store, at the new store's address.
func TestNodesThatWereGivenUpAreAnotherStoreBesideASurvivorWhoseDiskIsOld(t *testing.T) {
	t.Parallel()
	s := newCoasts(t, "has left by a recovery")
	lost := []string{"ohio", "virginia"}
	must(t, s.lab.SaveDisk("sydney"))
	s.put(s.node("sydney-1"), "key", "before")
	time.Sleep(3 * time.Second)
	must(t, errors.Join(on(s.lab.Pause, lost...)(), s.lab.Cut("sydney")))
	p := s.giveUp("key", lost, []string{"sydney"})
	must(t, errors.Join(s.lab.Kill("sydney"), s.lab.Rollback("sydney"), on(s.lab.Resume, lost...)()))
	s.lab.Heal()
	must(t, s.lab.Start("sydney"))
	must(t, s.await("sydney-1 finds its disk old", timeout, logs(s.node("sydney-1"), "is an old copy")))
	must(t, s.awaitStopped([]string{"sydney"}))
	p.expectOldStoreOnly(10 * time.Second)
}
