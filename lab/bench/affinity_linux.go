package bench

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
)

// HoldToCores confines the nodes, which must be on this machine, to a share of the cores that this
// process may use. A share of 1 gives them all back.
func HoldToCores(nodes []cluster.Node, share float64) error {
	var ours, theirs unix.CPUSet
	if err := unix.SchedGetaffinity(0, &ours); err != nil {
		return os.NewSyscallError("sched_getaffinity", err)
	}
	want := min(max(int(math.Round(share*float64(ours.Count()))), 1), ours.Count())
	for core := 0; theirs.Count() < want; core++ {
		if ours.IsSet(core) {
			theirs.Set(core)
		}
	}
	for _, n := range nodes {
		if err := setAffinity(n.PID, &theirs); err != nil {
			return fmt.Errorf("holding %s to %d cores: %w", n.Name, want, err)
		}
	}
	return nil
}

// setAffinity sets that of every thread of a process. A new thread inherits from the one that starts it,
// which may not have been reached yet, so it goes round until it finds no new one.
func setAffinity(pid int, cores *unix.CPUSet) error {
	done := make(map[int]bool)
	for known := -1; len(done) > known; {
		known = len(done)
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			done[id] = true
			if err := unix.SchedSetaffinity(id, cores); err != nil && !errors.Is(err, unix.ESRCH) {
				return os.NewSyscallError("sched_setaffinity", err)
			}
		}
	}
	return nil
}
