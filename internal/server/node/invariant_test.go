package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/server/node"
)

// The server holds no fault injection. So the test runs itself again as a node, with a logger that breaks an invariant
// when the node logs some message, and so on the goroutine that logs it.
const breakVariable = "SHAPESHIFT_TEST_BREAK"

var breakages = map[string]struct {
	message string
	breaks  func()
}{
	"on the event loop": {"won an election", breakInvariant},
	"where net/http recovers panics": {"serving", func() {
		server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { breakInvariant() }))
		if response, err := http.Get(server.URL); err == nil {
			response.Body.Close()
		}
	}},
}

func breakInvariant() {
	defer fmt.Println("a deferred call ran")
	invariant.Check(false, "two and two make four")
}

type breakingHandler struct {
	slog.Handler
	message string
	breaks  func()
}

func (h breakingHandler) WithAttrs([]slog.Attr) slog.Handler { return h }

func (h breakingHandler) Handle(ctx context.Context, r slog.Record) error {
	if r.Message == h.message {
		h.breaks()
	}
	return h.Handler.Handle(ctx, r)
}

func init() {
	b, isChild := breakages[os.Getenv(breakVariable)]
	if !isChild {
		return
	}
	err := node.Run(context.Background(), node.Config{
		Data: os.Args[1], ListenClient: "127.0.0.1:0", CacheMiB: 8, Retention: node.DefaultRetention,
		MaxRequestBytes: 1 << 20,
		Logger:          slog.New(breakingHandler{slog.NewTextHandler(os.Stderr, nil), b.message, b.breaks}),
	})
	fmt.Println("the node returned", err)
	os.Exit(0)
}

func TestABrokenInvariantStopsTheNodeOnTheSpot(t *testing.T) {
	t.Parallel()
	for name := range breakages {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			command := exec.CommandContext(ctx, os.Args[0], t.TempDir())
			command.Env = append(os.Environ(), breakVariable+"="+name, "XDG_STATE_HOME="+t.TempDir())
			output, err := command.CombinedOutput()
			log := string(output)
			if command.ProcessState.ExitCode() != node.ExitBrokenInvariant {
				t.Errorf("the node ended with %v, and logged:\n%s", err, log)
			}
			lines := strings.Split(strings.TrimSpace(log), "\n")
			for _, want := range []string{"level=ERROR", "broken invariant: two and two make four", "breakInvariant"} {
				if last := lines[len(lines)-1]; !strings.Contains(last, want) {
					t.Errorf("its last line lacks %q", want)
				}
			}
			if strings.Contains(log, "a deferred call ran") {
				t.Error("it unwound the stack first")
			}
		})
	}
}
