package bench

import (
	"os/exec"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
)

func TestNodesAreHeldToCoresAndLetGo(t *testing.T) {
	child := exec.CommandContext(t.Context(), "sleep", "60")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = child.Wait() })
	for _, step := range []struct {
		share float64
		cores int
	}{{0.0001, 1}, {1, runtime.NumCPU()}} {
		if err := HoldToCores([]cluster.Node{{PID: child.Process.Pid}}, step.share); err != nil {
			t.Fatal(err)
		}
		var cores unix.CPUSet
		if err := unix.SchedGetaffinity(child.Process.Pid, &cores); err != nil || cores.Count() != step.cores {
			t.Errorf("a share of %g gave %d cores, not %d (%v)", step.share, cores.Count(), step.cores, err)
		}
	}
}
