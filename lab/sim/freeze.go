package sim

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/readlease"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Only its wall clock tells a frozen machine of the time that has passed. A step back hides that time, so its leases
// outlast their grants. docs/promises.md excepts this, and journal/bug-frozen-reader.md says why. This file decides which
// reads that excuses. All of these must be so:
//
//   - A node was frozen, and its wall clock stepped back, between two of its loop's looks at the clocks.
//   - That node took the read in within readlease.MaxTerm of resuming.
//   - It then held, for one of the read's keys, a lease that it had asked for before.
//
// Such a read may be stale. It must still be the snapshot at its header. Nothing else is excused.

// A blackout is what a process's clocks have hidden from it.
type blackout struct {
	frozen, steppedBack bool // since its loop last read them

	heldTo clock.Instant // no lease that was asked for before the last freeze ends later, by clock.Latest
	until  time.Duration // when the excuse ends, once the process has resumed
}

// A blindRead is one that a node has taken in while it held a lease for too long.
type blindRead struct {
	at     time.Duration
	origin plan.NodeID
	keys   keys.Set // under that lease
}

// freeze pauses the process with its monotonic clock stopped, as when its machine is suspended.
func (p *process) freeze(lasts time.Duration) {
	if !p.blackout.frozen {
		_, latest := p.line()
		p.blackout.frozen, p.blackout.heldTo = true, latest.Add(readlease.MaxTerm)
	}
	until := max(p.pause.until, p.now+lasts)
	p.uptime -= time.Duration(float64(until-max(p.pause.until, p.now)) * (p.machine.rate + p.machine.oscillator.drift))
	p.pause.until = until
}

func (m *machine) stepWall(by time.Duration) {
	if m.wallError += by; by < 0 && m.process != nil {
		m.process.blackout.steppedBack = true
	}
}

// clocksRead is called as the loop reads the clocks.
func (b *blackout) clocksRead(now time.Duration) {
	if b.frozen && b.steppedBack {
		b.until = now + readlease.MaxTerm
	}
	b.frozen, b.steppedBack = false, false
}

func (b *blackout) excuses(now time.Duration) bool { return b.frozen && b.steppedBack || now < b.until }

// overholds reports whether a gate is open by a lease from before a blackout.
func (p *process) overholds(gate readlease.Gate) bool {
	if !p.blackout.excuses(p.now) || gate.Until > p.blackout.heldTo {
		return false
	}
	_, latest := p.line()
	return gate.Open(latest)
}

// takesIn is called as a transaction from a client of some node reaches the process.
func (p *process) takesIn(origin plan.NodeID, t *kv.Txn) {
	if !p.blackout.excuses(p.now) {
		return
	}
	for _, r := range p.hosted() {
		if under := t.Footprint().All.Within(r.State().Span); len(under) > 0 && p.overholds(r.Gate()) {
			p.blindReads = append(p.blindReads, blindRead{p.now, origin, under})
		}
	}
}

// takesInPacket is takesIn for the reads that other nodes have passed on.
func (p *process) takesInPacket(packet *wire.Packet) {
	for _, message := range packet.Messages {
		if request, ok := message.(*wire.Request); ok {
			if read, ok := request.Body.(*wire.Read); ok {
				p.takesIn(request.Origin, read.Txn)
			}
		}
	}
}

// readBlindly reports whether an operation that has just ended may be stale, if it wrote nothing.
func (c *cluster) readBlindly(o *operation) bool {
	return !o.alwaysWrites() && slices.ContainsFunc(c.blindReads, func(r blindRead) bool {
		return r.origin == o.node && r.at >= o.sentAt && slices.ContainsFunc(r.keys, o.txn().Footprint().All.Touches)
	})
}
