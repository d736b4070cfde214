package faults

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// newCoasts is three sites of one node, whose keys Virginia leads under quorum.
func newCoasts(t *testing.T, mayExitFor ...string) *story {
	if testing.Short() {
		t.Skip("takes up to a minute")
	}
	opts := cluster.Options{Topology: labtest.Topology(t, "three-coasts"), OnCrash: allowRemoved(t, mayExitFor...)}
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

// A parting is a store as it was before some of its sites gave up the others.
type parting struct {
	*story
	key        string
	lost, kept []string
	nodes      []cluster.Node // with the old store's client addresses
	cluster    uint64
}

// giveUp recovers from the kept sites, and writes there. The operator says, wrongly, that the lost ones are off for good.
func (s *story) giveUp(key string, lost, kept []string) parting {
	p := parting{s, key, lost, kept, s.lab.Nodes(), s.clusterAt(s.nodeIn(kept[0]))}
	_, err := s.recover(s.nodeIn(kept[0]), "--yes", "--lost", strings.Join(lost, ","), "--they-are-off")
	must(s.T, err)
	s.put(s.nodeIn(kept[0]), key, "after")
	if s.clusterAt(s.nodeIn(kept[0])) == p.cluster {
		s.Error("the survivors have kept the cluster ID")
	}
	return p
}

// clusterAt returns the cluster ID that a node shows its clients.
func (s *story) clusterAt(n cluster.Node) uint64 {
	status, err := dial(s.T, n).Status(s.within(timeout), n.Client)
	must(s.T, err)
	return status.Header.ClusterId
}

// expectOldStoreOnly reads and writes at each old address for a while. Whatever answers must be the old store, with
// the last value that its own clients have written. It returns how many writes were acknowledged.
func (p parting) expectOldStoreOnly(lasts time.Duration) int64 {
	var clients sync.WaitGroup
	var written atomic.Int64
	for _, n := range p.nodes {
		client := dial(p.T, n)
		clients.Go(func() {
			for end := time.Now().Add(lasts); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
				ctx, cancel := context.WithTimeout(p.Context(), time.Second)
				allowed := []string{"doomed", "before"}[:2-min(written.Load(), 1)]
				got, err := client.Get(ctx, p.key)
				if err == nil && (got.Header.ClusterId != p.cluster || got.Count != 1 || !slices.Contains(allowed, string(got.Kvs[0].Value))) {
					p.Errorf("the old address of %s answers %v", n.Name, got)
					end = time.Now()
				} else if _, err := client.Put(ctx, p.key, "doomed"); err == nil {
					written.Add(1)
				}
				cancel()
			}
		})
	}
	clients.Wait()
	return written.Load()
}

// expectTwoStores checks that neither store's clients see the other, and that the old one stops once the cut heals.
// It returns how many writes the old one acknowledged meanwhile.
func (p parting) expectTwoStores() int64 {
	written := p.expectOldStoreOnly(10 * time.Second)
	p.lab.Heal()
	must(p.T, p.awaitStopped(p.lost))
	p.expectValue(p.key, "after")
	return written
}
