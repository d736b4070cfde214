package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

const surgeGroups = 10

// A surge is puts of 1 KB that arrive at some rate, whether or not they are answered, at five nodes in five regions.
type surge struct {
	*script
	timeout time.Duration // of the clients
	surgeOutcomes
}

type surgeOutcomes struct {
	served           Tally
	refused, unknown int
	inFirst          int // served by the first group
	slow             int // served after over a second
}

// A timedClient is a client that leaves at a deadline.
type timedClient struct {
	*world
	deadline time.Duration
}

func (c timedClient) TimeLeft() (time.Duration, bool) { return c.deadline - c.now, true }

func (c timedClient) Err() error {
	if c.now > c.deadline {
		return errors.New("the client has left")
	}
	return nil
}

func startSurge(t *testing.T, timeout time.Duration) *surge { return startSeededSurge(t, 1, timeout) }

func startSeededSurge(t *testing.T, seed uint64, timeout time.Duration) *surge {
	if testing.Short() {
		t.Skip("it takes 10 s")
	}
	s := &surge{timeout: timeout}
	s.script = startScript(t, newWorld(seed, nil), []int{1, 1, 1, 1, 1}, func(from, to int) time.Duration {
		return fiveRegions[from][to] * time.Millisecond
	})
	s.scenario.fullSize = true // the witness is not told of these writes
	s.quorum(1, 2, 3, 4, 5)
	for group := 1; group < surgeGroups; group++ {
		s.mustSplit(overloadKey(group))
	}
	for group := range surgeGroups {
		s.aim(overloadKey(group), quorumLedBy(group))
	}
	s.sleep(5 * time.Second)
	return s
}

// arrive sends puts at a rate until some time.
func (s *surge) arrive(rate int, until time.Duration) {
	if s.now < until {
		key := fmt.Sprint(overloadKey(s.IntN(surgeGroups)), "/", s.IntN(1000))
		s.send(&kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: keys.Point(key), Value: make([]byte, 1000)}}})
		s.after(time.Duration(s.ExpFloat64()*float64(time.Second))/time.Duration(rate), func() { s.arrive(rate, until) })
	}
}

func (s *surge) send(txn *kv.Txn) {
	p, began, client := pick(s.world, s.machines...).process, s.now, timedClient{s.world, s.now + s.timeout}
	p.input(func() {
		p.spend(requestCost)
		p.host.Submit(client, txn, func(_ kv.Result, err error) {
			switch {
			case client.Err() == nil && err == nil:
				s.served.add(Tally{Operations: 1, Total: s.now - began, Longest: s.now - began})
				if s.now-began > time.Second {
					s.slow++
				}
				if txn.Then[0].Span.Start < overloadKey(1) {
					s.inFirst++
				}
			case client.Err() == nil && errors.Is(err, kv.ErrOverloaded):
				s.refused++
			default:
				s.unknown++
			}
		})
	})
}

// offer lets some time pass at a rate. So many must be served in each second, and no more than a share may time out.
func (s *surge) offer(rate int, length time.Duration, served int, timedOut float64) {
	s.t.Helper()
	s.surgeOutcomes = surgeOutcomes{}
	s.arrive(rate, s.now+length)
	s.sleep(length)
	goodput, report := float64(s.served.Operations)/length.Seconds(), s.t.Logf
	if goodput < float64(served) || float64(s.unknown) > timedOut*float64(rate)*length.Seconds() || s.failure != nil {
		report = s.t.Fatalf
	}
	report("of %d a second, %.0f were served, in a mean of %v and at most %v; %d were refused, and %d timed out; failure %v",
		rate, goodput, s.served.Mean(), s.served.Longest, s.refused, s.unknown, s.failure)
}

func (s *surge) expectCalm(rate int) {
	s.t.Helper()
	if s.offer(rate, 2*time.Second, rate*8/10, 0); s.refused > 0 || s.served.Mean() > 200*time.Millisecond {
		s.t.Error("the cluster has not recovered")
	}
}

// Each disk takes under 1,000 of the puts in a second. No loop is busy.
func TestWritesThatTheDisksCannotTakeAreRefused(t *testing.T) {
	t.Parallel()
	s := startSurge(t, 10*time.Second)
	for _, m := range s.machines {
		m.perKiB = time.Millisecond
	}
	s.offer(2500, 12*time.Second, 400, 0.2)
	if s.offer(2500, 12*time.Second, 500, 0.1); s.served.Mean() > 1600*time.Millisecond {
		t.Error("the writes that are accepted wait in a line that is mostly refused")
	}
	s.offer(300, 10*time.Second, 250, 1)
	s.expectCalm(300)
}

// peaks has about how many puts a second the loops or the disks carry.
var peaks = map[string]int{"loops": 1700, "disks": 660}

func TestWhatAnOverloadAcceptsIsAnsweredWithinASecond(t *testing.T) {
	t.Parallel()
	for limit := range peaks {
		t.Run(limit, func(t *testing.T) {
			t.Parallel()
			offerBeyondPeak(t, limit, 2, 10*time.Second)
		})
	}
}

func TestWhatAHeavierOverloadAcceptsIsSoonAnsweredWithinASecond(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-overload-delays.md", `puts took over a second|of 3825 a second, 1[45]\d\d were served`) {
		return
	}
	offerBeyondPeak(t, "loops", 2.25, 6*time.Second)
	offerBeyondPeak(t, "disks", 2.25, 6*time.Second)
}

// offerBeyondPeak offers so many times what the loops or the disks carry, and judges the answers once it has had some time to settle.
func offerBeyondPeak(t *testing.T, limit string, times float64, settling time.Duration) {
	s, peak := startSurge(t, 10*time.Second), peaks[limit]
	if limit == "loops" {
		s.scenario.cpuCost = 40
	} else {
		for _, m := range s.machines {
			m.perKiB = time.Millisecond
		}
	}
	offered := int(times * float64(peak))
	s.offer(peak/2, 3*time.Second, peak/3, 0)
	s.offer(offered, settling, peak/2, 0)
	if s.offer(offered, 8*time.Second, peak*9/10, 0); 100*s.slow > s.served.Operations {
		t.Errorf("%d of %d puts took over a second", s.slow, s.served.Operations)
	}
}

// A tenth of the puts are for a group that needs one of two such disks, so most writes at each node are quick.
func TestOneGroupThatItsDisksCannotCarryGoesOnServing(t *testing.T) {
	t.Parallel()
	s := startSurge(t, 10*time.Second)
	s.systemOn(1, 2, 3)
	s.placeGroup(overloadKey(0), 3, 4, 5)
	for group := 1; group < surgeGroups; group++ {
		s.placeGroup(overloadKey(group), 1, 2, 3)
	}
	s.byID[4].perKiB, s.byID[5].perKiB = 50*time.Millisecond, 50*time.Millisecond
	s.offer(400, 20*time.Second, 320, 0.1)
	if s.offer(400, 15*time.Second, 320, 0.1); s.inFirst < 50 {
		t.Errorf("the slow group served %d puts", s.inFirst)
	}
}

func TestDisksThatAreSlowHoweverLittleTheyWriteHaveNothingRefused(t *testing.T) {
	t.Parallel()
	s := startSurge(t, 10*time.Second)
	for _, m := range s.machines {
		m.capped = 300 * time.Millisecond
	}
	if s.offer(1000, 15*time.Second, 800, 0); s.refused > 0 {
		t.Error("a load that the cluster could carry was refused")
	}
	if s.served.Longest > 1500*time.Millisecond {
		t.Errorf("a put took %v, which is over five syncs", s.served.Longest)
	}
}

// Other files come to share the disks while the load is high, so no small sync shows that the time is not due to the log's bytes.
func TestDisksThatBecomeSlowUnderLoadHaveNothingRefused(t *testing.T) {
	t.Parallel()
	s := startSurge(t, 10*time.Second)
	s.offer(1200, time.Second, 900, 0)
	for _, m := range s.machines {
		m.capped = 300 * time.Millisecond
	}
	if s.offer(1200, 15*time.Second, 1050, 0); s.refused > 0 || s.served.Longest > 1500*time.Millisecond {
		t.Error("a load that the cluster could carry was held back")
	}
}

// The loops carry about 1,400 puts a second. A line that stood for as long as the clients wait would serve none.
func TestClientsWithShortTimeoutsAreServedInAnOverload(t *testing.T) {
	t.Parallel()
	overloadWithShortTimeouts(t, 1)
}

func TestClientsWithShortTimeoutsAreServedOnOtherSeeds(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("each seed takes 10 s")
	}
	for seed := uint64(2); seed <= 8; seed++ {
		if !t.Run(fmt.Sprint(seed), func(t *testing.T) { overloadWithShortTimeouts(t, seed) }) {
			t.Fatalf("the overload fails on seed %d", seed)
		}
	}
}

func overloadWithShortTimeouts(t *testing.T, seed uint64) {
	s := startSeededSurge(t, seed, 1500*time.Millisecond)
	s.scenario.cpuCost = 40
	s.offer(3500, 4*time.Second, 0, 1)
	s.offer(3500, 8*time.Second, 1100, 0.05)
	s.offer(500, 2*time.Second, 500, 0.1)
	s.expectCalm(500)
}

// This is TestWritesThatTheDisksCannotTakeAreRefused, but the clients wait for less than a write may take behind a slow disk.
func TestClientsWithShortTimeoutsAreServedWhileTheDisksAreOverloaded(t *testing.T) {
	t.Parallel()
	s := startSurge(t, 1500*time.Millisecond)
	for _, m := range s.machines {
		m.perKiB = time.Millisecond
	}
	s.offer(2000, 10*time.Second, 0, 1)
	s.offer(1500, 8*time.Second, 400, 0.1)
}
