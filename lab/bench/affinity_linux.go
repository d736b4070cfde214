package bench

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
)

// HoldToCores confines the nodes, which must be on this machine, to a share of the cores that this
// process may use. A share of 1 gives them all back.
func HoldToCores(nodes []cluster.Node, share float64) error {
	return confine(nodes, func(_, cores int) (first, count int) { return 0, int(math.Round(share * float64(cores))) })
}

// SpreadOverCores confines each node to so many cores, at even steps through those that this process may use. Nodes whose
// cores overlap are of different sites, since one site's are busy together.
func SpreadOverCores(nodes []cluster.Node, each int) error {
	number := func(n cluster.Node) string { return strings.TrimPrefix(n.Name, n.Site) }
	nodes = slices.SortedStableFunc(slices.Values(nodes), func(a, b cluster.Node) int { return strings.Compare(number(a), number(b)) })
	return confine(nodes, func(node, cores int) (first, count int) { return node * cores / len(nodes), each })
}

// confine holds each node to a run of this process's cores, which may wrap round.
func confine(nodes []cluster.Node, run func(node, cores int) (first, count int)) error {
	var ours unix.CPUSet
	if err := unix.SchedGetaffinity(0, &ours); err != nil {
		return os.NewSyscallError("sched_getaffinity", err)
	}
	var cores []int
	for core := 0; len(cores) < ours.Count(); core++ {
		if ours.IsSet(core) {
			cores = append(cores, core)
		}
	}
	for i, n := range nodes {
		var theirs unix.CPUSet
		first, count := run(i, len(cores))
		for step := range min(max(count, 1), len(cores)) {
			theirs.Set(cores[(first+step)%len(cores)])
		}
		if err := setAffinity(n.PID, &theirs); err != nil {
			return fmt.Errorf("holding %s to %d cores: %w", n.Name, theirs.Count(), err)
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
