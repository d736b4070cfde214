package backup_test

import (
	"fmt"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/backup"
	"github.com/shapeshift-kv/shapeshift/internal/server/bucket"
)

// A watch shows such a key as created, with no previous version.
func TestAKeyThatOneTransactionDeletesAndPutsIsRecordedAsReplaced(t *testing.T) {
	t.Parallel()
	s, dir := start(t, "a"), t.TempDir()
	again := func(names ...string) {
		ops := []clientv3.Op{clientv3.OpDelete("x/", clientv3.WithFromKey())}
		for _, name := range names {
			ops = append(ops, clientv3.OpPut("x/"+name, "again"))
		}
		s.does(s.kv.Txn(t.Context()).Then(ops...).Commit())
	}
	s.succeeds("split", "x/kept")
	names := []string{"gone", "kept"}
	for i := range 20 { // more than one read may return
		names = append(names, fmt.Sprint("large", i))
		s.put("x/"+names[i+2], strings.Repeat("v", 1<<20))
	}
	s.put("x/gone", "first")
	s.put("x/kept", "first")
	s.saveTo(dir, false, quiet)
	again(append(names, "new")...)
	again(append(names, "new")...)
	s.clear("x/gone")
	s.saveTo(dir, true, quiet)

	want := s.contents(0)
	options := backup.RestoreOptions{From: bucket.Location{Path: dir}, Prefix: "x/"}
	checked, err := backup.Check(t.Context(), options, quiet)
	if must(t, err); checked.Keys != int64(len(want)) {
		t.Errorf("the check counts %d keys of %d", checked.Keys, len(want))
	}
	s.clear("x/")
	_, err = backup.Restore(t.Context(), s.admin, options, quiet)
	must(t, err)
	s.has(want)
}

func checkAsOf(t *testing.T, dir string, m backup.Moment) backup.Summary {
	t.Helper()
	summary, err := backup.Check(t.Context(), backup.RestoreOptions{From: bucket.Location{Path: dir}, AsOf: m}, quiet)
	must(t, err)
	return summary
}

func TestAMomentBetweenBackupsHasItsOwnLeases(t *testing.T) {
	t.Parallel()
	source, target, dir, ctx := start(t, "a"), start(t, "a"), t.TempDir(), t.Context()
	grant := func(id, seconds int64) {
		source.does(pb.NewLeaseClient(source.kv.ActiveConnection()).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: id, TTL: seconds}))
	}
	const reused, ended, brief, keyless, later = 1, 2, 3, 4, 5
	grant(reused, 9000)
	grant(ended, 9000)
	source.saveTo(dir, false, quiet)
	source.does(source.kv.Revoke(ctx, reused))
	source.does(source.kv.Revoke(ctx, ended))
	want := map[int64]int64{reused: 1000, brief: 2_592_000, keyless: 3000}
	for id, seconds := range want {
		grant(id, seconds)
	}
	source.does(source.kv.Put(ctx, "reused", "", clientv3.WithLease(reused)))
	source.does(source.kv.Put(ctx, "brief", "", clientv3.WithLease(brief)))
	moment := source.put("moment", "")
	for id := range want {
		source.does(source.kv.Revoke(ctx, clientv3.LeaseID(id)))
	}
	grant(reused, 8000)
	grant(later, 8000)
	source.saveTo(dir, true, quiet)

	target.succeeds("restore", "--from", dir, "--as-of", fmt.Sprint(moment))
	all, err := target.kv.Leases(ctx)
	must(t, err)
	got := make(map[int64]int64)
	for _, lease := range all.Leases {
		found, err := target.kv.TimeToLive(ctx, lease.ID)
		must(t, err)
		got[int64(lease.ID)] = found.GrantedTTL
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("the leases' TTLs are %v, want %v", got, want)
	}
}

func TestAMomentBetweenBackupsHasItsOwnPolicies(t *testing.T) {
	t.Parallel()
	s, dir := start(t, "a b c d"), t.TempDir()
	s.succeeds("policy", "set", "--prefix", "eu/", "--sites", "a,b,c")
	s.saveTo(dir, false, quiet)
	s.succeeds("policy", "set", "--prefix", "us/", "--sites", "b,c,d")
	want, moment := s.policies(), s.saveTo(t.TempDir(), false, quiet).Revision
	s.succeeds("policy", "set", "--prefix", "us/", "--sites", "a,b,c,d")
	s.succeeds("policy", "set", "--prefix", "eu/x/", "--sites", "b,c,d")
	s.saveTo(dir, true, quiet)
	if got := checkAsOf(t, dir, backup.Moment{Revision: moment}); !reflect.DeepEqual(got.Policies, want) || len(got.Doubts) > 0 {
		t.Errorf("the policies are %+v with the doubts %q, want %+v", got.Policies, got.Doubts, want)
	}
}

// aroundFirstTxn has the next transaction sent by do. A backup's first is the one that takes its revision.
func (r *relay) aroundFirstTxn(do func(send func())) {
	var first sync.Once
	r.mu.Lock()
	defer r.mu.Unlock()
	r.meddle = func(method string, _ []byte, send func() error) error {
		if send = sync.OnceValue(send); method == pb.KV_Txn_FullMethodName {
			first.Do(func() { do(func() { _ = send() }) })
		}
		return send()
	}
}

func TestATimeBeforeASlowBackupHasNoLaterWrite(t *testing.T) {
	t.Parallel()
	s, network := startBehindRelay(t)
	dir := t.TempDir()
	s.saveTo(dir, false, quiet)
	const apart = 300 * time.Millisecond
	right := s.put("key", "right")
	time.Sleep(apart)
	when := time.Now()
	time.Sleep(apart)
	late := s.put("key", "too late")
	network.aroundFirstTxn(func(send func()) {
		time.Sleep(5 * apart)
		send()
	})
	s.saveTo(dir, true, quiet)
	if got := checkAsOf(t, dir, backup.Moment{Time: when}).Revision; got < right || got >= late {
		t.Errorf("a time between the writes at %d and %d has the revision %d", right, late, got)
	}
}

func TestASlowBackupHasThePoliciesOfItsRevision(t *testing.T) {
	t.Parallel()
	s, network := startBehindRelay(t)
	s.put("key", "deleted before the policy")
	network.aroundFirstTxn(func(send func()) {
		send()
		_, err := s.kv.Delete(t.Context(), "key")
		if err == nil {
			err = s.admin.Post(t.Context(), "/api/policies/set", admin.Policy{Prefix: "key", Protocols: []string{"quorum"}}.Request())
		}
		if err != nil {
			t.Error(err)
		}
	})
	if stored := s.saveTo(t.TempDir(), false, quiet); stored.Keys+int64(len(stored.Policies)) != 1 {
		t.Errorf("the backup has %d keys, and the policies %+v", stored.Keys, stored.Policies)
	}
}

// A lease's rows may be in a group that is ahead of those of the keys. A grant just after the keys were asked has that effect.
func TestABackupsRevisionCoversTheGrantsOfLeases(t *testing.T) {
	t.Parallel()
	s, network := startBehindRelay(t)
	network.aroundFirstTxn(func(send func()) {
		send()
		if _, err := s.kv.Grant(t.Context(), 1000); err != nil {
			t.Error(err)
		}
	})
	if stored := s.saveTo(t.TempDir(), false, quiet); len(stored.Leases) != 1 {
		t.Errorf("the backup has the leases %v", stored.Leases)
	}
}
