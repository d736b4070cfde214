package chaos

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/history"
)

// voting returns a group with one voter in each site that a letter of voters names.
func voting(protocol string, epoch uint64, voters string) Group {
	return Group{Start: "k", End: "p", Epoch: epoch, Protocol: protocol, Voters: strings.Split(voters, "")}
}

// TestOnlyAnEarlierChangeOfVotersExcusesAListedGroup isolates sites a and b of five. Each group was
// listed at epoch 5 with a majority elsewhere, and the nodes then give their own replicas.
func TestOnlyAnEarlierChangeOfVotersExcusesAListedGroup(t *testing.T) {
	owner, moved := voting("owner", 5, "acd"), voting("owner", 7, "abc")
	left, right, down, system := moved, moved, owner, moved
	left.End, right.Start, down.Down, system.System = "m", "m", true, true
	type sites map[string][]Group
	for name, c := range map[string]struct {
		listed   Group
		replicas sites
		excused  bool
	}{
		"its voters had moved in":       {owner, sites{"a": {moved}, "b": {moved}}, true},
		"only one replica knows":        {owner, sites{"a": {owner}, "b": {moved}}, true},
		"they had moved, and it split":  {owner, sites{"a": {left, right}}, true},
		"nobody answers":                {owner, nil, false},
		"it is down with the same plan": {owner, sites{"a": {down}}, false},
		"they had moved in long ago":    {owner, sites{"b": {voting("owner", 3, "abc")}}, false},
		"they had moved in and out":     {owner, sites{"a": {voting("owner", 9, "ace")}, "b": {moved}}, false},
		"they had moved elsewhere":      {owner, sites{"a": {voting("owner", 7, "ace")}}, false},
		"they moved in during the cut":  {owner, sites{"a": {owner}, "c": {moved}, "d": {moved}}, false},
		"it shed a voter":               {owner, sites{"a": {voting("owner", 7, "ac")}}, false},
		"it put two voters in one site": {owner, sites{"a": {voting("owner", 7, "aac")}}, false},
		"it left its pin":               {owner, sites{"a": {voting("quorum", 7, "abc")}}, false},
		"its pin left it no choice":     {voting("quorum", 5, "acd"), sites{"a": {voting("quorum", 7, "abc")}}, false},
		"only some of its keys moved":   {owner, sites{"a": {left}}, false},
		"the system group moved":        {owner, sites{"a": {system}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			other := history.Span{Start: "p", End: "q"}
			w := &witness{Load: &Load{}, groups: []Group{c.listed}, spared: []history.Span{c.listed.keys(), other}}
			for _, site := range strings.Split("abcde", "") {
				w.Clients = append(w.Clients, nodeWith(t, site, c.replicas[site]))
			}
			isolated := []string{"a", "b"}
			w.reconsider(isolated, w.replicasIn(t.Context(), isolated))
			if slices.Contains(w.spared, c.listed.keys()) == c.excused || !slices.Contains(w.spared, other) {
				t.Errorf("held to the bound: %v", w.spared)
			}
		})
	}
}

// nodeWith returns the client of a node that lists some replicas, or fails if it is given none.
func nodeWith(t *testing.T, site string, replicas []Group) *Client {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if replicas == nil || r.URL.Path != "/api/replicas" {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		_ = json.NewEncoder(w).Encode(replicas)
	}))
	t.Cleanup(server.Close)
	return &Client{Node: cluster.Node{Site: site, Admin: strings.TrimPrefix(server.URL, "http://")}}
}
