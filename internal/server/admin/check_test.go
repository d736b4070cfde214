package admin

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
)

// Group 7 gained a replica just after its check. Group 8 has one that never answers.
func TestAGroupIsCheckedOnceMoreIfAReplicaTookNoPart(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request CheckRequest
		if err := json.NewDecoder(r.Body).Decode(&request); err != nil {
			t.Error(err)
		}
		moved := &Checked{Revision: max(100, request.Again[7])}
		if moved.Revision == 100 {
			moved.Missed = []string{"added"}
		}
		silent := &Checked{Revision: max(100, request.Again[8]), Missed: []string{"down"}}
		_ = json.NewEncoder(w).Encode(CheckReport{Since: 100, Groups: []Group{{ID: 7, Checked: moved}, {ID: 8, Checked: silent}}})
	}))
	defer node.Close()
	report, err := Client{Addr: node.URL}.Check(t.Context(), CheckRequest{}, func(CheckReport) {})
	if err != nil {
		t.Fatal(err)
	}
	if moved, silent := report.finding(report.Groups[0]), report.finding(report.Groups[1]); moved != "" || silent == "" {
		t.Errorf("it found %q of the group that moved, and %q of the one with a silent replica", moved, silent)
	}
}
