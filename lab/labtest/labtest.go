// Package labtest starts labs of real processes for tests.
//
// A package that uses it should take turns with the others:
//
//	func TestMain(m *testing.M) { labtest.Main(m) }
package labtest

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/internal/process"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

const (
	module    = "github.com/shapeshift-kv/shapeshift"
	tailLines = 30

	// builtBinary is the variable that spares the process of a marked test from building the binary again.
	builtBinary = "SHAPESHIFT_TEST_BINARY"
)

// buildDir holds the binary, once build has run.
var buildDir string

var findRoot = sync.OnceValues(func() (string, error) {
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", module).Output()
	if err != nil {
		return "", fmt.Errorf("find the repository: %w", err)
	}
	return strings.TrimSpace(string(root)), nil
})

// noteSources opens the directories that the binary is built from. That makes `go test` run a
// package again when they change, where it would otherwise repeat a cached result.
func noteSources() error {
	root, err := findRoot()
	for _, dir := range []string{"cmd", "internal", "lab", "topologies", "workloads"} {
		if err == nil {
			err = filepath.WalkDir(filepath.Join(root, dir), func(_ string, _ fs.DirEntry, err error) error {
				return err
			})
		}
	}
	return err
}

var build = sync.OnceValues(func() (string, error) {
	if binary := os.Getenv(builtBinary); binary != "" && knownbug.Unmarked() {
		return binary, nil
	}
	err := noteSources()
	if err != nil {
		return "", err
	}
	if buildDir, err = os.MkdirTemp("", "shapeshift-build"); err != nil {
		return "", err
	}
	binary := filepath.Join(buildDir, "shapeshift")
	args := []string{"build", "-buildvcs=false", "-o", binary}
	if Race() {
		args = append(args, "-race")
	}
	output, err := exec.Command("go", append(args, module+"/cmd/shapeshift")...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return binary, os.Setenv(builtBinary, binary)
})

// Main waits for the package's turn, runs its tests, and removes the binary that was built for them.
//
// The tests named as alone run last, when all other such packages have finished. A run that picks its own
// tests, with -run or -skip, is not divided.
func Main(m *testing.M, alone ...string) {
	flag.Parse()
	run, skip := flag.Lookup("test.run").Value, flag.Lookup("test.skip").Value
	notes, err := os.MkdirTemp("", "shapeshift-state") // for the nodes that are given no --state-dir
	if err == nil {
		err = os.Setenv("XDG_STATE_HOME", notes)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "make a state directory:", err)
		os.Exit(1)
	}
	status := 0
	phase := func(alone bool, only, except string) {
		code, err := 0, errors.Join(run.Set(only), skip.Set(except))
		if err == nil {
			code, err = inTurn(alone, m.Run)
		}
		if err != nil {
			fmt.Fprintln(os.Stderr, "wait for a turn:", err)
			code = 1
		}
		status = max(status, code)
	}
	if len(alone) == 0 || run.String() != "" || skip.String() != "" {
		phase(false, run.String(), skip.String())
	} else {
		pattern := "^(" + strings.Join(alone, "|") + ")$"
		phase(false, "", pattern)
		phase(true, pattern, "")
	}
	if buildDir != "" {
		os.RemoveAll(buildDir)
	}
	os.RemoveAll(notes)
	os.Exit(status)
}

// Race reports whether the test, and so the binary, is built with the race detector.
func Race() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// Binary returns the path of the shapeshift binary, which is built once for each test run.
func Binary(t testing.TB) string {
	t.Helper()
	binary, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// Eventually waits for a condition, and ends the test if it does not hold within the time given.
func Eventually(t testing.TB, timeout time.Duration, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting: ", what)
		}
	}
}

// Root returns the top directory of the repository.
func Root(t testing.TB) string {
	t.Helper()
	root, err := findRoot()
	if err != nil {
		t.Fatal(err)
	}
	return root
}

// Topology loads one of the repository's topologies by name, such as "five-regions".
func Topology(t testing.TB, name string) *topology.Topology {
	t.Helper()
	loaded, err := topology.Load(filepath.Join(Root(t), "topologies", name+".yaml"))
	if err != nil {
		t.Fatal(err)
	}
	return loaded
}

// Start starts a lab that ends with the test. By default it has the five regions, one node in each,
// and a temporary directory. A node that crashes or races fails the test, and a test that fails
// shows the end of every node's log.
func Start(t testing.TB, opts cluster.Options) *cluster.Lab {
	t.Helper()
	if opts.Dir == "" {
		opts.Dir = t.TempDir()
	}
	if opts.Binary == "" {
		opts.Binary = Binary(t)
	}
	if opts.Topology == nil {
		opts.Topology = Topology(t, "five-regions")
	}
	if opts.OnCrash == nil {
		opts.OnCrash = func(crash cluster.Crash) { t.Error(crash) }
	}
	opts.NodesPerSite = cmp.Or(opts.NodesPerSite, 1)
	opts.MemoryMiB = cmp.Or(opts.MemoryMiB, 2048) // tests share the machine, and must not depend on its size
	opts.NodeEnv = append([]string{"GORACE=halt_on_error=1 atexit_sleep_ms=0"}, opts.NodeEnv...)

	lab, err := cluster.Start(t.Context(), opts)
	if err != nil {
		showLogs(t, opts.Dir)
		t.Fatalf("start the lab: %v", err)
	}
	lab.SetColdRestarts(!warm)
	t.Cleanup(func() {
		// Before the nodes stop, so that their farewells do not push out what matters.
		if t.Failed() {
			showLogs(t, opts.Dir)
		}
		if err := lab.Close(); err != nil {
			t.Errorf("stop the lab: %v", err)
		}
	})
	return lab
}

func showLogs(t testing.TB, dir string) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if name := entry.Name(); filepath.Ext(name) == ".log" {
			t.Logf("the end of %s:\n%s", name, process.Tail(filepath.Join(dir, name), tailLines))
		}
	}
}
