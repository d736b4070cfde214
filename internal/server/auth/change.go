package auth

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// Unsettled reports a change that has been made, but whose caller could not wait for it to be in force everywhere.
type Unsettled struct {
	Nodes []string      // which have not answered
	Left  time.Duration // of their leases, at most
}

func (u Unsettled) Error() string {
	return fmt.Sprintf("the change is saved, but %s cannot be reached or has writes to finish, and may go by the old rules for another %v; "+
		"to wait for that, repeat the call with a longer timeout", strings.Join(u.Nodes, ", "), u.Left)
}

// Change makes an edit for root, or for anyone while Auth is off. It returns once that is in force on every node.
// subject says, for the log, what is changed.
func (g *Guard) Change(ctx context.Context, caller Caller, edit Edit, subject ...any) error {
	return g.ChangeIf(ctx, caller, always, edit, subject...)
}

// A Proviso returns the conditions for one attempt at a change, on records of the system group.
type Proviso func() ([]kv.Compare, error)

func always() ([]kv.Compare, error) { return nil, nil }

// ChangeIf is Change with a proviso.
func (g *Guard) ChangeIf(ctx context.Context, caller Caller, provided Proviso, edit Edit, subject ...any) error {
	if err := g.Check(ctx, caller, AsAnyone); err != nil { // which looks its token up
		return err
	}
	var revokes bool
	var verdict error                // of the edit, which may have failed only because it had been made before
	hurries := func(x *index) bool { // a revocation has no time to spare for a read
		if !x.Enabled || x.judge(&g.tokens, caller, AsRoot) != nil {
			return false
		}
		rules := x.clone()
		revokes, err := edit(rules)
		rules.Changes++
		return revokes && err == nil && !rules.onlyAddsTo(x.Rules)
	}
	err := g.update(ctx, provided, hurries, func(x *index, r *Rules) (bool, error) {
		if err := x.judge(&g.tokens, caller, AsRoot); err != nil {
			return false, g.logRefusal(caller, err)
		}
		revokes, verdict = edit(r)
		revokes = revokes && (x.Enabled || r.Enabled)
		return verdict == nil, nil
	})
	if err != nil {
		return err
	}
	if verdict == nil {
		g.logger.Info("changed the users and roles", append(caller.attributes(caller.Name()), subject...)...)
	}
	if revokes {
		err = g.settle(ctx)
	}
	return cmp.Or(err, verdict)
}

// update stores what edit makes of a clone of the present rules, if it says to. It starts again if those have changed.
// It first tries the node's copy, if hurries says that edit would change that: the write itself shows whether it is current.
// A node that is cut off does not, since only the read would be refused promptly.
func (g *Guard) update(
	ctx context.Context, provided Proviso, hurries func(*index) bool, edit func(present *index, next *Rules) (store bool, err error),
) error {
	leave, err := g.changing.take(ctx, struct{}{})
	if err != nil {
		return err
	}
	defer leave()
	l := g.lease.Load()
	x := l.index
	for stale := x == g.replaced || !l.valid(g.node) || g.node.CutOff() || x.Changes < g.newest().Changes || !hurries(x); ; stale = true {
		if stale {
			if x, err = g.refresh(ctx); err != nil {
				return err
			}
		}
		rules := x.clone()
		if store, err := edit(x, rules); !store {
			return err
		}
		rules.Changes++
		next := encode(rules)
		if rules.Enabled == x.Enabled && rules.enabling == x.enabling &&
			slices.EqualFunc(next.buckets[:], x.buckets[:], bytes.Equal) {
			return nil
		}
		if next.size() > max(MaxBytes, x.size()) {
			return ErrTooMany
		}
		conditions, err := provided()
		if err != nil {
			return err
		}
		g.replaced = x
		if done, err := g.store(ctx, &x.records, &next, conditions...); done || err != nil {
			return err
		}
	}
}

// settle returns once no node holds a lease on rules that had been replaced when it was called.
func (g *Guard) settle(ctx context.Context) error {
	now := g.node.Now()
	x, err := g.refresh(ctx)
	if err != nil {
		return kv.ErrUnknown
	}
	// A member that is not in this view takes its first lease later, and so on the new rules.
	view, err := g.node.CurrentMembership(ctx)
	if err != nil {
		return kv.ErrUnknown
	}
	began, enablingSeen, removed := moment{now, x.revision}, g.lease.Load().enablingSeen, g.removals.note(view, g.node.Now())
	lapses := make(map[membership.Member]moment)
	for _, m := range view.Members {
		lastAsked := began // when the member can last have asked for a lease on the old rules
		if at, found := removed[m.ID]; found {
			lastAsked = earlier(began, at)
		}
		lapses[m] = lastAsked.lapse(guardedTerm)
		if x.enabling != "" {
			lapses[m] = later(lapses[m], earlier(lastAsked, enablingSeen).lapse(openTerm))
		}
	}
	if err := g.awaitAll(ctx, lapses); err != nil || x.enabling == "" {
		return err
	}
	// If this fails, the next change only waits longer than it has to, and tries again.
	_ = g.update(ctx, always, func(*index) bool { return false }, func(present *index, r *Rules) (bool, error) {
		r.enabling = ""
		return present.enabling == x.enabling, nil
	})
	return nil
}

// A moment is a time by both of the clocks that limit a lease. Its verdicts end by the first, and its writes by the second.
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

// timeTo is positive until a moment is known to have passed.
func (g *Guard) timeTo(ctx context.Context, m moment) time.Duration {
	if left := m.at.Sub(g.node.Now()); left > 0 {
		return left
	}
	return min(clock.Duration(m.revision-g.passed(ctx)), retryPause)
}

// passed returns a revision that every leader's clock has reached.
func (g *Guard) passed(ctx context.Context) kv.Revision {
	const skew = 100 * time.Millisecond // twenty times what commit wait allows for
	return g.node.Present(ctx) - clock.Revisions(skew)
}

// awaitAll waits until each member has confirmed, or its lease has lapsed. It gives up a little before ctx does, so
// that the caller hears why.
func (g *Guard) awaitAll(ctx context.Context, lapses map[membership.Member]moment) error {
	if deadline, has := ctx.Deadline(); has {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-min(time.Until(deadline)/10, time.Second)))
		defer cancel()
	}
	var mu sync.Mutex
	var unsettled Unsettled
	var calls sync.WaitGroup
	for m, lapse := range lapses {
		calls.Go(func() {
			if left := g.await(ctx, m, lapse); left > 0 {
				mu.Lock()
				defer mu.Unlock()
				unsettled.Nodes = append(unsettled.Nodes, m.Name)
				unsettled.Left = max(unsettled.Left, left.Truncate(time.Second)+time.Second)
			}
		})
	}
	if calls.Wait(); unsettled.Nodes == nil {
		return nil
	}
	slices.Sort(unsettled.Nodes)
	return unsettled
}

// await returns how much longer the member may go by the old rules, if ctx ends first. One that is finishing writes has its
// whole term again.
func (g *Guard) await(ctx context.Context, m membership.Member, lapse moment) (left time.Duration) {
	confirm := func() error {
		ctx, cancel := context.WithTimeout(ctx, left)
		defer cancel()
		switch {
		case m.Standing == membership.Removed:
			return errRemoved
		case m.ID == g.node.Self():
			return g.Confirm(ctx)
		}
		return g.node.Confirm(ctx, m)
	}
	for left = g.timeTo(ctx, lapse); left > 0 && ctx.Err() == nil; left = g.timeTo(ctx, lapse) {
		err := confirm()
		if err == nil {
			return 0
		}
		if strings.Contains(err.Error(), errWriting.Error()) { // only its text is sent
			lapse.at = max(lapse.at, g.node.Now().Add(guardedTerm))
		}
		select {
		case <-time.After(min(retryPause, g.timeTo(ctx, lapse))):
		case <-ctx.Done():
		}
	}
	return left
}

// Confirm returns once the node goes by rules that were current during the call, has them on its disk, and has no write
// under way that they forbid.
func (g *Guard) Confirm(ctx context.Context) error {
	x, err := g.refresh(ctx)
	if err == nil {
		err = g.save()
	}
	if err != nil {
		return err
	}
	return g.drain(ctx, x)
}

// removals remembers when this node first saw that each member had been removed. No lease of it begins later.
type removals struct {
	mu   sync.Mutex
	seen map[plan.NodeID]moment // replaced, and never modified
}

func (r *removals) note(view *membership.View, now clock.Instant) map[plan.NodeID]moment {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, m := range view.Members {
		if _, found := r.seen[m.ID]; m.Standing == membership.Removed && !found {
			seen := map[plan.NodeID]moment{m.ID: {now, view.Revision}}
			maps.Copy(seen, r.seen)
			r.seen = seen
		}
	}
	return r.seen
}
