package node_test

import (
	"context"
	"crypto/rand"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/shapeshift-kv/shapeshift/internal/server/node"
)

// A holdingHandler passes on a node's client address once it serves, and then holds the goroutine that logged so.
type holdingHandler struct {
	slog.Handler
	address chan string
	release <-chan struct{}
}

func (h holdingHandler) Enabled(context.Context, slog.Level) bool { return true }
func (h holdingHandler) WithAttrs([]slog.Attr) slog.Handler       { return h }

func (h holdingHandler) Handle(_ context.Context, r slog.Record) error {
	if r.Message == "serving" {
		r.Attrs(func(client slog.Attr) bool {
			h.address <- client.Value.String()
			return false
		})
		<-h.release
	}
	return nil
}

// The goroutine that is held stands for any work that a stop waits for, such as a read of a stuck disk.
func TestANodeThatHasFailedEndsThoughItsWorkDoesNot(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	data, state, ended := t.TempDir(), t.TempDir(), make(chan error, 1)
	start := func(ctx context.Context) *clientv3.Client {
		handler := holdingHandler{slog.DiscardHandler, make(chan string, 1), ctx.Done()}
		go func() {
			ended <- node.Run(ctx, node.Config{
				Data: data, StateDir: state, ListenClient: "127.0.0.1:0", CacheMiB: 8, Retention: node.DefaultRetention,
				MaxRequestBytes: 1 << 20, Logger: slog.New(handler),
			})
		}()
		select {
		case address := <-handler.address:
			client, err := clientv3.New(clientv3.Config{Endpoints: []string{address}, Logger: zap.NewNop()})
			must(err)
			t.Cleanup(func() { client.Close() })
			return client
		case err := <-ended:
			t.Fatal("the node has ended:", err)
			return nil
		}
	}

	first, stop := context.WithCancel(t.Context())
	defer stop()
	value := make([]byte, 100<<10)
	_, _ = rand.Read(value)
	_, err := start(first).Put(first, "key", string(value))
	must(err)
	stop()
	must(<-ended)
	blobs, err := filepath.Glob(filepath.Join(data, "current", "store", "*.blob"))
	must(err)
	content, err := os.ReadFile(blobs[len(blobs)-1])
	must(err)
	content[len(content)/2] ^= 1
	must(os.WriteFile(blobs[len(blobs)-1], content, 0o600))

	client := start(t.Context())
	go client.Get(t.Context(), "key")
	select {
	case err := <-ended:
		if err == nil || !strings.Contains(err.Error(), "is damaged") || !strings.Contains(err.Error(), "restore a backup") {
			t.Fatal("the node has ended with", err)
		}
	case <-time.After(time.Minute):
		t.Fatal("the node neither serves nor ends")
	}
}
