package admin

import (
	"net/http"
	"strings"
	"time"
)

// The port has room for thousands of connections, and a body or an answer can take megabytes. So requests that may
// have a large one take turns. The rest, such as a pin that waits for its switches, hold next to nothing.
const (
	// MaxHeaderBytes is for the server of the API.
	MaxHeaderBytes = 32 << 10
	maxHeaders     = 128 // each takes some hundred bytes, however short it is
	smallBodyBytes = 16 << 10
	turnsOfAKind   = 16
)

// inTurns returns next, with a queue for large bodies, one for reads, and one for metrics. Probes wait in none.
func inTurns(next http.Handler) http.Handler {
	queue := func() chan struct{} { return make(chan struct{}, turnsOfAKind) }
	bodies, reads, metrics := queue(), queue(), queue()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if len(r.Header) > maxHeaders {
			http.Error(w, "the request has too many headers", http.StatusRequestHeaderFieldsTooLarge)
			return
		}
		var turns chan struct{}
		switch path := r.URL.Path; {
		case path == "/healthz", path == "/readyz":
		case path == "/metrics":
			turns = metrics
		case r.Method != http.MethodPost, strings.HasPrefix(path, "/debug/"):
			turns = reads
		case r.ContentLength < 0, r.ContentLength > smallBodyBytes:
			turns = bodies
		}
		if turns == nil {
			next.ServeHTTP(w, r)
			return
		}
		select {
		case turns <- struct{}{}:
			defer func() { <-turns }()
		case <-r.Context().Done():
			return
		case <-time.After(timeout):
			http.Error(w, "too many requests are under way; nothing was changed", http.StatusServiceUnavailable)
			return
		}
		if turns != bodies && !strings.HasPrefix(r.URL.Path, "/debug/") { // a profile takes as long as it is told to
			_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(2 * timeout)) // for a caller that does not read
		}
		r.Body = http.MaxBytesReader(w, r.Body, bodyLimit(r))
		next.ServeHTTP(w, r)
	})
}
