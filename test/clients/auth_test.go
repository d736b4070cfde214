package clients

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/network/certs"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

func (e etcdctl) isRefused(why string, args ...string) {
	e.t.Helper()
	if got, err := e.try("", args...); err == nil || !strings.Contains(got, why) {
		e.t.Fatalf("etcdctl %q printed %q, want a failure with %q", args, got, why)
	}
}

func TestEtcdctlWithAuth(t *testing.T) {
	t.Parallel()
	needEtcdctl(t)
	shapeshift, dir := labtest.Binary(t), t.TempDir()
	run(t, shapeshift, "certs", "--dir", dir, "--node", "a", "--admin", "admin", "--client", "tracking")
	client, admin := startSecure(t, dir)
	holding := func(name string) etcdctl {
		files := certs.In(dir, name)
		return etcdctl{t, "https://" + client, []string{"--cacert", files.CA, "--cert", files.Cert, "--key", files.Key}}
	}
	for _, command := range []string{ // as in docs/auth.md
		"user add root --no-password", "user grant-role root root",
		"role add shipments", "role grant-permission shipments --prefix readwrite ship/",
		"user add tracking --no-password", "user grant-role tracking shipments", "user add ann:hers",
		"auth enable", "put acct/1 gold",
	} {
		if output, err := holding("admin").try("", strings.Fields(command)...); err != nil {
			t.Fatalf("%s: %s", command, output)
		}
	}
	isProtected := func() {
		holding("tracking").says("OK", "put", "ship/1", "tea")
		holding("tracking").isRefused("permission denied", "del", "--prefix", "acct/")
		holding("tracking").isRefused("permission denied", "auth", "disable")
		holding("tracking").lists(1, "is healthy", "endpoint", "health")
		holding("admin").isRefused("permission denied", "--user", "ann:hers", "get", "acct/1")
		holding("admin").says("acct/1\ngold", "get", "acct/1")
	}
	isProtected()

	file := filepath.Join(t.TempDir(), "backup")
	run(t, shapeshift, "backup", file, "--admin", admin, "--certs", dir)
	client, admin = startSecure(t, dir)
	run(t, shapeshift, "restore", file, "--admin", admin, "--certs", dir)
	isProtected()
}

func TestEtcd3WithAuth(t *testing.T) {
	t.Parallel()
	script := etcd3Script(t, "auth.js")
	nodes := labtest.Start(t, cluster.Options{Topology: topology.Uniform(2*time.Millisecond, "a", "b", "c")}).Nodes()
	run(t, "node", script, nodes[0].Client, nodes[2].Client)
}
