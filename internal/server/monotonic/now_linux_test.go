package monotonic

import (
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A kernel models Linux's clocks, since a test may neither slew nor suspend its machine.
type kernel struct {
	raw, slewed, suspended time.Duration
	slew                   float64
	beforeRead             func()
}

func (k *kernel) run(d time.Duration) {
	k.raw, k.slewed = k.raw+d, k.slewed+time.Duration(float64(d)*(1+k.slew))
}

func (k *kernel) elapsed() time.Duration { return k.raw + k.suspended }

func (k *kernel) source() *source {
	return &source{
		raw:    func() time.Duration { k.beforeRead(); return k.raw },
		boot:   func() time.Duration { k.beforeRead(); return k.slewed + k.suspended },
		slewed: func() time.Duration { k.beforeRead(); return k.slewed },
	}
}

func TestNoSlewChangesTheRateAndSuspensionsCount(t *testing.T) {
	for _, slew := range []float64{-0.1, -1.0 / 12, 0, 1.0 / 12, 0.1} {
		k := &kernel{slew: slew, beforeRead: func() {}}
		s := k.source()
		began := s.now()
		k.run(time.Minute)
		k.suspended += time.Hour
		k.run(time.Minute)
		if took := s.now().Sub(began); took != time.Hour+2*time.Minute {
			t.Errorf("with a slew of %.3f, 62 minutes took %v", slew, took)
		}
	}
}

func TestAReadingIsOfSomeMomentOfTheCallHoweverItIsInterrupted(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	k := &kernel{slew: 1.0 / 12}
	const longestDelay = time.Millisecond
	k.beforeRead = func() {
		if k.run(time.Duration(random.Int64N(int64(longestDelay)))); random.IntN(10) == 0 {
			k.suspended += time.Second
		}
	}
	s := k.source()
	var last time.Duration
	for range 10_000 {
		least := max(last, k.elapsed()-longestDelay/10) // a delay within the call is measured by a slewed clock
		if last = time.Duration(s.now()); last < least || last > k.elapsed() {
			t.Fatalf("read %v between %v and %v", last, least, k.elapsed())
		}
	}
}

func TestNowKeepsPaceWithTheRawClock(t *testing.T) {
	before, began, after := read(unix.CLOCK_MONOTONIC_RAW), Now(), read(unix.CLOCK_MONOTONIC_RAW)
	time.Sleep(50 * time.Millisecond)
	least, took, most := read(unix.CLOCK_MONOTONIC_RAW)-after, Now().Sub(began), read(unix.CLOCK_MONOTONIC_RAW)-before
	if took < least || took > most+time.Millisecond {
		t.Errorf("%v passed, and from %v to %v by the raw clock", took, least, most)
	}
}

func BenchmarkNow(b *testing.B) {
	for b.Loop() {
		Now()
	}
}
