package admin

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
)

// A pausedNode is the only member of its cluster, and can be paused just before a write.
type pausedNode struct {
	auth.Node // for the methods that are never called
	mu        sync.Mutex
	records   kvtest.Memory
	revision  kv.Revision
	view      *membership.View
	meanwhile func() // is what happens before its next write
}

func (*pausedNode) Self() plan.NodeID                 { return 1 }
func (*pausedNode) CutOff() bool                      { return false }
func (*pausedNode) MemberKey() string                 { return keys.System.Start + "member" }
func (*pausedNode) Save([]byte) error                 { return nil }
func (*pausedNode) Group(string) keys.Span            { return keys.Span{} }
func (*pausedNode) SetMembership(*membership.View)    {}
func (n *pausedNode) Membership() *membership.View    { return n.view }
func (n *pausedNode) Do(t *kv.Txn) (kv.Result, error) { return n.Txn(context.Background(), t) }

func (*pausedNode) Now() clock.Instant { return clock.Instant(time.Now().UnixNano()) }

func (n *pausedNode) Present(context.Context) kv.Revision { return clock.Revisions(n.Now().Sub(0)) }

func (n *pausedNode) AskVoters(ctx context.Context, _ liveness.RulesQuestion) (liveness.RulesAnswer, error) {
	now := n.Present(ctx)
	return liveness.RulesAnswer{Pending: true, Asked: now, Reached: now, Present: now}, nil
}

func (n *pausedNode) Txn(_ context.Context, t *kv.Txn) (kv.Result, error) {
	if slices.ContainsFunc(t.Then, func(op kv.Op) bool { return op.Kind == kv.OpPut }) && n.meanwhile != nil {
		meanwhile := n.meanwhile
		n.meanwhile = nil
		meanwhile()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.revision++
	result, _, err := kvtest.Run(&n.records, t, []keys.Span{keys.System, keys.Users}, n.revision)
	return result, err
}

func TestAPausedNodeChangesNoSettingAfterItsRestore(t *testing.T) {
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	n, ctx := &pausedNode{revision: 1, view: registry.Founding(membership.Member{Name: "a-1", Site: "a"}, policy.Policy{})}, t.Context()
	view, err := registry.Registry{Node: n}.Refresh(ctx)
	must(view, err)
	n.view = view
	guard := auth.NewGuard(n, nil, slog.New(slog.DiscardHandler))
	var running sync.WaitGroup
	running.Go(func() { guard.Run(ctx) })
	t.Cleanup(running.Wait)

	claim := kv.Compare{Span: keys.Point(keys.User("claim")), Target: kv.TargetValue, Value: []byte("nonce")}
	store := claimed{n, claim}
	for setting, change := range map[string]func(name string) error{
		"user": func(name string) error {
			return guard.ChangeIf(ctx, auth.Caller{Operator: true}, store.fenced, auth.AddUser(name, nil))
		},
		"policy": func(name string) error {
			_, err := registry.Registry{Node: n}.EditPolicyIf(ctx, name, store.fenced, func(p *policy.Policy) { p.Pin = plan.Quorum })
			return err
		},
	} {
		must(n.Do(&kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: claim.Span, Value: claim.Value}}}))
		n.meanwhile = func() { must(nil, moveFence(n)) }
		if err := change("timely"); err != nil || n.meanwhile != nil {
			t.Errorf("beside another restore, the change of a %s gave %v", setting, err)
		}
		n.meanwhile = func() {
			must(n.Do(&kv.Txn{Then: []kv.Op{{Kind: kv.OpDelete, Span: claim.Span}}}))
			must(nil, moveFence(n))
		}
		if err := change("late"); !errors.Is(err, errDisplaced) {
			t.Errorf("after its restore, the change of a %s gave %v", setting, err)
		}
	}
}

// A fullNode refuses every put, unless it may use the disk's reserve.
type fullNode struct {
	pausedNode
	data *kvtest.Store
}

func (n *fullNode) Do(t *kv.Txn) (kv.Result, error) {
	if t.Has(kv.OpPut) && !t.Waives(kv.UsesReserve) {
		return kv.Result{}, kv.ErrNoSpace
	}
	return n.data.Do(context.Background(), t)
}

func TestAFullDiskDoesNotRefuseARestoresLastStep(t *testing.T) {
	n := &fullNode{data: kvtest.NewStore(1)}
	if _, err := n.data.Do(t.Context(), putNotes(map[string][]byte{"claim": []byte("1")})); err != nil {
		t.Fatal(err)
	}
	store := claimed{n, Claim{"claim", []byte("1")}.compare()}
	if _, err := store.Do(putNotes(map[string][]byte{"claim": nil, "origin": []byte("1")})); err != nil || !errors.Is(store.stands(), errDisplaced) {
		t.Errorf("the claim was not dropped (%v)", err)
	}
}
