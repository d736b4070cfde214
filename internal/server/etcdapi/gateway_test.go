package etcdapi

import (
	"bytes"
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/peer"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/server/memory"
)

// newClient returns the context of a request on a connection of its own.
func newClient(t *testing.T, budget *memory.Budget) context.Context {
	c, _ := budget.Listener(pipes{}).Accept()
	return peer.NewContext(t.Context(), &peer.Peer{Addr: c.RemoteAddr()})
}

// An unreadResponse blocks its writer until it is read.
type unreadResponse struct {
	http.ResponseWriter
	read chan struct{}
}

func (r unreadResponse) Write(p []byte) (int, error) {
	<-r.read
	return len(p), nil
}

func (unreadResponse) SetReadDeadline(time.Time) error { return nil }
func (unreadResponse) Flush()                          {}

func TestAJSONAnswerIsCountedUntilItHasBeenWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend, budget := newBackend(), memory.NewBudget(DefaultAnswerBytes)
		if _, err := serviceOf(backend).Put(t.Context(), &pb.PutRequest{Key: []byte("a"), Value: make([]byte, 512<<10)}); err != nil {
			t.Fatal(err)
		}
		g := NewGateway(backend, Options{Memory: budget}, slog.New(slog.DiscardHandler))
		defer g.Close()
		request := httptest.NewRequestWithContext(newClient(t, budget), "POST", "/v3/kv/range", strings.NewReader(`{"key":"YQ=="}`))
		request.Header.Set("Grpc-Timeout", "1S")
		response := unreadResponse{httptest.NewRecorder(), make(chan struct{})}
		go g.Handler.ServeHTTP(response, request)
		time.Sleep(2 * time.Second)
		unread, _ := budget.Usage()
		close(response.read)
		synctest.Wait()
		if written, _ := budget.Usage(); unread < 512<<10 || written != 0 {
			t.Errorf("it counted for %d bytes after its deadline, and %d once it was written", unread, written)
		}
	})
}

func TestAPanicInAJSONCallIsLoggedAsAnError(t *testing.T) {
	backend, log := newBackend(), new(bytes.Buffer)
	backend.do = func(context.Context, *kv.Txn) (kv.Result, error) { panic("planted") }
	g := NewGateway(backend, Options{Memory: memory.NewBudget(DefaultAnswerBytes)}, slog.New(slog.NewTextHandler(log, nil)))
	defer g.Close()
	defer func() {
		if _ = recover(); !strings.Contains(log.String(), "level=ERROR") || !strings.Contains(log.String(), "planted") {
			t.Errorf("the log has %q", log)
		}
	}()
	g.Handler.ServeHTTP(unreadResponse{ResponseWriter: httptest.NewRecorder()},
		httptest.NewRequest("POST", "/v3/kv/range", strings.NewReader(`{"key":"YQ=="}`)))
}
