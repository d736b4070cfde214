package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/server/machine"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

// DefaultNodesPerSite is the size of a site when Options does not give one.
const DefaultNodesPerSite = 3

// Options says what lab to start. When a lab resumes, Topology, NodesPerSite, Protocols and
// Survive may be left out; if given they must agree with it, except for delays and caps.
type Options struct {
	Dir          string
	Binary       string // the shapeshift binary; by default, the running one
	Topology     *topology.Topology
	NodesPerSite int
	Protocols    string  // as for --protocols: "rowaa,quorum"; by default, all
	Survive      string  // as for --survive: node, site or two-sites
	CapScale     float64 // multiplies the topology's caps; 0 means 1

	NodeFlags []string // added to every node's command line
	NodeEnv   []string // NAME=value, added to every node's environment
	MaxProcs  int      // each node's GOMAXPROCS; by default, its share of the cores
	MemoryMiB int      // each node's limit, unless NodeFlags size it; by default, its share of the machine's

	// DiskFaults allows SlowDisk and FailDisk. It is off because it makes each sync a little slower, by how much was not
	// measured. Turn it on for tests of those faults, as chaos does. See journal/ailing.md for what they test.
	DiskFaults bool

	// NamedPeers has nodes advertise names and not ports, so that their disks can be put into another lab. It is off
	// because it needs one node in each site: the names resolve only between sites. See journal/cluster-version.md.
	NamedPeers bool

	StartTimeout time.Duration // by default, two minutes and a second for each node
	Logger       *slog.Logger  // told of progress and faults; by default, silent
	OnCrash      func(Crash)   // called, possibly concurrently, when a node exits by itself
}

func (o Options) withDefaults() (Options, error) {
	switch {
	case o.Dir == "":
		return o, errors.New("a lab needs a directory; give --dir")
	case o.NodesPerSite < 0:
		return o, errors.New("--nodes-per-site must be at least 1")
	case !(o.CapScale >= 0):
		return o, errors.New("--cap-scale must be above 0")
	}
	if o.Topology != nil {
		if err := o.Topology.Validate(); err != nil {
			return o, fmt.Errorf("topology: %w", err)
		}
	}
	var err error
	if o.Dir, err = filepath.Abs(o.Dir); err != nil {
		return o, err
	}
	if o.Binary == "" {
		if o.Binary, err = os.Executable(); err != nil {
			return o, err
		}
	}
	o.CapScale = cmp.Or(o.CapScale, 1)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	return o, nil
}

// maxProcs gives each node twice its share of the cores. With less, a busy node's loop queues behind
// its own syncs and compactions. With more, the nodes only wake threads to look for work.
func (o Options) maxProcs(nodes int) int {
	if o.MaxProcs > 0 {
		return o.MaxProcs
	}
	cores := runtime.GOMAXPROCS(0)
	return max(2, min(cores, 2*cores/nodes))
}

// mostMemoryMiB bounds a node's share. A lab's nodes all grow at once, and a fresh virtual machine is slow to supply
// so many pages. The benchmark's rows gain nothing from more. See journal/memory-size.md.
const mostMemoryMiB = 2048

// memoryEnv gives each node its share of the memory. A flag overrides that, and so must the size of a cache.
func (o Options) memoryEnv(nodes int) []string {
	if slices.ContainsFunc(o.NodeFlags, func(flag string) bool { return strings.HasPrefix(flag, "--cache-mib") }) {
		return nil
	}
	return []string{fmt.Sprintf("SHAPESHIFT_MEMORY_MIB=%d", cmp.Or(o.MemoryMiB, min(machine.MemoryMiB(nodes), mostMemoryMiB)))}
}
