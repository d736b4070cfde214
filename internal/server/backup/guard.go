package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// guardWait is how long a guard whose put has an unknown outcome is given to appear.
const guardWait = 10 * time.Second

// A guard is a key that exists only while a restore writes, and on which each of its writes is conditional. An attempt
// whose outcome was unknown may be applied at any later time, and must not then undo what a client has done. No condition
// on the batch's own keys can ensure that: a key that a client has deleted is just like one that was never written.
type guard []byte

func (g guard) stands() *pb.Compare {
	return &pb.Compare{Key: g, Target: pb.Compare_VERSION, Result: pb.Compare_GREATER, TargetUnion: &pb.Compare_Version{}}
}

// raiseGuard never repeats a put that may yet be applied, which could bring the guard back after it was dropped.
func (c *cluster) raiseGuard(ctx context.Context) (guard, error) {
	g := guard(fmt.Sprintf("shapeshift-restore-%016x", rand.Uint64()))
	var doubt error
	var since time.Time
	err := c.call(ctx, func(ctx context.Context, n node) error {
		found, err := n.kv.Range(ctx, &pb.RangeRequest{Key: g})
		switch {
		case err != nil || found.Count > 0:
			return err
		case doubt != nil && time.Since(since) > guardWait:
			return status.Errorf(codes.Aborted, "the outcome of the first write is unknown: %v", doubt)
		case doubt != nil:
			return doubt
		}
		_, err = n.kv.Put(ctx, &pb.PutRequest{Key: g})
		if !errors.Is(err, rpctypes.ErrGRPCNoLeader) && !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
			doubt, since = err, time.Now()
		}
		return err
	})
	return g, err
}

func (c *cluster) dropGuard(ctx context.Context, g guard) error {
	return c.call(ctx, func(ctx context.Context, n node) error {
		_, err := n.kv.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: g})
		return err
	})
}
