package backup_test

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
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/backup"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

// startOutage returns a cluster whose first group and system group have lost their majorities, while
// transactions were writing to the first group and to live/, whose replicas are all in site c. It also
// returns a backup from before that, and the nodes that were killed.
func startOutage(t *testing.T) (s store, earlier string, killed []string) {
	lab := labtest.Start(t, cluster.Options{
		Topology: topology.Uniform(10*time.Millisecond, "a", "b", "c"), NodesPerSite: 3,
		NodeFlags: []string{"--no-merging"}, MaxProcs: 2,
	})
	last := lab.Nodes()[8]
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{last.Client}, Logger: zap.NewNop()})
	must(t, err)
	t.Cleanup(func() { client.Close() })
	s = store{t, lab, admin.Client{Addr: last.Admin}, client}
	s.succeeds("policy", "set", "--prefix", "live/", "--survive", "node", "--sites", "c")
	s.fill("dead/", "lost")
	s.fill("live/", "kept")
	earlier = filepath.Join(t.TempDir(), "backup")
	s.succeeds("backup", earlier)

	var groups []admin.Group
	labtest.Eventually(t, timeout, "live/ has moved to site c, and no group is switching", func() bool {
		must(t, s.admin.Get(t.Context(), "/api/groups?system=true", &groups))
		moved := func(g admin.Group) bool { return g.Start == "live/" && fmt.Sprint(g.Voters) == "[c c c]" }
		return slices.ContainsFunc(groups, moved) && !slices.ContainsFunc(groups, func(g admin.Group) bool {
			return g.Switching
		})
	})
	// A group that is moving has replicas that nobody waits for, or more than three voters. That is another
	// outage than the one that is meant, so it is ended and made again.
	moving := func() bool {
		return len(s.newestInC(groups[0]).Voters) != 9 || len(s.newestInC(groups[1]).Nodes) != 3
	}
	for range 5 {
		labtest.Eventually(t, timeout, "no replica is moving", func() bool { return !moving() })
		if killed = s.killUnderWrites(groups[1:2]); !moving() {
			killed = s.killMostNodes(killed)
			labtest.Eventually(t, 5*time.Second, "site c has noticed", func() bool { return s.noticedInC(groups[:2]) })
			return s, earlier, killed
		}
		t.Log("a replica began to move as its group lost its majority")
		must(t, errors.Join(s.lab.Start(cluster.All), s.lab.WaitReady(t.Context(), cluster.All)))
	}
	t.Fatal("a replica was moving at every kill")
	return s, "", nil
}

// killMostNodes kills more nodes outside site c, until five of the nine are dead, and returns them all.
func (s store) killMostNodes(dead []string) []string {
	for _, n := range s.lab.Nodes() {
		if len(dead) < 5 && n.Site != "c" && !slices.Contains(dead, n.Name) {
			must(s.t, s.lab.Kill(n.Name))
			dead = append(dead, n.Name)
		}
	}
	slices.Sort(dead)
	return dead
}

// killUnderWrites keeps the writes brief, since a group that stays busy is split.
func (s store) killUnderWrites(groups []admin.Group) (killed []string) {
	t := s.t
	writing, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	var acknowledged atomic.Int64
	for i := range 8 {
		writers.Go(func() { s.count(writing, fmt.Sprint("dead/pair", i), fmt.Sprint("live/pair", i), &acknowledged) })
	}
	labtest.Eventually(t, timeout, "some writes are done", func() bool { return acknowledged.Load() > 3 })
	return s.killOutsideC(groups)
}

// killOutsideC kills the nodes outside site c that hold some groups' replicas, and returns them, group by
// group. A replica may move at any time, so it looks again afterwards, until it finds none left alive.
func (s store) killOutsideC(groups []admin.Group) (holders []string) {
	var dead []string
	for before := -1; before != len(dead); {
		before, holders = len(dead), nil
		for _, g := range groups {
			for _, name := range s.newestInC(g).Nodes {
				if name[0] != 'c' && !slices.Contains(holders, name) {
					holders = append(holders, name)
				}
			}
		}
		for _, name := range holders {
			if !slices.Contains(dead, name) {
				must(s.t, s.lab.Kill(name))
				dead = append(dead, name)
			}
		}
	}
	return holders
}

// newestInC brings a group's description up to date from its replicas in site c, which waits for no leader.
func (s store) newestInC(g admin.Group) admin.Group {
	for _, r := range s.replicasInC() {
		if r.ID == g.ID && r.Epoch > g.Epoch {
			g = r
		}
	}
	return g
}

func (s store) replicasInC() (all []admin.Group) {
	for _, n := range s.lab.Nodes() {
		if n.Site == "c" {
			var replicas []admin.Group
			must(s.t, admin.Client{Addr: n.Admin}.Get(s.t.Context(), "/api/replicas", &replicas))
			all = append(all, replicas...)
		}
	}
	return all
}

// noticedInC reports whether the replicas in site c know that their groups have lost their majorities. Until its
// failure detector has spoken, a leader there takes its group to be working, and so does the command that asks it.
func (s store) noticedInC(groups []admin.Group) bool {
	for _, g := range groups {
		g = s.newestInC(g)
		unaware := func(r admin.Group) bool {
			return r.ID == g.ID && r.Epoch == g.Epoch && (r.Waiting == nil || r.Waiting.Reason != "no-majority")
		}
		if slices.ContainsFunc(s.replicasInC(), unaware) {
			return false
		}
	}
	return true
}

func (s store) prints(want []string, args ...string) {
	s.t.Helper()
	output, err := s.cli(args...)
	for _, text := range want {
		if err != nil || !strings.Contains(output, text) {
			s.t.Errorf("%v printed %q (%v), want %q in it", args, output, err, text)
		}
	}
}

func (s store) isPartial(args ...string) {
	s.t.Helper()
	output, err := s.cli(args...)
	exit := new(exec.ExitError)
	if !errors.As(err, &exit) || exit.ExitCode() != 3 || !strings.Contains(output, "PARTIAL") ||
		!strings.Contains(output, `MISSING the keys from "" up to "live/"`) {
		s.t.Errorf("%v printed %q (%v), want exit status 3 and the missing keys", args, output, err)
	}
	s.t.Log(output)
}

func TestOperatorsSeeAndSaveWhatIsLeftInAnOutage(t *testing.T) {
	t.Parallel()
	s, file, killed := startOutage(t)
	// Groups outlast the system group by only 30 s, and each backup waits 6 s for those that are down. So all runs at once.
	again := file + ".again"
	must(t, errors.Join(os.Link(file, again), os.WriteFile(again+".partial", []byte("an earlier one"), 0o600)))
	var backups sync.WaitGroup
	defer backups.Wait()
	backups.Go(func() { s.isPartial("backup", file) })
	backups.Go(func() { s.isPartial("backup", again) })

	s.prints(append(killed, "DOWN", "no majority", "the system group", "group 2"), "groups")
	s.prints([]string{"DOWN, and waiting for " + killed[0] + ": the system group"}, "nodes")
	output, err := exec.Command(labtest.Binary(t), "groups", "--json", "--admin", s.admin.Addr).Output()
	var groups []admin.Group
	must(t, errors.Join(err, json.Unmarshal(output, &groups)))
	if first, live := groups[0], groups[1]; !first.Down || first.Waiting.Reason != "no-majority" ||
		len(first.Waiting.Nodes) != 2 || len(first.Voters) != 3 || first.End != "live/" || live.Down {
		t.Errorf("the groups are %s", output)
	}
	labtest.Eventually(t, timeout, "a log says what is being waited for", func() bool {
		return slices.ContainsFunc(s.lab.Nodes(), func(n cluster.Node) bool {
			log, _ := os.ReadFile(n.Log)
			return strings.Contains(string(log), "no majority of the voters is reachable; waiting for a-")
		})
	})

	backups.Wait()
	s.succeeds("restore", "--check", file) // the whole backup is still there
	s.isPartial("restore", "--check", file+".partial")
	s.isPartial("restore", "--check", again+".partial.2")
	if now, _ := os.ReadFile(again + ".partial"); string(now) != "an earlier one" {
		t.Error("a second partial backup replaced the first")
	}
	target := start(t, "a")
	target.isPartial("restore", "--no-policies", file+".partial")

	// Once the outage is over, every key that the backup has is as the source has it.
	must(t, errors.Join(s.lab.Start(cluster.All), s.lab.WaitReady(t.Context(), cluster.All)))
	labtest.Eventually(t, timeout, "all the keys can be read again", func() bool {
		_, err := s.kv.Get(t.Context(), "", clientv3.WithFromKey(), clientv3.WithCountOnly())
		return err == nil
	})
	saved, source, kept := target.contents(0), s.contents(0), 0
	for key, value := range saved {
		if value == "kept" {
			kept++
		}
		if source[key] != value || !strings.HasPrefix(key, "live/") {
			t.Errorf("the backup has %s = %q, and the source has %q", key, value, source[key])
		}
	}
	if kept != 500 {
		t.Errorf("the backup has %d of the 500 keys that were within reach", kept)
	}
}

// saveThroughAnOutage makes a backup of dead/ and live/, and kills some of the three replicas of dead/ part of the way.
func saveThroughAnOutage(t *testing.T, sites string, victims ...string) (summary backup.Summary, file []byte) {
	s := start(t, sites)
	s.succeeds("policy", "set", "--prefix", "dead/", "--sites", "b,c,d")
	s.succeeds("pin", "--prefix", "dead/", "--protocol", "owner", "--leader", "b")
	s.fill("dead/", "lost")
	s.fill("live/", "kept")

	// No group's second page is asked for until its first has been written.
	var out bytes.Buffer
	kill := sync.OnceValue(func() (err error) {
		for _, site := range victims {
			err = errors.Join(err, s.lab.Kill(site))
		}
		return err
	})
	summary, err := backup.Save(t.Context(), s.admin, &out, func(string, backup.Size, backup.Size) { _ = kill() })
	must(t, errors.Join(err, kill()))
	if kept := bytes.Count(out.Bytes(), []byte("kept")); kept != 500 {
		t.Errorf("the backup has %d of the 500 keys that stayed within reach", kept)
	}
	return summary, out.Bytes()
}

func leavesOutDead(s backup.Summary) bool {
	return len(s.Omissions) == 1 && s.Omissions[0].Range == admin.Range{Start: "dead/", End: "dead0"}
}

func TestAGroupThatGoesDownDuringABackupIsLeftOut(t *testing.T) {
	t.Parallel()
	if summary, _ := saveThroughAnOutage(t, "a b c d e f g", "b", "c", "d"); !leavesOutDead(summary) {
		t.Errorf("left out %+v", summary.Omissions)
	}
}

// A replica needs no majority to serve a revision that it knows is closed. Whether it heard so in time is a race.
func TestAGroupsLastReplicaFinishesABackupOrIsLeftOut(t *testing.T) {
	t.Parallel()
	summary, file := saveThroughAnOutage(t, "a b c d e", "b", "c")
	saved := bytes.Count(file, []byte("lost"))
	if whole := len(summary.Omissions) == 0 && saved == 500; !whole && !leavesOutDead(summary) {
		t.Errorf("the backup has %d of the group's 500 keys, and left out %+v", saved, summary.Omissions)
	}
}
