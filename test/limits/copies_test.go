package limits

import (
	"context"
	"crypto/rand"
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

// These are the other ways in which puts with ignore_value can come to more than a disk holds.

func keepOp(key []byte) *pb.RequestOp {
	op := put(key, nil)
	op.GetRequestPut().IgnoreValue = true
	return op
}

func randomValue() []byte {
	value := make([]byte, 1400<<10)
	rand.Read(value)
	return value
}

// startOnQuota starts nodes with 256 MiB each, and fails the test if one has taken more by its end.
func startOnQuota(t *testing.T, sites ...string) (*store, *cluster.Lab) {
	if labtest.Race() {
		t.Skip("the race detector makes copying too slow to fill a disk")
	}
	t.Parallel()
	const quotaMiB = 256
	lab := labtest.Start(t, cluster.Options{
		Topology: topology.Uniform(100*time.Millisecond, sites...), MaxProcs: 4,
		NodeFlags: []string{"--cache-mib=64", "--max-disk-mib=256", "--no-merging"},
	})
	s := &store{tb: t, nodes: lab.Nodes()}
	s.KVClient = pb.NewKVClient(s.dial(0))
	var most int64
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
			for _, node := range s.nodes {
				most = max(most, dirMiB(filepath.Join(lab.Dir(), node.Name)))
			}
		}
	})
	t.Cleanup(func() {
		watcher.Wait()
		if t.Logf("a node took %d MiB of a quota of %d", most, quotaMiB); most > quotaMiB {
			t.Fail()
		}
	})
	return s, lab
}

// expectDeletes waits for the copies to reach the disks, and checks that every node still serves a delete.
func (s *store) expectDeletes() {
	time.Sleep(3 * time.Second)
	for node := range s.nodes {
		client := pb.NewKVClient(s.dial(node))
		labtest.Eventually(s.tb, 30*time.Second, "a delete is served", func() bool {
			_, err := client.DeleteRange(s.tb.Context(), &pb.DeleteRangeRequest{Key: []byte("big")})
			return err == nil
		})
	}
}

func TestCopiesInManyGroupsStayWithinTheDisk(t *testing.T) {
	const groups = 12
	s, _ := startOnQuota(t, "genoa", "newark", "rotterdam")
	s.splitInto(groups)
	s.each(groups, 1, func(i int) *pb.RequestOp { return put(key("g", i), randomValue()) })
	var sent atomic.Int64
	send := func(ctx context.Context, c pb.KVClient) error {
		inner := &pb.TxnRequest{Success: []*pb.RequestOp{keepOp(key("g", int(sent.Add(1))%groups))}}
		_, err := c.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{nest(inner)}})
		return err
	}
	if failed := s.flood(4, 400, send)(t.Context()); failed == 400 {
		t.Error("none was served")
	}
	s.expectDeletes()
}

// Ordinary puts are paced by the network and the log, which is too fast for a small reserve if they are in many groups.
func TestLargePutsInManyGroupsStayWithinTheDisk(t *testing.T) {
	const groups = 8
	s, _ := startOnQuota(t, "genoa", "newark", "rotterdam")
	s.splitInto(groups)
	value := randomValue()
	var sent atomic.Int64
	for range 3 {
		s.flood(40, 300, func(ctx context.Context, c pb.KVClient) error {
			_, err := c.Put(ctx, &pb.PutRequest{Key: key("g", int(sent.Add(1))%groups), Value: value})
			return err
		})(t.Context())
	}
	s.expectDeletes()
}

// No part of it is too large for the disk, and all are applied together, long after they were admitted.
func TestOneTransactionThatCopiesTooMuchIsRefused(t *testing.T) {
	s, _ := startOnQuota(t, "genoa")
	const keys, perGroup = 110, 10
	request := new(pb.TxnRequest)
	for i := range keys {
		if i%perGroup == 0 {
			s.split(key("g", i))
		}
		_, err := s.Put(t.Context(), &pb.PutRequest{Key: key("g", i), Value: randomValue()})
		s.must(err)
		request.Success = append(request.Success, keepOp(key("g", i)))
	}
	_, err := s.Txn(t.Context(), request)
	if !errors.Is(err, rpctypes.ErrGRPCNoSpace) && !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
		t.Errorf("it was answered %v", err)
	}
	s.expectDeletes()
	response, err := s.Range(t.Context(), &pb.RangeRequest{Key: all("g").Key, RangeEnd: all("g").RangeEnd, KeysOnly: true})
	s.must(err)
	for _, record := range response.Kvs {
		if record.Version != 1 {
			t.Fatalf("%s was written again", record.Key)
		}
	}
}

// The store still has the small value when the leader admits them.
func TestCopiesOfAValueThatIsStillInTheLogStayWithinTheDisk(t *testing.T) {
	s, _ := startOnQuota(t, "genoa", "newark", "rotterdam")
	s.putRandom(1)
	var large sync.WaitGroup
	large.Go(func() { _, _ = s.Put(t.Context(), &pb.PutRequest{Key: []byte("big"), Value: randomValue()}) })
	for range 30 { // some follow it closely, however long it takes to arrive
		large.Go(func() { s.flood(1, 60, keepValue)(t.Context()) })
		time.Sleep(10 * time.Millisecond)
	}
	large.Wait()
	s.expectDeletes()
}

// A restart must not make the copies again, and nor may requests that have piled up while there was no majority.
func TestCopiesStayWithinTheDiskThroughOutages(t *testing.T) {
	s, lab := startOnQuota(t, "genoa", "newark", "rotterdam")
	s.putRandom(1400 << 10)
	s.must(lab.Pause("newark"))
	s.must(lab.Pause("rotterdam"))
	var flood sync.WaitGroup
	flood.Go(func() { s.flood(1, 600, keepValue)(t.Context()) })
	time.Sleep(time.Second)
	s.must(lab.Resume("newark"))
	s.must(lab.Resume("rotterdam"))
	flood.Wait()
	s.flood(1, 600, keepValue)(t.Context())
	for range 2 {
		for _, act := range []func(string) error{lab.Kill, lab.Start} {
			for _, site := range lab.Sites() {
				s.must(act(site))
			}
		}
		s.must(lab.WaitReady(t.Context(), "genoa"))
	}
	s.expectDeletes()
}
