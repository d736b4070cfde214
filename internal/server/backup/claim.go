package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

const (
	// mark is in the name of every key that a restore keeps for itself: its claim, guards and receipts.
	mark = "shapeshift-restore-"
	// claimWait is how long a claim whose put has an unknown outcome is given to appear.
	claimWait = 10 * time.Second
)

// ownName matches the name of such a key, from its mark on. Only a claim's has no second part. The others have a
// zero byte before the mark.
var ownName = regexp.MustCompile(`^` + mark + `(\d+)-[0-9a-f]{16}(-\d+(?:/[-\d]*)?)?$`)

// claimValue matches the value of a claim of any release: a number first, and a nonce last.
var claimValue = regexp.MustCompile(`^-?\d+ (?:\w+ )*[A-Z2-7]{26,}$`)

// parseOwn reports whether a key is named as one that a restore keeps for itself, and whether as a claim, and on what prefix.
func parseOwn(key []byte) (prefix []byte, isOwn, isClaim bool) {
	if !bytes.Contains(key, []byte(mark)) { // which is far quicker than LastIndex
		return nil, false, false
	}
	at := bytes.LastIndex(key, []byte(mark))
	parts := ownName.FindSubmatch(key[at:])
	isClaim = parts != nil && len(parts[2]) == 0
	return key[:at], isClaim || parts != nil && bytes.HasSuffix(key[:at], []byte{0}), isClaim
}

// claimsOn returns the span in which any claim on a prefix is.
func claimsOn(prefix []byte) keys.Span { return keys.Prefix(keys.User(string(prefix) + mark)) }

// A stage is how far a restore has come.
type stage int

const (
	staked   stage = iota - 1 // it may yet find that the prefix is taken
	prepared                  // it has the prefix to itself, and has made its settings
	writing                   // every page has its guard
	written                   // every page has been written, and the guards may be gone
)

// A claim is a key that exists from a restore's first change to its end. Its name says what is being restored, so only the
// same restore can resume. Its value has a nonce, so only the run that last wrote it can change anything.
type claim struct {
	name       string
	key, value []byte // the value is nil while there is no such key
	created    int64
	renewed    int64 // a revision at or after its last write by this run

	stage stage
	// asOf, unless it is zero, makes the claim a receipt for every page.
	asOf int64
	// newest is set if no moment was named. The same command then resumes this one, whatever backups have been made since.
	newest bool
	// noPolicies is set once the settings have been made without the backup's policies.
	noPolicies bool
	// intact is a revision up to which the history is not needed: no key was written before it, or all were counted after it.
	intact int64
	// lacking is set once the history has gone, so that keys may have been left out. Only those with graves are written again.
	lacking bool
}

const claimFormat = "%d %d %t %t %d %t %s"

var errDisplaced = final{errors.New("another run of this restore has taken over, or a client has deleted its keys")}

func claimName(revision int64, source string) string {
	return fmt.Sprintf("%s%d-%016x", mark, revision, xxhash.Sum64String(source))
}

func errUnfinished(prefix []byte, name string) error {
	return final{fmt.Errorf("it is not empty: a restore of the prefix %.100q as of revision %.20s is unfinished; "+
		"let it end, run it again, or delete its keys", prefix, ownName.ReplaceAllString(name, "$1"))}
}

// findClaim returns the claim on a prefix, or nil. Its value is nil if an earlier release made it.
func (c *cluster) findClaim(ctx context.Context, prefix []byte) (*claim, error) {
	key, end := bounds(claimsOn(prefix))
	found, err := c.read(ctx, &pb.RangeRequest{Key: key, RangeEnd: end, Limit: firstPage})
	for _, r := range found.GetKvs() {
		if on, _, isClaim := parseOwn(r.Key); isClaim && len(on) == len(prefix) && claimValue.Match(r.Value) {
			cl := &claim{name: string(r.Key[len(prefix):]), key: r.Key, created: r.CreateRevision}
			fields := []any{&cl.stage, &cl.asOf, &cl.newest, &cl.noPolicies, &cl.intact, &cl.lacking, new(string)}
			if _, err := fmt.Sscanf(string(r.Value), claimFormat, fields...); err == nil {
				cl.value = r.Value
			}
			return cl, nil
		}
	}
	return nil, err
}

// adopt sets the restore's claim, given the one that the cluster has. It fails if that is another restore's.
func (r *restore) adopt(found *claim, newest bool) error {
	name := claimName(r.Revision, r.Cluster+r.source.name())
	switch r.claim = found; {
	case found == nil:
		r.claim = &claim{name: name, key: append(slices.Clone(r.prefix), name...), stage: staked, newest: newest}
	case found.value == nil:
		return errors.New("it is not empty: a restore that an earlier release began is unfinished; delete its keys")
	case found.name != name:
		return errUnfinished(r.prefix, found.name)
	}
	return nil
}

func (cl *claim) valueAt(s stage, asOf int64) []byte {
	return fmt.Appendf(nil, claimFormat, s, asOf, cl.newest, cl.noPolicies, cl.intact, cl.lacking, rand.Text())
}

// txn returns a transaction that runs some operations if the claim stands.
func (cl *claim) txn(ops ...*pb.RequestOp) *pb.TxnRequest {
	stands := &pb.Compare{Key: cl.key, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: cl.value}}
	return &pb.TxnRequest{Compare: []*pb.Compare{stands}, Success: ops}
}

// under runs an operation, or fails if the claim does not stand.
func (c *cluster) under(ctx context.Context, cl *claim, op *pb.RequestOp) error {
	response, err := c.txn(ctx, cl.txn(op))
	if err == nil && !response.Succeeded {
		return errDisplaced
	}
	return err
}

// step is under for a change that is not of the clients' keys.
func (c *cluster) step(ctx context.Context, cl *claim, step admin.RestoreStep) (answer admin.RestoreAnswer, err error) {
	err = c.call(ctx, func(ctx context.Context, n node) (err error) {
		answer, err = n.step(ctx, cl, step)
		return err
	})
	return answer, err
}

func (n node) step(ctx context.Context, cl *claim, step admin.RestoreStep) (answer admin.RestoreAnswer, err error) {
	step.Claim = admin.Claim{Key: cl.key, Value: cl.value}
	if err = n.admin.Exchange(ctx, "/api/restore", step, &answer); answer.Displaced {
		err = errDisplaced
	}
	return answer, err
}

// stake makes a claim, unless the prefix has one. It never repeats a put that may yet be applied, which could bring the
// claim back after it was dropped.
func (c *cluster) stake(ctx context.Context, prefix []byte, cl *claim) error {
	cl.value = cl.valueAt(staked, 0)
	key, end := bounds(claimsOn(prefix))
	unclaimed := modifiedAt(key, 0)
	unclaimed.RangeEnd = end
	errTaken := final{errors.New("it is not empty: another restore has just begun")}
	var doubt error
	var since time.Time
	return c.call(ctx, func(ctx context.Context, n node) error {
		found, err := n.kv.Range(ctx, &pb.RangeRequest{Key: cl.key})
		switch {
		case err != nil:
			return err
		case found.Count > 0 && !bytes.Equal(found.Kvs[0].Value, cl.value):
			return errTaken
		case found.Count > 0:
			cl.created = found.Kvs[0].CreateRevision
			return nil
		case doubt != nil && time.Since(since) > claimWait:
			return status.Errorf(codes.Aborted, "the outcome of the first write is unknown: %v", doubt)
		case doubt != nil:
			return doubt
		}
		put := putOp(record{key: cl.key, value: cl.value})
		response, err := n.kv.Txn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{unclaimed}, Success: []*pb.RequestOp{put}})
		if cl.created = response.GetHeader().GetRevision(); err == nil && !response.Succeeded {
			return errTaken
		}
		if !errors.Is(err, rpctypes.ErrGRPCNoLeader) && !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) &&
			!errors.Is(err, rpctypes.ErrGRPCNoSpace) {
			doubt, since = err, time.Now()
		}
		return err
	})
}

// takeOver takes a claim from the run that has it, whose last renewal may have arrived since the claim was read.
func (c *cluster) takeOver(ctx context.Context, prefix []byte, cl *claim) error {
	for {
		if err := c.renew(ctx, cl, cl.stage, cl.asOf); !errors.Is(err, errDisplaced) {
			return err
		}
		found, err := c.findClaim(ctx, prefix)
		if err != nil {
			return err
		} else if found == nil || found.value == nil || found.created != cl.created {
			return errDisplaced
		}
		*cl = *found
	}
}

// renew records a stage. Nothing that was asked for under the claim until now, by any run, can be done afterwards.
func (c *cluster) renew(ctx context.Context, cl *claim, s stage, asOf int64) error {
	value := cl.valueAt(s, asOf)
	request := cl.txn(putOp(record{key: cl.key, value: value}))
	request.Failure = []*pb.RequestOp{getOp(cl.key, nil)}
	response, err := c.txn(ctx, request)
	if err != nil {
		return err
	}
	if found := response.Responses[0].GetResponseRange().GetKvs(); !response.Succeeded && (len(found) == 0 || !bytes.Equal(found[0].Value, value)) {
		return errDisplaced
	}
	cl.value, cl.stage, cl.asOf, cl.renewed = value, s, asOf, response.Header.Revision
	return nil
}
