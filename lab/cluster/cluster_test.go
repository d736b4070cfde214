package cluster

import (
	"bufio"
	"context"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Fatalf("got error %v, want one with %q", err, want)
	}
}

func startLab(t *testing.T, opts Options) *Lab {
	t.Helper()
	lab, err := Start(t.Context(), opts)
	check(t, err)
	t.Cleanup(func() { check(t, lab.Close()) })
	return lab
}

// do sends commands such as "kill a-1" through the lab's socket.
func do(t *testing.T, lab *Lab, commands ...string) {
	t.Helper()
	for _, command := range commands {
		verb, target, _ := strings.Cut(command, " ")
		_, err := Send(t.Context(), lab.Dir(), Command{verb, target})
		check(t, err)
	}
}

// published returns a node as cluster.json shows it.
func published(t *testing.T, dir, name string) Node {
	t.Helper()
	file, err := LoadFile(filepath.Join(dir, FileName))
	check(t, err)
	return file.Nodes[slices.IndexFunc(file.Nodes, func(n Node) bool { return n.Name == name })]
}

func wantStarts(t *testing.T, lab *Lab, name, want string) {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(lab.Dir(), name, "starts"))
	check(t, err)
	if got := strings.Join(strings.Fields(string(text)), " "); got != want {
		t.Fatalf("the disk of %s remembers %q, want %q", name, got, want)
	}
}

func TestOnlyTheFirstStartFounds(t *testing.T) {
	lab := startLab(t, Options{Dir: t.TempDir(), Topology: threeSites, NodesPerSite: 2, Protocols: "owner"})
	wantStarts(t, lab, "a-1", "joined founded:owner")
	wantStarts(t, lab, "c-2", "joined")
	do(t, lab, "kill a", "start a", "wait a")
	wantStarts(t, lab, "a-1", "joined founded:owner joined")
	do(t, lab, "wipe a-1", "start a", "wait a")
	wantStarts(t, lab, "a-1", "joined")
	wantStarts(t, lab, "a-2", "joined joined")
	if crashes := lab.Crashes(); len(crashes) > 0 {
		t.Errorf("kills were reported as crashes: %v", crashes)
	}
}

func TestAVolumeOutlastsAWrongMount(t *testing.T) {
	lab := startLab(t, Options{Dir: t.TempDir(), Topology: threeSites, NodesPerSite: 1})
	do(t, lab, "kill b", "start b", "wait b", "unmount b", "start b", "wait b", "unmount b")
	wantStarts(t, lab, "b-1", "joined")
	do(t, lab, "mount b", "mount b", "start b", "wait b")
	wantStarts(t, lab, "b-1", "joined joined joined")
}

func TestFileFollowsTheNodes(t *testing.T) {
	dir := filepath.Join(t.TempDir(), strings.Repeat("too-long-for-a-socket-", 6))
	lab := startLab(t, Options{Dir: dir, Topology: threeSites, NodesPerSite: 1})
	for _, step := range []struct {
		verb string
		want State
	}{
		{"pause", Paused}, {"resume", Running}, {"pause", Paused}, {"stop", Down}, {"kill", Down},
		{"pause", Down}, {"start", Running}, {"start", Running}, {"kill", Down},
	} {
		do(t, lab, step.verb+" b")
		if n := published(t, dir, "b-1"); n.State != step.want || (n.PID == 0) != (step.want == Down) {
			t.Fatalf("after %s: %+v", step.verb, n)
		}
	}
	do(t, lab, "cut a,b", "cut-out c", "heal")
	wantError(t, lab.Kill("d"), `"d"`)
	wantError(t, lab.Cut("a-1"), `"a-1"`)
	wantError(t, lab.WaitReady(t.Context(), "b"), "b-1 is down")
}

func TestPausedNodeIsSilent(t *testing.T) {
	lab := startLab(t, Options{Dir: t.TempDir(), Topology: threeSites, NodesPerSite: 1})
	do(t, lab, "pause a", "save-disk a")
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if err := lab.WaitReady(ctx, "a"); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("got %v, want a timeout", err)
	}
	do(t, lab, "resume a", "wait a")
}

func TestRollback(t *testing.T) {
	lab := startLab(t, Options{Dir: t.TempDir(), Topology: threeSites, NodesPerSite: 1})
	wantError(t, lab.Rollback("b"), "save-disk")
	do(t, lab, "save-disk b", "wait b", "kill b", "start b", "wait b")
	wantStarts(t, lab, "b-1", "joined joined")
	do(t, lab, "rollback b")
	wantStarts(t, lab, "b-1", "joined")
}

func TestResume(t *testing.T) {
	dir := t.TempDir()
	first := startLab(t, Options{Dir: dir, Topology: threeSites, NodesPerSite: 1})
	do(t, first, "add b")
	before := first.Nodes()
	_, err := Start(t.Context(), Options{Dir: dir})
	wantError(t, err, "already running")
	published(t, dir, "b-2")
	check(t, first.Close())

	_, err = Send(t.Context(), dir, Command{Verb: "heal"})
	wantError(t, err, "no lab is running")
	_, err = Start(t.Context(), Options{Dir: dir, Topology: topology.Uniform(0, "x")})
	wantError(t, err, "has the sites a,b,c")

	second := startLab(t, Options{Dir: dir})
	sameSeat := func(a, b Node) bool { a.PID = b.PID; return a == b }
	if after := second.Nodes(); !slices.EqualFunc(before, after, sameSeat) {
		t.Errorf("resumed %v as %v", before, after)
	}
	wantStarts(t, second, "a-1", "joined founded: joined")
}

func TestALabResumesWithoutANodeThatHasBeenRemoved(t *testing.T) {
	dir := t.TempDir()
	first := startLab(t, Options{Dir: dir, Topology: threeSites, NodesPerSite: 2})
	data := published(t, dir, "c-1").Data
	check(t, first.Close())
	check(t, os.WriteFile(filepath.Join(data, "removed"), nil, 0o644))
	for _, n := range startLab(t, Options{Dir: dir, OnCrash: func(Crash) {}}).Nodes() {
		if (n.State == Down) != (n.Name == "c-1") {
			t.Errorf("%s is %s", n.Name, n.State)
		}
	}
}

func TestCrashIsReported(t *testing.T) {
	crashes := make(chan Crash, 1)
	lab := startLab(t, Options{
		Dir: t.TempDir(), Topology: threeSites, NodesPerSite: 1, OnCrash: func(c Crash) { crashes <- c },
	})
	_, _ = get(t.Context(), published(t, lab.Dir(), "c-1").Admin, "/crash")
	if crash := <-crashes; crash.Node != "c-1" || !strings.HasPrefix(crash.Log, "panic: as requested") {
		t.Errorf("got %v", crash)
	}
	if n := published(t, lab.Dir(), "c-1"); n.State != Down {
		t.Errorf("published %+v", n)
	}
}

func TestFailedStartSaysWhy(t *testing.T) {
	opts := Options{Dir: t.TempDir(), Topology: threeSites, NodesPerSite: 1, NodeFlags: []string{"--bogus"}}
	_, err := Start(t.Context(), opts)
	wantError(t, err, "not defined: -bogus")

	opts.NodeFlags, opts.StartTimeout = []string{"--replicas=a,b"}, 3*time.Second
	_, err = Start(t.Context(), opts)
	wantError(t, err, "group 1 has no replica in c")
}

func TestNodesDieWithTheLab(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs the parent-death signal")
	}
	dir := t.TempDir()
	parent := exec.CommandContext(t.Context(), os.Args[0], "lab", dir)
	output, err := parent.StdoutPipe()
	check(t, err)
	check(t, parent.Start())
	if line, _ := bufio.NewReader(output).ReadString('\n'); line != "<nil>\n" {
		t.Fatalf("the lab said %q", line)
	}
	check(t, parent.Process.Kill())
	_ = parent.Wait()
	for _, name := range []string{"a-1", "b-1", "c-1"} {
		for ; ; time.Sleep(pollInterval) {
			conn, err := net.Dial("tcp", published(t, dir, name).Admin)
			if err != nil {
				break
			}
			conn.Close()
		}
	}
	wantStarts(t, startLab(t, Options{Dir: dir}), "a-1", "joined founded: joined")
}
