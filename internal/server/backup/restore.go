package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/metadata"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/etcdapi"
)

const (
	batchRecords = 127 // a transaction may have 128 operations
	batchBytes   = 256 << 10
	writers      = 64 // batches in flight
	// clockSlack covers how far ahead of its clock the old cluster may have stamped a write.
	clockSlack = 2 * clock.MaxLead
)

// ErrNotEmpty refuses a restore into a cluster that has keys.
var ErrNotEmpty = errors.New("the cluster is not empty; restore into a new one")

// Check reads a whole backup, and fails unless it is just as it was written.
func Check(ctx context.Context, in io.Reader, progress Progress) (Summary, error) {
	return check(ctx, in, progress, func(page) {})
}

func check(ctx context.Context, in io.Reader, progress Progress, visit func(page)) (Summary, error) {
	var done Size
	return scan(in, func(p page) error {
		visit(p)
		done.add(p)
		progress("checking", done, Size{})
		return ctx.Err()
	})
}

// Restore loads a backup into the empty cluster that a node belongs to. It changes nothing unless
// the whole file is sound, and fits. No client should use the cluster until it has returned.
func Restore(
	ctx context.Context, named admin.Client, in io.ReadSeeker, withPolicies bool, progress Progress,
) (Summary, error) {
	c, err := connect(ctx, named)
	if err != nil {
		return Summary{}, err
	}
	defer c.close()
	s, err := c.preflight(ctx, in, withPolicies, progress)
	if err != nil {
		return s, err
	}
	// Before the data, which they may bar from some sites.
	if withPolicies {
		if err := setPolicies(ctx, c.nodes[0].admin, s.Policies); err != nil {
			return s, fmt.Errorf("no key was restored; give --no-policies, or mend this: %w", err)
		}
	}
	sites, err := c.awaitSites(ctx)
	if err != nil {
		return s, fmt.Errorf("no key was restored: %w", err)
	}
	if s.Auth != nil { // these must be in force before there is a key to protect
		if err := c.post(ctx, "/api/auth", s.Auth); err != nil {
			return s, fmt.Errorf("no key was restored: %w", err)
		}
	}
	// The old cluster went on giving out revisions after the backup, at the pace of its clock.
	old := kv.Revision(s.Revision) + clock.Revisions(max(time.Since(s.Time), 0)+clockSlack)
	// If both clusters' clocks are right, this one reaches that by itself. A jump would leave its nodes' times apart.
	time.Sleep(clockSlack)
	if err := c.advance(ctx, old); err != nil {
		return s, fmt.Errorf("no key was restored: %w", err)
	}
	if err := c.postLeases(ctx, "/api/leases/hold", s.Leases); err != nil {
		return s, fmt.Errorf("no key was restored: %w", err)
	}
	if err := c.load(ctx, newGuards(sites), in, s.Size, progress); err != nil {
		return s, fmt.Errorf("the cluster has only part of the backup; start again with a new one: %w", err)
	}
	switch keys, err := c.count(ctx, s.Keys); {
	case errors.Is(err, ErrNotEmpty) || err == nil && keys != s.Keys:
		return s, errors.New("another client wrote during the restore; start again with a new cluster")
	case err != nil:
		return s, fmt.Errorf("every key was written, but they could not be counted: %w", err)
	}
	if err := c.postLeases(ctx, "/api/leases/start", s.Leases); err != nil {
		return s, fmt.Errorf("every key was written, but some leases will not expire; start again with a new cluster: %w", err)
	}
	if err := c.hideHistory(ctx); err != nil {
		return s, fmt.Errorf("every key was written, but reads of the past may find only some: %w", err)
	}
	return s, nil
}

// advance has all later writes take revisions above rev, and reads below it refused.
func (c *cluster) advance(ctx context.Context, rev kv.Revision) error {
	return c.post(ctx, "/api/advance", admin.AdvanceRequest{Revision: rev})
}

// hideHistory refuses reads at the revisions before now. A client may still hold one of them from
// the old cluster, and would otherwise be told that its keys did not exist.
func (c *cluster) hideHistory(ctx context.Context) error {
	spans, _, err := c.spans(ctx)
	if err != nil {
		return err
	}
	newest, err := (&reach{cluster: c}).revision(ctx, spans)
	if err != nil {
		return err
	}
	return c.advance(ctx, kv.Revision(newest))
}

// count returns the number of keys, or ErrNotEmpty as soon as it has found more than most.
func (c *cluster) count(ctx context.Context, most int64) (int64, error) {
	spans, _, err := c.spans(ctx)
	if err != nil {
		return 0, err
	}
	var found atomic.Int64
	err = forEach(ctx, spans, func(ctx context.Context, s keys.Span) error {
		key, end := bounds(s)
		response, err := c.read(ctx, &pb.RangeRequest{Key: key, RangeEnd: end, CountOnly: true})
		if found.Add(response.GetCount()) > most {
			return ErrNotEmpty
		}
		return err
	})
	return found.Load(), err
}

func (c *cluster) load(ctx context.Context, gs guards, in io.Reader, total Size, progress Progress) error {
	if err := gs.each(ctx, c.raiseGuard); err != nil {
		return err
	}
	if err := c.writeAll(ctx, gs, in, total, progress); err != nil {
		return err
	}
	return gs.each(ctx, c.dropGuard)
}

func (c *cluster) writeAll(ctx context.Context, gs guards, in io.Reader, total Size, progress Progress) error {
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(writers)
	var mu sync.Mutex
	var done Size
	_, err := scan(in, func(p page) error {
		for len(p) > 0 && ctx.Err() == nil {
			g, batch := gs.cover(p.firstBatch())
			p = p[len(batch):]
			writes.Go(func() error {
				if err := c.write(ctx, g, batch); err != nil {
					return err
				}
				mu.Lock()
				defer mu.Unlock()
				done.add(batch)
				progress("restoring", done, total)
				return nil
			})
		}
		return ctx.Err()
	})
	return cmp.Or(writes.Wait(), err)
}

func (p page) firstBatch() page {
	n, size := 1, p[:1].bytes()
	for ; n < min(len(p), batchRecords); n++ {
		size += p[n : n+1].bytes()
		if size > batchBytes {
			break
		}
	}
	return p[:n]
}

// write puts a batch unless it is there already, or the restore is over.
func (c *cluster) write(ctx context.Context, g guard, batch page) error {
	absent := &pb.Compare{Key: batch[0].key, Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{}}
	request := &pb.TxnRequest{Compare: []*pb.Compare{absent, g.stands()}}
	for _, r := range batch {
		put := &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: r.key, Value: r.value, Lease: r.lease}}
		request.Success = append(request.Success, &pb.RequestOp{Request: put})
	}
	_, err := c.txn(metadata.AppendToOutgoingContext(ctx, etcdapi.RestoreKey, "true"), request)
	switch half := len(batch) / 2; {
	case !errors.Is(err, rpctypes.ErrGRPCRequestTooLarge):
		return err
	case half == 0:
		return fmt.Errorf("%.100q is too large; give the nodes the old cluster's --max-request-bytes", batch[0].key)
	default:
		if err := c.write(ctx, g, batch[:half]); err != nil {
			return err
		}
		return c.write(ctx, g, batch[half:])
	}
}
