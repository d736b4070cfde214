package chaos

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/history"
)

// TestAChangeMustBeSeenInForce gives orders to an admin API that answers each with a status, and then
// shows the groups as they were for so many more listings.
func TestAChangeMustBeSeenInForce(t *testing.T) {
	const key = "p/0/k"
	whole := []Group{{ID: 1, Start: "p/0/", End: "p/00", Protocol: "quorum", Leader: "east"}}
	owned := []Group{{ID: 1, Start: "p/0/", End: "p/00", Protocol: "owner", Leader: "east"}}
	moved := []Group{{ID: 1, Start: "p/0/", End: "p/00", Protocol: "quorum", Leader: "west"}}
	halves := []Group{{ID: 1, Start: "p/0/", End: key}, {ID: 2, Start: key, End: "p/00"}}
	for name, c := range map[string]struct {
		before, after []Group
		order         func(*changer, Admin)
	}{
		"pin":   {whole, owned, func(c *changer, via Admin) { _ = c.pin(t.Context(), via, "owner", "") }},
		"move":  {whole, moved, func(c *changer, via Admin) { _ = c.pin(t.Context(), via, "quorum", "west") }},
		"split": {whole, halves, func(c *changer, via Admin) { c.split(t.Context(), via, key) }},
		"merge": {halves, whole, func(c *changer, via Admin) { c.merge(t.Context(), via, key) }},
	} {
		for how, answer := range map[string]struct {
			status, stale int
			failed        []history.Promise
		}{
			"is obeyed":        {http.StatusOK, 0, nil},
			"fails":            {http.StatusServiceUnavailable, 0, []history.Promise{history.Changes}},
			"is not done, yet": {http.StatusOK, 1, []history.Promise{history.Changes}},
		} {
			t.Run(name+" "+how, func(t *testing.T) {
				report := judge(t, fakeAdmin(c.before, c.after, answer.status, answer.stale), c.order)
				if !slices.Equal(report.Failed(), answer.failed) {
					t.Errorf("\n%v", report)
				}
			})
		}
	}
}

func fakeAdmin(before, after []Group, status, stale int) http.HandlerFunc {
	var ordered atomic.Bool
	var listings atomic.Int64
	return func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodPost:
			ordered.Store(true)
			w.WriteHeader(status)
		case ordered.Load() && listings.Add(1) > int64(stale):
			_ = json.NewEncoder(w).Encode(after)
		default:
			_ = json.NewEncoder(w).Encode(before)
		}
	}
}

func judge(t *testing.T, api http.Handler, order func(*changer, Admin)) *history.Report {
	server := httptest.NewServer(api)
	defer server.Close()
	address, path := strings.TrimPrefix(server.URL, "http://"), filepath.Join(t.TempDir(), "history")
	recorder, err := history.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	load, err := NewLoad([]cluster.Node{{Site: "east", Client: address, Admin: address}}, "p/", recorder)
	if err != nil {
		t.Fatal(err)
	}
	defer load.Close()
	order(newChangers(load, 1)[0], Admin(address))
	if err := recorder.Close(false); err != nil {
		t.Fatal(err)
	}
	h, err := history.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	return history.Check(h)
}
