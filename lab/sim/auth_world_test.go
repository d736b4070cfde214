package sim

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
)

// This file has the clocks, the voters and the data of an authWorld. All of them need its lock.

var (
	authVoters = wire.System{Epoch: 1, Voters: plan.Nodes{101, 102, 103}}
	annsCaller = auth.Caller{Certificate: "ann"}
)

func virtualNow() clock.Instant { return clock.Instant(time.Now().UnixNano()) }

// A poller is one boot's clock and membership lease.
type poller struct {
	clock clock.Clock
	peers *liveness.Peers
}

// begin starts the cluster time so far behind the wall clock.
func (p *poller) begin(id plan.NodeID, nonce uint32, behind time.Duration) {
	p.clock.Advance(virtualNow(), time.Now())
	p.clock.Start(clock.FromTime(time.Now().Add(-behind)))
	p.reboot(id, nonce)
}

func (p *poller) reboot(id plan.NodeID, nonce uint32) {
	p.peers = liveness.New(id, wire.Boot{Nonce: nonce}, &p.clock, nil)
	p.peers.SetMembership(&membership.View{Members: []membership.Member{{ID: id}}})
	p.peers.Lease.Learn(authVoters)
}

// reading brings the clock up to date, and returns the cluster time.
func (p *poller) reading(slow bool) kv.Revision {
	p.clock.Advance(virtualNow(), time.Now())
	if slow {
		p.clock.Steer(0, true)
	}
	return p.clock.Reading()
}

type authVoter struct {
	poller
	id              plan.NodeID
	slow            bool
	logged, applied kv.Revision // the last change of the rules
}

func newAuthVoter(id plan.NodeID, slow bool) *authVoter {
	v := &authVoter{id: id, slow: slow}
	v.begin(id, 1, 0)
	return v
}

func (v *authVoter) restart() { v.reboot(v.id, v.peers.Boot().Nonce+1) }

// replicate has the voter log the last change of the rules, at once unless it is late, and apply it a little later.
func (v *authVoter) replicate(w *authWorld, rules kv.Revision, late bool) {
	delay, revision := time.Duration(w.delays.IntN(100))*time.Millisecond, w.revision
	if late {
		delay *= 30
	} else {
		v.logged = rules
		v.clock.Hear(revision)
	}
	if v.applied < rules {
		w.running.Go(func() {
			time.Sleep(delay)
			w.locked(func() { v.logged, v.applied = max(v.logged, rules), max(v.applied, rules) })
		})
	}
}

func (b *authBoot) AskVoters(ctx context.Context, question liveness.RulesQuestion) (answer liveness.RulesAnswer, err error) {
	done := make(chan func(), 1)
	b.locked(func() {
		b.reading(b.slow)
		b.peers.Lease.AskRules(question, func(a liveness.RulesAnswer, e error) { done <- func() { answer, err = a, e } })
	})
	for {
		b.locked(func() {
			b.reading(b.slow)
			if time.Now().Before(b.pausedUntil) {
				return
			}
			query, _ := b.peers.Lease.PollRules()
			if query != nil && b.stall > 0 {
				b.pausedUntil, b.stall = time.Now().Add(b.stall), 0
				time.AfterFunc(time.Until(b.pausedUntil), func() { b.locked(func() { b.cut = true }) })
			}
			for _, v := range b.voters {
				if query != nil {
					b.running.Go(func() { b.ask(v, *query) })
				}
			}
		})
		select {
		case takeIn := <-done:
			takeIn()
			return answer, err
		case <-ctx.Done():
			return liveness.RulesAnswer{}, ctx.Err()
		case <-time.After(liveness.Interval):
		}
	}
}

// ask takes a query to a voter, and its report back. Now and then the query is held up for long.
func (b *authBoot) ask(v *authVoter, query wire.MemberQuery) {
	var there, back time.Duration
	b.locked(func() {
		if b.delays.IntN(4) == 0 {
			there = time.Duration(b.delays.IntN(2500)) * time.Millisecond
		}
	})
	time.Sleep(there)
	report, lost := &wire.MemberReport{Query: query, System: authVoters, Current: true}, true
	_ = b.reach(func() {
		v.reading(v.slow)
		v.clock.Hear(query.Word.Reading)
		report.Rules, report.RulesPending, report.Reading = v.applied, v.logged != v.applied, v.clock.Reading()
		v.peers.Lease.AnswerRules(b.id, report)
		back, lost = time.Until(b.pausedUntil), b.deaf
	})
	b.trip()
	time.Sleep(back)
	b.locked(func() {
		if !lost {
			b.reading(b.slow)
			b.clock.Hear(report.Reading)
			b.peers.Lease.Hear(v.id, report)
		}
	})
}

// annsGroup is the group that has ann's keys. Its leader's cluster time may be anything from the highest that it has heard.
// A write that it has logged commits when some read needs that, unless it has been acknowledged.
type annsGroup struct {
	closed   kv.Revision
	unstable []annsWrite
	logged   int

	revocations int    // that have shut her out, and have returned
	readAfter   int    // how many had, at the last read
	late        string // describes a write that has taken effect too late
}

type annsWrite struct {
	stamp       kv.Revision
	revocations int // that had returned when it was permitted
}

// keepWriting has ann write at the node whenever she may. Her requests are held up, repeated and given up.
func (b *authBoot) keepWriting() {
	for ; b.ctx.Err() == nil; time.Sleep(300 * time.Millisecond) {
		pending := b.guard.BeginWrite(func() auth.Caller { return annsCaller })
		if !b.guard.Allows(annsCaller, auth.AsRoot) {
			pending.End()
			continue
		}
		var write annsWrite
		var sendings int
		b.locked(func() { write.revocations, sendings = b.data.revocations, 1+b.delays.IntN(3) })
		for ; sendings > 0 && b.ctx.Err() == nil; sendings-- {
			sent := b.Present(b.ctx)
			if until, err := pending.Until(sent); err == nil {
				b.running.Go(func() { b.deliver(write, sent, until) })
			}
			time.Sleep(100 * time.Millisecond)
		}
		pending.Abandon()
	}
}

func (w *authWorld) deliver(write annsWrite, sent, until kv.Revision) {
	var delay time.Duration
	w.locked(func() { delay = time.Duration(w.delays.IntN(6000)) * time.Millisecond })
	time.Sleep(delay)
	w.locked(func() {
		g := &w.data
		write.stamp = max(g.closed+1, []kv.Revision{sent, sent + clock.Revisions(delay), until}[w.delays.IntN(3)])
		if write.stamp > until {
			return
		}
		g.unstable = append(g.unstable, write)
		g.logged++
		if write.revocations < g.readAfter {
			g.late = "a write was logged after a read that followed its revocation"
		}
	})
}

// read has root read her keys, as soon as the node has a lease.
func (b *authBoot) read() {
	if b.guard.Check(b.ctx, auth.Caller{Operator: true}, auth.AsRoot) != nil {
		return
	}
	b.locked(func() {
		g, at := &b.data, b.reading(b.slow)
		g.closed, g.readAfter = max(g.closed, at), g.revocations
		g.unstable = slices.DeleteFunc(g.unstable, func(write annsWrite) bool { return write.stamp <= at })
		if slices.ContainsFunc(g.unstable, func(write annsWrite) bool { return write.revocations < g.revocations }) {
			g.late = fmt.Sprintf("a read at node %d missed a write that may yet commit, after its revocation", b.id)
		}
	})
}
