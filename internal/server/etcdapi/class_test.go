package etcdapi

import (
	"context"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

func TestBatchWorkYieldsOnlyBeforeItHoldsMemory(t *testing.T) {
	backend, attempts := newBackend(), 0
	backend.do = func(_ context.Context, txn *kv.Txn) (kv.Result, error) {
		attempts++
		if reserved := txn.Room > rooms[0]; !txn.Batch || txn.Yielded != reserved {
			t.Errorf("with a room of %d: batch %v, yielded %v", txn.Room, txn.Batch, txn.Yielded)
		}
		return kv.Result{}, kv.ErrTooLarge
	}
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(classKey, "batch"))
	if _, err := call(ctx, serviceOf(backend), &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b")}); err == nil || attempts < 2 {
		t.Errorf("%v after %d attempts", err, attempts)
	}
}
