package backup_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/backup"
)

// A relay stands at the client address that a node advertises. It passes each connection's calls to the store that it
// led to when that was made.
type relay struct {
	net.Listener
	mu    sync.Mutex
	to    store
	conns map[string]store // by the caller's address
	open  []net.Conn
	// meddle, if not nil, makes each call or does not, and returns the error that its caller gets.
	meddle func(method string, request []byte, send func() error) error
}

func startBehindRelay(t *testing.T) (store, *relay) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	s := start(t, "a", "--advertise-client", listener.Addr().String())
	r := &relay{Listener: listener, to: s, conns: map[string]store{}}
	server := grpc.NewServer(grpc.UnknownServiceHandler(r.pass))
	go server.Serve(r)
	t.Cleanup(server.Stop)
	return s, r
}

func (r *relay) Accept() (net.Conn, error) {
	conn, err := r.Listener.Accept()
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		r.conns[conn.RemoteAddr().String()], r.open = r.to, append(r.open, conn)
	}
	return conn, err
}

// leadTo breaks the connections, and has new ones go to another store.
func (r *relay) leadTo(s store) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.to = s
	for _, conn := range r.open {
		conn.Close()
	}
}

// failOnce has the first call of a method whose request has some text in it fail. It is made all the same if applied.
// It returns the number of such calls so far.
func (r *relay) failOnce(method, text string, applied bool, failure error) *atomic.Int64 {
	calls := new(atomic.Int64)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.meddle = func(called string, request []byte, send func() error) error {
		switch {
		case called != method || !bytes.Contains(request, []byte(text)) || calls.Add(1) > 1:
			return send()
		case applied:
			return cmp.Or(send(), failure)
		}
		return failure
	}
	return calls
}

func (r *relay) pass(_ any, stream grpc.ServerStream) error {
	request, answer := new(emptypb.Empty), new(emptypb.Empty) // which keep the fields that they do not know
	if err := stream.RecvMsg(request); err != nil {
		return err
	}
	method, _ := grpc.Method(stream.Context())
	given, _ := metadata.FromIncomingContext(stream.Context())
	caller, _ := peer.FromContext(stream.Context())
	r.mu.Lock()
	to, meddle := r.conns[caller.Addr.String()], r.meddle
	r.mu.Unlock()
	send := func(answer proto.Message) error {
		return to.kv.ActiveConnection().Invoke(metadata.NewOutgoingContext(context.Background(), given), method, request, answer)
	}
	if meddle == nil {
		meddle = func(_ string, _ []byte, send func() error) error { return send() }
	}
	var sent atomic.Bool
	call := func() error {
		if sent.Swap(true) { // only the first is answered
			return send(new(emptypb.Empty))
		}
		return send(answer)
	}
	if err := meddle(method, request.ProtoReflect().GetUnknown(), call); err != nil {
		return err
	}
	return stream.SendMsg(answer)
}

func (s store) save() *bytes.Reader {
	s.t.Helper()
	var file bytes.Buffer
	_, err := backup.Save(s.t.Context(), s.admin, &file, quiet)
	must(s.t, err)
	return bytes.NewReader(file.Bytes())
}

// Through a tunnel to a node's admin port, the client address that it advertises is that of some local store.
func TestNoBackupIsOfAnotherStore(t *testing.T) {
	t.Parallel()
	local := start(t, "a")
	production, tunnel := startBehindRelay(t)
	production.put("shipment/1", "real")
	local.put("scratch", "junk")
	file := filepath.Join(t.TempDir(), "backup")
	production.succeeds("backup", file)
	good, err := os.ReadFile(file)
	must(t, err)

	tunnel.leadTo(local)
	production.refuses("leads to cluster", "backup", file)
	if now, _ := os.ReadFile(file); !bytes.Equal(now, good) {
		t.Error("the good backup was replaced")
	}
}

// misleading returns a way to the admin API of one store, which leads some requests to another.
func misleading(t *testing.T, to, other store, strays func(*http.Request) bool) admin.Client {
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host = "http", to.admin.Addr
		if strays(r.In) {
			r.Out.URL.Host = other.admin.Addr
		}
	}})
	t.Cleanup(proxy.Close)
	return admin.Client{Addr: proxy.URL}
}

func TestARestoreWritesNothingToAnotherStore(t *testing.T) {
	t.Parallel()
	source, other := start(t, "a"), start(t, "a")
	for i := range 20 { // more than are written at once
		source.fill(fmt.Sprint(i, "/"), "value")
	}
	target := start(t, "a")
	var moved atomic.Bool
	_, err := backup.Restore(t.Context(), misleading(t, target, other, func(*http.Request) bool { return moved.Load() }),
		backup.RestoreOptions{File: source.save()}, at("restoring", func() { moved.Store(true) }))
	if n := len(other.contents(0)); n > 0 || !errors.As(err, new(admin.OtherCluster)) {
		t.Errorf("the other store has %d keys, and the restore ended with %v", n, err)
	}
}

// The admin address comes to lead to another cluster just as the first change is sent, after any number of checks.
func TestARestoreChangesNoPolicyOfAnotherStore(t *testing.T) {
	t.Parallel()
	source, target, other := start(t, "a"), start(t, "a"), start(t, "a")
	source.succeeds("policy", "set", "--prefix", "key/", "--protocols", "quorum")
	var moved atomic.Bool
	through := misleading(t, target, other, func(r *http.Request) bool {
		moved.CompareAndSwap(false, r.Method == http.MethodPost)
		return moved.Load()
	})
	_, err := backup.Restore(t.Context(), through, backup.RestoreOptions{File: source.save()}, quiet)
	if got := other.policies(); len(got) > 0 || !errors.As(err, new(admin.OtherCluster)) {
		t.Errorf("the other store has the policies %+v, and the restore ended with %v", got, err)
	}
}

// An attempt whose outcome was unknown is repeated, and may itself arrive after the restore has ended.
func TestALateWriteOfARestoreUndoesNothing(t *testing.T) {
	t.Parallel()
	source := start(t, "a")
	source.put("a", "saved")
	source.put("b", "saved")
	source.put("large", "saved"+strings.Repeat("v", 1536<<10-len("largesaved")-6)) // the very most that a put may hold
	target, network := startBehindRelay(t)
	replay := network.replayed(t)
	_, err := backup.Restore(t.Context(), network.relayAdmin(target), backup.RestoreOptions{File: source.save()}, quiet)
	must(t, err)
	if !maps.Equal(target.contents(0), source.contents(0)) {
		t.Fatal("the clusters differ")
	}

	_, err = target.kv.Delete(t.Context(), "a")
	must(t, err)
	target.put("b", "newer")
	target.put("large", "newer")
	replay(func() { target.has(map[string]string{"b": "newer", "large": "newer"}) })
}

// While a group is down, its transactions keep keys locked in others.
func TestABackupAndARestoreWaitForLockedKeys(t *testing.T) {
	t.Parallel()
	locked := status.Error(codes.FailedPrecondition, "shapeshift: "+kv.ErrLocked.Error())
	source := start(t, "a")
	source.fill("key/", "saved")
	target, network := startBehindRelay(t)
	writes := network.failOnce("/api/backup-task", `"parcel"`, false, locked)
	_, err := backup.Restore(t.Context(), network.relayAdmin(target), backup.RestoreOptions{File: source.save()}, quiet)
	must(t, err)
	reads := network.failOnce(pb.KV_Range_FullMethodName, "", false, locked)
	summary, err := backup.Save(t.Context(), target.admin, new(bytes.Buffer), quiet)
	must(t, err)
	if !maps.Equal(target.contents(0), source.contents(0)) || summary.Keys != 500 || min(writes.Load(), reads.Load()) < 2 {
		t.Errorf("%d keys were saved again, in %d writes and %d reads", summary.Keys, writes.Load(), reads.Load())
	}
}

func TestAStakeThatIsInDoubtIsRepeatedAndCannotComeBack(t *testing.T) {
	t.Parallel()
	source := start(t, "a")
	source.put("key", "saved")
	target, network := startBehindRelay(t)
	for _, applied := range []bool{false, true} {
		var late atomic.Pointer[func() error]
		network.setMeddle(func(_ string, request []byte, send func() error) error {
			if !bytes.Contains(request, []byte(stakeText)) || !late.CompareAndSwap(nil, &send) {
				return send()
			} else if applied {
				_ = send()
			}
			return rpctypes.ErrGRPCTimeout
		})
		target.does(backup.Restore(t.Context(), network.relayAdmin(target), backup.RestoreOptions{File: source.save()}, quiet))
		target.has(source.contents(0))
		must(t, (*late.Load())())
		target.refuses("no restore", "restore", "--abandon")
		target.clear("")
	}
}

// A node counts writes that it has yet to flush against its room, so a burst can fill it for a moment.
func TestARestoreOutlastsADiskThatIsFullForAMoment(t *testing.T) {
	t.Parallel()
	source := start(t, "a")
	source.fill("key/", "saved")
	target, network := startBehindRelay(t)
	writes := network.failOnce("/api/backup-task", `"parcel"`, false, rpctypes.ErrGRPCNoSpace)
	_, err := backup.Restore(t.Context(), network.relayAdmin(target), backup.RestoreOptions{File: source.save()}, quiet)
	must(t, err)
	if got := target.contents(0); !maps.Equal(got, source.contents(0)) || writes.Load() < 2 {
		t.Errorf("%d keys were restored, in %d writes", len(got), writes.Load())
	}
}
