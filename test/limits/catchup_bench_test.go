package limits

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

// BenchmarkCatchingUp has a watch read the history of one node, in which every key has been written three times in a scattered order.
func BenchmarkCatchingUp(b *testing.B) {
	for _, size := range []struct{ rows, valueBytes int }{{100_000, 200}, {1_000_000, 200}, {200_000, 1000}} {
		b.Run(fmt.Sprintf("%dx%dB", size.rows, size.valueBytes), func(b *testing.B) {
			lab := labtest.Start(b, cluster.Options{Topology: topology.Uniform(0, "genoa"), MaxProcs: 4, NodeFlags: []string{"--cache-mib=64", "--retention=1h"}})
			s := &store{tb: b, nodes: lab.Nodes()}
			s.KVClient = pb.NewKVClient(s.dial(0))
			from := s.writeScattered(size.rows, size.valueBytes)
			for _, previous := range []bool{false, true} {
				b.Run(fmt.Sprint("prev_kv=", previous), func(b *testing.B) {
					for b.Loop() {
						s.watchHistory(from, size.rows*scatteredRounds, previous)
					}
					b.ReportMetric(float64(b.N*size.rows*scatteredRounds)/b.Elapsed().Seconds(), "events/s")
				})
			}
		})
	}
}
