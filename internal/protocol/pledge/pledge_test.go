package pledge

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const ms = time.Millisecond

// A node is one of two, which are 200 ms apart by the round trip. It is its own Timekeeper.
type node struct {
	*Table
	clock            clock.Clock
	skew             time.Duration // of its wall clock
	outvoted, offset time.Duration // as it has measured
}

func (n *node) Offset() time.Duration { return n.outvoted }
func (n *node) Compare(plan.NodeID) (time.Duration, time.Duration, bool) {
	return n.offset, 200 * ms, true
}

type pair struct {
	sender, receiver node
	now              time.Duration
}

// reader is of the sender's present boot.
var reader = plan.Reader{Node: 1, Session: 11}

func newPair(sender, receiver Config) *pair {
	p := &pair{now: time.Hour}
	for n, config := range map[*node]Config{&p.sender: sender, &p.receiver: receiver} {
		n.Table = New(config, &n.clock, n)
	}
	return p
}

func (p *pair) pass(d time.Duration) {
	p.now += d
	for _, n := range []*node{&p.sender, &p.receiver} {
		n.clock.Advance(clock.Instant(p.now), clock.Time(clock.Revisions(p.now+n.skew)))
		n.clock.Start(clock.Revisions(p.now))
		n.Advance()
	}
}

// beat exchanges heartbeats for a time.
func (p *pair) beat(d time.Duration) {
	for end := p.now + d; p.now < end; p.pass(reviewEvery) {
		var there, back wire.ClockSample
		p.sender.Describe(&there)
		p.receiver.Describe(&back)
		p.receiver.HearSample(1, &there)
		p.sender.HearSample(2, &back)
		p.sender.Tick()
		p.receiver.Tick()
	}
}

func (p *pair) packet() *wire.Packet {
	packet := &wire.Packet{Boot: wire.Boot{Nonce: 1, Start: 10}, SyncCount: 20, Reading: p.sender.clock.Reading()}
	p.sender.Sign(packet)
	return packet
}

func (p *pair) send(takes time.Duration) {
	packet := p.packet()
	p.pass(takes)
	p.receiver.Hear(1, packet)
}

func TestHowFarAPledgeTrailsTheClock(t *testing.T) {
	const none = -1
	for name, test := range map[string]struct {
		senders, receivers, skew, takes, since, want time.Duration
	}{
		"the error and the jitter":    {senders: 5 * ms, receivers: 5 * ms, takes: 100 * ms, want: 6 * ms},
		"the sender's greater error":  {senders: 20 * ms, receivers: ms, takes: 100 * ms, want: 21 * ms},
		"the receiver's":              {senders: ms, receivers: 20 * ms, takes: 100 * ms, want: 21 * ms},
		"an error above the way":      {senders: 200 * ms, receivers: ms, takes: 100 * ms, want: 100 * ms},
		"drift, with a small error":   {senders: ms, receivers: ms, takes: 100 * ms, since: 100 * ms, want: 10 * ms},
		"a short way":                 {senders: ms, receivers: ms, takes: 30 * ms, want: 2 * ms},
		"a long way":                  {senders: ms, receivers: ms, takes: 170 * ms, want: 75 * ms},
		"a sender that is far behind": {senders: ms, receivers: ms, skew: -time.Minute, takes: 100 * ms, want: 5 * ms},
		"one that is far ahead":       {senders: ms, receivers: ms, skew: time.Minute, takes: 100 * ms, want: 100 * ms},
		"the horizon":                 {senders: ms, receivers: ms, takes: 100 * ms, since: 200 * ms, want: 50 * ms},
		"silence":                     {senders: ms, receivers: ms, takes: 100 * ms, since: Horizon + ms, want: none},
		"a sender without the flag":   {receivers: ms, takes: 100 * ms, want: none},
		"a receiver without the flag": {senders: ms, takes: 100 * ms, want: none},
	} {
		p := newPair(Config{ClockError: test.senders}, Config{ClockError: test.receivers})
		p.sender.skew = test.skew
		p.beat(2 * settleFor)
		p.send(test.takes)
		p.pass(test.since)
		got, counts := p.receiver.Trail(1)
		if got = got.Round(ms / 10); !counts {
			got = none
		}
		if got != test.want {
			t.Errorf("%s: it trails by %v, and not %v", name, got, test.want)
		}
		if covered, line := p.receiver.Covers(reader), p.sender.Line(); covered > line || counts != (covered != 0) {
			t.Errorf("%s: it covers %d, and its sender's line is at %d", name, covered, line)
		}
	}
}

func vouched() *pair {
	p := newPair(Config{ClockError: 5 * ms}, Config{ClockError: 5 * ms})
	p.beat(2 * settleFor)
	return p
}

func TestAPledgeIsForTheSessionsOfItsBoot(t *testing.T) {
	p := vouched()
	p.send(100 * ms)
	for session, want := range map[plan.Session]bool{10: false, 11: true, 20: true, 21: false} {
		if got := p.receiver.Covers(plan.Reader{Node: 1, Session: session}) != 0; got != want {
			t.Errorf("it covers session %d: %v", session, got)
		}
	}
}

func TestAPacketThatHasQueuedTakesNothingBack(t *testing.T) {
	p := vouched()
	slow := p.packet()
	p.pass(50 * ms)
	p.send(100 * ms)
	before := p.receiver.Covers(reader)
	if p.receiver.Hear(1, slow); p.receiver.Covers(reader) != before {
		t.Errorf("the cover has moved by %v", clock.Duration(p.receiver.Covers(reader)-before))
	}
}

func TestWhyANodeFallsBack(t *testing.T) {
	unsynchronised := func(own, peers uint64) func(*pair) {
		return func(p *pair) {
			p.sender.config.Kernel, p.receiver.config.Kernel = own, peers
			p.sender.SetEstimate(Estimate{})
		}
	}
	for name, test := range map[string]struct {
		want   Standing
		change func(*pair)
	}{
		"no check of its clock":        {Unchecked, func(p *pair) { p.sender.clock.SetAdrift(true, false) }},
		"no time service":              {Unsynchronised, unsynchronised(0, 0)},
		"none, and another kernel":     {Unsynchronised, unsynchronised(7, 8)},
		"none, but one kernel for all": {On, unsynchronised(7, 7)},
		"being outvoted":               {Disagrees, func(p *pair) { p.sender.outvoted = -6 * ms }},
		"that, within the bound":       {On, func(p *pair) { p.sender.outvoted = 4 * ms }},
		"an offset from its peers":     {Disagrees, func(p *pair) { p.sender.offset = 26 * ms }},
		"one that a route explains":    {On, func(p *pair) { p.sender.offset = -24 * ms }},
	} {
		p := vouched()
		pledged := p.sender.Line()
		test.change(p)
		p.beat(time.Second)
		p.send(100 * ms)
		_, counts := p.receiver.Trail(1)
		if got := p.receiver.StandingOf(1); got != test.want || counts != (got == On) {
			t.Errorf("with %s it is %v, and not %v; its pledges count: %v", name, got, test.want, counts)
		}
		if kept := clock.Duration(p.sender.Line() - pledged); kept < Horizon-ms || test.want != On && kept > 3*Horizon {
			t.Errorf("with %s its line has gone on by %v", name, kept)
		}
	}
}

func TestALineBoundsEveryPledge(t *testing.T) {
	type made struct {
		revision kv.Revision
		at       clock.Instant
	}
	dice := rand.New(rand.NewPCG(1, 2))
	some := func() time.Duration {
		return time.Duration(dice.Int64N(1 + dice.Int64N(1+dice.Int64N(int64(time.Second)))))
	}
	var line Line
	var all []made
	now, reading := clock.Instant(1), clock.Revisions(time.Hour)
	for range 2000 {
		line.add(reading, now)
		all = append(all, made{reading, now})
		now, reading = now.Add(some()), reading+clock.Revisions(some())
		for _, m := range all {
			if owed := m.revision + clock.Revisions(min(now.Sub(m.at), Horizon)); line.At(now) < owed {
				t.Fatalf("the line is %v short of a pledge of %v ago", clock.Duration(owed-line.At(now)), now.Sub(m.at))
			}
		}
	}
	for range 2*Horizon/ms + 1 {
		now, reading = now.Add(clock.Duration(clock.Revisions(ms)+1)), reading+clock.Revisions(ms)+1
		line.add(reading, now)
	}
	if line.At(now) != reading {
		t.Errorf("with a steady clock the line stays %v ahead", clock.Duration(line.At(now)-reading))
	}
}
