package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

const (
	pageBytes = 4 << 20 // a node builds several such answers at once for one connection
	firstPage = 64      // records, before their size is known
	maxPage   = 1 << 15

	gcPinFor       = 10 * time.Minute
	renewEvery     = gcPinFor / 5
	releaseTimeout = 5 * time.Second
)

// Progress is told of each step of a stage, by one goroutine at a time. total may be an estimate,
// or zero if there is none.
type Progress func(stage string, done, total Size)

// Save writes a backup of the cluster that a node belongs to. If groups are down it saves all the other
// keys, and returns no error: the caller must look at the summary's omissions.
func Save(ctx context.Context, named admin.Client, out io.Writer, progress Progress) (s Summary, err error) {
	c, err := connect(ctx, named)
	if err != nil {
		return s, err
	}
	defer c.close()
	r := &reach{cluster: c}
	groups, err := r.look(ctx)
	if err != nil {
		return s, err
	}
	spans, total, err := spansOf(groups)
	if err != nil {
		return s, err
	}
	systemDown := hasSystemDown(groups)
	release, err := c.pinRevision(ctx, systemDown)
	if err != nil {
		return s, err
	}
	defer release()

	s.Cluster, s.Time = c.status.Cluster, time.Now().UTC()
	if s.Revision, err = r.revision(ctx, spans); err != nil {
		return s, err
	}
	if err := c.get(ctx, "/api/policies", &s.Policies); err != nil {
		return s, err
	}
	if s.Auth, err = c.rules(ctx, systemDown); err != nil {
		return s, err
	}
	if s.Leases, err = r.leases(ctx, s.Revision); err != nil {
		return s, err
	}
	err = r.save(ctx, spans, out, &s, func() { progress("saving", s.Size, total) })
	switch {
	case !errors.Is(err, rpctypes.ErrGRPCCompacted):
		return s, err
	case systemDown:
		return s, fmt.Errorf("revision %d was given up during the backup; while the system group is down it cannot "+
			"be kept beyond the nodes' --retention, so raise that or bring the group back", s.Revision)
	}
	return s, fmt.Errorf("revision %d was compacted during the backup; run it again while no client calls Compact, "+
		"and no recovery runs", s.Revision)
}

// save writes the file that s describes, and adds to s what the file turns out to hold and to lack.
func (r *reach) save(ctx context.Context, spans []keys.Span, out io.Writer, s *Summary, wrote func()) error {
	file, err := newWriter(out, s.Manifest)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	write := func(p page) error {
		mu.Lock()
		defer mu.Unlock()
		s.add(p)
		wrote()
		return file.page(p)
	}
	err = forEach(ctx, spans, func(ctx context.Context, span keys.Span) error {
		return r.readPages(ctx, span, s.Revision, write)
	})
	if err != nil {
		return err
	}
	if s.Omissions = r.omissions; len(r.within(keys.Clients)) == 0 {
		return fmt.Errorf("no key can be read: %s", s.Omissions[0].Why)
	}
	return file.end(s.Omissions...)
}

// pinRevision keeps the versions from now on readable beyond the nodes' retention, until release is
// called. If the GC pin lapses the backup may fail, but cannot be wrong. So while the system group, which
// records the pins, is down, the backup goes ahead without one, and takes it if the group comes back.
func (c *cluster) pinRevision(ctx context.Context, systemDown bool) (release func(), err error) {
	id := rand.Uint64()
	set := func(ctx context.Context, d time.Duration) error {
		request := admin.GCPinRequest{ID: id, Revision: c.status.Revision, Seconds: uint16(d.Seconds())}
		return c.post(ctx, "/api/gc-pin", request)
	}
	held := false
	if !systemDown {
		if err := set(ctx, gcPinFor); err != nil {
			return nil, err
		}
		held = true
	}
	holding, stop := context.WithCancel(ctx)
	var renewer sync.WaitGroup
	renewer.Go(func() {
		for {
			pause := renewEvery
			if !held {
				pause = stalledAfter
			}
			select {
			case <-time.After(pause):
				held = set(holding, gcPinFor) == nil || held
			case <-holding.Done():
				return
			}
		}
	})
	return func() {
		stop()
		renewer.Wait()
		ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
		defer cancel()
		if held {
			_ = set(ctx, 0)
		}
	}, nil
}

// revision returns one that is at or above every write acknowledged so far, of the keys in reach. No one
// node knows that, but the header of a read is at or above every write to the keys that it read.
func (r *reach) revision(ctx context.Context, spans []keys.Span) (int64, error) {
	var mu sync.Mutex
	newest := int64(r.cluster.status.Revision)
	read := func(ctx context.Context, n node, key, end []byte) error {
		// This fails at the first key, and so reads the span without going through it.
		never := &pb.Compare{
			Key: key, RangeEnd: end,
			Target: pb.Compare_VERSION, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_Version{},
		}
		response, err := n.kv.Txn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{never}})
		mu.Lock()
		defer mu.Unlock()
		newest = max(newest, response.GetHeader().GetRevision())
		return err
	}
	err := forEach(ctx, spans, func(ctx context.Context, s keys.Span) error {
		for {
			part, err := r.readFirst(ctx, s, read)
			if err != nil || part.Empty() {
				return err
			}
			s.Start = part.End
		}
	})
	return newest, err
}

func (r *reach) readPages(ctx context.Context, s keys.Span, revision int64, each func(page) error) error {
	limit := int64(firstPage)
	for !s.Empty() {
		var response *pb.RangeResponse
		part, err := r.readFirst(ctx, s, func(ctx context.Context, n node, key, end []byte) (err error) {
			response, err = n.kv.Range(ctx, &pb.RangeRequest{Key: key, RangeEnd: end, Revision: revision, Limit: limit})
			return err
		})
		if status.Code(err) == codes.ResourceExhausted && limit > 1 {
			limit = max(1, limit/8)
			continue
		}
		if err != nil || part.Empty() {
			return err
		}
		s.Start = part.End
		if len(response.Kvs) == 0 {
			continue
		}
		p := make(page, len(response.Kvs))
		for i, found := range response.Kvs {
			p[i] = record{found.Key, found.Value, found.Lease}
		}
		if err := each(p); err != nil {
			return err
		}
		if response.More {
			s.Start = keys.User(string(p[len(p)-1].key) + "\x00")
		}
		limit = min(maxPage, 1+pageBytes*int64(len(p))/int64(p.bytes()))
	}
	return nil
}
