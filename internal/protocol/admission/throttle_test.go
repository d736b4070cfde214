package admission

import (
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
				if throttle.Ended(through > 20); through > 20 {
					flooder.Refused(now)
				}
			}
			switch {
			case i%100 != 50:
			case !throttle.AdmitsFrom(&bystander, now):
				throttled++
			case period == 50 && i == 50: // one refusal is not enough
				throttle.Ended(true)
				bystander.Refused(now)
			default:
				throttle.Ended(false)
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
				if throttle.Ended(through > 200); through > 200 {
					sender.Refused(now)
				}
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
