package chaos

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/history"
)

func TestAGroupOfLeasesHoldsNoClientsKey(t *testing.T) {
	listed := []Group{{ID: 1, End: `\leases/l`}, {ID: 2, Start: `\leases/l`}}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(listed) }))
	defer node.Close()
	for keys, want := range map[history.Span]int{only("chaos/1/"): 1, everything: 2} {
		if groups, err := Admin(node.Listener.Addr().String()).groupsOf(t.Context(), keys); err != nil || len(groups) != want {
			t.Errorf("%q is in %+v: %v", keys, groups, err)
		}
	}
}
