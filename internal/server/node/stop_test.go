package node

import (
	"context"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/network/transport"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

// An addressHandler passes on the peer and admin addresses of a node, when it first logs them.
type addressHandler struct {
	slog.Handler
	addresses chan map[string]string
}

func (h addressHandler) Enabled(context.Context, slog.Level) bool { return true }
func (h addressHandler) WithAttrs([]slog.Attr) slog.Handler       { return h }

func (h addressHandler) Handle(_ context.Context, r slog.Record) error {
	attrs := map[string]string{}
	for attr := range r.Attrs {
		attrs[attr.Key] = attr.Value.String()
	}
	if attrs["peer"] != "" && attrs["admin"] != "" {
		select {
		case h.addresses <- attrs:
		default:
		}
	}
	return nil
}

// forward passes each connection on to the address that is in force when it comes.
func forward(listener net.Listener, to *atomic.Pointer[string]) {
	for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
		go func() {
			defer in.Close()
			if out, err := net.Dial("tcp", *to.Load()); err == nil {
				go func() {
					defer out.Close()
					_, _ = io.Copy(out, in)
				}()
				_, _ = io.Copy(in, out)
			}
		}()
	}
}

// A voter that has restarted keeps calling those that it waits for. Here one such call outlasts any stop.
func TestAStopDoesNotWaitForACallToASilentVoter(t *testing.T) {
	defer func(usual time.Duration) { emptyCheckTimeout = usual }(emptyCheckTimeout)
	emptyCheckTimeout = time.Hour
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listen := func() net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(err)
		t.Cleanup(func() { listener.Close() })
		return listener
	}
	dir, sites := t.TempDir(), []plan.Site{"a", "b", "c"}
	var advertised []string
	var actual [3]atomic.Pointer[string]
	for i := range sites {
		listener := listen()
		advertised = append(advertised, listener.Addr().String())
		actual[i].Store(new(string))
		go forward(listener, &actual[i])
	}
	ended := make(chan error, len(sites))
	start := func(ctx context.Context, i int) (api admin.Client) {
		name, handler := string(sites[i]), addressHandler{slog.DiscardHandler, make(chan map[string]string, 1)}
		go func() {
			ended <- Run(ctx, Config{
				Name: name, Site: name, Data: filepath.Join(dir, name), Join: advertised, AdvertisePeer: advertised[i],
				ListenClient: "127.0.0.1:0", ListenPeer: "127.0.0.1:0", ListenAdmin: "127.0.0.1:0", StateDir: filepath.Join(dir, "state"),
				CacheMiB: 8, Retention: DefaultRetention, MaxRequestBytes: 1 << 20, Logger: slog.New(handler),
			})
		}()
		select {
		case addresses := <-handler.addresses:
			actual[i].Store(new(addresses["peer"]))
			api.Addr = addresses["admin"]
		case err := <-ended:
			t.Fatal("a node has ended:", err)
		}
		return api
	}

	first, stop := context.WithCancel(t.Context())
	defer stop()
	var api admin.Client
	for i := range sites {
		api = start(first, i)
	}
	for began := time.Now(); api.Get(first, "/api/policies", new(any)) != nil; time.Sleep(100 * time.Millisecond) {
		if err := api.Post(first, "/api/init", admin.InitRequest{Sites: sites}); time.Since(began) > time.Minute {
			t.Fatal("there is no cluster:", err)
		}
	}
	stop()
	for i := range sites {
		must(<-ended)
		actual[i].Store(new(string))
	}

	second, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	listener := listen()
	silent := transport.Start(transport.Config{Listener: listener, Answer: func(ctx context.Context, call []byte) ([]byte, error) {
		if call[0] != aboutEmptyDisk {
			return nil, errStarting
		}
		stop()
		<-ctx.Done()
		return nil, ctx.Err()
	}})
	defer silent.Close()
	start(second, 0)
	start(second, 1)
	actual[2].Store(new(listener.Addr().String()))
	must(<-ended)
	must(<-ended)
	if second.Err() != context.Canceled {
		t.Error("the node made no such call")
	}
}
