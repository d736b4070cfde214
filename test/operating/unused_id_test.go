package operating_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
	"github.com/shapeshift-kv/shapeshift/internal/storage/datadir"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
	"github.com/shapeshift-kv/shapeshift/internal/storage/wal"
)

// blank gives a node the files that it had just after its ID was granted, and returns where its former ones then are.
func (f fleet) blank(t *testing.T, name string, retired ...error) (previous string) {
	dir, err := datadir.Open(filepath.Join(f.dir, name))
	must(t, err)
	defer dir.Close()
	members, err := dir.Membership()
	must(t, err)
	identity, err := dir.Identity(name, plan.Site(name))
	must(t, err)
	must(t, dir.Begin(identity, members, nil, func(paths datadir.Paths) error {
		log, err := wal.Open(dir.FS(), paths.Log, func([]byte) error { return nil })
		must(t, err)
		store, err := mvcc.Open(paths.Store, mvcc.Options{Logger: slog.New(slog.DiscardHandler)})
		must(t, err)
		return errors.Join(store.Flush(), store.Close(), log.Close())
	}))
	for _, why := range retired {
		must(t, dir.Retire(why.Error()))
	}
	return dir.Previous()
}

func TestANodeThatWasGivenUpBeforeItUsedItsIDJoinsAgain(t *testing.T) {
	t.Parallel()
	f, a, _, c := foundFleet(t)
	c.end(syscall.SIGKILL)
	kept := filepath.Join(f.blank(t, "c"), "kept")
	must(t, os.WriteFile(kept, nil, 0o600))
	mustCLI(t, "recover", "--admin", a.admin, "--lost", "c", "--yes")

	c = c.again()
	c.logs("its ID was given up before it was used")
	dial(t, c.serving().client, nil).expect("key", "0")
	if _, err := os.Stat(kept); err != nil {
		t.Errorf("the disk that it had set aside is gone: %v", err)
	}
}

// Nodes a and b know of no recovery, as if it had given them up too.
func TestANodeThatWasGivenUpJoinsNobodyWhoHasNotHeardSo(t *testing.T) {
	t.Parallel()
	f, _, _, c := foundFleet(t)
	c.end(syscall.SIGKILL)
	f.blank(t, "c", registry.ErrFenced)
	c = c.again()
	c.logs("its ID was given up before it was used")
	if time.Sleep(5 * time.Second); strings.Contains(c.log(), "msg=started") {
		t.Error("it has joined them")
	}
}
