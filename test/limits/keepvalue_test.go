package limits

import (
	"context"
	"crypto/rand"
	"io/fs"
	"path/filepath"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

func keepValue(ctx context.Context, c pb.KVClient) error {
	_, err := c.Put(ctx, &pb.PutRequest{Key: []byte("big"), IgnoreValue: true})
	return err
}

func (s *store) putRandom(size int) {
	value := make([]byte, size)
	rand.Read(value)
	_, err := s.Put(s.tb.Context(), &pb.PutRequest{Key: []byte("big"), Value: value})
	s.must(err)
}

func dirMiB(dir string) (total int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				total += info.Size()
			}
		}
		return nil // files come and go
	})
	return total >> 20
}

// A put with ignore_value is a few bytes in the log, and a whole new copy of the value in every replica's store.
func TestPutsThatKeepAValueStayWithinTheDisk(t *testing.T) {
	if labtest.Race() {
		t.Skip("the race detector makes copying too slow to fill a disk")
	}
	t.Parallel()
	const quotaMiB = 256
	lab := labtest.Start(t, cluster.Options{
		Topology: topology.Uniform(100*time.Millisecond, "genoa", "newark", "rotterdam"), MaxProcs: 4,
		NodeFlags: []string{"--cache-mib=64", "--max-disk-mib=256"},
	})
	s := &store{tb: t, nodes: lab.Nodes()}
	s.KVClient = pb.NewKVClient(s.dial(0))
	s.putRandom(1400 << 10)

	ctx, stop := context.WithCancel(t.Context())
	most := make([]int64, len(s.nodes))
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			for i, node := range s.nodes {
				most[i] = max(most[i], dirMiB(filepath.Join(lab.Dir(), node.Name)))
			}
		}
	})
	failed := s.flood(1, 600, keepValue)(ctx)
	time.Sleep(5 * time.Second)
	stop()
	watcher.Wait()
	for i, node := range s.nodes {
		if most[i] > quotaMiB {
			t.Errorf("%s took %d MiB of a quota of %d; %d of 600 puts failed", node.Name, most[i], quotaMiB, failed)
		}
	}
}

// The value is all zeros, so that the copies take no room on the disk.
func TestPutsThatKeepAValueHoldUpNobody(t *testing.T) {
	s, _ := startSmall(t)
	_, err := s.Put(t.Context(), &pb.PutRequest{Key: []byte("big"), Value: make([]byte, 1400<<10)})
	s.must(err)
	s.expectHarmless(20*time.Second, smallRequests, s.flood(1, 4000, keepValue))
}

// Only the real size of a value counts.
func TestPutsThatKeepASmallValueAreNotRefused(t *testing.T) {
	s, _ := startSmall(t, "genoa", "newark", "rotterdam")
	_, err := s.Put(t.Context(), &pb.PutRequest{Key: []byte("a"), Value: []byte("small")})
	s.must(err)
	began := time.Now()
	failed := s.flood(50, 200, func(ctx context.Context, c pb.KVClient) error {
		_, err := c.Put(ctx, &pb.PutRequest{Key: []byte("a"), IgnoreValue: true})
		return err
	})(t.Context())
	if t.Log("they took", time.Since(began)); failed > 0 {
		t.Errorf("%d of 200 puts that keep a value of five bytes, from 50 clients, failed", failed)
	}
}
