package etcdapi

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	electionpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	lockpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// releasing begins an Unlock or a Resign of the key q/1, whose nth transaction takes a second to arrive. The store runs
// each of its transactions, even once the call has been cancelled.
func (q queueTest) releasing(method string, nth int) queueCall {
	route := callRoute(func(ctx context.Context, t *kv.Txn) (kv.Result, error) {
		if nth--; nth == 0 {
			time.Sleep(time.Second)
		}
		return q.store.Store.Do(context.WithoutCancel(ctx), t)
	})
	held, err := q.store.Store.Do(q.t.Context(), single(kv.Op{Span: keys.Point(keys.User("q/1"))}))
	if err != nil {
		q.t.Fatal(err)
	}
	leader := &electionpb.LeaderKey{Key: []byte("q/1"), Rev: int64(held.Ops[0].Records[0].Created)}
	ctx, cancel := context.WithCancel(context.WithValue(q.t.Context(), routeKey{}, route))
	call := queueCall{cancel, make(chan error, 1)}
	go func() {
		var err error
		if method == "Unlock" {
			_, err = q.Unlock(ctx, &lockpb.UnlockRequest{Key: leader.Key})
		} else {
			_, err = q.Resign(ctx, &electionpb.ResignRequest{Leader: leader})
		}
		call.outcome <- err
	}()
	synctest.Wait()
	return call
}

func TestALateReleaseLeavesTheNextGrant(t *testing.T) {
	for _, method := range []string{"Unlock", "Resign"} {
		for _, late := range []int{1, 2} { // its read, or its deletion
			forLockAndCampaign(t, func(t *testing.T, q queueTest, ask asker) {
				q.expectOutcome(ask(1, nil), nil)
				release := q.releasing(method, late)
				release.cancel()
				q.expectOutcome(ask(1, nil), nil)
				<-release.outcome
				q.expectKey("q/1", true)
			})
		}
	}
}

func TestAReleaseThatIsAwaitedOutlastsALateWriteOfItsKey(t *testing.T) {
	for _, method := range []string{"Unlock", "Resign"} {
		forLockAndCampaign(t, func(t *testing.T, q queueTest, ask asker) {
			q.expectOutcome(ask(1, nil), nil)
			release := q.releasing(method, 2)
			q.expectOutcome(ask(1, nil), nil)
			q.expectOutcome(release, nil)
			q.expectKey("q/1", false)
		})
	}
}

// The client has given the Unlock up and locked again, but a proxy delivers it only now, and hides that its caller has gone.
func TestAnUnlockThatIsHeldUpBeforeItsNodeLeavesTheNextGrant(t *testing.T) {
	if knownbug.Fails(t, "bug-late-unlock.md", "that q/1 is there should be true") {
		return
	}
	forLockAndCampaign(t, func(t *testing.T, q queueTest, ask asker) {
		q.expectOutcome(ask(1, nil), nil)
		q.expectOutcome(ask(1, nil), nil)
		q.expectOutcome(q.releasing("Unlock", 0), nil)
		q.expectKey("q/1", true)
	})
}
