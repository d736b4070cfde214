package etcdapi

import (
	"context"
	"errors"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

func TestOnlyOverloadShutsOutOtherKeys(t *testing.T) {
	for cause, throttles := range map[error]bool{kv.ErrOverloaded: true, kv.ErrContended: false, kv.ErrTooManyWide: false} {
		backend := newBackend()
		reached := 0
		backend.do = func(context.Context, *kv.Txn) (kv.Result, error) {
			reached++
			return kv.Result{}, cause
		}
		client, sent := serve(t, backend), 0
		// This is several of the throttle's periods, and far more than the least that it lets through in them.
		for began := time.Now(); sent < 500 || time.Since(began) < 500*time.Millisecond; sent++ {
			if _, err := client.Put(t.Context(), "key", ""); !errors.Is(err, rpctypes.ErrTooManyRequests) {
				t.Fatalf("%v reached the client as %v", cause, err)
			}
		}
		if throttled := reached < sent; throttled != throttles {
			t.Errorf("after %q, %d of %d requests were let in", cause, reached, sent)
		}
	}
}
