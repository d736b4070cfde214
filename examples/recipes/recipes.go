// Package recipes is the code in docs/applications.md. It uses only etcd's client, and is meant to be copied.
package recipes

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/clientv3util"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Once applies ops at most once for each marker key. If it returns nil, they have been applied.
func Once(ctx context.Context, c *clientv3.Client, marker string, ops ...clientv3.Op) error {
	ops = append(slices.Clone(ops), clientv3.OpPut(marker, ""))
	for {
		_, err := c.Txn(ctx).If(clientv3util.KeyMissing(marker)).Then(ops...).Commit()
		if !transient(err) {
			return err
		}
		time.Sleep(rand.N(time.Second))
	}
}

// transient reports whether an error is Unavailable or "too many requests". The client gives etcd's own errors a type
// that has no gRPC status.
func transient(err error) bool {
	if known, ok := errors.AsType[rpctypes.EtcdError](err); ok {
		return known.Code() == codes.Unavailable || errors.Is(err, rpctypes.ErrTooManyRequests)
	}
	return status.Code(err) == codes.Unavailable
}

// Load applies puts of distinct keys in batches. Each batch is atomic, but the whole is not.
func Load(ctx context.Context, c *clientv3.Client, puts []clientv3.Op) error {
	for batch := range slices.Chunk(puts, 128) {
		if _, err := c.Txn(ctx).Then(batch...).Commit(); err != nil {
			return err
		}
	}
	return nil
}

// Increment adds one to the part of the counter that belongs to the caller's site.
func Increment(ctx context.Context, c *clientv3.Client, site string) error {
	key := "ship/" + site + "/count"
	_, err := concurrency.NewSTM(c, func(stm concurrency.STM) error {
		n, _ := strconv.Atoi(stm.Get(key)) // 0 if missing
		stm.Put(key, strconv.Itoa(n+1))
		return nil
	}, concurrency.WithAbortContext(ctx))
	return err
}

// Total adds up the parts of the counter, from one snapshot.
func Total(ctx context.Context, c *clientv3.Client, sites []string) (total int, err error) {
	var gets []clientv3.Op
	for _, site := range sites {
		gets = append(gets, clientv3.OpGet("ship/"+site+"/count"))
	}
	parts, err := c.Txn(ctx).Then(gets...).Commit()
	if err != nil {
		return 0, err
	}
	for _, part := range parts.Responses {
		for _, kv := range part.GetResponseRange().Kvs {
			n, err := strconv.Atoi(string(kv.Value))
			if err != nil {
				return 0, err
			}
			total += n
		}
	}
	return total, nil
}

// ReadRecent reads a key as it was one second ago, by the caller's clock.
func ReadRecent(ctx context.Context, c *clientv3.Client, key string) (*clientv3.GetResponse, error) {
	origin := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	revision := (time.Since(origin) - time.Second).Nanoseconds() / 128
	return c.Get(ctx, key, clientv3.WithRev(revision))
}

// Follow gives the keys under a prefix to reset, and then their changes to apply. Call it again if it fails.
func Follow(ctx context.Context, c *clientv3.Client, prefix string,
	reset func(*clientv3.GetResponse), apply func([]*clientv3.Event),
) error {
	list, err := c.Get(ctx, prefix, clientv3.WithPrefix())
	if err != nil {
		return err
	}
	reset(list)
	for changes := range c.Watch(ctx, prefix, clientv3.WithPrefix(),
		clientv3.WithRev(list.Header.Revision+1), clientv3.WithProgressNotify()) {
		if err := changes.Err(); err != nil {
			return err
		}
		apply(changes.Events)
	}
	return ctx.Err()
}

// WithLock takes a lock, calls work, and applies the write that it returns only if the lock is still held.
func WithLock(ctx context.Context, session *concurrency.Session, work func() clientv3.Op) (applied bool, err error) {
	c := session.Client()
	mutex := concurrency.NewMutex(session, "lock/settlement")
	if err := mutex.Lock(ctx); err != nil {
		return false, err
	}
	defer mutex.Unlock(ctx)
	result, err := c.Txn(ctx).If(mutex.IsOwner()).Then(work()).Commit()
	return err == nil && result.Succeeded, err
}
