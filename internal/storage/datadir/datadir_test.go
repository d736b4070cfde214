package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, path string) *Dir {
	t.Helper()
	d, err := Open(path)
	must(t, err)
	t.Cleanup(func() { d.Close() })
	return d
}

func identity(id plan.NodeID) Identity {
	return Identity{Cluster: 1 << 63, ID: id, Name: "a", Site: "genoa"}
}

// begin gives d an ID, and files that name it.
func begin(t *testing.T, d *Dir, id plan.NodeID) {
	t.Helper()
	r := &membership.View{Revision: 7, Members: []membership.Member{{ID: id, Name: "a"}}}
	must(t, d.Begin(identity(id), r, nil, func(p Paths) error {
		for _, dir := range []string{p.Log, p.Store} {
			must(t, os.Mkdir(dir, 0o700))
			must(t, os.WriteFile(filepath.Join(dir, "owner"), []byte{byte(id)}, 0o600))
		}
		return nil
	}))
}

func ownerOf(t *testing.T, dir string) plan.NodeID {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(dir, "owner"))
	must(t, err)
	return plan.NodeID(data[0])
}

func expect(t *testing.T, d *Dir, id plan.NodeID) {
	t.Helper()
	got, err := d.Identity("", "")
	must(t, err)
	if got != identity(id) || ownerOf(t, d.Paths().Log) != id || ownerOf(t, d.Paths().Store) != id {
		t.Fatalf("got %+v, or another's files; want ID %d", got, id)
	}
	if r, err := d.Membership(); err != nil || r.Members[0].ID != id {
		t.Fatalf("membership %+v, %v", r, err)
	}
	if why := d.Retired(); why != "" {
		t.Fatalf("retired: %s", why)
	}
}

func TestNewIdentityKeepsTheOneBefore(t *testing.T) {
	d := open(t, filepath.Join(t.TempDir(), "not", "yet"))
	if got, err := d.Identity("a", "genoa"); err != nil || got != (Identity{}) {
		t.Fatalf("an empty directory gives %+v, %v", got, err)
	}
	for id := plan.NodeID(1); id <= 3; id++ {
		begin(t, d, id)
		expect(t, d, id)
		must(t, d.Retire("old"))
		if d.Retired() != "old" {
			t.Fatal("the retirement was not recorded")
		}
	}
	if got := ownerOf(t, pathsIn(d.Previous()).Store); got != 2 {
		t.Fatalf("kept the files of %d", got)
	}
}

func TestCrashInBegin(t *testing.T) {
	// Each case is what a crash leaves of a change from ID 1 to ID 2, made by undoing the whole one.
	beforeRenames := func(d *Dir) {
		must(t, os.Rename(d.at(currentName), d.at(nextName)))
		must(t, os.Rename(d.Previous(), d.at(currentName)))
	}
	for name, c := range map[string]struct {
		undo func(*Dir)
		want plan.NodeID
	}{
		"between the renames": {func(d *Dir) { must(t, os.Rename(d.at(currentName), d.at(nextName))) }, 2},
		"before the renames":  {beforeRenames, 1},
		"before the identity": {func(d *Dir) {
			beforeRenames(d)
			must(t, os.Remove(d.at(nextName, identityName)))
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			d, err := Open(t.TempDir())
			must(t, err)
			begin(t, d, 1)
			begin(t, d, 2)
			c.undo(d)
			must(t, d.Close())
			expect(t, open(t, d.path), c.want)
		})
	}
}

func TestFailedBeginChangesNothing(t *testing.T) {
	d := open(t, t.TempDir())
	begin(t, d, 1)
	full := errors.New("full")
	if err := d.Begin(identity(2), new(membership.View), nil, func(Paths) error { return full }); !errors.Is(err, full) {
		t.Fatal(err)
	}
	expect(t, d, 1)
}

func TestWrongDirectories(t *testing.T) {
	edit := func(old, new string) func(*Dir) error {
		return func(d *Dir) error {
			path := d.at(currentName, identityName)
			text, _ := os.ReadFile(path)
			return os.WriteFile(path, []byte(strings.Replace(string(text), old, new, 1)), 0o600)
		}
	}
	for name, c := range map[string]struct {
		spoil      func(*Dir) error
		name, want string
		site       plan.Site
	}{
		"another name": {name: "b", want: "give --name a"},
		"another site": {site: "newark", want: "give --site genoa"},
		"newer format": {spoil: edit(fmt.Sprint(`"format": `, version.Oldest.DiskFormat()), `"format": 99`), want: "run a newer shapeshift"},
		"older format": {spoil: edit(fmt.Sprint(`"format": `, version.Oldest.DiskFormat()), `"format": 1`), want: "restore"},
		"changed ID":   {spoil: edit(`"id": 1`, `"id": 3`), want: "damaged"},
		"not JSON":     {spoil: edit(`{`, `[`), want: "damaged"},
		"no identity": {
			spoil: func(d *Dir) error { return os.Remove(d.at(currentName, identityName)) }, want: "missing",
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := open(t, t.TempDir())
			begin(t, d, 1)
			if c.spoil != nil {
				must(t, c.spoil(d))
			}
			_, err := d.Identity(c.name, c.site)
			if err == nil || !strings.Contains(err.Error(), c.want) || strings.Contains(err.Error(), "\n") {
				t.Fatalf("got %v, want one line with %q", err, c.want)
			}
		})
	}
}

func TestLock(t *testing.T) {
	d := open(t, t.TempDir())
	if _, err := Open(d.path); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Fatalf("got %v", err)
	}
}

func TestLostPartRetiresTheIdentity(t *testing.T) {
	for _, lost := range []string{logName, storeName, filepath.Join(storeName, "owner")} {
		d := open(t, t.TempDir())
		begin(t, d, 1)
		must(t, os.RemoveAll(d.at(currentName, lost)))
		if d.Retired() == "" {
			t.Errorf("usable without %s", lost)
		}
	}
}

func TestDamagedMembership(t *testing.T) {
	d := open(t, t.TempDir())
	begin(t, d, 1)
	path := d.at(currentName, membershipName)
	data, err := os.ReadFile(path)
	must(t, err)
	for i := range data {
		data[i] ^= 2
		must(t, os.WriteFile(path, data, 0o600))
		if _, err := d.Membership(); !errors.Is(err, ErrNoMembership) {
			t.Fatalf("a change to byte %d gives %v", i, err)
		}
		data[i] ^= 2
	}
}
