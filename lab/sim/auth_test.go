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
	versions "github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
)

// Package auth is outside the host, so its seeds have a world of their own: real guards and real polls on virtual time. The
// system group is one linearizable store, with three voters that hear of its changes late. A cut-off node stops judging only
// because of its lease on the rules, with none of the host's own reasons to stop serving. Cluster times run slow and leap, and
// only messages bring them together. Goroutines that wake at one instant may run in any order, so a seed fixes the faults,
// and not every step.
type authWorld struct {
	ctx     context.Context
	running sync.WaitGroup

	mu       sync.Mutex
	delays   *rand.Rand
	records  kvtest.Memory
	revision kv.Revision
	allSlow  bool        // every cluster time runs slow
	writers  plan.NodeID // ann writes at the nodes up to this one
	leaderAt time.Time   // when the system group has a leader again
	view     *membership.View
	nodes    []*authNode // by ID, from 1
	voters   [3]*authVoter
	data     annsGroup
}

type authNode struct {
	*authWorld
	id   plan.NodeID
	boot *authBoot
	slow bool // its cluster time runs as slowly as any may
	// A node that is cut reaches nobody, one that is deaf gets no answers, and one that is aloof reaches only the system group.
	cut, deaf, aloof bool
	stall            time.Duration // of the node as it next polls, after which it is cut off
	pausedUntil      time.Time
	disks            [][]byte // all that it has saved
	known            *membership.View
}

type authBoot struct {
	*authNode
	poller
	guard *auth.Guard
	stop  context.CancelFunc
	ctx   context.Context
}

func (w *authWorld) locked(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

func (n *authNode) Self() plan.NodeID { return n.id }

func (*authNode) Now() clock.Instant { return virtualNow() }

func (b *authBoot) Present(context.Context) (reading kv.Revision) {
	b.locked(func() { reading = b.reading(b.slow) })
	return reading
}

func (*authNode) CutOff() bool { return false }

func (n *authNode) MemberKey() string { return fmt.Sprint(keys.System.Start, "member/", n.id) }

// trip waits for as long as a message takes one way.
func (w *authWorld) trip() {
	var delay time.Duration
	w.locked(func() { delay = time.Duration(1+w.delays.IntN(50_000)) * time.Microsecond })
	time.Sleep(delay)
}

// reach takes a one-way trip, and then does something unless the node is cut off.
func (n *authNode) reach(do func()) (err error) {
	n.trip()
	n.locked(func() {
		if err = kv.ErrUnavailable; !n.cut {
			err = nil
			do()
		}
	})
	return err
}

// run has a majority of the voters take part in a transaction, for a node with some clock. It is called with the lock held.
func (w *authWorld) run(txn *kv.Txn, from *poller) kv.Result {
	late := w.voters[w.delays.IntN(len(w.voters))]
	w.revision = max(w.revision+1, from.clock.Reading())
	for _, v := range w.voters {
		if v != late {
			w.revision = max(w.revision, v.reading(v.slow))
		}
	}
	result, _, err := kvtest.Run(&w.records, txn, []keys.Span{keys.System}, w.revision)
	if err != nil {
		panic(err)
	}
	from.clock.Hear(w.revision)
	head, _, _ := w.records.Get(keys.Rules, clock.MaxReading)
	for _, v := range w.voters {
		v.replicate(w, head.Modified, v == late)
	}
	return result
}

func (b *authBoot) Txn(_ context.Context, txn *kv.Txn) (result kv.Result, err error) {
	var stall time.Duration
	b.locked(func() { stall = time.Until(b.leaderAt) })
	time.Sleep(stall)
	var deaf bool
	err = b.reach(func() {
		b.reading(b.slow)
		result, deaf = b.run(txn, &b.poller), b.deaf
	})
	if deaf {
		return kv.Result{}, kv.ErrUnknown
	}
	return result, err
}

func (n *authNode) Membership() (view *membership.View) {
	n.locked(func() { view = n.known })
	return view
}

func (b *authBoot) CurrentMembership(context.Context) (*membership.View, error) {
	err := b.reach(func() {
		b.reading(b.slow)
		b.run(new(kv.Txn), &b.poller)
		b.known = b.view
	})
	return b.Membership(), err
}

func (n *authNode) Confirm(ctx context.Context, m membership.Member, fence kv.Revision) (wire.RulesWord, error) {
	var guard *auth.Guard
	err := n.reach(func() {
		other := n.nodes[m.ID-1]
		if !slices.Contains([]bool{n.aloof, other.aloof, other.cut, other.deaf}, true) {
			guard = other.boot.guard
		}
	})
	if err != nil || guard == nil {
		return wire.RulesWord{}, kv.ErrUnavailable
	}
	defer n.trip()
	return guard.Confirm(ctx, fence)
}

func (*authNode) CopyAfter(context.Context, membership.Member, uint64) ([]byte, error) {
	return nil, kv.ErrUnavailable
}

func (n *authNode) Save(data []byte) error {
	n.locked(func() { n.disks = append(n.disks, data) })
	return nil
}

// The next five are called with the lock held.

func (w *authWorld) boots() (all []*authBoot) {
	for _, n := range w.nodes {
		all = append(all, n.boot)
	}
	return all
}

func (n *authNode) start(disk []byte) {
	b := &authBoot{authNode: n}
	b.begin(n.id, n.delays.Uint32(), time.Minute)
	b.ctx, b.stop = context.WithCancel(n.authWorld.ctx)
	b.guard = auth.NewGuard(b, disk, slog.New(slog.DiscardHandler))
	if n.boot != nil {
		n.boot.stop()
		b.guard.NoteRestart()
	}
	n.boot = b
	n.running.Go(func() { b.guard.Run(b.ctx) })
	if n.id <= n.writers {
		n.running.Go(b.keepWriting)
	}
}

func (n *authNode) record(standing membership.Standing) {
	m, members := membership.Member{ID: n.id, Standing: standing}, n.view.Members
	members = slices.Concat(members[:n.id-1], []membership.Member{m}, members[min(int(n.id), len(members)):])
	n.view = &membership.View{Members: members, Version: versions.At(versions.Latest)}
	n.run(&kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: keys.Point(n.MemberKey()), Value: codec.Marshal(&m)}}}, &n.voters[0].poller)
}

func (w *authWorld) join() {
	n := &authNode{authWorld: w, id: plan.NodeID(len(w.nodes) + 1), slow: w.allSlow || w.delays.IntN(2) == 0, disks: [][]byte{nil}}
	w.nodes = append(w.nodes, n)
	n.record(membership.Active)
	n.known = w.view
	n.start(nil)
}

func (n *authNode) leap(by time.Duration) {
	n.boot.clock.Hear(n.boot.reading(n.slow) + clock.Revisions(by))
}

func (w *authWorld) fault(rng *rand.Rand) {
	w.mu.Lock()
	defer w.mu.Unlock()
	upTo := func(most time.Duration) time.Duration { return time.Duration(1 + rng.Int64N(int64(most))) }
	switch n, v := w.nodes[rng.IntN(len(w.nodes))], w.voters[rng.IntN(len(w.voters))]; rng.IntN(24) {
	case 0, 1, 2:
		n.cut = true
	case 3:
		n.deaf = true
	case 4:
		n.aloof = true
	case 5, 6:
		n.stall = upTo(3 * time.Second)
	case 7:
		n.start(n.disks[rng.IntN(len(n.disks))])
	case 8:
		if len(w.nodes) < 8 {
			w.join()
		}
	case 9:
		if w.view.Size() > 2 && n.id != w.writers { // ann needs somewhere to write
			n.record(membership.Removed)
		}
	case 10:
		n.leap(upTo(10 * time.Minute))
	case 11:
		v.restart()
	case 12:
		w.leaderAt = time.Now().Add(upTo(2 * time.Second))
	default:
		n.cut, n.deaf, n.aloof = false, false, false
	}
}

// An authRound is the time between two changes of playAuth's.
type authRound struct {
	world            *authWorld
	boots            []*authBoot
	enabled, granted bool // Auth is on; ann has the role root
	change           func(auth.Edit)
}

// playAuth has root turn Auth on and off, and grant and revoke ann's one role, through nodes that fail. Once a change
// has returned, each node must judge ann by it, or not at all. If it has shut her out, no write of hers may appear after a read.
// After each change it calls afterChange, unless that is nil.
func playAuth(t *testing.T, seed uint64, afterChange func(authRound)) (verdicts, writes int) {
	ctx, stop := context.WithCancel(t.Context())
	rng := rand.New(rand.NewPCG(seed, 0))
	w := &authWorld{ctx: ctx, delays: rand.New(rand.NewPCG(seed, 1)), view: new(membership.View)}
	w.allSlow, w.writers = seed%2 == 0, []plan.NodeID{1, 2, 8}[seed%3]
	defer w.running.Wait()
	defer stop()
	for i := range w.voters {
		w.voters[i] = newAuthVoter(authVoters.Voters[i], w.allSlow || rng.IntN(2) == 0)
	}
	for range 3 {
		w.locked(w.join)
	}
	try := func(edit auth.Edit) error {
		ctx, cancel := context.WithTimeout(ctx, []time.Duration{time.Second, 5 * time.Second, time.Minute}[rng.IntN(3)])
		defer cancel()
		var guard *auth.Guard
		w.locked(func() { guard = w.nodes[rng.IntN(len(w.nodes))].boot.guard })
		faulting := rand.New(rand.NewPCG(rng.Uint64(), 0))
		meanwhile := time.AfterFunc(time.Duration(rng.IntN(6000))*time.Millisecond, func() { w.fault(faulting) })
		defer meanwhile.Stop()
		leaping := time.AfterFunc(time.Duration(rng.IntN(5000))*time.Millisecond, func() { w.locked(func() { w.nodes[0].leap(time.Minute) }) })
		defer leaping.Stop()
		return guard.Change(ctx, auth.Caller{Operator: true}, edit)
	}
	change := func(edit auth.Edit) {
		for {
			switch try(edit) {
			case nil, auth.ErrUserExists, auth.ErrRoleExists, auth.ErrRoleNotGranted: // these errors follow an attempt that took effect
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
		var boots []*authBoot
		w.locked(func() {
			if enabled && !granted {
				w.data.revocations++
			}
			boots = w.boots()
		})
		errs := make([]error, len(boots))
		for i, b := range boots {
			checks.Go(b.read)
			checks.Go(func() { errs[i] = b.guard.Check(ctx, annsCaller, auth.AsRoot) })
		}
		checks.Wait()
		var late string
		w.locked(func() { late = w.data.late })
		if late != "" {
			t.Fatalf("seed %d: %s, at %v", seed, late, time.Since(began))
		}
		for i, err := range errs {
			if err != nil && !auth.IsRefusal(err) {
				continue
			}
			if verdicts++; (err == nil) != (granted || !enabled) {
				t.Fatalf("seed %d: node %d judged by old rules at %v: %v", seed, i+1, time.Since(began), err)
			}
		}
		if afterChange != nil {
			afterChange(authRound{w, boots, enabled, granted, change})
		}
	}
	w.locked(func() { writes = w.data.logged })
	return verdicts, writes
}

func TestRevocations(t *testing.T) {
	t.Parallel()
	first, seeds := *firstFlag, cmp.Or(*seedsFlag, 12)
	if *seedFlag != 0 {
		first, seeds = *seedFlag, 1
	}
	for seed := first; seed < first+seeds; seed++ {
		synctest.Test(t, func(t *testing.T) {
			if verdicts, writes := playAuth(t, seed, nil); verdicts < 20 || writes < 20 {
				t.Errorf("seed %d reached only %d verdicts and %d writes", seed, verdicts, writes)
			}
		})
	}
}
