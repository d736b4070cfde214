package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

func TestSlotsDivideAllRevisions(t *testing.T) {
	const period = 4096
	owners := make(map[kv.Revision]Slot)
	for slot := Slot(1); slot <= Slots; slot++ {
		var s Stamper
		s.SetSlot(slot)
		for rev := s.Above(0); rev <= period; rev = s.Above(0) {
			if other := owners[rev]; other != 0 {
				t.Fatalf("slots %d and %d both have revision %d", other, slot, rev)
			}
			owners[rev] = slot
		}
	}
	if len(owners) != period {
		t.Errorf("the slots have %d of the first %d revisions", len(owners), period)
	}
}

func TestAStampIsTheLeastThatIsFree(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, slot := range []Slot{1, 16, 17, 80, 81, 337, Slots} {
		var s Stamper
		s.SetSlot(slot)
		residue, shift := slot.share()
		reading, taken := kv.Revision(0), make(map[kv.Revision]bool)
		for range 2000 {
			reading += kv.Revision(random.IntN(2 << shift))
			s.Forget(reading)
			floor := reading + kv.Revision(random.IntN(4)*50<<shift)
			want := floor + 1
			for want%(1<<shift) != residue || taken[want] {
				want++
			}
			if got := s.Above(floor); got != want {
				t.Fatalf("slot %d: the stamp above %d is %d, want %d", slot, floor, got, want)
			}
			taken[want] = true
		}
		if len(s.used) > 10 {
			t.Errorf("slot %d: %d words are remembered", slot, len(s.used))
		}
	}
}

func TestNoStampIsHandedOutAgain(t *testing.T) {
	var s Stamper
	s.SetSlot(1)
	s.SetFloor(6400)
	first := s.Above(0)
	s.Forget(1 << 20)
	second := s.Above(0)
	s.SetSlot(2)
	s.SetSlot(1)
	if third := s.Above(0); first != 6464 || second != 1<<20 || third <= second {
		t.Errorf("the stamps are %d, %d and %d", first, second, third)
	}
}

func TestARevisionIsATime(t *testing.T) {
	when := time.Date(2030, 5, 6, 7, 8, 9, 0, time.UTC)
	if got := Time(FromTime(when)); !got.Equal(when) {
		t.Errorf("%v comes back as %v", when, got)
	}
	if year := Time(1 << 53).Year(); year != 2062 {
		t.Errorf("revisions reach 2^53 in %d", year)
	}
}

// BenchmarkStamper stamps 100,000 times a second, at four distances ahead.
func BenchmarkStamper(b *testing.B) {
	var s Stamper
	s.SetSlot(1)
	for i, reading := 0, kv.Revision(0); b.Loop(); i++ {
		reading += Revisions(10 * time.Microsecond)
		s.Forget(reading)
		s.Above(reading + Revisions(time.Duration(i%4)*50*time.Millisecond))
	}
}
