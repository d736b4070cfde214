package admission

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestThrottleFollowsWhatIsServed(t *testing.T) {
	var throttle Throttle
	now := time.Unix(1, 0)
	// offer plays ten seconds, and returns how many of a period's requests were let in by the end.
	offer := func(offered, capacity int) (admitted int) {
		for period := range 100 {
			through := 0
			for range offered {
				now = now.Add(100 * time.Millisecond / time.Duration(offered))
				if throttle.Admits(now) {
					through++
					throttle.Ended(through > capacity)
				}
			}
			if period >= 90 {
				admitted += through
			}
		}
		return admitted / 10
	}
	for _, offered := range []int{1000, 20_000} {
		if admitted := offer(offered, 200); admitted < 195 || admitted > 240 {
			t.Errorf("with room for 200 of %d, %d were let in", offered, admitted)
		}
	}
	if admitted := offer(1000, 1000); admitted != 1000 {
		t.Errorf("with room for all again, %d of 1000 were let in", admitted)
	}
}

// Five connections flood a group that has room for 20 requests in a period. A sixth sends 10 to another.
func TestThrottleSparesASenderWhoseRequestsAreServed(t *testing.T) {
	var throttle Throttle
	var flooders [5]Sender
	var bystander Sender
	now, flooded, throttled := time.Unix(1, 0), 0, 0
	for period := range 100 {
		through := 0
		for i := range 1000 {
			now = now.Add(throttlePeriod / 1000)
			if flooder := &flooders[i%len(flooders)]; throttle.AdmitsFrom(flooder, now) {
				through++
				throttle.EndedFrom(flooder, through > 20, now)
			}
			switch {
			case i%100 != 50:
			case !throttle.AdmitsFrom(&bystander, now):
				throttled++
			case period == 50 && i == 50: // one refusal is not enough
				throttle.EndedFrom(&bystander, true, now)
			default:
				throttle.EndedFrom(&bystander, false, now)
			}
		}
		if period >= 90 {
			flooded += through
		}
	}
	if throttled > 0 || flooded < 195 || flooded > 260 {
		t.Errorf("%d of the bystander's were refused, and %d of the flood's were let in where there was room for 200", throttled, flooded)
	}
}

// When it is the node that is full, nobody is spared for long.
func TestThrottleHoldsBackManySmallSenders(t *testing.T) {
	var throttle Throttle
	senders := make([]Sender, 2003)
	now, admitted := time.Unix(1, 0), 0
	for period := range 100 {
		through := 0
		for i := range 2000 {
			now = now.Add(throttlePeriod / 2000)
			if sender := &senders[(period*2000+i)*7%len(senders)]; throttle.AdmitsFrom(sender, now) {
				through++
				throttle.EndedFrom(sender, through > 200, now)
			}
		}
		if period >= 20 {
			admitted += through
		}
	}
	if admitted /= 80; admitted < 195 || admitted > 240 {
		t.Errorf("with room for 200 of 2000, %d were let in", admitted)
	}
}

func TestThrottleOpensAgainForRequestsThatComeInBursts(t *testing.T) {
	var throttle Throttle
	now, admitted := time.Unix(1, 0), 0
	for burst := range 60 {
		now, admitted = now.Add(400*time.Millisecond), 0
		for range 2000 {
			if throttle.Admits(now) {
				admitted++
				throttle.Ended(burst < 5)
			}
		}
	}
	if admitted != 2000 {
		t.Errorf("long after the last refusal, %d of 2000 were let in", admitted)
	}
}

// In each period 2,000 requests come on connections of their own, and 200 on one that lasts, for a group that has room
// for 200. Another that lasts sends 10 to another group.
func TestThrottleHoldsBackSendersThatNeverStayToBeBlamed(t *testing.T) {
	var throttle Throttle
	var lasting, bystander Sender
	now, admitted, ofLasting, throttled := time.Unix(1, 0), 0, 0, 0
	dice := rand.New(rand.NewPCG(1, 1))
	for period := range 100 {
		through := 0
		for i := range 2200 {
			now = now.Add(throttlePeriod / 2200)
			sender := new(Sender)
			if dice.IntN(11) == 0 {
				sender = &lasting
			}
			if throttle.AdmitsFrom(sender, now) {
				through++
				throttle.EndedFrom(sender, through > 200, now)
				if period >= 20 && sender == &lasting {
					ofLasting++
				}
			}
			switch {
			case i%220 != 0:
			case throttle.AdmitsFrom(&bystander, now):
				throttle.EndedFrom(&bystander, false, now)
			default:
				throttled++
			}
		}
		if period >= 20 {
			admitted += through
		}
	}
	if admitted, ofLasting = admitted/80, ofLasting/80; admitted < 195 || admitted > 240 || ofLasting < 15 || throttled > 0 {
		t.Errorf("with room for 200, %d were let in, %d of them on the connection that lasts; %d of the bystander's were refused",
			admitted, ofLasting, throttled)
	}
	// Once they have gone, a newcomer is spared again, though the other floods on.
	for period := range 40 {
		through := 0
		for range 2000 {
			if now = now.Add(throttlePeriod / 2000); throttle.AdmitsFrom(&lasting, now) {
				through++
				throttle.EndedFrom(&lasting, through > 200, now)
			}
		}
		if period >= 30 && !throttle.AdmitsFrom(new(Sender), now) {
			t.Fatalf("a newcomer was refused %d periods later", period)
		}
	}
}
