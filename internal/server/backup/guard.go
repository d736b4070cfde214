package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// A write whose outcome was unknown may be applied at any later time, and must not then undo a later round, or what a
// client has done. No condition on its own keys can ensure that: a key that was deleted is just like one that was never
// written. So each write is conditional on a guard, and the raising of each guard on the restore's claim.

// claimWait is how long a claim whose put has an unknown outcome is given to appear.
const claimWait = 10 * time.Second

// A guard is a key that exists only while one page is written. It is next to the page's first key, so that a batch and
// its guard are nearly always in one group. Each attempt puts it anew, which fences the attempts before.
type guard struct {
	Key      []byte
	Revision int64
}

// A claim is a key that exists from a restore's first write to its end. Its name says what is being restored, so only the
// same restore can resume. Its value is the number of rounds that are done, and a nonce.
type claim struct {
	name       string
	key, value []byte // the value is nil while there is no such key
	rounds     int
}

var errDisplaced = final{errors.New("another run of this restore has taken over, or a client has deleted its keys")}

// findClaim fails if another restore has claimed the prefix.
func (c *cluster) findClaim(ctx context.Context, prefix []byte, revision int64, source string) (*claim, error) {
	const mark = "shapeshift-restore-"
	cl := &claim{name: fmt.Sprintf("%s%d-%016x", mark, revision, xxhash.Sum64String(source))}
	cl.key = append(slices.Clone(prefix), cl.name...)
	key, end := bounds(keys.Prefix(keys.User(string(prefix) + mark)))
	found, err := c.read(ctx, &pb.RangeRequest{Key: key, RangeEnd: end, Limit: firstPage})
	for _, r := range found.GetKvs() {
		if !bytes.Equal(r.Key, cl.key) {
			if other, _, _ := bytes.Cut(r.Key[len(key):], []byte("-")); cl.value == nil {
				err = fmt.Errorf("it is not empty: a restore as of revision %.20q is unfinished; run that again, or delete its keys", other)
			}
			continue
		}
		cl.value = r.Value
		_, err = fmt.Sscan(string(r.Value), &cl.rounds)
	}
	return cl, err
}

// guardKey returns the key of the guard of the nth page, given the page's first key.
func (cl *claim) guardKey(first []byte, nth int) []byte {
	return fmt.Appendf(nil, "%s\x00%s-%d", first[:min(len(first), maxPrefix)], cl.name, nth)
}

func (cl *claim) stands() []*pb.Compare {
	return []*pb.Compare{{Key: cl.key, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: cl.value}}}
}

// stake makes a claim, or takes it from an earlier run. It never repeats a put that may yet be applied, which could bring
// the claim back after it was dropped.
func (c *cluster) stake(ctx context.Context, cl *claim) error {
	if cl.value != nil {
		return c.renew(ctx, cl, cl.rounds)
	}
	cl.value = []byte("0 " + rand.Text())
	var doubt error
	var since time.Time
	return c.call(ctx, func(ctx context.Context, n node) error {
		found, err := n.kv.Range(ctx, &pb.RangeRequest{Key: cl.key})
		switch {
		case err != nil || found.Count > 0:
			return err
		case doubt != nil && time.Since(since) > claimWait:
			return status.Errorf(codes.Aborted, "the outcome of the first write is unknown: %v", doubt)
		case doubt != nil:
			return doubt
		}
		_, err = n.kv.Put(ctx, &pb.PutRequest{Key: cl.key, Value: cl.value})
		if !errors.Is(err, rpctypes.ErrGRPCNoLeader) && !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) &&
			!errors.Is(err, rpctypes.ErrGRPCNoSpace) {
			doubt, since = err, time.Now()
		}
		return err
	})
}

// renew records how many rounds are done. No guard that was asked for until now can be raised afterwards.
func (c *cluster) renew(ctx context.Context, cl *claim, rounds int) error {
	value := fmt.Append(nil, rounds, " ", rand.Text())
	response, err := c.txn(ctx, &pb.TxnRequest{
		Compare: cl.stands(), Success: []*pb.RequestOp{putOp(record{key: cl.key, value: value})}, Failure: []*pb.RequestOp{getOp(cl.key)},
	})
	if err != nil {
		return err
	}
	if found := response.Responses[0].GetResponseRange().GetKvs(); !response.Succeeded && (len(found) == 0 || !bytes.Equal(found[0].Value, value)) {
		return errDisplaced
	}
	cl.value, cl.rounds = value, rounds
	return nil
}

func (n node) raise(ctx context.Context, cl *claim, key []byte) (guard, error) {
	response, err := n.kv.Txn(ctx, &pb.TxnRequest{Compare: cl.stands(), Success: []*pb.RequestOp{putOp(record{key: key})}})
	if err == nil && !response.Succeeded {
		err = errDisplaced
	}
	return guard{key, response.GetHeader().GetRevision()}, err
}

func (c *cluster) drop(ctx context.Context, key []byte) error {
	return c.call(ctx, func(ctx context.Context, n node) error {
		_, err := n.kv.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: key})
		return err
	})
}
