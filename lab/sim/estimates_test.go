package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/pledge"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// newEstimatingScript is newPledgedScript with --clock-error=auto. The near nodes' kernels say that their clocks are
// exact, and the far node's says whatever far holds at the time.
func newEstimatingScript(t *testing.T, far *pledge.Estimate, change func(*script)) *script {
	s := newPledgedScript(t, func(s *script) {
		s.scenario.clockError, s.scenario.autoClockError = 0, true
		change(s)
	})
	var poll func()
	poll = func() {
		s.byID[1].process.setEstimate(pledge.Estimate{Synchronised: true})
		s.byID[2].process.setEstimate(pledge.Estimate{Synchronised: true})
		s.byID[3].process.setEstimate(*far)
		s.after(pledge.EstimateEvery, poll)
	}
	poll()
	s.sleep(time.Minute)
	return s
}

func TestAWriteWaitsForOneTripWhileTheKernelsEstimatesAreSound(t *testing.T) {
	t.Parallel()
	sound := pledge.Estimate{Synchronised: true, MaxError: time.Millisecond}
	far := sound
	s := newEstimatingScript(t, &far, func(*script) {})
	s.pledge(0, 1, plan.Timing{Ahead: farTrip / 2})
	for _, step := range []struct {
		estimate pledge.Estimate
		lasts    time.Duration
		quick    bool
	}{
		{sound, time.Second, true},
		{pledge.Estimate{Synchronised: true, Unsound: true}, time.Second, false},
		{sound, time.Second, false},
		{sound, time.Minute, true},
		{pledge.Estimate{Synchronised: true, MaxError: time.Second}, time.Second, false},
	} {
		far = step.estimate
		s.sleep(step.lasts)
		s.put(1, 0, bound) // a group at rest stamps further ahead
		s.sleep(time.Second)
		if took := s.timePut(1, 0); step.quick && took > farTrip*6/10 || !step.quick && took < farTrip {
			t.Errorf("after %v of %+v a put took %v", step.lasts, step.estimate, took)
		}
	}
}

// The clock and the route are those of TestOnlyAWrongClockOnALopsidedRouteBreaksAPledge.
func TestAKernelThatKnowsItsErrorKeepsAPledgeOnALopsidedRoute(t *testing.T) {
	t.Parallel()
	const behind = 16 * time.Millisecond
	for _, honest := range []bool{true, false} {
		far := pledge.Estimate{Synchronised: true}
		if honest {
			far.MaxError = behind
		}
		s := newEstimatingScript(t, &far, func(s *script) {
			s.byID[3].wallError = -behind
			s.tiltRoute(2, 0, 0.42)
			s.tiltRoute(2, 1, 0.42)
		})
		s.pledge(0, 1, plan.Timing{Ahead: 20 * time.Millisecond})
		s.after(farTrip, s.drop(func(m wire.Message) bool { return is[*wire.Raft](m) }, 3))
		s.startPuts(1, 0)
		s.sleep(time.Second)
		broken := s.failure != nil && s.failure.Check == Unawaited
		kept := s.failure == nil && s.counts[shownEarly] == 1
		if kept != honest || broken == honest {
			t.Errorf("with an estimate of %v: %v, kept %v", far.MaxError, s.failure, kept)
		}
	}
}
