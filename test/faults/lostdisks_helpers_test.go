package faults

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// newCoasts is three sites of one node, whose keys Virginia leads under quorum.
func newCoasts(t *testing.T) *story {
	if testing.Short() {
		t.Skip("takes up to a minute")
	}
	opts := cluster.Options{Topology: labtest.Topology(t, "three-coasts"), OnCrash: allowRemoved(t)}
	s := &story{T: t, lab: labtest.Start(t, opts)}
	must(t, s.admin().Post(t.Context(), "pin", map[string]string{"prefix": "", "protocol": "quorum", "leader": "virginia"}))
	must(t, s.lab.WaitSettled(t.Context()))
	return s
}

// neverWrong reads a key through some nodes for a while. They may refuse, but any answer must be the value.
func (s *story) neverWrong(lasts time.Duration, key, value string, names ...string) {
	s.Helper()
	for _, name := range names {
		client := dial(s.T, s.node(name))
		for end := time.Now().Add(lasts / time.Duration(len(names))); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			ctx, cancel := context.WithTimeout(s.Context(), time.Second)
			got, err := client.Get(ctx, key)
			cancel()
			if err == nil && (len(got.Kvs) != 1 || string(got.Kvs[0].Value) != value) {
				s.Errorf("%s reads %s as %v, after %q was acknowledged", name, key, got.Kvs, value)
				return
			}
		}
	}
}

func (s *story) listsOnly(count int) func() error {
	return func() error {
		var nodes []struct{ Replicas *int }
		err := s.admin().Get(s.Context(), "nodes", &nodes)
		if err == nil && (len(nodes) != count || nodes[0].Replicas == nil) {
			err = fmt.Errorf("there are %d nodes", len(nodes))
		}
		return err
	}
}

// ownersSites starts the five regions, writes a key of the owned shelf, and returns the sites that vote on it and the rest.
func ownersSites(t *testing.T) (s *story, key string, voters, others []string) {
	s = newStory(t, cluster.Options{OnCrash: allowRemoved(t)})
	group, err := s.group(owned)
	must(t, err)
	voters, key = slices.Sorted(slices.Values(group.Voters)), keys.Shelf(owned)+"key"
	others = slices.DeleteFunc(s.lab.Sites(), func(site string) bool { return slices.Contains(voters, site) })
	s.put(s.nodeIn(owner), key, "before")
	time.Sleep(time.Second)
	return s, key, voters, others
}

// giveUp recovers from the others, and writes there. The operator says, wrongly, that the voters are off for good.
func (s *story) giveUp(key string, voters, others []string) {
	_, err := s.recover(s.nodeIn(others[0]), "--yes", "--lost", strings.Join(voters, ","), "--they-are-off")
	must(s.T, err)
	s.put(s.nodeIn(others[0]), key, "after")
}

func (s *story) expectRefusals(key string) {
	s.neverWrong(10*time.Second, key, "after", owner+"-1")
	ctx, cancel := context.WithTimeout(s.Context(), 2*time.Second)
	defer cancel()
	if _, err := dial(s.T, s.nodeIn(owner)).Put(ctx, key, "doomed"); err == nil {
		s.Error("a node that was given up has acknowledged a write")
	}
}
