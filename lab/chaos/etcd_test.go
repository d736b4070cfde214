package chaos

import (
	"context"
	"log/slog"
	"net"
	"net/url"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/history"
)

// These tests check the recorder and the checkers together, on a store that is known to be right.

func startEtcd(t *testing.T) (address string) {
	c := embed.NewConfig()
	anyPort := []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	c.Dir, c.LogLevel, c.UnsafeNoFsync = t.TempDir(), "fatal", true
	c.ListenClientUrls, c.ListenPeerUrls = anyPort, anyPort
	etcd, err := embed.StartEtcd(c)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(etcd.Close)
	<-etcd.Server.ReadyNotify()
	return etcd.Clients[0].Addr().String()
}

func TestTwoRecordersFindNothingWrongWithEtcd(t *testing.T) {
	t.Parallel()
	address := startEtcd(t)
	var paths []string
	var recording sync.WaitGroup
	for seed, site := range []string{"east", "west"} {
		c := Config{Prefix: "p/", Duration: 3 * time.Second, Rate: 200, Seed: uint64(seed)}
		c.History, c.Logger = filepath.Join(t.TempDir(), site), slog.New(slog.DiscardHandler)
		paths = append(paths, c.History)
		recording.Go(func() {
			if err := Record(t.Context(), []cluster.Node{{Site: site, Client: address}}, c); err != nil {
				t.Error(err)
			}
		})
	}
	recording.Wait()
	h, err := history.Load(paths...)
	if err != nil {
		t.Fatal(err)
	}
	h.Uncertainty = 5 * time.Millisecond
	if report := history.Check(h); report.Failed() != nil || report.Verdicts[history.Durability].Checked == 0 {
		t.Errorf("\n%v", report)
	}
}

// A forgetful store passes requests on to etcd, but acknowledges some puts without making them.
type forgetful struct {
	pb.UnimplementedKVServer
	etcd pb.KVClient
	puts atomic.Int64
}

func (f *forgetful) Range(ctx context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	return f.etcd.Range(ctx, r)
}

func (f *forgetful) Put(ctx context.Context, r *pb.PutRequest) (*pb.PutResponse, error) {
	if f.puts.Add(1) == 2 {
		r.Key = []byte("elsewhere")
	}
	return f.etcd.Put(ctx, r)
}

func TestOneForgottenWriteIsFound(t *testing.T) {
	t.Parallel()
	conn, err := grpc.NewClient(startEtcd(t), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	pb.RegisterKVServer(server, &forgetful{etcd: pb.NewKVClient(conn)})
	go server.Serve(listener)
	defer server.Stop()

	path := filepath.Join(t.TempDir(), "history")
	recorder, err := history.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	load, err := NewLoad([]cluster.Node{{Site: "east", Client: listener.Addr().String()}}, "p/", recorder)
	if err != nil {
		t.Fatal(err)
	}
	defer load.Close()
	for shelf := range Shelves {
		value := load.Value()
		receipt := history.Write{Key: load.Keys.receipt(shelf, 0, value), Value: value}
		load.Clients[0].Do(Request{Writes: []history.Write{receipt}})
	}
	load.ReadEverything(t.Context())
	if err := recorder.Close(true); err != nil {
		t.Fatal(err)
	}
	h, err := history.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	if report := history.Check(h); report.Verdicts[history.Durability].Violations != 1 {
		t.Errorf("\n%v", report)
	}
}
