package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

const (
	pageBytes = 16 << 20
	firstPage = 64 // records, before their size is known
	maxPage   = 1 << 17

	holdFor         = 10 * time.Minute
	renewEvery      = holdFor / 5
	releasePatience = 5 * time.Second
)

// Progress is told of each step of a stage, by one goroutine at a time. total may be an estimate,
// or zero if there is none.
type Progress func(stage string, done, total Size)

// Save writes a backup of the cluster that a node belongs to.
func Save(ctx context.Context, named admin.Client, out io.Writer, progress Progress) (s Summary, err error) {
	c, err := connect(ctx, named)
	if err != nil {
		return s, err
	}
	defer c.close()
	release, err := c.hold(ctx)
	if err != nil {
		return s, err
	}
	defer release()

	s.Cluster, s.Time = c.status.Cluster, time.Now().UTC()
	spans, total, err := c.spans(ctx)
	if err != nil {
		return s, err
	}
	if s.Revision, err = c.revision(ctx, spans); err != nil {
		return s, err
	}
	if err := c.get(ctx, "/api/policies", &s.Policies); err != nil {
		return s, err
	}
	file, err := newWriter(out, s.Manifest)
	if err != nil {
		return s, err
	}
	var mu sync.Mutex
	write := func(p page) error {
		mu.Lock()
		defer mu.Unlock()
		s.add(p)
		progress("saving", s.Size, total)
		return file.page(p)
	}
	err = forEach(ctx, spans, func(ctx context.Context, keys span) error {
		return c.readPages(ctx, keys, s.Revision, write)
	})
	if errors.Is(err, rpctypes.ErrGRPCCompacted) {
		err = fmt.Errorf("revision %d was compacted during the backup; run it again while no client calls Compact",
			s.Revision)
	}
	if err != nil {
		return s, err
	}
	return s, file.end()
}

// hold keeps the versions from now on readable beyond the nodes' retention, until release is called.
// If it lapses the backup may fail, but cannot be wrong.
func (c *cluster) hold(ctx context.Context) (release func(), err error) {
	id := rand.Uint64()
	set := func(ctx context.Context, d time.Duration) error {
		request := admin.HoldRequest{ID: id, Revision: c.status.Revision, Seconds: uint16(d.Seconds())}
		return c.post(ctx, "/api/hold", request)
	}
	if err := set(ctx, holdFor); err != nil {
		return nil, err
	}
	holding, stop := context.WithCancel(ctx)
	var renewer sync.WaitGroup
	renewer.Go(func() {
		for {
			select {
			case <-time.After(renewEvery):
				_ = set(holding, holdFor)
			case <-holding.Done():
				return
			}
		}
	})
	return func() {
		stop()
		renewer.Wait()
		ctx, cancel := context.WithTimeout(context.Background(), releasePatience)
		defer cancel()
		_ = set(ctx, 0)
	}, nil
}

// revision returns one that is at or above every write acknowledged so far. No one node knows that,
// but the header of a read is at or above every write to the keys that it read.
func (c *cluster) revision(ctx context.Context, spans []span) (int64, error) {
	var mu sync.Mutex
	newest := int64(c.status.Revision)
	err := forEach(ctx, spans, func(ctx context.Context, s span) error {
		// This fails at the first key, and so reads the span without going through it.
		never := &pb.Compare{
			Key: s.start, RangeEnd: s.end,
			Target: pb.Compare_VERSION, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_Version{},
		}
		response, err := c.txn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{never}})
		mu.Lock()
		defer mu.Unlock()
		newest = max(newest, response.GetHeader().GetRevision())
		return err
	})
	return newest, err
}

func (c *cluster) readPages(ctx context.Context, s span, revision int64, each func(page) error) error {
	request := &pb.RangeRequest{Key: s.start, RangeEnd: s.end, Revision: revision, Limit: firstPage}
	for {
		response, err := c.read(ctx, request)
		if status.Code(err) == codes.ResourceExhausted && request.Limit > 1 {
			request.Limit = max(1, request.Limit/8)
			continue
		}
		if err != nil || len(response.Kvs) == 0 {
			return err
		}
		p := make(page, len(response.Kvs))
		for i, found := range response.Kvs {
			p[i] = record{found.Key, found.Value}
		}
		if err := each(p); err != nil || !response.More {
			return err
		}
		request.Key = slices.Concat(p[len(p)-1].key, []byte{0})
		request.Limit = min(maxPage, 1+pageBytes*int64(len(p))/int64(p.bytes()))
	}
}
