//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	lockpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/shapeshift-kv/shapeshift/lab/internal/lone"
)

// The user, and every password. Certificates name the user too, so that etcdctl needs no password.
const user, password = "client", "secret"

var noise = func() []byte {
	b := make([]byte, 32<<20)
	_, _ = rand.Read(b)
	return b
}()

// A table is keys that are loaded at the start, in order, and never change.
type table struct {
	prefix           string
	keys, valueBytes int
}

var (
	few   = table{"app/few/", 60, 90}
	many  = table{"app/many/", 30_000, 700}
	blobs = table{"app/blobs/", 40, 400_000}
)

func (t table) key(i int) string   { return fmt.Sprintf("%s%06d", t.prefix, i) }
func (t table) value(i int) []byte { return noise[i*t.valueBytes:][:t.valueBytes] }

func (t table) holds(i int, kv *mvccpb.KeyValue) bool {
	return string(kv.Key) == t.key(i) && bytes.Equal(kv.Value, t.value(i))
}

// A store is a running server with the tables, and connections to it.
type store struct {
	*lone.Server
	cores   []string
	conns   []*clientv3.Client
	gateway *gateway
	loaded  map[table]int64 // a revision from before each table
	past    int64           // a revision from after all of them
}

func openStore(binary string, cores []string) (*store, error) {
	server, err := lone.New(binary, cores, *secure)
	if err != nil {
		return nil, err
	}
	s := &store{Server: server, cores: cores, gateway: newGateway(server), loaded: map[table]int64{}}
	if err := try(s.prepare); err != nil {
		defer s.close()
		return nil, fmt.Errorf("%w\n%s", err, s.LastWords())
	}
	return s, nil
}

func (s *store) prepare() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	check(s.Start())
	first := await(ctx, s.Server)
	defer first.Close()
	config := clientv3.Config{Endpoints: []string{s.Client}, TLS: s.TLS, Logger: zap.NewNop()}
	if *secure {
		for _, name := range []string{"root", user} {
			must(first.UserAdd(ctx, name, password))
			must(first.RoleAdd(ctx, name))
			must(first.UserGrantRole(ctx, name, name))
		}
		must(first.RoleGrantPermission(ctx, user, "app/", "app0", clientv3.PermissionType(clientv3.PermReadWrite)))
		must(first.AuthEnable(ctx))
		config.Username, config.Password = user, password
	}
	for range 4 {
		s.conns = append(s.conns, must(clientv3.New(config)))
	}
	c := s.newClient(ctx, false, &cell{}, 0)
	for _, t := range []table{few, many, blobs} {
		s.loaded[t] = c.get(t.prefix).Header.Revision
		c.fill(t, 0)
	}
	s.past = c.get(few.prefix).Header.Revision
	c.put("app/later", nil)
}

// await returns a connection once the server serves.
func await(ctx context.Context, s *lone.Server) *clientv3.Client {
	for ; ; time.Sleep(5 * time.Millisecond) {
		check(ctx.Err())
		conn := must(clientv3.New(clientv3.Config{Endpoints: []string{s.Client}, TLS: s.TLS, Logger: zap.NewNop()}))
		_, err := pb.NewKVClient(conn.ActiveConnection()).Range(ctx, &pb.RangeRequest{Key: []byte(few.prefix)})
		if err == nil {
			return conn
		}
		_ = conn.Close()
	}
}

func (s *store) close() {
	for _, conn := range s.conns {
		_ = conn.Close()
	}
	s.Close()
}

// A cell is what the clients of one measurement share.
type cell struct {
	prefix string // of the keys that they write
	once   sync.Once
	count  atomic.Int64
	check  func() // if set, it runs at the end
}

// A client has one request open at a time.
type client struct {
	*store
	*cell
	ctx   context.Context
	own   string // the prefix of this client's keys
	round int    // how many requests it has made

	conn    grpc.ClientConnInterface
	kv      pb.KVClient
	leases  pb.LeaseClient
	watches pb.WatchClient
	locks   lockpb.LockClient

	began, ended time.Time

	// What some rows keep between requests.
	lease, revision int64
	watching        pb.Watch_WatchClient
}

func (s *store) newClient(ctx context.Context, json bool, shared *cell, i int) *client {
	conn := patient{s.conns[i%len(s.conns)].ActiveConnection()}
	if json {
		conn = patient{s.gateway}
	}
	return &client{
		store: s, cell: shared, ctx: ctx, own: fmt.Sprintf("%s%d/", shared.prefix, i), conn: conn,
		kv: pb.NewKVClient(conn), leases: pb.NewLeaseClient(conn), watches: pb.NewWatchClient(conn), locks: lockpb.NewLockClient(conn),
	}
}

// A patient connection repeats a request for as long as it is refused for overload.
type patient struct{ grpc.ClientConnInterface }

func (p patient) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	for ; ; time.Sleep(10 * time.Millisecond) {
		err := p.ClientConnInterface.Invoke(ctx, method, request, reply, grpc.MaxCallRecvMsgSize(1<<30))
		if rpctypes.Error(err) != rpctypes.ErrTooManyRequests {
			return err
		}
	}
}

// time returns how long do takes, or the part of it between start and stop.
func (c *client) time(do func(*client)) time.Duration {
	c.start()
	do(c)
	if c.ended.IsZero() {
		c.stop()
	}
	return c.ended.Sub(c.began)
}

func (c *client) start() { c.began, c.ended = time.Now(), time.Time{} }
func (c *client) stop()  { c.ended = time.Now() }

// fresh returns a key, or a prefix, that no other request uses.
func (c *client) fresh() string { return fmt.Sprintf("%s%06d/", c.own, c.round) }

func (c *client) get(key string) *pb.RangeResponse {
	return must(c.kv.Range(c.ctx, &pb.RangeRequest{Key: []byte(key)}))
}

func (c *client) put(key string, value []byte) int64 {
	return must(c.kv.Put(c.ctx, &pb.PutRequest{Key: []byte(key), Value: value})).Header.Revision
}

func (c *client) grant() int64 {
	return must(c.leases.LeaseGrant(c.ctx, &pb.LeaseGrantRequest{TTL: 600})).ID
}

// fill puts a table's keys, in transactions of at most 100 keys and about a megabyte.
func (c *client) fill(t table, lease int64) {
	var puts []*pb.RequestOp
	for i := range t.keys {
		puts = append(puts, putOp(&pb.PutRequest{Key: []byte(t.key(i)), Value: t.value(i), Lease: lease}))
	}
	for chunk := range slices.Chunk(puts, min(100, 1<<20/t.valueBytes)) {
		must(c.kv.Txn(c.ctx, &pb.TxnRequest{Success: chunk}))
	}
}

func putOp(r *pb.PutRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: r}}
}

func getOp(key string) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte(key)}}}
}

func prefixEnd(prefix string) []byte { return []byte(clientv3.GetPrefixRangeEnd(prefix)) }
