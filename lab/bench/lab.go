package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/workload"
)

// LabOptions describes the lab that a benchmark starts for itself.
type LabOptions struct {
	Binary string    // by default, the running one
	Dir    string    // kept afterwards; by default a temporary one, which is removed
	Flags  []string  // more flags for `lab up`
	Log    io.Writer // receives the lab's messages, and its reports of crashes
}

// Lab is a `shapeshift lab up` in a process of its own. The simulated network runs in that process,
// so the generator's garbage collection cannot stretch its delays, nor be charged for its CPU.
type Lab struct {
	Nodes []cluster.Node

	dir       string
	temporary bool
	process   *exec.Cmd
}

// StartLab starts the workload's topology, with its caps scaled like the rates, and returns once it serves.
func StartLab(ctx context.Context, w *workload.Workload, opts LabOptions) (_ *Lab, err error) {
	l := &Lab{dir: opts.Dir, temporary: opts.Dir == ""}
	if l.temporary {
		l.dir, err = os.MkdirTemp("", "shapeshift-bench-")
	} else {
		err = os.MkdirAll(l.dir, 0o755)
	}
	if err == nil {
		err = l.start(ctx, w, opts)
	}
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

func (l *Lab) start(ctx context.Context, w *workload.Workload, opts LabOptions) (err error) {
	if opts.Binary == "" {
		if opts.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	topology, err := yaml.Marshal(w.Topology.ScaleCaps(w.Scale.Rate))
	if err != nil {
		return err
	}
	topologyPath := filepath.Join(l.dir, "topology.yaml")
	if err := os.WriteFile(topologyPath, topology, 0o644); err != nil {
		return err
	}
	args := append([]string{"lab", "up", "--dir", l.dir, "--topology", topologyPath}, opts.Flags...)
	process := exec.Command(opts.Binary, args...)
	process.Stderr, process.SysProcAttr = opts.Log, childAttributes()
	output, err := process.StdoutPipe()
	if err != nil {
		return err
	}
	if err := process.Start(); err != nil {
		return err
	}
	l.process = process
	defer context.AfterFunc(ctx, func() { _ = process.Process.Signal(syscall.SIGTERM) })()

	// The lab prints nothing on its standard output until every node serves.
	if _, err := bufio.NewReader(output).ReadString('\n'); err != nil {
		l.process = nil
		return fmt.Errorf("the lab did not start (%v); its own message says why", process.Wait())
	}
	file, err := cluster.LoadFile(filepath.Join(l.dir, cluster.FileName))
	l.Nodes = file.Nodes
	return err
}

// Close stops the lab, and removes its directory if that was temporary.
func (l *Lab) Close() (err error) {
	if l.process != nil {
		_ = l.process.Process.Signal(syscall.SIGTERM) // if it has gone already, Wait says how
		if err = l.process.Wait(); err != nil {
			err = fmt.Errorf("the lab: %w", err)
		}
	}
	if l.temporary {
		err = errors.Join(err, os.RemoveAll(l.dir))
	}
	return err
}

// Dir is the lab's directory.
func (l *Lab) Dir() string { return l.dir }

// FaultSpec is a command for a lab, and the time to give it.
type FaultSpec struct {
	At time.Duration
	cluster.Command
}

var faultVerbs = []string{
	"kill", "stop", "start", "pause", "resume", "wipe", "save-disk", "rollback", "add", "cut", "cut-out", "cut-in",
	"heal",
}

// ParseFault reads TIME:VERB[:TARGET], such as 130s:kill:genoa-1, and checks it against the workload.
func ParseFault(text string, w *workload.Workload) (FaultSpec, error) {
	when, rest, _ := strings.Cut(text, ":")
	var spec FaultSpec
	spec.Verb, spec.Target, _ = strings.Cut(rest, ":")
	at, err := time.ParseDuration(when)
	spec.At = at
	switch {
	case err != nil || at < 0 || at >= w.Duration():
		return spec, fmt.Errorf("%q must begin with a time before the run's end at %v, as in 130s:kill:genoa-1",
			text, w.Duration())
	case !slices.Contains(faultVerbs, spec.Verb):
		return spec, fmt.Errorf("%q must have one of the verbs %s", text, strings.Join(faultVerbs, ", "))
	case spec.Verb == "heal":
		return spec, nil
	}
	for target := range strings.SplitSeq(spec.Target, ",") {
		if !slices.ContainsFunc(w.Sites, func(site string) bool { return namesSiteOrNode(target, site) }) {
			return spec, fmt.Errorf("%q must end with one of the sites %v, or a node such as %s-1",
				text, w.Sites, w.Sites[0])
		}
	}
	return spec, nil
}

func namesSiteOrNode(target, site string) bool {
	number, inSite := strings.CutPrefix(target, site+"-")
	_, err := strconv.Atoi(number)
	return target == site || target == cluster.All || (inSite && err == nil)
}

// In returns the fault as it is done to the lab that runs in dir.
func (s FaultSpec) In(dir string) Fault {
	inject := func(ctx context.Context) error {
		_, err := cluster.Send(ctx, dir, s.Command)
		return err
	}
	return Fault{At: s.At, Label: strings.TrimSpace(s.Verb + " " + s.Target), Inject: inject}
}
