package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

func TestSlotsDivideAllRevisions(t *testing.T) {
	const period = 2 * block
	owners := make(map[kv.Revision]Slot)
	for slot := Slot(1); slot <= Slots; slot++ {
		var s Stamper
		if s.SetSlot(slot); slot <= 128 {
			s.Borrow(Loan{Highest: 128, Given: -Revisions(LoanTerm)})
		}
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
		residue, shift := kv.Revision(s.fixed.residue), s.fixed.shift
		from, until := kv.Revision(500<<shift), kv.Revision(1500<<shift)
		s.Borrow(Loan{AsOf: until - Revisions(LoanTerm), Highest: Slots, Given: from - Revisions(LoanTerm)})
		owns := func(rev kv.Revision) bool {
			if rev/block%2 == 0 {
				return rev%(1<<shift) == residue
			}
			return rev%2048 == kv.Revision(slot-1) && (rev > from || slot == 1) && rev <= until
		}
		reading, taken := kv.Revision(0), make(map[kv.Revision]bool)
		for range 2000 {
			reading += kv.Revision(random.IntN(5 << shift))
			s.Forget(reading)
			floor := reading + kv.Revision(random.IntN(4)*50<<shift)
			want := floor + 1
			for !owns(want) || taken[want] {
				want++
			}
			if got := s.Above(floor); got != want {
				t.Fatalf("slot %d: the stamp above %d is %d, want %d", slot, floor, got, want)
			}
			taken[want] = true
		}
		if words := len(s.fixed.used) + len(s.lent.used); words > 20 {
			t.Errorf("slot %d: %d words are remembered", slot, words)
		}
	}
}

func TestNoStampIsHandedOutAgain(t *testing.T) {
	var s Stamper
	s.SetSlot(1)
	s.SetFloor(640)
	first := s.Above(0)
	s.Forget(1 << 20)
	second := s.Above(0)
	s.SetSlot(2)
	s.SetSlot(1)
	if third := s.Above(0); first != 704 || second != 1<<20 || third <= second {
		t.Errorf("the stamps are %d, %d and %d", first, second, third)
	}
}

// Members join one by one, and renew their loans seldom or never. All stamp at the same few instants, far ahead.
func TestLoansNeverOverlapWhileMembersJoin(t *testing.T) {
	for seed := range uint64(20) {
		joinAndStamp(t, rand.New(rand.NewPCG(seed, 0)))
	}
}

func joinAndStamp(t *testing.T, random *rand.Rand) {
	step := Revisions(LoanTerm / 4)
	var members []*Stamper
	owners := make(map[kv.Revision]Slot)
	for highest := Slot(1); highest <= 40; highest++ {
		members = append(members, new(Stamper))
		members[highest-1].SetSlot(highest)
		now := kv.Revision(highest) * step
		for _, s := range members {
			if random.IntN(3) == 0 || s.slot == highest {
				s.Borrow(Loan{AsOf: now, Highest: highest, Given: kv.Revision(s.slot) * step})
			}
			for range 30 {
				rev := s.Above(now + step*kv.Revision(random.IntN(6)))
				if other := owners[rev]; other != 0 {
					t.Fatalf("slots %d and %d both have revision %d", other, s.slot, rev)
				}
				owners[rev] = s.slot
			}
		}
	}
}

func TestTheLastMemberStampsAtTheDocumentedRate(t *testing.T) {
	for members, rate := range map[Slot]int{5: 549_000, 15: 305_000, 100: 34_000, 500: 8_500} {
		var s Stamper
		s.SetSlot(members)
		now := Revisions(time.Hour)
		s.Borrow(Loan{AsOf: now, Highest: members})
		s.Forget(now)
		last := now
		for range rate {
			last = s.Above(last)
		}
		if took := Duration(last - now); took > time.Second || (s.Backlog()-took).Abs() > 2*time.Millisecond {
			t.Errorf("the last of %d members took %v for %d stamps, and has a backlog of %v", members, took, rate, s.Backlog())
		}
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
	s.Borrow(Loan{AsOf: MaxReading, Highest: 15})
	for i, reading := 0, kv.Revision(0); b.Loop(); i++ {
		reading += Revisions(10 * time.Microsecond)
		s.Forget(reading)
		s.Above(reading + Revisions(time.Duration(i%4)*50*time.Millisecond))
	}
}
