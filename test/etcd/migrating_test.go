package etcd

import (
	"context"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// The commands are read from docs/migrating.md, and run between real etcd and a cluster of three sites.
func TestTheMigrationGuideMovesAPrefixThereAndBack(t *testing.T) {
	if _, err := exec.LookPath("etcdctl"); err != nil {
		t.Skip("the guide is not tested: install etcdctl, as with `apt-get install etcd-client`")
	}
	t.Parallel()
	check := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	page, err := os.ReadFile("../../docs/migrating.md")
	check(nil, err)
	blocks := regexp.MustCompile("(?s)```sh\\s+(.*?)```").FindAllStringSubmatch(string(page), -1)
	if len(blocks) != 3 {
		t.Fatalf("the page has %d commands", len(blocks))
	}
	mirror, compare, mirrorBack := blocks[0][1], blocks[1][1], blocks[2][1]

	ctx, dir := t.Context(), t.TempDir()
	theirs, ours := runEtcd(t), startStore(t, 1, "a", "b", "c").Nodes()[0].Client
	etcd, shapeshift := dial(t, theirs), dial(t, ours)
	shell := func(ctx context.Context, script string) *exec.Cmd {
		command := exec.CommandContext(ctx, "sh", "-c", script)
		command.Dir, command.Env = dir, append(os.Environ(), "ETCD="+theirs, "SHAPESHIFT="+ours, "PREFIX=ship/")
		return command
	}
	background := func(script string) (stop func()) {
		ctx, cancel := context.WithCancel(ctx)
		command := shell(ctx, "exec "+script)
		stop = func() { cancel(); _ = command.Wait() }
		t.Cleanup(stop)
		check(nil, command.Start())
		return stop
	}
	same := func() bool { return shell(ctx, compare).Run() == nil }
	put := func(to pb.KVClient, key, value string, lease int64) {
		t.Helper()
		check(to.Put(ctx, &pb.PutRequest{Key: []byte(key), Value: []byte(value), Lease: lease}))
	}
	all := func(from pb.KVClient) *pb.RangeResponse {
		answer, err := from.Range(ctx, &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
		check(nil, err)
		return answer
	}
	arrives := func(at pb.KVClient, want string) {
		t.Helper()
		labtest.Eventually(t, 2*timeout, "the comparison succeeds", same)
		var pairs []string
		for _, kv := range all(at).Kvs {
			if pairs = append(pairs, string(kv.Key)+"="+string(kv.Value)); kv.Lease != 0 {
				t.Errorf("the page says that %s loses its lease", kv.Key)
			}
		}
		if got := strings.Join(pairs, " "); got != want {
			t.Fatalf("got %q, want %q", got, want)
		}
	}

	leases := pb.NewLeaseClient(connection(t, theirs))
	check(leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: 7, TTL: 3600}))
	put(etcd, "berth/1", "open", 0)
	put(etcd, "ship/1", "tea", 0)
	put(etcd, "ship/lock", "held", 7)
	if same() {
		t.Fatal("the comparison succeeds before anything is copied")
	}
	stop := background(mirror)
	arrives(shapeshift, "ship/1=tea ship/lock=held")
	put(etcd, "ship/2", "silk", 0)
	check(leases.LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: 7}))
	arrives(shapeshift, "ship/1=tea ship/2=silk")
	stop()

	before := all(etcd).Header.Revision
	background(mirrorBack)
	labtest.Eventually(t, 2*timeout, "etcd's revision rises", func() bool { return all(etcd).Header.Revision > before })
	put(shapeshift, "ship/3", "salt", 0)
	check(shapeshift.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte("ship/1")}))
	arrives(etcd, "berth/1=open ship/2=silk ship/3=salt")
}
