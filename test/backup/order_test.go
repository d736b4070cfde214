package backup_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/backup"
)

// queue lists the keys with a prefix in the order of their creation, and marks those that tie with the one before.
func (s store) queue(prefix string) (names []string, first int64) {
	s.t.Helper()
	found, err := s.kv.Get(s.t.Context(), prefix, clientv3.WithPrefix(), clientv3.WithSort(clientv3.SortByCreateRevision, clientv3.SortAscend))
	must(s.t, err)
	for i, r := range found.Kvs {
		if i > 0 && r.CreateRevision == found.Kvs[i-1].CreateRevision {
			names = append(names, "=")
		}
		names = append(names, string(r.Key))
	}
	return names, found.Kvs[0].CreateRevision
}

func TestRestoredKeysKeepTheOrderOfTheirCreation(t *testing.T) {
	t.Parallel()
	source, target, dir, ctx := start(t, "a"), start(t, "a b c"), t.TempDir(), t.Context()
	must(t, source.admin.Post(ctx, "/api/advance", admin.AdvanceRequest{Revision: clock.FromTime(time.Now().AddDate(1, 0, 0))}))
	source.succeeds("split", "q/20")
	target.succeeds("split", "q/10")
	for i, n := range rand.New(rand.NewPCG(1, 0)).Perm(40) {
		var lease clientv3.LeaseID
		if i%2 == 0 {
			lease = source.newLease(1000)
		}
		if source.does(source.kv.Put(ctx, fmt.Sprintf("q/%02d", n), "", clientv3.WithLease(lease))); i == 20 {
			source.saveTo(dir, false, quiet)
		}
		source.put("q/often", "")
	}
	source.does(source.kv.Txn(ctx).Then(clientv3.OpPut("q/0", ""), clientv3.OpPut("q/9", "")).Commit())
	saved := source.saveTo(dir, true, quiet)
	want, _ := source.queue("q/")
	for _, o := range []backup.RestoreOptions{
		fromDirectory(dir, "q/", ""), {File: source.save(), Prefix: "q/"}, fromDirectory(dir, "", ""), {File: source.save()},
	} {
		before := target.put("q/later", "")
		if target.clear(""); o.File == nil {
			target.interrupt(o)
		}
		target.does(backup.Restore(ctx, target.admin, o, quiet))
		target.put("q/later", "")
		got, first := target.queue("q/")
		if !slices.Equal(got, append(want, "q/later")) || first <= before || o.Prefix == "" && first <= saved.Revision {
			t.Fatalf("with the prefix %q, the queue is %v from revision %d, want %v", o.Prefix, got, first, want)
		}
	}
}

func TestRestoredKeysKeepTheOrderOfTheirLastWrites(t *testing.T) {
	t.Parallel()
	s := start(t, "a")
	s.put("b", "")
	s.put("a", "")
	file := s.save()
	s.clear("")
	s.does(backup.Restore(t.Context(), s.admin, backup.RestoreOptions{File: file}, quiet))
	if got := s.records("", 0); got["a"].ModRevision <= got["b"].ModRevision {
		t.Error("a is no longer the later by mod_revision")
	}
}

func TestRestoredKeysKeepEveryOrderAndTieOfTheirRevisions(t *testing.T) {
	t.Parallel()
	source, target, dir, ctx := start(t, "a"), start(t, "a b c"), t.TempDir(), t.Context()
	source.succeeds("split", "q/20")
	target.succeeds("split", "q/10")
	rng, leases := rand.New(rand.NewPCG(1, 0)), []clientv3.LeaseID{0, source.newLease(1000)}
	for i := range 100 {
		var puts []clientv3.Op
		for _, n := range rng.Perm(60)[:1+rng.IntN(3)] {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("q/%02d", n), "", clientv3.WithLease(leases[rng.IntN(2)])))
		}
		if source.does(source.kv.Txn(ctx).Then(puts...).Commit()); i == 70 {
			source.saveTo(dir, false, quiet)
		}
	}
	source.saveTo(dir, true, quiet)
	ranks := func(s store) (all []int64) {
		records := s.records("q/", 0)
		for _, key := range slices.Sorted(maps.Keys(records)) {
			all = append(all, records[key].CreateRevision, records[key].ModRevision)
		}
		different := slices.Compact(slices.Sorted(slices.Values(all)))
		for i, revision := range all {
			all[i] = int64(slices.Index(different, revision))
		}
		return all
	}
	for i, o := range []backup.RestoreOptions{fromDirectory(dir, "q/", ""), fromDirectory(dir, "", ""), {File: source.save()}} {
		if target.clear(""); o.File == nil {
			target.interrupt(o)
		}
		if i == 1 { // so that all are loaded a second time
			interruptAt(target, new(relay), `"Leases":{`, o)
			target.revokeAll()
		}
		summary, err := backup.Restore(ctx, target.admin, o, quiet)
		must(t, err)
		if got, want := ranks(target), ranks(source); !slices.Equal(got, want) || strings.Contains(fmt.Sprint(summary.Doubts), "order") {
			t.Errorf("restore %d gives the ranks %v, want %v; its doubts are %q", i, got, want, summary.Doubts)
		}
	}
}

// 74f1ac49 wrote this backup, which has no revisions. The lease 9 held lock/, with 7 and 8 waiting, and 6 held alone/.
func TestALockFromAnOldBackupGetsNoSecondHolder(t *testing.T) {
	t.Parallel()
	s := start(t, "a")
	s.says("did not save the mod_revision of 4 keys", "restore", "testdata/locks.backup")
	queue, _ := s.queue("lock/")
	if len(queue) != 3 {
		t.Fatalf("the queue is %v", queue)
	}
	for _, waiter := range []int64{7, 8} {
		if queue[0] == fmt.Sprint("lock/", waiter) && s.timeToLive(waiter).TTL > 0 && s.timeToLive(9).TTL > 0 {
			t.Errorf("the lease %d has the lock, and its holder's lease is alive", waiter)
		}
	}
	if lease := s.records("alone/", 0)["alone/6"].Lease; lease != 6 || s.timeToLive(6).TTL <= 0 {
		t.Errorf("a lock with no waiter has the lease %d", lease)
	}
}
