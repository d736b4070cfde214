package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

const cargo = "loaded"

func (s *story) nodeIn(site string) cluster.Node {
	nodes := s.lab.Nodes()
	return nodes[slices.IndexFunc(nodes, func(n cluster.Node) bool { return n.Site == site })]
}

// readCargo reads the owned shelf's one key in a site, and fails the test if the answer is wrong.
func (s *story) readCargo(site string) error {
	ctx, cancel := context.WithTimeout(s.Context(), seconds)
	defer cancel()
	got, err := dial(s.T, s.nodeIn(site)).Get(ctx, keys.Shelf(owned))
	if err == nil && (len(got.Kvs) != 1 || string(got.Kvs[0].Value) != cargo) {
		s.Fatalf("an acknowledged write is lost: %s answers %v", site, got.Kvs)
	}
	return err
}

// Only Rotterdam and Genoa have the write. Genoa forgets it, and Rotterdam is the last to come back.
func TestAnOldDiskWaitsForTheOnlyNodeThatKnowsBetter(t *testing.T) {
	t.Parallel()
	s := newStory(t, cluster.Options{NodesPerSite: 1})
	client := dial(t, s.nodeIn(owner))
	must(t, s.lab.Cut(owner, "genoa"))
	must(t, s.lab.SaveDisk("genoa"))
	_, err := client.Put(t.Context(), keys.Shelf(owned), cargo)
	must(t, err)
	must(t, on(s.lab.Kill, s.lab.Sites()...)())
	must(t, s.lab.Rollback("genoa"))
	s.lab.Heal()
	must(t, on(s.lab.Start, "genoa", "newark", "longbeach", "singapore")())

	must(t, s.await("groups says who is waited for", timeout, func() error {
		_ = s.readCargo("newark") // it may refuse, but must not be wrong
		var groups []struct {
			Start   string
			Waiting struct {
				Reason string
				Nodes  []string
			}
		}
		err := admin(s.nodeIn("newark")).Get(t.Context(), "groups", &groups)
		for _, g := range groups {
			awaitsOwner := g.Waiting.Reason == "disk-check" && slices.Equal(g.Waiting.Nodes, []string{s.nodeIn(owner).Name})
			if g.Start == keys.Shelf(owned) && awaitsOwner {
				return nil
			}
		}
		return fmt.Errorf("the groups are %+v (%v)", groups, err)
	}))
	must(t, s.lab.Start(owner))
	for _, site := range s.lab.Sites() {
		must(t, s.await(site+" reads the write", timeout, func() error { return s.readCargo(site) }))
	}
}

// Every voter has restarted, and the one that could check the others' disks may only be unmounted. So the groups of three
// voters wait, and say for what. The command that they name rebuilds nothing, and the empty node then joins by itself.
func TestAPowerCutThatCostsOneDiskNeedsOneCommand(t *testing.T) {
	t.Parallel()
	s := newStory(t, cluster.Options{NodesPerSite: 1})
	_, err := dial(t, s.nodeIn(owner)).Put(t.Context(), keys.Shelf(owned), cargo)
	must(t, err)
	site, _ := s.backup()
	wiped := s.nodeIn(site)
	must(t, on(s.lab.Kill, s.lab.Sites()...)())
	must(t, s.lab.Wipe(site))
	must(t, on(s.lab.Start, s.lab.Sites()...)())

	command := "`shapeshift recover --lost " + wiped.Name + " --they-are-off`"
	for _, n := range []cluster.Node{wiped, s.nodeIn(owner)} {
		must(t, s.await(n.Name+" names the command", timeout, logs(n, command)))
	}
	response, err := http.Get("http://" + wiped.Admin + "/readyz")
	must(t, err)
	defer response.Body.Close()
	why, err := io.ReadAll(response.Body)
	if err != nil || !strings.Contains(string(why), command) || strings.Contains(string(why), "shapeshift init") {
		t.Errorf("/readyz says %s (%v)", why, err)
	}
	if s.readCargo(owner) == nil {
		t.Error("two of three voters serve, though nobody has checked their disks")
	}

	if done, err := s.recover(s.nodeIn(owner), "--yes", "--lost", wiped.Name, "--they-are-off"); err != nil || len(done.Spans) > 0 {
		t.Fatalf("recover: %+v, %v", done, err)
	}
	for _, site := range s.lab.Sites() {
		must(t, s.await(site+" reads the write", timeout, func() error { return s.readCargo(site) }))
	}
	must(t, s.await("every group is whole", timeout, s.whole))
}

// The other four voters have a witness to every write, even if one of their disks is old.
func TestAPowerCutThatCostsOneOfFiveVotersItsDiskNeedsNoOperator(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("takes up to a minute")
	}
	s := &story{T: t, lab: labtest.Start(t, cluster.Options{NodesPerSite: 1})}
	must(t, s.admin().Post(t.Context(), "pin", map[string]string{"prefix": "", "protocol": "quorum", "leader": owner}))
	must(t, s.lab.WaitSettled(t.Context()))
	s.put(s.nodeIn(owner), "key", "saved")
	must(t, errors.Join(s.lab.Kill(cluster.All), s.lab.Wipe("genoa"), s.lab.Start(cluster.All)))
	s.expectValue("key", "saved")
	must(t, s.await("every group is whole", timeout, s.whole))
}
