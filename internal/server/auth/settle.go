package auth

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A revocation that has been committed returns once two things hold of every member.
//
//  1. It no longer goes by the old rules: it has confirmed that, or its lease on them has ended. Either way the last revision
//     that its writes can have by those rules is then known (writes.go). The highest of these is the fence.
//  2. It serves nothing below the fence: its cluster time has reached that, or it has no lease, and the voters from which it
//     would get one have reached it.
//
// Whenever a write by the old rules is logged, committed or resolved, its revision is at or below the fence. So every read that
// begins after the revocation has returned sees it, or no read ever does. That uses revisions only for their order, and holds
// however far apart the nodes' cluster times are. spec/warrant.pml checks it, and spec/polls.pml what the voters tell of leases.

// Unsettled reports a change that has been made, but whose caller could not wait for it to be in force everywhere.
type Unsettled struct {
	Nodes []string      // which have not answered
	Left  time.Duration // of their leases, at most
}

func (u Unsettled) Error() string {
	return fmt.Sprintf("the change is saved, but %s cannot be reached or has writes to finish, and may go by the old rules for another %v; "+
		"to wait for that, repeat the call with a longer timeout", strings.Join(u.Nodes, ", "), u.Left)
}

// A moment is a time by this node's monotonic clock, which limits a lease's verdicts, and a revision, which limits its writes.
type moment struct {
	at       clock.Instant
	revision kv.Revision
}

func earlier(a, b moment) moment { return moment{min(a.at, b.at), min(a.revision, b.revision)} }
func later(a, b moment) moment   { return moment{max(a.at, b.at), max(a.revision, b.revision)} }

// lapse returns when another node's lease has ended, if it was asked for by m.
func (m moment) lapse(term time.Duration) moment {
	return moment{m.at.Add(outlast(term)), m.revision + clock.Revisions(term)}
}

// momentAfter returns a moment by which every lease on older rules than x had been asked for. Some voter heard the asker's
// cluster time before it logged x, and a node has heard that voter's by the time that it learns of x.
func (g *Guard) momentAfter(ctx context.Context, x *index) (moment, error) {
	present := g.node.Present(ctx)
	if present == 0 {
		return moment{}, kv.ErrUnavailable
	}
	return moment{g.node.Now(), max(present, x.revision)}, nil
}

// settle returns once rules that had been replaced when it was called are in force nowhere.
func (g *Guard) settle(ctx context.Context) error {
	called := g.node.Now()
	x, err := g.refresh(ctx)
	if err != nil {
		return kv.ErrUnknown
	}
	began, err := g.momentAfter(ctx, x)
	if err != nil {
		return kv.ErrUnknown
	}
	view, err := g.node.CurrentMembership(ctx)
	if err != nil {
		return kv.ErrUnknown
	}
	began.at = called
	s := &settlement{
		guard: g, rules: x, term: enabledTerm, finalized: view.Active(version.RowChecksums),
		listedAt: began.revision, news: make(chan func()),
	}
	lapse := began.lapse(enabledTerm)
	if x.enabling != "" {
		s.term, lapse = openTerm, later(lapse, earlier(began, g.lease.Load().enablingSeen).lapse(openTerm))
	}
	for _, m := range view.Members {
		s.parties = append(s.parties, &party{Member: m, lapse: lapse})
	}
	if err := s.await(ctx); err != nil || x.enabling == "" {
		return err
	}
	// If this fails, the next change only waits longer than it has to, and tries again.
	_ = g.update(ctx, always, func(*index) bool { return false }, func(present *index, r *Rules) (bool, error) {
		r.enabling = ""
		return present.enabling == x.enabling, nil
	})
	return nil
}

// A settlement is one revocation's wait. Only the goroutine that runs await uses it, and its calls report to that.
type settlement struct {
	guard     *Guard
	rules     *index        // which have the revocation
	term      time.Duration // of the longest lease on older ones
	finalized bool

	// The parties are the members as of the revision listedAt, or later. One that joins after that takes its first lease on
	// the new rules, with a read of its own record, and so has passed that revision.
	parties  []*party
	listedAt kv.Revision
	listing  bool

	calls sync.WaitGroup
	news  chan func() // takes in the answer to a call
}

// A party is what a settlement knows of one member.
type party struct {
	membership.Member
	calling, confirmed bool

	lapse        moment        // when it has stopped going by the old rules, and the last revision of its writes by them
	writingUntil clock.Instant // it has said that it has such writes to finish, and is given a term for that
	reading      kv.Revision   // it serves nothing below this
	unleased     moment        // from that time on, it serves nothing below that revision either
}

// fence returns the last revision that a write by the old rules can have.
func (s *settlement) fence() (fence kv.Revision) {
	if !s.rules.Enabled { // so no write is forbidden
		return 0
	}
	for _, p := range s.parties {
		fence = max(fence, p.lapse.revision)
	}
	return fence
}

// settledAt returns when the member need no longer be waited for, or false if that takes more news.
func (p *party) settledAt(fence kv.Revision) (at clock.Instant, known bool) {
	at = max(p.lapse.at, p.writingUntil)
	if p.reading >= fence {
		return at, true
	}
	return max(at, p.unleased.at), p.unleased.revision >= fence
}

// worthAsking reports whether the member may have news soon: it has yet to confirm, or the fence is near.
func (p *party) worthAsking(fence, present kv.Revision) bool {
	return !p.confirmed || fence < present+clock.Revisions(drainWait)
}

// await waits until every member is settled. It gives up a little before ctx does, so that the caller hears why.
func (s *settlement) await(ctx context.Context) error {
	if deadline, has := ctx.Deadline(); has {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-min(time.Until(deadline)/10, time.Second)))
		defer cancel()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer s.calls.Wait()
	defer cancel()
	ticks := time.NewTicker(retryPause)
	defer ticks.Stop()
	present := s.guard.node.Present(ctx)
	for {
		fence := s.fence()
		waiting, soonest := s.waiting(fence)
		if len(waiting) == 0 && s.listedAt >= fence {
			return nil
		}
		for _, p := range waiting {
			if !p.calling && p.Standing != membership.Removed && p.worthAsking(fence, present) {
				s.call(ctx, p, fence)
			}
		}
		select {
		case takeIn := <-s.news:
			takeIn()
		case <-ticks.C:
			present = s.guard.node.Present(ctx)
			s.inquire(ctx, waiting, fence, present)
			s.relist(ctx, fence, present)
		case <-time.After(soonest):
		case <-ctx.Done():
			return s.unsettled(waiting, fence)
		}
	}
}

// waiting returns the members that are not settled, and how long it is until one may be without more news.
func (s *settlement) waiting(fence kv.Revision) (waiting []*party, soonest time.Duration) {
	now, soonest := s.guard.node.Now(), readTimeout
	for _, p := range s.parties {
		at, known := p.settledAt(fence)
		if !known || at > now {
			waiting = append(waiting, p)
		}
		if at > now {
			soonest = min(soonest, at.Sub(now))
		}
	}
	return waiting, soonest
}

func (s *settlement) unsettled(waiting []*party, fence kv.Revision) (u Unsettled) {
	confirmed := func(p *party) bool { return p.confirmed }
	if silent := slices.DeleteFunc(slices.Clone(waiting), confirmed); len(silent) > 0 { // the others wait for their writes
		waiting = silent
	}
	for _, p := range waiting {
		at, _ := p.settledAt(fence)
		u.Nodes, u.Left = append(u.Nodes, p.Name), max(u.Left, at.Sub(s.guard.node.Now()))
	}
	if len(waiting) == 0 {
		u.Nodes = []string{"the system group"}
	}
	slices.Sort(u.Nodes)
	u.Left = u.Left.Truncate(time.Second) + time.Second
	return u
}

func (s *settlement) report(ctx context.Context, takeIn func()) {
	select {
	case s.news <- takeIn:
	case <-ctx.Done():
	}
}

// call asks a member to confirm the rules, or if it has, to reach the fence.
func (s *settlement) call(ctx context.Context, p *party, fence kv.Revision) {
	g := s.guard
	if !p.confirmed {
		fence = 0
	}
	p.calling = true
	s.calls.Go(func() {
		word, err := g.confirmAt(ctx, p.Member, fence)
		if fence == 0 && word == (wire.RulesWord{}) { // version 14 has confirmed, allowing for formerSkew
			word = wire.RulesWord{Changes: s.rules.Changes, Reading: clock.MaxReading}
		}
		switch {
		case err == nil:
			s.report(ctx, func() { p.calling = false; s.hearWord(p, word) })
			return
		case strings.Contains(err.Error(), errWriting.Error()): // only its text is sent
			s.report(ctx, func() { s.hearWriting(p) })
		}
		select {
		case <-time.After(retryPause):
			s.report(ctx, func() { p.calling = false })
		case <-ctx.Done():
		}
	})
}

func (g *Guard) confirmAt(ctx context.Context, m membership.Member, fence kv.Revision) (wire.RulesWord, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if m.ID == g.node.Self() {
		return g.Confirm(ctx, fence)
	}
	return g.node.Confirm(ctx, m, fence)
}

func (s *settlement) hearWriting(p *party) {
	if !p.confirmed {
		p.writingUntil = s.guard.node.Now().Add(enabledTerm)
	}
}

// hearWord takes in what a member has said, to this node or to the voters.
func (s *settlement) hearWord(p *party, word wire.RulesWord) {
	if word.Changes >= s.rules.Changes && !p.confirmed {
		p.confirmed, p.lapse, p.writingUntil = true, moment{revision: word.LastWrite}, 0
	}
	p.reading = max(p.reading, word.Reading)
}

// inquire asks the voters about the members that are still awaited.
func (s *settlement) inquire(ctx context.Context, waiting []*party, fence, present kv.Revision) {
	if !s.finalized { // so they may not know of every lease
		for _, p := range waiting {
			p.reading = max(p.reading, present-clock.Revisions(formerSkew))
		}
		return
	}
	question := liveness.RulesQuestion{Applied: s.rules.revision, Timeout: enabledTerm}
	var missing []*party
	for _, p := range waiting {
		if p.worthAsking(fence, present) {
			missing, question.Missing = append(missing, p), append(question.Missing, p.ID)
		}
	}
	if len(missing) == 0 {
		return
	}
	s.calls.Go(func() {
		if answer, err := s.guard.node.AskVoters(ctx, question); err == nil {
			s.report(ctx, func() {
				for i, p := range missing {
					s.hearVoters(p, answer.LastPolls[i], answer.Reached)
				}
			})
		}
	})
}

// hearVoters takes in what a majority of the voters knows of a member. They have applied the revocation, and have reached some
// cluster time. So any later lease of the member is on the new rules, and brings that time with it.
func (s *settlement) hearVoters(p *party, last wire.LastPoll, reached kv.Revision) {
	asked := moment{s.guard.node.Now().Add(-last.Ago), last.Highest}
	p.lapse = earlier(p.lapse, asked.lapse(s.term))
	ends := asked.lapse(enabledTerm).at
	if p.unleased.revision < s.fence() {
		p.unleased = moment{ends, reached}
	}
	last.Word.Reading = min(last.Word.Reading, reached) // since it may restart, and know only what they tell it
	s.hearWord(p, last.Word)
}

// relist adds the members that have joined below the fence, once this node has reached that.
func (s *settlement) relist(ctx context.Context, fence, present kv.Revision) {
	if s.listing || s.listedAt >= fence || present < fence {
		return
	}
	s.listing = true
	s.calls.Go(func() {
		view, err := s.guard.node.CurrentMembership(ctx)
		s.report(ctx, func() {
			s.listing = false
			if err != nil {
				return
			}
			s.listedAt = present
			for _, m := range view.Members {
				if !slices.ContainsFunc(s.parties, func(p *party) bool { return p.ID == m.ID }) {
					s.parties = append(s.parties, &party{Member: m, confirmed: true})
				}
			}
		})
	})
}
