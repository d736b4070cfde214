package backup

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/server/bucket"
)

// A memoryStore only runs transactions.
type memoryStore struct {
	ttl.Store
	data *kvtest.Store
}

func (s memoryStore) Do(t *kv.Txn) (kv.Result, error) { return s.data.Do(context.Background(), t) }

// selected returns how many keys a restore would write, and the leases that it would make.
func selected(t *testing.T, o RestoreOptions) (count int64, leases []int64) {
	t.Helper()
	r, err := newRestore(t.Context(), o, func(string, Size, Size) {})
	if err == nil {
		err = r.survey(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, l := range r.leases {
		leases = append(leases, l.ID)
	}
	slices.Sort(leases)
	return r.Keys, leases
}

// The lease 1 has ended. So has 2, whose ID was then granted again. The records of 3 are lost.
func TestARestoreLeavesOutTheKeysThatHadOutlastedTheirLeases(t *testing.T) {
	n, ctx := local{store: memoryStore{data: kvtest.NewStore(1)}}, t.Context()
	put := func(key string, lease int64) kv.Revision {
		result, err := n.do(ctx, &kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: keys.Point(key), Lease: lease}}})
		if err != nil {
			t.Fatal(err)
		}
		return result.Revision
	}
	put(keys.User("orphan"), 1)
	put(keys.User("earlier"), 2)
	put(keys.User("lost"), 3)
	for id := int64(1); id <= 2*lookupKeys; id++ {
		if position := ttl.TimerKey(id)[len(keys.LeaseTable):][:8]; id != 3 {
			put(ttl.Tombstones().Start+position, 0)
		}
	}
	revision := put(keys.User("later"), 2)

	o, findErr := endings{Range: rangeOf(ttl.Tombstones()), Revision: revision}.find(ctx, n)
	p, _, readErr := export{Revision: revision}.snapshot(ctx, n, keys.Clients)
	var file bytes.Buffer
	w, err := newWriter(&file, Manifest{Revision: int64(revision), Tombstones: o.Tombstones})
	if err := errors.Join(findErr, readErr, err, w.page(p), w.end()); err != nil || len(o.Tombstones) != 2*lookupKeys-1 {
		t.Fatalf("%d tombstones were saved (%v)", len(o.Tombstones), err)
	}
	if count, leases := selected(t, RestoreOptions{File: bytes.NewReader(file.Bytes())}); count != 2 || !slices.Equal(leases, []int64{2, 3}) {
		t.Errorf("%d keys are restored, with the leases %v", count, leases)
	}
}

// The lease ends at revision 20, and its key is deleted at 30.
func TestAMomentHasAnOrphanOnlyBeforeItsLeaseEnded(t *testing.T) {
	at, ctx := bucket.Location{Path: t.TempDir()}, t.Context()
	d, err := open(at)
	if err != nil {
		t.Fatal(err)
	}
	save := func(id, parent string, revision int64, ended tombstones, p page) {
		data, s := codec.Marshal(&p), new(Stored)
		s.ID, s.Parent, s.Revision, s.Tombstones = id, parent, revision, ended
		s.Pieces = []piece{{Range: rangeOf(keys.Clients), Name: "AAAAAAAAAAAAAAAAAAAAAAAAAA", Length: int64(len(data)), SHA256: checksum(data)}}
		if err := errors.Join(d.Put(ctx, id+"/"+s.Pieces[0].Name, data), d.writeManifest(ctx, s)); err != nil {
			t.Fatal(err)
		}
	}
	const full, incremental = "20270101T000000Z-AAAAAAAA", "20270101T000001Z-AAAAAAAA"
	save(full, "", 10, nil, page{{key: []byte("key"), lease: 1, modified: 5}})
	save(incremental, full, 40, tombstones{1: {20}}, page{{key: []byte("key"), change: &change{revision: 30, deleted: true}}})
	for revision, want := range map[int64]int64{10: 1, 19: 1, 20: 0, 29: 0, 40: 0} {
		if count, leases := selected(t, RestoreOptions{From: at, AsOf: Moment{Revision: revision}}); count != want || len(leases) != int(want) {
			t.Errorf("as of %d, %d keys are restored, with the leases %v", revision, count, leases)
		}
	}
}
