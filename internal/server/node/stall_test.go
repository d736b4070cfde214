package node

import (
	"context"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
)

func TestAStuckLoopFailsEveryProbe(t *testing.T) {
	p := &process{Config: Config{
		Data: t.TempDir(), ListenClient: "127.0.0.1:0", ListenAdmin: "127.0.0.1:0",
		CacheMiB: 8, Retention: DefaultRetention, MaxRequestBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler),
	}}
	p.metrics = newMetrics(p.incarnation.Load)
	ended := make(chan error, 1)
	go func() { ended <- p.run(t.Context()) }()
	t.Cleanup(func() {
		if err := <-ended; err != nil {
			t.Error(err)
		}
	})
	await := func(what string, holds func() bool) {
		t.Helper()
		for began := time.Now(); !holds(); time.Sleep(20 * time.Millisecond) {
			if len(ended) > 0 || time.Since(began) > time.Minute {
				t.Fatal("gave up waiting for", what)
			}
		}
	}
	await("the start", func() bool { return p.incarnation.Load().ready() == nil })
	l := p.incarnation.Load()
	running := l.loop.Load()
	probesSay := func(code int) {
		t.Helper()
		for _, path := range []string{"/healthz", "/readyz"} {
			await(path+" to say "+http.StatusText(code), func() bool {
				response, err := http.Get("http://" + p.ListenAdmin + path)
				return err == nil && response.Body.Close() == nil && response.StatusCode == code
			})
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		status, err := backend{incarnation: l, loop: l.clientLoop(running)}.Status(ctx)
		if serving := err == nil && status.Serving; ctx.Err() != nil || serving != (code == http.StatusOK) {
			t.Errorf("the probes say %d, but gRPC's health %v, %v", code, status.Serving, err)
		}
	}
	probesSay(http.StatusOK)
	stuck, release := context.WithCancel(t.Context())
	defer release()
	go loop.Read(stuck, running, func(*host.Host) struct{} { return <-stuck.Done() })
	probesSay(http.StatusServiceUnavailable)
	release()
	probesSay(http.StatusOK)
}
