package limits

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

func TestAFloodOfBatchesHoldsUpNoLightClientOfANodeWithOneCore(t *testing.T) {
	if labtest.MayFailUnderLoad(t, "bug-one-core-flood.md", `the bystander waited`) {
		return
	}
	lab := labtest.Start(t, cluster.Options{
		Topology: topology.Uniform(20*time.Millisecond, "genoa", "newark", "rotterdam"), MaxProcs: 1,
		NodeFlags: []string{"--cache-mib=64", "--no-merging"},
	})
	s := &store{tb: t, nodes: lab.Nodes()}
	batches := make([]*pb.TxnRequest, 1000)
	for i := range batches {
		batches[i] = new(pb.TxnRequest)
		for row := range 128 {
			batches[i].Success = append(batches[i].Success, put(key("b", 128*i+row), make([]byte, 16)))
		}
	}
	s.expectHarmless(12*time.Second, smallRequests, s.flood(8, 16_000, func(ctx context.Context, c pb.KVClient) error {
		for ctx.Err() == nil {
			if _, err := c.Txn(ctx, batches[rand.IntN(len(batches))]); err != nil {
				time.Sleep(time.Second + rand.N(time.Second))
			}
		}
		return nil
	}))
}
