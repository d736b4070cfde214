package etcdapi

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/server/memory"
)

func TestRenewalsWhoseChecksAreSlowAreNotRefusedInAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueueTest(t)
		q.store.do = func(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
			if !txn.Urgent {
				return kv.Result{}, kv.ErrOverloaded
			}
			select {
			case <-time.After(divideAfter + 200*time.Millisecond):
				return q.store.Store.Do(ctx, txn)
			case <-ctx.Done():
				return kv.Result{}, ctx.Err()
			}
		}
		var ids []int64
		for id := range int64(300) {
			ids = append(ids, id+1)
		}
		_, leases, bob := q.asBob(nil)
		if answers, err := renewFor(bob, 10*time.Second, leases, ids...); len(answers) != len(ids) || answers[1] == 0 {
			t.Errorf("%d of %d renewals were answered, and the stream ended with %v", len(answers), len(ids), err)
		}
		time.Sleep(10 * time.Second)
	})
}

func TestOneConnectionsChecksLeaveRoomForAnothersToSkipAdmission(t *testing.T) {
	var all vettings
	flood, light := vettingLane{conn: new(memory.Connection)}, vettingLane{conn: new(memory.Connection)}
	var leaves []func()
	for range 2 * maxUrgent {
		_, leave := all.enter(flood, true)
		leaves = append(leaves, leave)
	}
	urgent, leave := all.enter(light, true)
	if !urgent || all.urgent != sharedUrgent+1 {
		t.Errorf("%d checks skip admission; the light client's is among them: %v", all.urgent, urgent)
	}
	for _, leave := range append(leaves, leave) {
		leave()
	}
	if all.urgent != 0 || all.running.Load() != 0 || len(all.firsts) != 0 {
		t.Error("checks that have ended are still counted")
	}
}
