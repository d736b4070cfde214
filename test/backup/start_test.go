package backup_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/backup"
)

func (s store) savesAll(through admin.Client) {
	s.t.Helper()
	summary, err := backup.Save(s.t.Context(), through, new(bytes.Buffer), quiet)
	if err != nil || summary.Keys != 500 || len(summary.Omissions) > 0 {
		s.t.Errorf("saved %d keys, and left out %v: %v", summary.Keys, summary.Omissions, err)
	}
}

// The node answers one request, and never another.
func TestABackupOutlivesANodeThatDiesAsItBegins(t *testing.T) {
	t.Parallel()
	s := start(t, "a b c")
	s.fill("key/", "value")
	node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: s.admin.Addr})
	var requests atomic.Int64
	tunnel := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if requests.Add(1) == 1 {
			node.ServeHTTP(w, r)
			return
		}
		_ = s.lab.Kill("a-1")
		panic(http.ErrAbortHandler)
	}))
	defer tunnel.Close()
	s.savesAll(admin.Client{Addr: tunnel.Listener.Addr().String()})
}

func TestABackupWaitsForANodeThatDiedBeforeItsFirstAnswer(t *testing.T) {
	t.Parallel()
	s := start(t, "a b c")
	s.fill("key/", "value")
	must(t, s.lab.Kill("a-1"))
	started := make(chan error)
	time.AfterFunc(time.Second, func() { started <- s.lab.Start("a-1") })
	s.savesAll(s.admin)
	must(t, <-started)
}
