package etcd

import (
	"context"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

func TestMain(m *testing.M) { labtest.Main(m) }

var protocols = []string{"rowaa", "quorum", "owner"}

// A store is a lab of real processes, which a test cuts into groups.
type store struct {
	*cluster.Lab
	t *testing.T
}

func startStore(t *testing.T, nodesPerSite int, sites ...string) store {
	lab := labtest.Start(t, cluster.Options{
		Topology:     topology.Uniform(2*time.Millisecond, sites...),
		NodesPerSite: nodesPerSite,
		NodeFlags:    []string{"--no-merging"},
	})
	return store{lab, t}
}

func (s store) post(path string, request any) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), timeout)
	defer cancel()
	if err := (admin.Client{Addr: s.Nodes()[0].Admin}).Post(ctx, path, request); err != nil {
		s.t.Fatalf("%s %+v: %v", path, request, err)
	}
}

func (s store) split(key string) { s.post("/api/split", admin.KeyRequest{Key: admin.Quote(key)}) }

func (s store) pin(prefix, protocol, leader string) {
	s.post("/api/pin", admin.PinRequest{Prefix: admin.Quote(prefix), Protocol: protocol, Leader: plan.Site(leader)})
}

// splitFurther cuts at a few more of the keys. After four rounds, there are some 20 groups.
func (s store) splitFurther(g *generator) {
	for range 6 {
		s.split(pick(g, allKeys...))
	}
	var groups []admin.Group
	if err := (admin.Client{Addr: s.Nodes()[0].Admin}).Get(s.t.Context(), "/api/groups", &groups); err != nil {
		s.t.Fatal(err)
	}
	s.t.Logf("%d groups", len(groups))
}

func TestSameAsEtcdOnOneNode(t *testing.T) {
	s := startStore(t, 1, "genoa")
	p := newPair(t, s.Nodes()[0].Client)
	p.play(1, nil)
	p.play(4, func() { s.splitFurther(&p.generator) })
	p.sendLargeRequests()
}

// The random requests leave this case out, because etcd does not survive it.
func TestCompactionAtADeleteAndPutOfOneKey(t *testing.T) {
	s := startStore(t, 1, "genoa")
	s.split("b")
	client, err := clientv3.NewFromURL(s.Nodes()[0].Client)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	commit := func(ops ...clientv3.Op) int64 {
		response, err := client.Txn(t.Context()).Then(ops...).Commit()
		if err != nil {
			t.Fatal(err)
		}
		return response.Header.Revision
	}
	commit(clientv3.OpPut("a", "old"), clientv3.OpPut("b", "old"), clientv3.OpPut("c", "old"))
	both := commit(clientv3.OpDelete("a", clientv3.WithFromKey()), clientv3.OpPut("b", "new"))
	if _, err := client.Compact(t.Context(), both); err != nil {
		t.Fatal(err)
	}
	for _, revision := range []int64{0, both} {
		got, err := client.Get(t.Context(), "a", clientv3.WithFromKey(), clientv3.WithRev(revision))
		if err != nil || len(got.Kvs) != 1 || string(got.Kvs[0].Value) != "new" || got.Kvs[0].Version != 1 {
			t.Errorf("at revision %d: %v, %v", revision, got, err)
		}
	}
}

func TestSameAsEtcdAcrossSites(t *testing.T) {
	s := startStore(t, 2, "genoa", "newark", "rotterdam")
	p := newPair(t, s.Nodes()[0].Client)
	g := &p.generator
	p.play(4, func() {
		s.splitFurther(g)
		for _, prefix := range []string{"\x00", "a", "b", "c", "\xff"} {
			s.pin(prefix, pick(g, protocols...), pick(g, s.Sites()...))
		}
		p.moveTo(pick(g, s.Nodes()...).Client)
	})
	p.sendLargeRequests()
}

func TestSTMAcrossGroupsAndProtocols(t *testing.T) {
	s := startStore(t, 1, "genoa", "newark", "rotterdam")
	for i := range accounts {
		s.split(account(i))
		s.pin(account(i), protocols[i%len(protocols)], s.Sites()[i/2])
	}
	var addresses []string
	for _, node := range s.Nodes() {
		addresses = append(addresses, node.Client)
	}
	new(bank).run(t, addresses...)
}
