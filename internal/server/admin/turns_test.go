package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestRequestsThatMayBeLargeTakeTurns(t *testing.T) {
	const n = 3 * turnsOfAKind
	synctest.Test(t, func(t *testing.T) {
		var running atomic.Int64
		handler := inTurns(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			running.Add(1)
			<-r.Context().Done()
		}))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		// Each kind comes while all those before it still wait.
		for _, kind := range []struct {
			method, path string
			body, want   int
		}{
			{"POST", "/api/split", maxBodyBytes, turnsOfAKind},
			{"GET", "/api/groups", 0, turnsOfAKind},
			{"GET", "/metrics", 0, turnsOfAKind},
			{"POST", "/api/split", 100, n},
			{"GET", "/readyz", 0, n},
		} {
			body := strings.Repeat("x", kind.body)
			for range n {
				request := httptest.NewRequestWithContext(ctx, kind.method, kind.path, strings.NewReader(body))
				go handler.ServeHTTP(httptest.NewRecorder(), request)
			}
			synctest.Wait()
			if got := running.Swap(0); got != int64(kind.want) {
				t.Errorf("%+v: %d run at once", kind, got)
			}
		}
	})
}
