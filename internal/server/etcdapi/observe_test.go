package etcdapi

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	electionpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

func TestANewObserverIsRefusedInAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		down := callRoute(func(context.Context, *kv.Txn) (kv.Result, error) { return kv.Result{}, kv.ErrUnavailable })
		ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), routeKey{}, down), 500*time.Millisecond)
		defer cancel()
		err := newQueueTest(t).Observe(&electionpb.LeaderRequest{Name: []byte("q")}, unreadObserver{ctx: ctx})
		if !errors.Is(rpctypes.Error(err), rpctypes.ErrNoLeader) {
			t.Errorf("the call ended with %v", err)
		}
	})
}
