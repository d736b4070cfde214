package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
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

// guards has one for each prefix that is confined to some sites, and one for all other keys. Every group in a
// transaction logs the keys of all the others, so a batch and its guard must be permitted in the same sites.
type guards struct {
	sites    policy.Table
	byPrefix map[string]guard
}

func newGuards(sites policy.Table) guards {
	gs := guards{sites, make(map[string]guard)}
	name := fmt.Sprintf("shapeshift-restore-%016x", rand.Uint64())
	for _, p := range append(policy.Table{{}}, sites...) {
		g := guard(p.Prefix + name)
		for next := 0; next <= 0xff && gs.prefixOf(g) != p.Prefix; next++ { // a longer prefix has claimed it
			g = guard(p.Prefix + string([]byte{byte(next)}) + name)
		}
		gs.byPrefix[p.Prefix] = g
	}
	return gs
}

// prefixOf returns the prefix whose policy decides where a key may be.
func (gs guards) prefixOf(key []byte) string { return gs.sites.For(keys.User(string(key))).Prefix }

// cover returns the guard of a batch's first key, and as much of the batch as has that guard.
func (gs guards) cover(batch page) (guard, page) {
	prefix, n := gs.prefixOf(batch[0].key), 1
	for n < len(batch) && gs.prefixOf(batch[n].key) == prefix {
		n++
	}
	return gs.byPrefix[prefix], batch[:n]
}

// each visits many guards at a time, and stops at the first error.
func (gs guards) each(ctx context.Context, visit func(context.Context, guard) error) error {
	visits, ctx := errgroup.WithContext(ctx)
	visits.SetLimit(writers)
	for _, g := range gs.byPrefix {
		visits.Go(func() error { return visit(ctx, g) })
	}
	return visits.Wait()
}

// raiseGuard never repeats a put that may yet be applied, which could bring the guard back after it was dropped.
func (c *cluster) raiseGuard(ctx context.Context, g guard) error {
	var doubt error
	var since time.Time
	return c.call(ctx, func(ctx context.Context, n node) error {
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
		if !errors.Is(err, rpctypes.ErrGRPCNoLeader) && !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) &&
			!errors.Is(err, rpctypes.ErrGRPCNoSpace) {
			doubt, since = err, time.Now()
		}
		return err
	})
}

func (c *cluster) dropGuard(ctx context.Context, g guard) error {
	return c.call(ctx, func(ctx context.Context, n node) error {
		_, err := n.kv.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: g})
		return err
	})
}
