package operating_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// alter changes a value in a stopped node's store, and drops its row's sum. So only a comparison of replicas can find it.
func alter(t *testing.T, data, key, value string) {
	t.Helper()
	rewrite(t, data, key, func(r *kv.Record) { r.Value, r.Sum = []byte(value), 0 })
}

// rewrite changes a row in a stopped node's store. Pebble's own checksums cover the new row, as they would one that bad
// memory or a bug had produced.
func rewrite(t *testing.T, data, key string, change func(*kv.Record)) {
	t.Helper()
	store, err := mvcc.Open(filepath.Join(data, "current", "store"), mvcc.Options{CacheBytes: 1 << 20})
	must(t, err)
	defer store.Close()
	record, found, err := store.Get(keys.User(key), math.MaxInt64)
	if err != nil || !found {
		t.Fatalf("%s is not in the store: %v", key, err)
	}
	change(&record)
	must(t, store.Put(record))
	must(t, store.Flush())
}

// withAlteredNode returns a cluster in which c holds a wrong value, and every node reads its own replica.
func withAlteredNode(t *testing.T, dir string) (a, c *process) {
	a, _, c = threeByHand(t, dir)
	mustCLI(t, "pin", "--admin", a.admin, "--prefix", "", "--protocol", "rowaa", "--leader", "a")
	dial(t, c.client, nil).put("key", "sound")
	c.end(syscall.SIGTERM)
	alter(t, filepath.Join(dir, "c"), "key", "altered")
	c = start(t, filepath.Join(dir, "c"), "--listen-peer", c.peer, "--join", a.peer).serving()
	settled(t, a.admin, "a", "b", "c")
	return a, c
}

func expectLogged(t *testing.T, p *process, text string) {
	t.Helper()
	eventually(t, func() error {
		if !strings.Contains(p.log(), text) {
			return fmt.Errorf("the log does not say %q", text)
		}
		return nil
	})
}

func TestAnAlteredStoreIsFoundInTheBackground(t *testing.T) {
	t.Setenv("SHAPESHIFT_CHECK_INTERVAL", "1s")
	_, c := withAlteredNode(t, t.TempDir())
	expectLogged(t, c, "replica differs from the majority")
	dial(t, c.client, nil).expect("key", "sound")
	expectLogged(t, c, "rebuilt a replica")
}

func TestCheckFindsAnAlteredStore(t *testing.T) {
	t.Setenv("SHAPESHIFT_CHECK_INTERVAL", "0")
	dir := t.TempDir()
	a, c := withAlteredNode(t, dir)
	dial(t, c.client, nil).expect("key", "altered")

	refusedCLI(t, "the replica on c differed", "check", "--admin", a.admin)
	expectLogged(t, c, "replica differs from the majority")
	dial(t, c.client, nil).expect("key", "sound")
	for _, command := range []string{"groups", "nodes"} {
		if output := mustCLI(t, command, "--admin", a.admin); !strings.Contains(output, "DIFFERS") {
			t.Errorf("%s does not tell of it:\n%s", command, output)
		}
	}
	eventually(t, func() error {
		if !regexp.MustCompile(`(?m)^shapeshift_divergences_total 1$`).MatchString(fetch(t, c.admin, "/metrics")) {
			return fmt.Errorf("the metrics do not tell of it")
		}
		return nil
	})

	expectLogged(t, c, "rebuilt a replica")
	settled(t, a.admin, "a", "b", "c")
	if output := mustCLI(t, "check", "--admin", c.admin); !strings.Contains(output, "agree in 2 of 2 groups") {
		t.Errorf("after the rebuilding, check says:\n%s", output)
	}
	files, _ := filepath.Glob(filepath.Join(dir, "c", "evidence", "*"))
	if len(files) != 1 {
		t.Fatalf("the evidence is %v", files)
	}
	if text, _ := os.ReadFile(files[0]); !strings.Contains(string(text), `"YWx0ZXJlZA=="`) { // "altered"
		t.Errorf("the evidence lacks the altered value:\n%s", text)
	}
}

func TestAnOperatorSettlesADispute(t *testing.T) {
	t.Setenv("SHAPESHIFT_CHECK_INTERVAL", "0")
	dir := t.TempDir()
	a, b, c := threeByHand(t, dir)
	mustCLI(t, "pin", "--admin", a.admin, "--prefix", "", "--protocol", "rowaa", "--leader", "a")
	dial(t, a.client, nil).put("key", "sound")
	spoil := func(name string, p *process) *process {
		dial(t, p.client, nil).expect("key", "sound")
		p.end(syscall.SIGTERM)
		alter(t, filepath.Join(dir, name), "key", "altered on "+name)
		p = start(t, filepath.Join(dir, name), "--listen-peer", p.peer, "--join", a.peer).serving()
		settled(t, a.admin, "a", "b", "c")
		return p
	}
	b, c = spoil("b", b), spoil("c", c)

	refusedCLI(t, "no majority says which is right", "check", "--admin", a.admin)
	expectLogged(t, b, "no majority says which is right")
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if got, err := dial(t, b.client, nil).Get(ctx, "key"); err == nil {
		t.Errorf("a replica in dispute answers %v", got.Kvs)
	}
	if groups := mustCLI(t, "groups", "--admin", a.admin); !strings.Contains(groups, "shapeshift check --trust") {
		t.Errorf("nothing says how to end the wait:\n%s", groups)
	}

	refusedCLI(t, "the replica on b, c differed", "check", "--admin", a.admin, "--trust", "a")
	for _, p := range []*process{b, c} {
		expectLogged(t, p, "rebuilt a replica")
		dial(t, p.client, nil).expect("key", "sound")
	}
}

// A group in dispute answers no read, though it has a leader. An operator may well want a backup before trusting a node.
func TestABackupDuringADisputeSavesTheOtherKeys(t *testing.T) {
	t.Setenv("SHAPESHIFT_CHECK_INTERVAL", "0")
	dir := t.TempDir()
	a, b, c := threeByHand(t, dir)
	mustCLI(t, "pin", "--admin", a.admin, "--prefix", "", "--protocol", "rowaa", "--leader", "a")
	mustCLI(t, "pin", "--admin", a.admin, "--prefix", "other", "--protocol", "quorum")
	dial(t, a.client, nil).put("key", "sound")
	dial(t, a.client, nil).put("other", "sound")
	for name, p := range map[string]*process{"b": b, "c": c} {
		dial(t, p.client, nil).expect("key", "sound")
		p.end(syscall.SIGTERM)
		alter(t, filepath.Join(dir, name), "key", "altered on "+name)
		start(t, filepath.Join(dir, name), "--listen-peer", p.peer, "--join", a.peer).serving()
		settled(t, a.admin, "a", "b", "c")
	}
	refusedCLI(t, "no majority says which is right", "check", "--admin", a.admin)

	output, err := cli(t, "backup", filepath.Join(dir, "backup"), "--admin", a.admin)
	var exit *exec.ExitError
	if !errors.As(err, &exit) || exit.ExitCode() != 3 {
		t.Fatalf("the backup is not a partial one: %v", err)
	}
	for _, text := range []string{"saved 1 key", "MISSING", "check --trust"} {
		if !strings.Contains(output, text) {
			t.Errorf("it does not say %q:\n%s", text, output)
		}
	}
}
