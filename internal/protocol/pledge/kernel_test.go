package pledge

import (
	"testing"
	"time"
)

func sound(maxError time.Duration) Estimate { return Estimate{Synchronised: true, MaxError: maxError} }

// estimate exchanges heartbeats for a time, while the two kernels repeat their estimates.
func (p *pair) estimate(d time.Duration, senders, receivers Estimate) {
	for end := p.now + d; p.now < end; p.beat(EstimateEvery) {
		p.sender.SetEstimate(senders)
		p.receiver.SetEstimate(receivers)
	}
}

// estimating returns two nodes that have had sound estimates for long enough.
func estimating(senders, receivers time.Duration) *pair {
	p := newPair(Config{Auto: true}, Config{Auto: true})
	p.estimate(estimatePeriod+time.Second, sound(senders), sound(receivers))
	return p
}

func TestWhichEstimatesAreTrusted(t *testing.T) {
	const second = time.Second
	type spell struct {
		lasts    time.Duration
		estimate Estimate
	}
	settled, unsound := spell{61 * second, sound(ms)}, Estimate{Synchronised: true, Unsound: true}
	for name, test := range map[string]struct {
		spells  []spell
		silence time.Duration // of the kernel, afterwards
		kernel  uint64        // of both nodes
		want    Standing
		bound   time.Duration
	}{
		"none yet":                    {silence: 61 * second, want: Unchecked},
		"too few":                     {spells: []spell{{59 * second, sound(ms)}}, want: Unchecked},
		"a small error":               {spells: []spell{settled}, want: On, bound: 5 * ms},
		"a larger one":                {spells: []spell{settled, {second, sound(8 * ms)}}, want: On, bound: 17 * ms},
		"that, nearly a minute ago":   {spells: []spell{settled, {second, sound(8 * ms)}, {59 * second, sound(ms)}}, want: On, bound: 17 * ms},
		"that, two minutes ago":       {spells: []spell{settled, {second, sound(8 * ms)}, {121 * second, sound(ms)}}, want: On, bound: 5 * ms},
		"the largest that is of use":  {spells: []spell{settled, {second, sound(124 * ms)}}, want: On, bound: 249 * ms},
		"one beyond that":             {spells: []spell{settled, {second, sound(125 * ms)}}, want: Unbounded},
		"one that would overflow":     {spells: []spell{settled, {second, sound(1 << 62)}}, want: Unbounded},
		"a negative one":              {spells: []spell{settled, {second, sound(-ms)}}, want: Unbounded},
		"an unsound one":              {spells: []spell{settled, {second, unsound}}, want: Unbounded},
		"one of those lately":         {spells: []spell{settled, {second, unsound}, {59 * second, sound(ms)}}, want: Unchecked},
		"one of those a minute ago":   {spells: []spell{settled, {second, unsound}, settled}, want: On, bound: 5 * ms},
		"no time service":             {spells: []spell{settled, {second, Estimate{}}}, want: Unsynchronised},
		"none, but one clock for all": {spells: []spell{{2 * second, Estimate{}}}, kernel: 7, want: On, bound: 5 * ms},
		"only old ones":               {spells: []spell{settled}, silence: 2 * second, want: Unchecked},
	} {
		p := newPair(Config{Auto: true, Kernel: test.kernel}, Config{ClockError: ms, Kernel: test.kernel})
		for _, s := range test.spells {
			p.estimate(s.lasts, s.estimate, sound(0))
		}
		p.beat(test.silence)
		p.send(100 * ms)
		trail, counts := p.receiver.Trail(1)
		status := p.sender.Status()
		if status.Standing != test.want || counts != (test.want == On) {
			t.Errorf("with %s it is %v, and not %v; its pledges count: %v", name, status.Standing, test.want, counts)
		}
		if want := min(test.bound+ms, 100*ms); counts && (status.ClockError != test.bound || trail.Round(ms/10) != want) {
			t.Errorf("with %s its bound is %v, and not %v; its pledges trail by %v", name, status.ClockError, test.bound, trail)
		}
	}
}

func TestNoPledgeWaitsForAReviewOfItsEstimate(t *testing.T) {
	for name, change := range map[string]func(*pair){
		"a pause":               func(p *pair) { p.pass(estimateLasts) },
		"a frozen machine":      func(p *pair) { p.sender.skew += time.Minute },
		"the loss of its bound": func(p *pair) { p.sender.SetEstimate(Estimate{}) },
	} {
		p := estimating(ms, ms)
		if !p.sender.Active() {
			t.Fatal("it has made no pledge")
		}
		change(p)
		p.pass(ms)
		if p.sender.Active() || p.packet().Pledge.Error != 0 {
			t.Errorf("it pledges after %s", name)
		}
	}
}

// The packet takes a fifth of what its route suggests, so only the wall clocks keep the receiver from counting too much.
func TestHonestEstimatesNeverCoverTooMuch(t *testing.T) {
	errors := []time.Duration{0, ms, 6 * ms, 20 * ms}
	for _, behind := range errors {
		for _, ahead := range errors {
			p := newPair(Config{Auto: true}, Config{Auto: true})
			p.sender.skew, p.receiver.skew = -behind, ahead
			p.estimate(estimatePeriod+time.Second, sound(behind), sound(ahead))
			p.send(20 * ms)
			p.pass(40 * ms)
			if covered, line := p.receiver.Covers(reader), p.sender.Line(); covered == 0 || covered > line {
				t.Errorf("with errors of %v and %v it covers %d, and its sender's line is at %d", behind, ahead, covered, line)
			}
		}
	}
}

func TestAHigherEstimateAppliesToPledgesAlreadyHeard(t *testing.T) {
	p := estimating(ms, ms)
	p.send(100 * ms)
	p.receiver.SetEstimate(sound(20 * ms))
	p.pass(ms)
	if trail, _ := p.receiver.Trail(1); trail.Round(ms/10) != 42*ms {
		t.Errorf("the pledge trails by %v", trail)
	}
}
