package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/archive"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// keepArchives gives every node an archive, as in production. It returns the disks of those that are running.
func (s *script) keepArchives() map[plan.NodeID]vfs.FS {
	s.scenario.archives = true
	disks := make(map[plan.NodeID]vfs.FS)
	for _, m := range s.machines {
		if p := m.process; p != nil {
			disks[p.id] = vfs.NewMem()
			p.logs.Archive.Dir, _ = archive.Open(disks[p.id], "archive")
		}
	}
	return disks
}

// An absence is node 3's, from a group whose data is much more than it has missed. That in turn is far more than fits in
// the others' memory.
type absence struct {
	*script
	disks  map[plan.NodeID]vfs.FS
	chunks int
}

func newAbsence(t *testing.T, meanwhile func(*script)) *absence {
	a := &absence{script: newScript(t, 1, 1, 1)}
	a.quorum(1, 2, 3)
	a.retainAll()
	for key := range 4 {
		a.write(1, key, 400<<10)
		a.expect(bound, a.clients.idle)
	}
	a.sleep(time.Second)
	a.disks = a.keepArchives()
	a.crash(a.byID[3])
	delete(a.disks, 3)
	for i := range 40 {
		if a.write(1, i%4, 10<<10); i == 20 {
			meanwhile(a.script)
		}
		a.expect(2*bound, a.clients.idle)
	}
	a.sleep(time.Second)
	a.tally(&a.chunks, ofType[*wire.Chunk])
	return a
}

// end brings node 3 back, and waits until it has caught up and the archives are empty.
func (a *absence) end() {
	a.t.Helper()
	a.boot(a.byID[3], false)
	a.expect(10*time.Second, func() error {
		for _, leader := range a.leaders() {
			if _, caughtUp := leader.Leadership().Lag(3); !caughtUp && leader.State().Plan.Replicas.Has(3) {
				return errors.New("node 3 has not caught up")
			}
		}
		return a.archivesEmpty()
	})
	a.put(3, 0, bound)
	a.expectNoFailure()
}

func (a *absence) archivesEmpty() error {
	for _, disk := range a.disks {
		if files, _ := disk.List("archive"); len(files) > 0 {
			return errors.New("an archive has files")
		}
	}
	return nil
}

func TestANodeCatchesUpFromTheArchive(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*script){
		"alone":             func(*script) {},
		"under a successor": func(s *script) { s.aimAtQuorum(2, 1, 3) },
		"across a split":    func(s *script) { s.cutAt(2) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := newAbsence(t, meanwhile)
			for _, id := range []plan.NodeID{1, 2} {
				if bytes := a.byID[id].process.logs.Bytes(); bytes > 150<<10 || a.archivesEmpty() == nil {
					t.Errorf("node %d has %d bytes of entries in memory", id, bytes)
				}
			}
			if a.end(); a.chunks > 0 {
				t.Error("node 3 was sent a snapshot")
			}
		})
	}
}

func TestANodeCatchesUpFromTheArchiveOfALeaderThatHasRestarted(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "log-archive.md", `node 3 was sent a snapshot`) {
		return
	}
	a := newAbsence(t, func(*script) {})
	leader := a.byID[1]
	leader.process.input(leader.process.host.RequestCheckpoint)
	a.sleep(time.Second)
	a.kill(leader)
	a.boot(leader, false)
	delete(a.disks, 1)
	a.sleep(5 * time.Second) // in which it leads again
	a.put(1, 0, bound)
	if a.end(); a.chunks > 0 {
		t.Error("node 3 was sent a snapshot")
	}
}

func TestASnapshotStandsInForAnArchive(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*absence){
		"that is damaged": func(a *absence) {
			for _, disk := range a.disks {
				files, _ := disk.List("archive")
				for _, name := range files {
					file, _ := disk.OpenReadWrite("archive/"+name, vfs.WriteCategoryUnspecified)
					_, err := file.WriteAt([]byte("x"), 5000) // within a value
					if err := errors.Join(err, file.Close()); err != nil {
						t.Fatal(err)
					}
				}
			}
		},
		"whose disk needs the room": func(a *absence) {
			for id := range a.disks {
				a.byID[id].process.setSpace(host.Space{Total: 1 << 30, Free: 1<<28 + 1000})
			}
			a.expect(time.Second, a.archivesEmpty)
		},
		"whose disk would be tight for a hold": func(a *absence) {
			for id := range a.disks {
				a.byID[id].process.setSpace(host.Space{Total: 1 << 30, Free: 1<<29 + 1000})
			}
			a.expect(time.Second, a.archivesEmpty)
		},
		"that may have barred keys": func(a *absence) {
			for id := range a.disks {
				p := a.byID[id].process
				p.input(p.host.KeepLogsOffDisk)
			}
			a.expect(time.Second, a.archivesEmpty)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := newAbsence(t, func(*script) {})
			if a.archivesEmpty() == nil {
				t.Fatal("nothing has been archived")
			}
			lose(a)
			if a.end(); a.chunks == 0 {
				t.Error("node 3 was sent no snapshot")
			}
		})
	}
}
