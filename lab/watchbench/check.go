package main

import (
	"context"
	"fmt"
	"hash/crc32"
	"sort"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// A watch checks its own events: they are of its keys, in order, and no version of a key is skipped or repeated.
type watch struct {
	key, end string
	revision int64 // of its last event
	seen     map[string]versions
}

// versions are those of one key that a watch has had. A deletion is version 0.
type versions struct{ first, last int64 }

func (w *watch) covers(key string) bool {
	return key == w.key || key > w.key && (key < w.end || w.end == "\x00")
}

// take checks the events of one response, which must have all those of its revisions.
func (w *watch) take(events []*mvccpb.Event) error {
	told := w.revision
	for _, e := range events {
		key := string(e.Kv.Key)
		had, known := w.seen[key]
		if !w.covers(key) || e.Kv.ModRevision < max(told+1, w.revision) || known && e.Kv.Version != 0 && e.Kv.Version != had.last+1 {
			return fmt.Errorf("the watch of %q got version %d of %q at %d, after version %d and revision %d",
				w.key, e.Kv.Version, key, e.Kv.ModRevision, had.last, w.revision)
		}
		if err := agree(e.Kv); err != nil {
			return err
		}
		if !known {
			had.first = e.Kv.Version
		}
		w.seen[key], w.revision = versions{had.first, e.Kv.Version}, e.Kv.ModRevision
	}
	return nil
}

var checksums sync.Map // of values, by key and revision

// agree checks that every watch and read has the same value for a key at a revision.
func agree(row *mvccpb.KeyValue) error {
	sum := crc32.ChecksumIEEE(row.Value)
	if other, _ := checksums.LoadOrStore([2]any{string(row.Key), row.ModRevision}, sum); other != sum {
		return fmt.Errorf("%q has two values at %d", row.Key, row.ModRevision)
	}
	return nil
}

// readAll returns the store's rows in order of key, without their values.
func readAll(ctx context.Context, address string) (rows []*mvccpb.KeyValue, _ error) {
	conn, err := dial(ctx, address)
	if err != nil {
		return nil, err
	}
	for from := "\x00"; ; from = string(rows[len(rows)-1].Key) + "\x00" {
		page, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte(from), RangeEnd: []byte{0}, Limit: 1000})
		if err != nil {
			return nil, err
		}
		for _, row := range page.Kvs {
			if err := agree(row); err != nil {
				return nil, err
			}
			row.Value = nil
		}
		if rows = append(rows, page.Kvs...); !page.More {
			return rows, nil
		}
	}
}

// A change is the versions of a key that were written between two readings of the store.
type change struct {
	key string
	versions
}

// changes compares two results of readAll. It leaves out keys that were deleted in between.
func changes(before, after []*mvccpb.KeyValue) (all []change) {
	old := make(map[string]*mvccpb.KeyValue)
	for _, row := range before {
		old[string(row.Key)] = row
	}
	for _, row := range after {
		if was := old[string(row.Key)]; was == nil || was.CreateRevision == row.CreateRevision && was.Version < row.Version {
			all = append(all, change{string(row.Key), versions{was.GetVersion() + 1, row.Version}})
		}
	}
	return all
}

// complete checks that the watch has had all of some changes that it covers.
func (w *watch) complete(all []change) error {
	for i := sort.Search(len(all), func(i int) bool { return all[i].key >= w.key }); i < len(all) && w.covers(all[i].key); i++ {
		if had := w.seen[all[i].key]; had.first > all[i].first || had.last < all[i].last {
			return fmt.Errorf("the watch of %q got versions %v of %q, and not %v", w.key, had, all[i].key, all[i].versions)
		}
	}
	return nil
}
