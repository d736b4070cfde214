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
