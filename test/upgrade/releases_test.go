package upgrade

import (
	"archive/zip"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/storage/datadir"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

const (
	storeName, backupName = "store.zip", "backup"
	destinationName       = "destination"   // a full backup and an incremental one, from disk format 7 on
	manifestName          = "manifest.json" // in the archive, beside the nodes' directories
	dataPrefix            = "data/"
)

// nodeFlags retain twenty years of history, so that the recorded revisions do not expire.
var nodeFlags = []string{"--retention", "175200h", "--no-merging"}

// A manifest is what a release's clients saw of its store.
type manifest struct {
	Policies  []admin.Policy
	Compacted int64      // a revision that can no longer be read
	Snapshots []snapshot // after each write under dataPrefix; the backup has the last
	// Pairs has the revision of each transaction of pairPuts, or zero if it was in flight when the nodes were killed.
	Pairs map[string]int64
}

type snapshot struct {
	Revision int64
	Rows     []row
}

type row struct {
	Key, Value                 string // quoted, and hashed
	Created, Modified, Version int64
}

func newRow(key, value string, created, modified, version int64) row {
	return row{strconv.Quote(key), fmt.Sprintf("%.8x", sha256.Sum256([]byte(value))), created, modified, version}
}

func (s *store) read(c *clientv3.Client, prefix string, revision int64) (rows []row) {
	s.t.Helper()
	response, err := c.Get(s.context(), prefix, clientv3.WithPrefix(), clientv3.WithRev(revision))
	must(s.t, err)
	for _, kv := range response.Kvs {
		rows = append(rows, newRow(string(kv.Key), string(kv.Value), kv.CreateRevision, kv.ModRevision, kv.Version))
	}
	return rows
}

// pairPuts writes a key in each of two groups, whose leaders are far apart.
func pairPuts(name, value string) []clientv3.Op {
	return []clientv3.Op{clientv3.OpPut("pair/left/"+name, value), clientv3.OpPut("pair/right/"+name, value)}
}

func TestWhatEachReleaseWroteOpensWhole(t *testing.T) {
	t.Parallel()
	releases, err := os.ReadDir("testdata")
	must(t, err)
	for _, release := range releases {
		t.Run(release.Name(), func(t *testing.T) {
			dir := filepath.Join("testdata", release.Name())
			archive, m := openRelease(t, dir)
			s := start(t, cluster.Options{Binary: labtest.Binary(t), NamedPeers: true, NodeFlags: nodeFlags})
			s.run("restore", filepath.Join(dir, backupName))
			s.checkPolicies(m)
			s.checkRestored(m.Snapshots[len(m.Snapshots)-1])

			s.takeDisks(archive)
			before, floor := s.identities()
			must(t, s.Start(cluster.All))
			must(t, s.WaitReady(s.context(), cluster.All))
			s.checkPolicies(m)
			s.checkHistory(m)
			s.checkPairs(m)
			s.checkReplicas()
			s.expectNoRestoring(filepath.Join(dir, backupName))
			s.expectNoLimitOnCopies(floor)
			s.run("finalize")
			s.checkHistory(m)
			s.checkReplicas()
			must(t, s.Kill(cluster.All))
			if after, floor := s.identities(); !slices.Equal(after, before) || floor != version.Latest {
				t.Errorf("the nodes %v are now %v, and their lowest floor is %d", before, after, floor)
			}
		})
	}
}

func TestEachReleasesIncrementalBackupIsRestoredWhole(t *testing.T) {
	t.Parallel()
	destinations, err := filepath.Glob(filepath.Join("testdata", "*", destinationName))
	if len(destinations) == 0 {
		t.Fatalf("no release has one: %v", err)
	}
	for _, destination := range destinations {
		_, m := openRelease(t, filepath.Dir(destination))
		s := start(t, cluster.Options{Binary: labtest.Binary(t), NodeFlags: nodeFlags})
		s.run("restore", "--from", destination)
		s.checkPolicies(m)
		s.checkRestored(m.Snapshots[len(m.Snapshots)-1])
	}
}

func openRelease(t *testing.T, dir string) (store fs.FS, m manifest) {
	archive, err := zip.OpenReader(filepath.Join(dir, storeName))
	must(t, err)
	t.Cleanup(func() { archive.Close() })
	text, err := fs.ReadFile(archive, manifestName)
	must(t, err)
	must(t, json.Unmarshal(text, &m))
	return archive, m
}

// takeDisks stops every node, and gives it its directory from a release's store.
func (s *store) takeDisks(archive fs.FS) {
	must(s.t, s.Wipe(cluster.All))
	for _, n := range s.Nodes() {
		disk, err := fs.Sub(archive, n.Name)
		must(s.t, err)
		must(s.t, os.CopyFS(n.Data, disk))
		must(s.t, os.RemoveAll(n.Data+".state")) // which names the cluster that the lab founded
	}
}

// identities reads the directories of nodes that are down, and also returns the lowest floor.
func (s *store) identities() (all []datadir.Identity, lowest version.Version) {
	lowest = version.Latest
	for _, n := range s.Nodes() {
		dir, err := datadir.Open(n.Data)
		must(s.t, err)
		identity, err := dir.Identity(n.Name, "")
		must(s.t, err)
		floor, err := dir.Floor()
		must(s.t, errors.Join(err, dir.Close()))
		all, lowest = append(all, identity), min(lowest, floor)
	}
	return all, lowest
}

// expectNoLimitOnCopies checks that --copies waits for finalize, since an older leader would add the others back.
func (s *store) expectNoLimitOnCopies(floor version.Version) {
	s.t.Helper()
	if floor >= version.RowChecksums {
		return
	}
	if output, err := s.try("policy", "set", "--prefix", "few/", "--copies", "3"); err == nil || !strings.Contains(output, "shapeshift finalize") {
		s.t.Errorf("--copies ended with %v: %s", err, output)
	}
}

func (s *store) checkPolicies(m manifest) {
	if got := s.policies(); !reflect.DeepEqual(got, m.Policies) {
		s.t.Errorf("the policies are %+v, and were %+v", got, m.Policies)
	}
}

// checkRestored allows for what a restore is documented to change: each key has version 1, at a new revision.
func (s *store) checkRestored(want snapshot) {
	got := s.read(s.client(s.Sites()[0]), "", 0)
	if !slices.EqualFunc(got, want.Rows, func(a, b row) bool {
		return a.Key == b.Key && a.Value == b.Value && a.Version == 1 && a.Modified > want.Revision
	}) {
		s.t.Errorf("restored %v from a backup of %v", got, want)
	}
}

func (s *store) checkHistory(m manifest) {
	present := snapshot{Rows: m.Snapshots[len(m.Snapshots)-1].Rows}
	for _, site := range s.Sites() {
		c := s.client(site)
		for _, want := range append(m.Snapshots, present) {
			if got := s.read(c, dataPrefix, want.Revision); !slices.Equal(got, want.Rows) {
				s.t.Errorf("%s has %v in place of %v", site, got, want)
			}
		}
		if _, err := c.Get(s.context(), "data/a", clientv3.WithRev(m.Compacted)); !errors.Is(err, rpctypes.ErrCompacted) {
			s.t.Errorf("%s answers a read of a compacted revision with %v", site, err)
		}
	}
}

// checkPairs requires that each acknowledged transaction is there, that each other is whole or absent, and that none
// has left a lock.
func (s *store) checkPairs(m manifest) {
	c, found := s.client(s.Sites()[0]), make(map[string]row)
	for _, r := range s.read(c, "pair/", 0) {
		found[r.Key] = r
	}
	var writes errgroup.Group
	ctx, inFlight := s.context(), make(map[bool]int)
	for name, revision := range m.Pairs {
		puts := pairPuts(name, name)
		if revision == 0 {
			revision = found[strconv.Quote(string(puts[0].KeyBytes()))].Modified
			inFlight[revision != 0]++
			writes.Go(func() error {
				_, err := c.Txn(ctx).Then(pairPuts(name, "later")...).Commit()
				return err
			})
		}
		for _, put := range puts {
			want := newRow(string(put.KeyBytes()), name, revision, revision, 1)
			if got, is := found[want.Key]; is != (revision != 0) || is && got != want {
				s.t.Errorf("a transaction at revision %d left %s as %+v", revision, want.Key, got)
			}
			delete(found, want.Key)
		}
	}
	must(s.t, writes.Wait())
	s.t.Logf("of %d transactions, %d in flight were committed and %d aborted", len(m.Pairs), inFlight[true], inFlight[false])
	if len(found) > 0 || len(inFlight) < 2 {
		s.t.Errorf("wanted some of each, and no keys but theirs; the others are %v", found)
	}
}

// expectNoRestoring checks that a cluster whose upgrade has not been finalized refuses a restore, and says what to do.
func (s *store) expectNoRestoring(file string) {
	s.t.Helper()
	if strings.Contains(s.run("status"), fmt.Sprint("the cluster is at version ", version.Latest)) {
		return
	}
	if output, err := s.try("restore", file, "--prefix", "none/"); err == nil || !strings.Contains(output, "`shapeshift finalize`") {
		s.t.Errorf("before finalize, a restore ended with %v: %s", err, output)
	}
}
