package operating_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// randomValue returns one that no compression shortens or hides.
func randomValue(size int) []byte {
	value := make([]byte, size)
	rand.Read(value)
	return value
}

// eachFile skips the files that go while it looks.
func eachFile(dir string, visit func(path string, size int64)) {
	_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			visit(path, info.Size())
		}
		return nil
	})
}

func TestDeletedDataGivesItsRoomBackWithNoFurtherWrite(t *testing.T) {
	t.Parallel()
	for name, shape := range map[string]struct {
		txns, puts, size int
		killed           bool // just after the delete
	}{"large": {40, 1, 1 << 20, false}, "small": {400, 100, 200, false}, "killed": {40, 1, 1 << 20, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			node := start(t, dir, "--retention", "1s").serving()
			c := dial(t, node.client, nil)
			for i := range shape.txns {
				var puts []clientv3.Op
				for j := range shape.puts {
					puts = append(puts, clientv3.OpPut(fmt.Sprint("doc/", i, "/", j), string(randomValue(shape.size))))
				}
				_, err := c.Txn(t.Context()).Then(puts...).Commit()
				must(t, err)
			}
			c.put("other", "kept")
			_, err := c.Delete(t.Context(), "doc/", clientv3.WithPrefix())
			must(t, err)
			if shape.killed {
				node.again().serving()
			}
			eventually(t, func() error {
				var used int64
				eachFile(dir, func(_ string, size int64) { used += size })
				if written := int64(shape.txns * shape.puts * shape.size); used > written/4 {
					return fmt.Errorf("%d bytes are on disk, after %d were written and deleted", used, written)
				}
				return nil
			})
			c.expect("other", "kept")
		})
	}
}

func TestBarredDataLeavesEveryFileOfItsSite(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	a := startFounder(t, dir, "a")
	mustCLI(t, "site", "add", "d", "--admin", a.admin)
	var d *process
	for _, name := range []string{"b", "c", "d"} {
		d = startMember(t, dir, name, "--join", a.peer)
	}
	settled(t, a.admin, "a", "b", "c", "d")
	c := dial(t, d.client, nil)
	var secrets [][]byte
	kept := string(randomValue(64 << 10))
	write := func() {
		for _, size := range []int{32, 1000} {
			secrets = append(secrets, randomValue(size))
			c.put(fmt.Sprint("eu/", size), string(secrets[len(secrets)-1]))
		}
		c.put("us/1", kept)
	}
	onDisk := func() (err error) {
		eachFile(filepath.Join(dir, "d"), func(path string, _ int64) {
			data, _ := os.ReadFile(path)
			for i, secret := range secrets {
				if bytes.Contains(data, secret[:16]) {
					err = fmt.Errorf("%s has value %d", path, i)
				}
			}
		})
		return err
	}
	restart := func(signal os.Signal) {
		d.end(signal)
		d = startMember(t, dir, "d", "--join", a.peer)
		c = dial(t, d.client, nil)
	}
	write()
	restart(syscall.SIGTERM) // which flushes the store
	write()
	if onDisk() == nil {
		t.Fatal("the values cannot be found even before the policy")
	}
	mustCLI(t, "policy", "set", "--admin", a.admin, "--prefix", "eu/", "--sites", "a,b,c")
	eventually(t, onDisk)
	d.logs("erased the barred keys")
	must(t, onDisk())
	restart(syscall.SIGKILL)
	c.expect("us/1", kept)
	c.expect("eu/1000", string(secrets[3]))
}

// The key shares a transaction with one of another group, which stays in the barred site.
func TestABarredKeysNameLeavesEveryFileOfItsSite(t *testing.T) {
	t.Parallel()
	eraseAName(t, 20, stays)
}

func TestABarredKeysNameLeavesAGroupThatHasBeenIdleSince(t *testing.T) {
	t.Parallel()
	eraseAName(t, 0, stays)
}

func TestABarredKeysNameLeavesOnceItsCoordinatorIsBack(t *testing.T) {
	t.Parallel()
	eraseAName(t, 0, comesBack)
}

func TestABarredKeysNameLeavesOnceItsCoordinatorIsBackAndIdle(t *testing.T) {
	t.Parallel()
	eraseAName(t, 0, comesBackIdle)
}

func TestABarredKeysNameLeavesWhileItsCoordinatorIsDown(t *testing.T) {
	t.Parallel()
	eraseAName(t, 0, staysAway)
}

// What the coordinator does.
const (
	stays = iota
	comesBack
	comesBackIdle
	staysAway
)

func eraseAName(t *testing.T, laterWrites, absence int) {
	dir := t.TempDir()
	a := startFounder(t, dir, "a")
	mustCLI(t, "site", "add", "d", "--admin", a.admin)
	mustCLI(t, "site", "add", "e", "--admin", a.admin)
	startMember(t, dir, "b", "--join", a.peer)
	startMember(t, dir, "c", "--join", a.peer)
	d, coordinator := startMember(t, dir, "d", "--join", a.peer), startMember(t, dir, "e", "--join", a.peer)
	settled(t, a.admin, "a", "b", "c", "d", "e")
	mustCLI(t, "pin", "--admin", a.admin, "--prefix", "eu/", "--protocol", "quorum")
	eventually(t, func() error {
		if groups := read[[]any](t, a.admin, "/api/groups"); len(groups) < 3 {
			return fmt.Errorf("the prefix has no group of its own: %v", groups)
		}
		return nil
	})
	c, name := dial(t, coordinator.client, nil), rand.Text()[:12]
	_, err := c.Txn(t.Context()).Then(clientv3.OpPut("eu/"+name, ""), clientv3.OpPut("us/1", "")).Commit()
	must(t, err)
	for range laterWrites { // later writes through that node have the group forget the transaction
		c.put("us/1", "later")
	}
	if absence != stays {
		coordinator.end(syscall.SIGTERM)
	}
	mustCLI(t, "policy", "set", "--admin", a.admin, "--prefix", "eu/", "--sites", "a,b,c")
	if absence == comesBackIdle {
		d.logs("erased the barred")
		coordinator.again().serving()
	}
	if absence == comesBack {
		d.logs("erased the barred") // only the values, unless the leader has already had the names forgotten
		c = dial(t, coordinator.again().serving().client, nil)
		for range 20 { // the ties of these cover the key, so forgetting its record changes none
			eventually(t, func() error {
				return errorOf(c.Txn(t.Context()).Then(clientv3.OpPut("eu/2", ""), clientv3.OpPut("us/1", "")).Commit())
			})
		}
	}
	expectErased(t, d, dir, name)
}

// The index of leases names the key until its history has gone, which here is after the first erasure and a restart.
func TestALeasedKeysNameLeavesItsBarredSiteThoughThatRestarts(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	a, _, _ := threeByHand(t, dir)
	mustCLI(t, "site", "add", "d", "--admin", a.admin)
	d := startMember(t, dir, "d", "--join", a.peer)
	settled(t, a.admin, "a", "b", "c", "d")
	c, name := dial(t, a.client, nil), rand.Text()[:12]
	var lease *clientv3.LeaseGrantResponse
	eventually(t, func() (err error) {
		lease, err = c.Grant(t.Context(), 900)
		return err
	})
	eventually(t, func() error { return errorOf(c.Put(t.Context(), "eu/"+name, "", clientv3.WithLease(lease.ID))) })
	eventually(t, func() error {
		if _, err := c.Revoke(t.Context(), lease.ID); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
			return err
		}
		return nil
	})
	mustCLI(t, "policy", "set", "--admin", a.admin, "--prefix", "eu/", "--sites", "a,b,c")
	d.logs("erased the barred values")
	d = d.again().serving()
	eventually(t, func() error {
		put, err := c.Put(t.Context(), "us/1", "")
		if err != nil {
			return err
		}
		return errorOf(c.Compact(t.Context(), put.Header.Revision))
	})
	labtest.Eventually(t, 3*timeout, "the history has gone", func() bool { return strings.Contains(d.log(), "erased the barred keys") })
	expectErased(t, d, dir, name)
}

// The store has a state with the transaction's record. A later one's tie covers the key, so forgetting it changes no tie.
func TestABarredKeysNameLeavesAStateThatWasSavedEarlier(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	a, b, _ := threeByHand(t, dir)
	mustCLI(t, "site", "add", "d", "--admin", a.admin)
	d := startMember(t, dir, "d", "--join", a.peer)
	settled(t, a.admin, "a", "b", "c", "d")
	mustCLI(t, "pin", "--admin", a.admin, "--prefix", "eu/", "--protocol", "quorum")
	mustCLI(t, "pin", "--admin", a.admin, "--prefix", "us/", "--protocol", "rowaa", "--leader", "a")
	first, second, name := dial(t, a.client, nil), dial(t, b.client, nil), rand.Text()[:12]
	across := func(c client, op clientv3.Op) {
		eventually(t, func() error { return errorOf(c.Txn(t.Context()).Then(op, clientv3.OpPut("us/1", "")).Commit()) })
	}
	first.put("us/kept", string(randomValue(64<<10))) // so that the file with that state stays in use
	across(first, clientv3.OpPut("eu/"+name, ""))
	dial(t, d.client, nil).expect("us/1", "")
	d.end(syscall.SIGTERM)
	d = d.again().serving()
	across(second, clientv3.OpDelete("eu/", clientv3.WithPrefix()))
	for range 20 {
		second.put("us/1", "later")
	}
	mustCLI(t, "policy", "set", "--admin", a.admin, "--prefix", "eu/", "--sites", "a,b,c")
	expectErased(t, d, dir, name)
}

func expectErased(t *testing.T, d *process, dir, name string) {
	d.logs("erased the barred keys")
	d.end(syscall.SIGTERM)
	eachFile(filepath.Join(dir, "d"), func(path string, _ int64) {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(name)) {
			t.Errorf("%s has the barred key's name", path)
		}
	})
}

// Each transaction writes the key's row in the index of leases, and a key of a group that stays in the barred site.
func TestALeasedKeysNameLeavesTheTiesAndRecordsOfOtherGroups(t *testing.T) {
	t.Parallel()
	for where, story := range map[string]struct {
		laterWrites int
		away        bool // the coordinator is down for long enough that only its record has the name
	}{"a tie": {laterWrites: 20}, "a record": {}, "an outcome": {away: true}} {
		t.Run(where, func(t *testing.T) {
			t.Parallel()
			dir, name := t.TempDir(), rand.Text()[:12]
			a, d := withFourthSite(t, dir)
			mustCLI(t, "pin", "--admin", a.admin, "--prefix", "eu/", "--protocol", "quorum")
			mustCLI(t, "site", "add", "e", "--admin", a.admin)
			coordinator := startMember(t, dir, "e", "--join", a.peer)
			c := dial(t, coordinator.client, nil)
			var lease *clientv3.LeaseGrantResponse
			eventually(t, func() (err error) {
				lease, err = c.Grant(t.Context(), 900)
				return err
			})
			labtest.Eventually(t, timeout, "leases have a group of their own", func() bool {
				return slices.ContainsFunc(read[[]admin.Group](t, a.admin, "/api/groups"), func(g admin.Group) bool {
					return strings.HasPrefix(string(g.Start), keys.LeaseMark)
				})
			})
			eventually(t, func() error {
				leased := clientv3.OpPut("eu/"+name, "", clientv3.WithLease(lease.ID))
				return errorOf(c.Txn(t.Context()).Then(leased, clientv3.OpPut("us/1", "")).Commit())
			})
			for range story.laterWrites {
				c.put("us/1", "later")
			}
			if story.away {
				coordinator.end(syscall.SIGKILL)
			}
			c = dial(t, a.client, nil)
			mustCLI(t, "policy", "set", "--admin", a.admin, "--prefix", "eu/", "--sites", "a,b,c")
			d.logs("erased the barred values")
			back := time.Now().Add(30 * time.Second)
			labtest.Eventually(t, 3*timeout, "the index's history has gone", func() bool {
				if story.away && time.Now().After(back) {
					story.away = false
					coordinator.again().serving()
				}
				if present, err := c.Get(t.Context(), "us/1"); err == nil {
					_, _ = c.Compact(t.Context(), present.Header.Revision)
				}
				time.Sleep(time.Second)
				return strings.Contains(d.log(), "erased the barred keys")
			})
			expectErased(t, d, dir, name)
		})
	}
}
