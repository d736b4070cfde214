package backup_test

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/backup"
	"github.com/shapeshift-kv/shapeshift/internal/server/bucket"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

// A prefix's own pin overrides the leader that it would inherit, so its sites need not include that one.
func TestAnyPoliciesThatAClusterHasCanBeRestored(t *testing.T) {
	t.Parallel()
	source, target := start(t, "a b c d"), start(t, "a b c d")
	source.succeeds("pin", "--prefix", "", "--protocol", "owner", "--leader", "d")
	source.succeeds("pin", "--prefix", "customs/", "--protocol", "owner", "--leader", "a")
	source.succeeds("policy", "set", "--prefix", "customs/", "--sites", "a,b,c")
	source.put("customs/1", "declared")
	file := filepath.Join(t.TempDir(), "backup")
	source.succeeds("backup", file)
	target.succeeds("restore", file)
	if got, want := target.policies(), source.policies(); !reflect.DeepEqual(got, want) {
		t.Errorf("the policies are %+v, want %+v", got, want)
	}
}

func TestARestoreKeepsWithinTheLargestRequest(t *testing.T) {
	t.Parallel()
	source, target := start(t, "a", "--max-request-bytes=131072"), start(t, "a", "--max-request-bytes=131072")
	for i := range 60 {
		source.put(strings.Repeat("k", i+1), strings.Repeat("v", 10_000))
	}
	file := filepath.Join(t.TempDir(), "backup")
	source.succeeds("backup", file)
	target.succeeds("restore", file)
}

// With --sites, "only these hold replicas".
func TestARestoreWritesNoKeyToASiteThatItsPolicyBars(t *testing.T) {
	t.Parallel()
	t.Run("file", func(t *testing.T) { restoreConfinedKeys(t, false) })
	t.Run("directory", func(t *testing.T) { restoreConfinedKeys(t, true) })
}

func restoreConfinedKeys(t *testing.T, fromDirectory bool) {
	t.Parallel()
	source := start(t, "a b c")
	source.succeeds("policy", "set", "--prefix", "customs/", "--sites", "a,b,c")
	source.fill("customs/whose/", "must-not-leave")
	// Only the target confines these, so they share a page, a batch and a guard with a key that may be anywhere.
	source.put("new/anywhere", "")
	source.fill("new/customs/whose/", "must-not-leave")
	path := filepath.Join(t.TempDir(), "backup")
	source.succeeds("backup", path)

	target := labtest.Start(t, cluster.Options{Topology: topology.Uniform(150*time.Millisecond, "d", "e", "a", "b", "c"), MaxProcs: 2})
	must(t, target.WaitSettled(t.Context()))
	file, err := os.Open(path)
	must(t, err)
	defer file.Close()
	inA := target.Nodes()[slices.IndexFunc(target.Nodes(), func(n cluster.Node) bool { return n.Site == "a" })]
	confined := admin.Policy{Prefix: "new/customs/", Sites: []plan.Site{"a", "b", "c"}}
	must(t, admin.Client{Addr: inA.Admin}.Post(t.Context(), "/api/policies/set", confined.Request())) // the command would wait
	options := backup.RestoreOptions{File: file}
	if fromDirectory {
		options = backup.RestoreOptions{From: bucket.Location{Path: t.TempDir()}}
		source.saveTo(options.From.Path, false, quiet)
	}
	_, err = backup.Restore(t.Context(), admin.Client{Addr: inA.Admin}, options, quiet)
	must(t, err)
	time.Sleep(time.Second)
	for _, n := range target.Nodes() {
		segments, err := filepath.Glob(filepath.Join(n.Data, "current", "log", "*"))
		must(t, err)
		held, named := 0, 0
		for _, segment := range segments {
			content, _ := os.ReadFile(segment)
			held += strings.Count(string(content), "must-not-leave")
			named += strings.Count(string(content), "customs/whose/")
		}
		if barred := n.Site == "d" || n.Site == "e"; barred && held+named > 0 {
			t.Errorf("%s has %d of the 1,000 values on its disk, and their keys %d times", n.Name, held, named)
		} else if !barred && len(segments) == 0 {
			t.Fatalf("%s has no log", n.Name)
		}
	}
}

func TestAMergeThatWouldLeaveThePermittedSitesIsRefused(t *testing.T) {
	t.Parallel()
	s := start(t, "a b c d")
	s.succeeds("policy", "set", "--prefix", "customs/", "--sites", "b,c,d")
	labtest.Eventually(t, timeout, "the keys have a group of their own, in three sites", func() bool {
		var groups []admin.Group
		return s.admin.Get(t.Context(), "/api/groups", &groups) == nil &&
			slices.ContainsFunc(groups, func(g admin.Group) bool { return g.Start == "customs/" && len(g.Replicas) == 3 })
	})
	s.refuses("sites that its own policy bars", "merge", "customs/")
}

func TestATransactionNamesNoKeyToASiteThatItsPolicyBars(t *testing.T) {
	t.Parallel()
	s := start(t, "a b c d")
	barred := map[plan.Site]string{"a": "customs/", "d": "ledger/"}
	s.succeeds("policy", "set", "--prefix", "customs/", "--sites", "b,c,d")
	s.succeeds("policy", "set", "--prefix", "ledger/", "--sites", "a,b,c")
	for site, prefix := range barred {
		labtest.Eventually(t, timeout, prefix+" has a group of its own, in three sites", func() bool {
			var groups []admin.Group
			return s.admin.Get(t.Context(), "/api/groups", &groups) == nil && slices.ContainsFunc(groups, func(g admin.Group) bool {
				return string(g.Start) == prefix && len(g.Replicas) == 3 && !slices.Contains(g.Replicas, site)
			})
		})
	}
	logged := func(n cluster.Node, text string) bool {
		segments, err := filepath.Glob(filepath.Join(n.Data, "current", "log", "*"))
		must(t, err)
		return slices.ContainsFunc(segments, func(segment string) bool {
			content, _ := os.ReadFile(segment)
			return strings.Contains(string(content), text)
		})
	}
	_, err := s.kv.Txn(t.Context()).Then(
		clientv3.OpPut("customs/whose", "value of customs/"), clientv3.OpPut("ledger/whose", "value of ledger/"),
	).Commit()
	must(t, err)
	for _, prefix := range barred { // nor in a comparison, or as the bound of a range, be it empty
		empty := clientv3.Compare(clientv3.Value(prefix+"whose").WithRange(prefix), "=", "value of "+prefix)
		_, err = s.kv.Txn(t.Context()).If(clientv3.Compare(clientv3.Value(prefix+"whose"), "=", "value of "+prefix), empty).Else(
			clientv3.OpDelete(prefix+"whose/", clientv3.WithPrefix()), clientv3.OpGet(prefix+"whose", clientv3.WithRange(prefix)),
			clientv3.OpPut("customs/whose2", ""), clientv3.OpPut("ledger/whose2", ""),
		).Commit()
		must(t, err)
	}
	for _, prefix := range barred {
		_, err = s.kv.Put(t.Context(), prefix+"last", "end of "+prefix)
		must(t, err)
	}
	var named []string
	for _, n := range s.lab.Nodes() {
		if prefix, is := barred[plan.Site(n.Site)]; is {
			own := map[string]string{"customs/": "ledger/", "ledger/": "customs/"}[prefix]
			labtest.Eventually(t, timeout, n.Name+" has logged its own part", func() bool { return logged(n, "value of "+own) && logged(n, "end of "+own) })
			if logged(n, "value of "+prefix) {
				t.Fatalf("%s has a value that its site is barred from", n.Name)
			}
			if logged(n, prefix+"whose") {
				named = append(named, n.Name)
			}
		}
	}
	for _, name := range named {
		t.Errorf("%s has the name of a key that its site is barred from", name)
	}
}

func TestAWriteJustAfterPolicySetReachesNoBarredSite(t *testing.T) {
	t.Parallel()
	s := start(t, "d a b c")
	s.succeeds("policy", "set", "--prefix", "customs/", "--sites", "a,b,c")
	s.put("customs/1", "must-not-leave")
	d := s.lab.Nodes()[slices.IndexFunc(s.lab.Nodes(), func(n cluster.Node) bool { return n.Site == "d" })]
	logged := func(value string) bool {
		segments, _ := filepath.Glob(filepath.Join(d.Data, "current", "log", "*"))
		return slices.ContainsFunc(segments, func(segment string) bool {
			content, _ := os.ReadFile(segment)
			return strings.Contains(string(content), value)
		})
	}
	labtest.Eventually(t, timeout, "d has the later write", func() bool { s.put("other", "may-be-anywhere"); return logged("may-be-anywhere") })
	if logged("must-not-leave") {
		t.Error("the barred site has the value")
	}
}

func TestANodeThatIsDownHoldsUpNoConfinedPrefix(t *testing.T) {
	t.Parallel()
	s := start(t, "a b c d")
	s.put("eu/key", "saved")
	s.succeeds("policy", "set", "--prefix", "eu/", "--sites", "a,b,c")
	s.succeeds("pin", "--prefix", "eu/", "--protocol", "rowaa", "--leader", "a")
	file := s.save()
	s.clear("eu/")
	must(t, s.lab.Kill("c-1"))
	s.put("eu/key", "written without c")
	s.clear("eu/")
	s.succeeds("policy", "set", "--prefix", "eu/", "--sites", "a,b,c")
	s.does(backup.Restore(t.Context(), s.admin, backup.RestoreOptions{File: file, Prefix: "eu/"}, quiet))
	s.has(map[string]string{"eu/key": "saved"})
}
