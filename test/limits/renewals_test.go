package limits

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

func TestAFloodOfBatchesEndsNoRenewedLeaseOnNodesWithOneCore(t *testing.T) {
	labtest.Alone(t)
	if labtest.Race() {
		t.Skip("the race detector multiplies the time that this test counts")
	}
	if ended, _ := renewThroughAFlood(t); ended > 0 {
		t.Errorf("%d leases have ended", ended)
	}
}

// A machine that stalls for a second would fail this, so it is no test. The simulation has one with the same limit.
func BenchmarkEtcdsClientGivesUpNoShortLeaseInAFloodOnNodesWithOneCore(b *testing.B) {
	for b.Loop() {
		if ended, givenUp := renewThroughAFlood(b); ended+givenUp > 0 {
			b.Errorf("the client gave up a lease %d times, and %d have ended", givenUp, ended)
		}
	}
}

// renewThroughAFlood has a restricted user keep leases of 2 s alive at each node, while it floods them all with batches.
// etcd's client gives a lease up after one TTL with no answer. It is then told to go on.
func renewThroughAFlood(t testing.TB) (ended, timesGivenUp int64) {
	const leases = 90
	lab := labtest.Start(t, cluster.Options{
		Topology: topology.Uniform(20*time.Millisecond, "genoa", "newark", "rotterdam"), MaxProcs: 1,
		NodeFlags: []string{"--cache-mib=64", "--no-merging"},
	})
	s, ctx := &store{tb: t, nodes: lab.Nodes()}, t.Context()
	connect := func(node int, user string) *clientv3.Client {
		c, err := clientv3.New(clientv3.Config{Endpoints: []string{s.nodes[node].Client}, Username: user, Password: "p", Logger: zap.NewNop()})
		s.must(err)
		t.Cleanup(func() { c.Close() })
		return c
	}
	root, does := connect(0, "root"), func(_ any, err error) { t.Helper(); s.must(err) }
	does(root.UserAdd(ctx, "root", "p"))
	does(root.UserGrantRole(ctx, "root", "root"))
	does(root.UserAdd(ctx, "ann", "p"))
	does(root.RoleAdd(ctx, "some"))
	does(root.RoleGrantPermission(ctx, "some", "a", "m", clientv3.PermissionType(clientv3.PermReadWrite)))
	does(root.UserGrantRole(ctx, "ann", "some"))
	does(root.AuthEnable(ctx))
	login, err := root.Authenticate(ctx, "ann", "p")
	s.must(err)

	holders := []*clientv3.Client{connect(0, "ann"), connect(1, "ann"), connect(2, "ann")}
	var givenUp atomic.Int64
	var renewed sync.WaitGroup // once each
	for i := range leases {
		c := holders[i%len(holders)]
		lease, err := c.Grant(ctx, 2)
		s.must(err)
		answers, err := c.KeepAlive(ctx, lease.ID)
		s.must(err)
		renewed.Add(1)
		go func() {
			<-answers
			renewed.Done()
			for err := error(nil); err == nil && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				for range answers {
				}
				givenUp.Add(1)
				answers, err = c.KeepAlive(ctx, lease.ID)
			}
		}()
		does(c.Put(ctx, string(key("leased", i)), "", clientv3.WithLease(lease.ID)))
	}
	renewed.Wait()

	// The flood has a process of its own, since this one carries the holders' renewals and the network between the nodes.
	flood := exec.CommandContext(ctx, os.Args[0], login.Token, s.nodes[0].Client, s.nodes[1].Client, s.nodes[2].Client)
	flood.Env = append(os.Environ(), floodVariable+"=1")
	written, err := flood.Output()
	s.must(err)
	left, err := root.Get(ctx, "leased/", clientv3.WithPrefix(), clientv3.WithCountOnly())
	s.must(err)
	t.Logf("%s batches were written, and the client gave up a lease %d times", written, givenUp.Load())
	if string(written) == "0" {
		t.Error("there was no flood")
	}
	return leases - left.Count, givenUp.Load()
}

// floodVariable, in the environment, makes the tests' binary run floodWithBatches instead.
const floodVariable = "SHAPESHIFT_TEST_FLOOD"

// floodWithBatches prints how many were written.
func floodWithBatches(token string, addresses []string) {
	const workers, connections, lasts = 18_000, 24, 15 * time.Second
	batches := make([]*pb.TxnRequest, 1000)
	for i := range batches {
		batches[i] = new(pb.TxnRequest)
		for row := range 64 {
			batches[i].Success = append(batches[i].Success, put(key("b", 64*i+row), make([]byte, 16)))
		}
	}
	flooding, stop := context.WithTimeout(metadata.AppendToOutgoingContext(context.Background(), "token", token), lasts)
	defer stop()
	var clients []pb.KVClient
	for i := range connections {
		conn, err := grpc.NewClient(addresses[i%len(addresses)], grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			log.Fatal(err)
		}
		clients = append(clients, pb.NewKVClient(conn))
	}
	var flood sync.WaitGroup
	var written atomic.Int64
	for i := range workers {
		flood.Go(func() {
			for flooding.Err() == nil {
				if _, err := clients[i%len(clients)].Txn(flooding, batches[rand.IntN(len(batches))]); err != nil {
					time.Sleep(time.Second + rand.N(time.Second))
				} else {
					written.Add(1)
				}
			}
		})
	}
	flood.Wait()
	fmt.Print(written.Load())
}
