package operating_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

// The founder is a new machine. Only b, which is applying to it, has been in the first cluster.
func TestOneNoteStopsInitUntilItsClusterIsReplaced(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a", "b")
	b := startFounder(t, f.dir, "b")
	first := read[admin.Status](t, b.admin, "/api/status").Cluster

	// A directory from before there were notes gets one when it starts.
	b.end(syscall.SIGKILL)
	f.loseNote("b")
	startMember(t, f.dir, "b", "--join", "127.0.0.1:0").end(syscall.SIGKILL)
	must(t, os.RemoveAll(filepath.Join(f.dir, "b")))

	a := startNode(t, f.dir, "a", "--join", "127.0.0.1:0").waiting()
	b = startNode(t, f.dir, "b", "--join", a.peer)
	found := []string{"init", "--admin", a.admin, "--sites", "a,b"}
	refusal := "b has been in cluster " + first
	refusedCLI(t, refusal, found...)
	refusedCLI(t, refusal, append(found, "--force")...)
	refusedCLI(t, refusal, append(found, "--replace", "00000000000000a1")...)
	refusedCLI(t, "is not a cluster ID", append(found, "--replace", "yes")...)
	mustCLI(t, append(found, "--replace", first)...)
	dial(t, b.serving().client, nil).put("key", "value")

	// The same command, left in a script, does not replace the second cluster.
	second := read[admin.Status](t, b.admin, "/api/status").Cluster
	a.end(syscall.SIGKILL)
	b.end(syscall.SIGKILL)
	must(t, os.RemoveAll(filepath.Join(f.dir, "b")))
	b = startNode(t, f.dir, "b", "--join", "127.0.0.1:0").waiting()
	refusedCLI(t, "b has been in cluster "+second, "init", "--admin", b.admin, "--sites", "b", "--replace", first)
}

func TestAMemberNeedsAStateDirectoryOutsideItsData(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "file"), nil, 0o600))
	for _, state := range []string{"a", "a/state", "file/state"} {
		startNode(t, dir, "a", "--join", "127.0.0.1:0", "--state-dir", filepath.Join(dir, state)).fails("give --state-dir")
	}
}

func TestADamagedNoteStopsOnlyAnEmptyNode(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	data := filepath.Join(dir, "a")
	startFounder(t, dir, "a").end(syscall.SIGKILL)
	notes, _ := filepath.Glob(filepath.Join(stateDir(data), "*"))
	if len(notes) != 1 {
		t.Fatalf("the notes are %q", notes)
	}
	must(t, os.Truncate(notes[0], 5))
	startMember(t, dir, "a", "--join", "127.0.0.1:0").end(syscall.SIGKILL)
	must(t, os.Truncate(notes[0], 5))
	must(t, os.RemoveAll(data))
	startNode(t, dir, "a", "--join", "127.0.0.1:0").fails(notes[0] + " is damaged")
}

func TestALoneNodeServesOnlyTheStoreThatItHasNoted(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	data, other, volume := filepath.Join(dir, "data"), filepath.Join(dir, "other"), filepath.Join(dir, "volume")
	run := func(data string) *process { return start(t, data, "--state-dir", filepath.Join(dir, "state")) }
	for _, path := range []string{data, other} { // two stores share the state directory
		p := run(path).serving()
		dial(t, p.client, nil).put("key", path)
		p.end(syscall.SIGKILL)
	}

	must(t, os.Rename(data, volume))
	run(data).fails("is empty, but has held the store")
	run(data).fails("is empty, but has held the store")
	must(t, os.RemoveAll(data))
	must(t, os.Rename(other, data))
	run(data).fails("but last held")
	must(t, os.RemoveAll(data))
	must(t, os.Rename(volume, data))
	dial(t, run(data).serving().client, nil).expect("key", data)

	refused := run(other)
	refused.fails("To start a new, empty store there, delete ")
	_, note, _ := strings.Cut(refused.log(), "delete ")
	must(t, os.Remove(strings.TrimSpace(note)))
	dial(t, run(other).serving().client, nil).put("key", "afresh")
}

func TestAMemberThatIsStartedAloneWithoutItsVolumeFoundsNoStore(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startFounder(t, dir, "a").end(syscall.SIGKILL)
	must(t, os.RemoveAll(filepath.Join(dir, "a")))
	start(t, filepath.Join(dir, "a")).fails("is empty, but has held the store")
}

func TestALoneNodeThatCanKeepNoNoteServesItsStoreButFoundsNone(t *testing.T) {
	t.Parallel()
	data := filepath.Join(t.TempDir(), "data")
	unusable := []string{"--state-dir", filepath.Join(data, "state")}
	start(t, data, unusable...).fails("give --state-dir")
	p := start(t, data).serving()
	dial(t, p.client, nil).put("key", "value")
	p.end(syscall.SIGKILL)
	dial(t, start(t, data, unusable...).serving().client, nil).expect("key", "value")
}
