package sim

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
)

// Package auth is outside the host, so its seeds have a world of their own: real guards on virtual time, over a
// system group that is one linearizable store. A cut-off node stops judging only because of its lease on the rules,
// with none of the host's own reasons to stop serving. Goroutines that wake at one instant may run in any order, so a
// seed fixes the faults, and not every step.
type authWorld struct {
	ctx     context.Context
	running sync.WaitGroup

	mu       sync.Mutex
	delays   *rand.Rand
	records  kvtest.Memory
	revision kv.Revision
	view     *membership.View
	nodes    []*authNode // by ID, from 1
}

type authNode struct {
	*authWorld
	id    plan.NodeID
	guard *auth.Guard
	stop  context.CancelFunc
	cut   bool
	stall time.Duration // of the next answer from the system group, after which the node is cut off
	disks [][]byte      // all that it has saved
	known *membership.View
}

func (w *authWorld) locked(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

func (n *authNode) Self() plan.NodeID { return n.id }

func (*authNode) Now() clock.Instant { return clock.Instant(time.Now().UnixNano()) }

func (n *authNode) Present(context.Context) kv.Revision { return clock.Revisions(n.Now().Sub(0)) }

func (*authNode) CutOff() bool { return false }

func (n *authNode) MemberKey() string { return fmt.Sprint(keys.System.Start, "member/", n.id) }

// reach takes a one-way trip, and then does something unless the node is cut off.
func (n *authNode) reach(do func()) (err error) {
	var delay time.Duration
	n.locked(func() { delay = time.Duration(1+n.delays.IntN(50_000)) * time.Microsecond })
	time.Sleep(delay)
	n.locked(func() {
		if err = kv.ErrUnavailable; !n.cut {
			err = nil
			do()
		}
	})
	return err
}

func (w *authWorld) run(txn *kv.Txn) kv.Result {
	w.revision++
	result, _, err := kvtest.Run(&w.records, txn, []keys.Span{keys.System}, w.revision)
	if err != nil {
		panic(err)
	}
	return result
}

func (n *authNode) Txn(_ context.Context, txn *kv.Txn) (result kv.Result, err error) {
	var stall time.Duration
	err = n.reach(func() { result, stall, n.cut, n.stall = n.run(txn), n.stall, n.stall > 0, 0 })
	time.Sleep(stall)
	return result, err
}

func (n *authNode) Membership() (view *membership.View) {
	n.locked(func() { view = n.known })
	return view
}

func (n *authNode) CurrentMembership(context.Context) (*membership.View, error) {
	err := n.reach(func() { n.known = n.view })
	return n.Membership(), err
}

func (n *authNode) Confirm(ctx context.Context, m membership.Member) error {
	var other *authNode
	var guard *auth.Guard
	if err := n.reach(func() { other = n.nodes[m.ID-1] }); err != nil {
		return err
	}
	if err := other.reach(func() { guard = other.guard }); err != nil {
		return err
	}
	return guard.Confirm(ctx)
}

func (*authNode) CopyAfter(context.Context, membership.Member, uint64) ([]byte, error) {
	return nil, kv.ErrUnavailable
}

func (n *authNode) Save(data []byte) error {
	n.locked(func() { n.disks = append(n.disks, data) })
	return nil
}

// The next three are called with the lock held.

func (n *authNode) boot(disk []byte) {
	n.stop()
	ctx, stop := context.WithCancel(n.ctx)
	guard := auth.NewGuard(n, disk, slog.New(slog.DiscardHandler))
	n.guard, n.stop = guard, stop
	n.running.Go(func() { guard.Run(ctx) })
}

func (n *authNode) record(standing membership.Standing) {
	m, members := membership.Member{ID: n.id, Standing: standing}, n.view.Members
	n.view = &membership.View{Members: slices.Concat(members[:n.id-1], []membership.Member{m}, members[min(int(n.id), len(members)):])}
	n.run(&kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: keys.Point(n.MemberKey()), Value: codec.Marshal(&m)}}})
}

func (w *authWorld) join() {
	n := &authNode{authWorld: w, id: plan.NodeID(len(w.nodes) + 1), stop: func() {}, disks: [][]byte{nil}}
	w.nodes = append(w.nodes, n)
	n.record(membership.Active)
	n.known = w.view
	n.boot(nil)
}

func (w *authWorld) fault(rng *rand.Rand) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch n := w.nodes[rng.IntN(len(w.nodes))]; rng.IntN(12) {
	case 0, 1:
		n.cut = true
	case 2:
		n.stall = time.Duration(1+rng.IntN(3000)) * time.Millisecond
	case 3:
		n.boot(n.disks[rng.IntN(len(n.disks))])
	case 4:
		if len(w.nodes) < 8 {
			w.join()
		}
	case 5:
		if w.view.Size() > 2 {
			n.record(membership.Removed)
		}
	default:
		n.cut = false
	}
}

// playAuth has root turn Auth on and off, and grant and revoke ann's one role, through nodes that fail. Once a change
// has returned, each node must judge ann by it, or not at all.
func playAuth(t *testing.T, seed uint64) (verdicts int) {
	ctx, stop := context.WithCancel(t.Context())
	rng := rand.New(rand.NewPCG(seed, 0))
	w := &authWorld{ctx: ctx, delays: rand.New(rand.NewPCG(seed, 1)), view: new(membership.View)}
	defer w.running.Wait()
	defer stop()
	for range 3 {
		w.locked(w.join)
	}
	try := func(edit auth.Edit) error {
		ctx, cancel := context.WithTimeout(ctx, []time.Duration{time.Second, 5 * time.Second, time.Minute}[rng.IntN(3)])
		defer cancel()
		return w.nodes[rng.IntN(len(w.nodes))].guard.Change(ctx, auth.Caller{Operator: true}, edit)
	}
	change := func(edit auth.Edit) {
		for {
			switch try(edit) {
			case nil, auth.ErrUserExists, auth.ErrRoleNotGranted: // the last two follow an attempt that took effect
				return
			}
			w.fault(rng)
		}
	}
	change(auth.AddUser(auth.Root, nil))
	change(auth.GrantRole(auth.Root, auth.Root))
	change(auth.AddUser("ann", nil))
	began, enabled, granted := time.Now(), false, false
	for range 40 {
		w.fault(rng)
		time.Sleep(time.Duration(rng.IntN(700)) * time.Millisecond)
		if !enabled || rng.IntN(6) == 0 {
			enabled = !enabled
			change(map[bool]auth.Edit{true: auth.Enable, false: auth.Disable}[enabled])
		} else {
			granted = !granted
			change(map[bool]auth.Edit{true: auth.GrantRole("ann", auth.Root), false: auth.RevokeRole("ann", auth.Root)}[granted])
		}
		var checks sync.WaitGroup
		errs := make([]error, len(w.nodes))
		for i, n := range w.nodes {
			checks.Go(func() { errs[i] = n.guard.Check(ctx, auth.Caller{Certificate: "ann"}, auth.AsRoot) })
		}
		checks.Wait()
		for i, err := range errs {
			if err != nil && !auth.IsRefusal(err) {
				continue
			}
			if verdicts++; (err == nil) != (granted || !enabled) {
				t.Fatalf("seed %d: node %d judged by old rules at %v: %v", seed, i+1, time.Since(began), err)
			}
		}
	}
	return verdicts
}

func TestRevocations(t *testing.T) {
	t.Parallel()
	first, seeds := *firstFlag, cmp.Or(*seedsFlag, 12)
	if *seedFlag != 0 {
		first, seeds = *seedFlag, 1
	}
	for seed := first; seed < first+seeds; seed++ {
		synctest.Test(t, func(t *testing.T) {
			if verdicts := playAuth(t, seed); verdicts < 20 {
				t.Errorf("seed %d reached only %d verdicts", seed, verdicts)
			}
		})
	}
}
