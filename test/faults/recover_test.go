package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/shapeshift-kv/shapeshift/lab/chaos"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// A recovery is what `shapeshift recover --json` prints.
type recovery struct {
	Applied  bool
	NewStore bool `json:"new_store"`
	Lost     []string
	Spans    []recoveredSpan
	InDoubt  bool `json:"-"` // the command has said so by its exit status
}

type recoveredSpan struct {
	System     bool
	Start, End string
	From, Role string
	MayLose    bool  `json:"may_lose"`
	KeptUpTo   int64 `json:"kept_up_to"`
	LeftDown   bool  `json:"left_down"`
}

func (r recovery) spanOf(key string) (span recoveredSpan) {
	for _, s := range r.Spans {
		if !s.System && s.Start <= key && (key < s.End || s.End == "") {
			span = s
		}
	}
	return span
}

func (s *story) recover(through cluster.Node, flags ...string) (r recovery, err error) {
	args := append([]string{"recover", "--json", "--admin", through.Admin}, flags...)
	command := exec.CommandContext(s.Context(), labtest.Binary(s.T), args...)
	var complaint bytes.Buffer
	command.Stderr = &complaint
	output, err := command.Output()
	if r.InDoubt = command.ProcessState.ExitCode() == 3; r.InDoubt {
		err = nil
	} else if err != nil {
		err = fmt.Errorf("%w: %s", err, &complaint)
	}
	return r, errors.Join(err, json.Unmarshal(output, &r))
}

func (s *story) node(name string) cluster.Node {
	nodes := s.lab.Nodes()
	return nodes[slices.IndexFunc(nodes, func(n cluster.Node) bool { return n.Name == name })]
}

// expectValue reads a key through every running node. An empty value means that it must be absent.
func (s *story) expectValue(key, value string) {
	s.Helper()
	for _, n := range s.running() {
		var got *clientv3.GetResponse
		must(s.T, s.await(n.Name+" reads "+key, timeout, func() (err error) {
			// A node that has yet to join a new store will get another port, and a client of the old one would wait for ever.
			ctx, cancel := context.WithTimeout(s.Context(), timeout/6)
			defer cancel()
			client := dial(s.T, s.node(n.Name))
			defer client.Close()
			got, err = client.Get(ctx, key)
			return err
		}))
		if len(got.Kvs) == 0 && value != "" || len(got.Kvs) > 0 && string(got.Kvs[0].Value) != value {
			s.Fatalf("%s reads %s as %v, and not as %q", n.Name, key, got.Kvs, value)
		}
	}
}

func (s *story) put(through cluster.Node, key, value string) int64 {
	s.Helper()
	response, err := dial(s.T, s.node(through.Name)).Put(s.within(timeout), key, value)
	must(s.T, err)
	return response.Header.Revision
}

// allowRemoved lets the nodes that a recovery has removed end by themselves, and those that log one of some other reasons.
func allowRemoved(t *testing.T, reasons ...string) func(cluster.Crash) {
	reasons = append(reasons, "removed from its cluster by a recovery")
	return func(crash cluster.Crash) {
		if !slices.ContainsFunc(reasons, func(reason string) bool { return strings.Contains(crash.Log, reason) }) {
			t.Error(crash)
		}
	}
}

func TestRecoverFromLearnersWhenThreeOfFiveSitesAreGone(t *testing.T) {
	t.Parallel()
	s := newStory(t, cluster.Options{OnCrash: allowRemoved(t)})
	group, err := s.group(owned)
	must(t, err)
	lost := slices.Sorted(slices.Values(group.Voters))
	kept := slices.DeleteFunc(s.lab.Sites(), func(site string) bool { return slices.Contains(lost, site) })
	here, there, ownersNode := s.node(kept[0]+"-1"), s.node(kept[1]+"-1"), s.node(owner+"-1")
	for shelf := range 3 {
		s.put(here, keys.Shelf(shelf)+"kept", "before")
	}
	time.Sleep(time.Second) // for the other learner to hear of it too

	// The last write reaches no survivor. Those then restart, and cannot pass their rollback check.
	must(t, on(s.lab.Kill, kept...)())
	doomed := keys.Shelf(owned) + "doomed"
	doomedAt := s.put(ownersNode, doomed, "acknowledged")
	must(t, on(s.lab.Kill, lost...)())
	must(t, on(s.lab.Start, kept...)())

	var plan recovery
	must(t, s.await("there is a plan", timeout, func() (err error) {
		plan, err = s.recover(here, "--lost", strings.Join(lost, ","))
		return err
	}))
	if span := plan.spanOf(doomed); plan.Applied || len(plan.Lost) != 3 || span.Role != "learner" ||
		!span.MayLose || span.KeptUpTo >= doomedAt {
		t.Fatalf("the write at %d will be lost, and the plan is %+v", doomedAt, plan)
	}
	if _, err := s.recover(here, "--yes", "--lost", strings.Join(append(lost, there.Name), ",")); err == nil ||
		!strings.Contains(err.Error(), there.Name+" still answers") {
		t.Fatalf("giving up a node that answers ended with %v", err)
	}
	var nodes []struct{ Standing string }
	if must(t, admin(there).Get(t.Context(), "nodes", &nodes)); len(nodes) != 5 {
		t.Fatalf("nothing should have changed yet, but the nodes are %v", nodes)
	}

	var both sync.WaitGroup
	for _, through := range []cluster.Node{here, there} {
		both.Go(func() {
			if done, err := s.recover(through, "--yes", "--lost", strings.Join(lost, ","), "--they-are-off"); err != nil || !done.Applied {
				t.Errorf("through %s: %+v, %v", through.Name, done, err)
			}
		})
	}
	both.Wait()
	for shelf := range 3 {
		s.expectValue(keys.Shelf(shelf)+"kept", "before")
	}
	s.expectValue(doomed, "")
	if revision := s.put(there, doomed, "after"); revision <= doomedAt {
		t.Errorf("the revision %d is not above the lost write's %d", revision, doomedAt)
	}

	s.bringBackFenced(lost, doomed)
	s.expectValue(doomed, "after")
	must(t, on(s.lab.Wipe, lost...)())
	must(t, on(s.lab.Start, lost...)())
	must(t, s.await("every group is on all five sites", timeout, s.whole))
	must(t, s.await("the owner leads again", timeout, func() error {
		if g, err := s.group(owned); err != nil || g.Leader != owner || len(g.Voters) != 3 {
			return fmt.Errorf("the group is %+v (%v)", g, err)
		}
		return nil
	}))
	s.expectValue(doomed, "after")
}

// bringBackFenced starts the lost sites together, with their disks. None may answer, and all must stop
// with their files as they were.
func (s *story) bringBackFenced(sites []string, key string) {
	must(s.T, on(s.lab.Start, sites...)())
	var asking sync.WaitGroup
	ctx, cancel := context.WithCancel(s.Context())
	for _, site := range sites {
		client := dial(s.T, s.node(site+"-1"))
		asking.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				if got, err := client.Get(ctx, key); err == nil {
					s.Errorf("the fenced node in %s answered with %v", site, got.Kvs)
				}
			}
		})
	}
	err := s.awaitStopped(sites)
	cancel()
	asking.Wait()
	must(s.T, err)
	for _, site := range sites {
		if files, err := os.ReadDir(filepath.Join(s.node(site+"-1").Data, "current", "store")); len(files) == 0 {
			s.Errorf("the data of the fenced node in %s is gone (%v)", site, err)
		}
	}
}

func (s *story) awaitStopped(sites []string) error {
	return s.await("the fenced nodes have stopped", timeout, func() error {
		for _, n := range s.running() {
			if slices.Contains(sites, n.Site) {
				return fmt.Errorf("%s is running", n.Name)
			}
		}
		return nil
	})
}

// A majority that was only cut off cannot be fenced until it is heard from. It must stop then, and stay stopped.
func TestRecoverFencesAMajorityThatWasOnlyCutOff(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("takes up to a minute")
	}
	opts := cluster.Options{Topology: labtest.Topology(t, "three-coasts"), OnCrash: allowRemoved(t)}
	s := &story{T: t, lab: labtest.Start(t, opts)}
	must(t, s.lab.WaitSettled(t.Context()))
	kept, lost := s.node("sydney-1"), []string{"virginia", "ohio"}
	s.put(kept, "key", "before")
	must(t, s.lab.Cut(lost...))
	_, err := s.recover(kept, "--yes", "--lost", strings.Join(lost, ","), "--they-are-off")
	must(t, err)
	s.put(kept, "key", "after")
	s.put(s.node("ohio-1"), "key", "theirs")
	theirs := map[string]string{"prefix": "theirs/", "survive": "site"} // which gives them the newer membership
	must(t, admin(s.node("ohio-1")).Post(t.Context(), "policies/set", theirs))

	s.lab.Heal()
	must(t, s.awaitStopped(lost))
	s.expectValue("key", "after")
	must(t, s.lab.Cut(lost...))
	s.bringBackFenced(lost, "key")
}

func TestRecoverFromOneNodeThatLacksSomeGroups(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("takes up to a minute")
	}
	opts := cluster.Options{Topology: labtest.Topology(t, "three-coasts"), NodesPerSite: 2, OnCrash: allowRemoved(t)}
	s := &story{T: t, lab: labtest.Start(t, opts)}
	for _, key := range []string{"a", "b", "c", "d", "e"} {
		must(t, s.admin().Post(t.Context(), "split", map[string]string{"key": key}))
		must(t, s.admin().Post(t.Context(), "policies/set", map[string]string{"prefix": key, "survive": "node"}))
	}
	var last cluster.Node
	var held, lacked string
	var lost []string
	// Replicas move between a site's nodes for the first 20 s or so. This looks only at where they are, and so can hide
	// no wrong outcome: it starts again if the survivor has gained or lost one by the time that the others are dead.
	must(t, s.await("one node is left, which lacks the system group, and has some other groups but not all", timeout, func() error {
		groups, err := s.admin().Groups(t.Context())
		holders, nodes := s.systemHolders(groups), s.running()
		var has, lacks []string
		i := slices.IndexFunc(nodes, func(n cluster.Node) bool {
			has, lacks = startsOn(n, groups)
			return len(has) > 0 && len(lacks) > 0 && len(holders) == 3 && !slices.Contains(holders, n.Name)
		})
		if i < 0 || s.whole() != nil {
			return fmt.Errorf("the groups are %+v (%v)", groups, err)
		}
		last, held, lacked = nodes[i], has[0]+"1", lacks[0]+"1"
		s.put(last, lacked, "before")
		s.put(last, held, "before")
		time.Sleep(time.Second)

		groups, err = s.admin().Groups(t.Context())
		switching := slices.ContainsFunc(groups, func(g chaos.Group) bool { return g.Switching })
		if now, _ := startsOn(last, groups); switching || !slices.Equal(now, has) {
			return fmt.Errorf("%s had %q, and the groups are %+v (%v)", last.Name, has, groups, err)
		}
		lost = nil
		for _, n := range slices.Delete(nodes, i, i+1) {
			lost = append(lost, n.Name)
		}
		must(t, on(s.lab.Kill, lost...)())
		var status struct{ Replicas int }
		if must(t, admin(last).Get(t.Context(), "status", &status)); status.Replicas != len(has) {
			must(t, on(s.lab.Start, lost...)())
			must(t, s.lab.WaitReady(t.Context(), cluster.All))
			return fmt.Errorf("%s had %q, and has %d replicas", last.Name, has, status.Replicas)
		}
		return nil
	}))
	must(t, on(s.lab.Wipe, lost...)())

	first, err := s.recover(last, "--yes", "--lost", strings.Join(lost, ","), "--they-are-off")
	if span := first.spanOf(lacked); err == nil || !span.LeftDown || span.From != "" {
		t.Fatalf("keys that no survivor has must stay down, but the outcome is %+v, %v", first, err)
	}
	s.expectValue(held, "before")
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if got, err := dial(t, s.node(last.Name)).Get(brief, lacked); err == nil {
		t.Fatalf("a key that no survivor has was read as %v", got.Kvs)
	}
	second, err := s.recover(last, "--yes", "--allow-empty")
	if must(t, err); second.InDoubt {
		t.Errorf("no transaction has written more than one key, and yet some are in doubt: %+v", second)
	}
	s.expectValue(lacked, "")
	s.put(last, lacked, "after")

	var policies []struct{ Prefix string }
	if must(t, admin(last).Get(t.Context(), "policies", &policies)); len(policies) < 5 {
		t.Errorf("the policies are %v", policies)
	}
	must(t, on(s.lab.Start, lost...)())
	must(t, s.await("every group is on all three sites", timeout, s.whole))
	s.expectValue(held, "before")
	s.expectValue(lacked, "after")
}

// startsOn returns the first keys of the groups that have a replica on a node, and of the others.
func startsOn(n cluster.Node, groups []chaos.Group) (has, lacks []string) {
	for _, g := range groups {
		if slices.Contains(g.Nodes, n.Name) {
			has = append(has, g.Start)
		} else {
			lacks = append(lacks, g.Start)
		}
	}
	return has, lacks
}
