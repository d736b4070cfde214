package backup

import (
	"context"
	"reflect"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

// This file chooses the revision of a backup.

// revisionTries keeps policies that change all the time from stopping a backup. It then has those of a moment later.
const revisionTries = 10

// takeRevision sets a manifest's revision, and its policies to those of that revision. Only the present ones can be listed,
// so it takes another revision if they have changed meanwhile.
func (v view) takeRevision(ctx context.Context, m *Manifest) (err error) {
	for tries := 0; ; tries++ {
		before := m.Policies
		m.Policies = nil
		if err := v.cluster.get(ctx, "/api/policies", &m.Policies); err != nil {
			return err
		}
		if tries == revisionTries || tries > 0 && reflect.DeepEqual(before, m.Policies) {
			return nil
		}
		if m.Revision, m.Time, err = v.revision(ctx); err != nil {
			return err
		}
		// Without the system group no policy changes, a listing is slow, and the other groups will soon stop.
		if err := v.raiseToLeases(ctx, m); err != nil || v.systemDown {
			return err
		}
	}
}

// revision returns one that is at or above every write acknowledged so far, of the keys in reach. No one
// node knows that, but the header of a read is at or above every write to the keys that it read.
// It also returns a time by which the cluster had reached that revision.
func (v view) revision(ctx context.Context) (int64, time.Time, error) {
	var mu sync.Mutex
	newest, at := int64(v.cluster.status.Revision), time.Now()
	read := func(ctx context.Context, n node, part keys.Span) error {
		key, end := bounds(part)
		// This fails at the first key, and so reads the span without going through it.
		never := &pb.Compare{
			Key: key, RangeEnd: end,
			Target: pb.Compare_VERSION, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_Version{},
		}
		response, err := n.kv.Txn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{never}})
		mu.Lock()
		defer mu.Unlock()
		if revision := response.GetHeader().GetRevision(); revision > newest {
			newest, at = revision, time.Now()
		}
		return err
	}
	err := v.eachSpan(ctx, read)
	return newest, at.UTC(), err
}

// raiseToLeases does the same for the grants and ends of leases, whose rows etcd's API cannot name.
func (v view) raiseToLeases(ctx context.Context, m *Manifest) error {
	v.spans = []keys.Span{ttl.Rows()}
	return v.eachSpan(ctx, func(ctx context.Context, n node, part keys.Span) error {
		o, err := n.inquire(ctx, task{Probe: new(rangeOf(part))})
		if int64(o.Probed) > m.Revision {
			m.Revision, m.Time = int64(o.Probed), time.Now().UTC()
		}
		return err
	})
}

// probe is a node's part in that.
func (n local) probe(ctx context.Context, rows admin.Range) (kv.Revision, error) {
	span, err := rows.Span()
	span = span.Intersect(ttl.Rows())
	if err != nil || span.Empty() {
		return 0, errBadRange
	}
	return n.newest(ctx, span)
}

// newest returns a revision at or above every acknowledged write to a span.
func (n local) newest(ctx context.Context, span keys.Span) (kv.Revision, error) {
	result, err := n.do(ctx, &kv.Txn{If: []kv.Compare{{Span: span, Target: kv.TargetVersion, Relation: kv.Less}}})
	return result.Revision, err
}
