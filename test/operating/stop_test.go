package operating_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
)

// A lateConn hears nothing while its lock is held, as if the server's packets were lost for a while.
type lateConn struct {
	net.Conn
	deaf *sync.Mutex
}

func (c lateConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.deaf.Lock()
	defer c.deaf.Unlock()
	return n, err
}

func dialLate(t *testing.T, address string) (conn *grpc.ClientConn, deaf *sync.Mutex) {
	deaf = new(sync.Mutex)
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			c, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return lateConn{c, deaf}, err
		}))
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn, deaf
}

func TestAStoppingNodeFinishesASlowAnswer(t *testing.T) {
	t.Parallel()
	p := start(t, t.TempDir(), "--cache-mib", "64").serving()
	conn, deaf := dialLate(t, p.client)
	kv, key, value := pb.NewKVClient(conn), []byte("k"), bytes.Repeat([]byte("v"), 1<<20)
	put, err := kv.Put(t.Context(), &pb.PutRequest{Key: key, Value: value})
	must(t, err)
	deletion := dial(t, p.client, nil).Watch(t.Context(), string(key), clientv3.WithRev(put.Header.Revision+1))
	deaf.Lock()
	go func() {
		defer deaf.Unlock()
		<-deletion
		_ = p.command.Process.Signal(syscall.SIGTERM)
		time.Sleep(5 * time.Second)
	}()
	deleted, err := kv.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: key, PrevKv: true})
	must(t, err)
	if code := p.wait(); code != 0 || !bytes.Equal(deleted.PrevKvs[0].Value, value) {
		t.Errorf("the node exited with %d, after an answer of %d bytes", code, len(deleted.PrevKvs[0].Value))
	}
}

// After "no leader", etcd's client gives up a watch that requires one. After "server stopped" it tries another endpoint.
func TestAStoppingNodeSendsItsStreamsElsewhere(t *testing.T) {
	t.Parallel()
	p := start(t, t.TempDir(), "--cache-mib", "64").serving()
	late, deaf := dialLate(t, p.client)
	_, err := healthpb.NewHealthClient(late).Check(t.Context(), &healthpb.HealthCheckRequest{})
	must(t, err)
	prompt, _ := dialLate(t, p.client)
	health, err := healthpb.NewHealthClient(prompt).Watch(t.Context(), &healthpb.HealthCheckRequest{})
	must(t, err)
	_, err = health.Recv()
	must(t, err)

	deaf.Lock()
	must(t, p.command.Process.Signal(syscall.SIGTERM))
	for err == nil {
		_, err = health.Recv()
	}
	if rpctypes.Error(err) != rpctypes.ErrStopped {
		t.Errorf("a watch of its health ended with %v", err)
	}
	watch, err := pb.NewWatchClient(late).Watch(clientv3.WithRequireLeader(t.Context()))
	time.Sleep(100 * time.Millisecond) // for the call to leave before the client hears of the stop
	if deaf.Unlock(); err == nil {
		_, err = watch.Recv()
	}
	if err == nil || err == io.EOF || rpctypes.Error(err) == rpctypes.ErrNoLeader {
		t.Errorf("a watch that crossed the news of the stop ended with %v", err)
	}
}
