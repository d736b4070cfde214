package faults

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/chaos"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// systemHolders returns the nodes with a replica of the system group, which only the nodes' listing counts.
func (s *story) systemHolders(groups []chaos.Group) (holders []string) {
	var nodes []struct {
		Name     string
		Replicas int
	}
	must(s.T, s.admin().Get(s.Context(), "nodes", &nodes))
	for _, n := range nodes {
		elsewhere := func(g chaos.Group) bool { return !slices.Contains(g.Nodes, n.Name) }
		if n.Replicas > len(slices.DeleteFunc(slices.Clone(groups), elsewhere)) {
			holders = append(holders, n.Name)
		}
	}
	return holders
}

func TestGroupsServeAndSwitchWhileTheSystemGroupIsDown(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("takes up to a minute")
	}
	s := &story{T: t, lab: labtest.Start(t, cluster.Options{NodesPerSite: 2})}
	for _, key := range []string{"a", "b", "c", "d", "e"} {
		must(t, s.admin().Post(t.Context(), "split", map[string]string{"key": key}))
	}
	var victims []string
	var survivor chaos.Group
	must(t, s.await("some group is apart from most of the system group", timeout, func() error {
		if err := s.whole(); err != nil {
			return err
		}
		groups, err := s.admin().Groups(t.Context())
		holders := s.systemHolders(groups)
		for _, survivor = range groups {
			shared := func(name string) bool { return slices.Contains(survivor.Nodes, name) }
			victims = slices.DeleteFunc(slices.Clone(holders), shared)
			if len(holders) == len(s.lab.Sites()) && len(survivor.Nodes) == len(holders) && len(victims) >= 3 {
				return nil
			}
		}
		return fmt.Errorf("the system group is on %v (%v)", holders, err)
	}))
	must(t, on(s.lab.Kill, victims...)())

	brief, cancel := context.WithTimeout(t.Context(), seconds)
	defer cancel()
	if s.admin().Post(brief, "policies/set", map[string]string{"prefix": "z", "survive": "site"}) == nil {
		t.Fatal("a policy could be set")
	}

	// Writes from one site alone should make that the owner.
	inSingapore := func(n cluster.Node) bool { return n.Site == "singapore" }
	client := dial(t, s.running()[slices.IndexFunc(s.running(), inSingapore)])
	key, writes := survivor.Start+"1", 0
	must(t, s.await("Singapore owns the group", timeout, func() error {
		for range 5 {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			writes++
			_, err := client.Put(ctx, key, fmt.Sprint(writes))
			cancel()
			must(t, err)
		}
		var now struct{ Group chaos.Group }
		err := s.admin().Get(t.Context(), "explain?key="+key, &now)
		if g := now.Group; err == nil && (g.Protocol != "owner" || g.Leader != "singapore" || g.Switching) {
			err = fmt.Errorf("the group is %+v", g)
		}
		return err
	}))
	got, err := dial(t, s.running()[0]).Get(t.Context(), key)
	must(t, err)
	if string(got.Kvs[0].Value) != fmt.Sprint(writes) {
		t.Errorf("read %s after %d writes", got.Kvs[0].Value, writes)
	}
}
