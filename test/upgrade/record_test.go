package upgrade

import (
	"archive/zip"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

var (
	binaryFlag  = flag.String("binary", "", "the binary of a release whose store is to be recorded")
	releaseFlag = flag.String("release", "", "the folder of testdata to record it in")
)

// TestRecord makes a release's test data.
func TestRecord(t *testing.T) {
	if *binaryFlag == "" || *releaseFlag == "" {
		t.Skip("it makes test data, and needs -binary and -release")
	}
	dir := filepath.Join("testdata", *releaseFlag)
	must(t, os.Mkdir(dir, 0o755))
	s := start(t, cluster.Options{Binary: *binaryFlag, NamedPeers: true, NodeFlags: nodeFlags})
	r := &recorder{store: s, c: s.client(s.Sites()[0])}

	// The first round ends in the store's tables, and the second is only in the logs.
	for _, key := range []string{"data/eu/", "data/ev", "data/m", "pair/left/", "pair/right/"} {
		s.run("split", key)
	}
	s.run("policy", "set", "--prefix", "data/eu/", "--sites", "rotterdam,genoa,newark")
	s.run("policy", "set", "--prefix", "data/m", "--survive", "two-sites", "--protocols", "rowaa,quorum")
	s.run("pin", "--prefix", "pair/left/", "--protocol", "owner", "--leader", "genoa")
	s.run("pin", "--prefix", "pair/right/", "--protocol", "quorum", "--leader", "singapore")
	r.Compacted = r.write(clientv3.OpPut("data/a", "compacted"))
	r.Snapshots = nil
	r.round("first")
	_, err := r.c.Compact(s.context(), r.Snapshots[0].Revision)
	must(t, err)
	s.run("backup", "--to", filepath.Join(dir, destinationName))
	s.restart(cluster.All, *binaryFlag)
	s.run("split", "data/d")
	r.round("second")
	s.run("merge", "data/d")
	s.checkReplicas()
	r.Policies = s.policies()
	s.run("backup", filepath.Join(dir, backupName))
	s.run("backup", "--to", filepath.Join(dir, destinationName), "--incremental")
	r.killInFlight()

	text, err := json.MarshalIndent(r.manifest, "", "\t")
	must(t, err)
	staged := t.TempDir()
	must(t, os.WriteFile(filepath.Join(staged, manifestName), text, 0o644))
	for _, n := range s.Nodes() {
		must(t, os.CopyFS(filepath.Join(staged, n.Name), os.DirFS(n.Data)))
	}
	file, err := os.Create(filepath.Join(dir, storeName))
	must(t, err)
	archive := zip.NewWriter(file)
	must(t, archive.AddFS(os.DirFS(staged)))
	must(t, archive.Close())
	must(t, file.Close())
}

type recorder struct {
	*store
	manifest
	c *clientv3.Client
}

// write commits a transaction, notes what the store holds then, and returns its revision.
func (r *recorder) write(ops ...clientv3.Op) int64 {
	response, err := r.c.Txn(r.context()).Then(ops...).Commit()
	must(r.t, err)
	revision := response.Header.Revision
	r.Snapshots = append(r.Snapshots, snapshot{revision, r.read(r.c, dataPrefix, revision)})
	return revision
}

func (r *recorder) round(name string) {
	put := func(key string) clientv3.Op { return clientv3.OpPut(dataPrefix+key, name+" "+key) }
	r.write(put("a"))
	r.write(put("a"), put("eu/a"), put("m"), put("z\x00\xff"))
	r.write(put("gone/1"), put("gone/2"), put("gone/3"), put("again"))
	r.write(clientv3.OpDelete("data/gone/1", clientv3.WithRange("data/gone/3")), clientv3.OpDelete("data/again"))
	r.write(put("again"), clientv3.OpPut("data/empty", ""))
	r.write(clientv3.OpPut("data/large/"+name, strings.Repeat(name, 20_000)))
	r.write(clientv3.OpPut("data/m", "", clientv3.WithIgnoreValue()))
}

// killInFlight kills every node at once, while clients in every site commit transactions across two groups. They start
// at different times, so some are at each step.
func (r *recorder) killInFlight() {
	ctx, cancel := context.WithCancel(r.t.Context())
	defer cancel()
	var mu sync.Mutex
	var clients sync.WaitGroup
	r.Pairs = make(map[string]int64)
	for _, site := range r.Sites() {
		c := r.client(site)
		for worker := range 12 {
			clients.Go(func() {
				time.Sleep(time.Duration(worker) * 30 * time.Millisecond)
				for i, revision := 0, int64(1); revision != 0; i++ {
					name := fmt.Sprintf("%s-%d-%d", site, worker, i)
					response, err := c.Txn(ctx).Then(pairPuts(name, name)...).Commit()
					if revision = 0; err == nil {
						revision = response.Header.Revision
					}
					mu.Lock()
					r.Pairs[name] = revision
					mu.Unlock()
				}
			})
		}
	}
	time.Sleep(1500 * time.Millisecond)
	labtest.Eventually(r.t, patience, "locks are held", func() bool {
		return !strings.Contains(r.metrics(r.Nodes()[0]), "\nshapeshift_locks 0\n")
	})
	must(r.t, r.Kill(cluster.All))
	cancel()
	clients.Wait()
}
