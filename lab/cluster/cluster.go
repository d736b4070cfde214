// Package cluster runs a lab: real node processes on one machine, behind a simulated wide-area
// network, with the means to kill, pause, wipe and cut them off. Nodes are driven only through
// their flags, signals, disks and admin API.
//
// A lab's directory holds:
//
//	cluster.json     the nodes as they are now, for clients; present only while the lab is up
//	lab.json         what it needs to resume: topology, names and ports
//	lab.sock         where Send reaches the running lab
//	genoa-1/         a node's data
//	genoa-1.log      its output, over all its runs
//	genoa-1.state/   its state directory, which no fault touches
//	genoa-1.saved/   its data as of the last SaveDisk
//	genoa-1.volume/  its data, between Unmount and Mount
package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/shapeshift-kv/shapeshift/lab/internal/ports"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
	"github.com/shapeshift-kv/shapeshift/lab/wan"
)

var errClosed = errors.New("the lab has stopped")

// Lab is a running cluster. It is safe for concurrent use.
//
// Methods that take a target act on the node of that name, or on every node of the site of that
// name, or on every node if it is All. Asking for the state that a node is already in is no error.
type Lab struct {
	opts     Options
	topology *topology.Topology // with its caps scaled
	dirLock  *os.File
	network  *wan.Network
	control  *controlServer
	watchers sync.WaitGroup // one for each live process
	close    func() error

	mu           sync.Mutex
	ports        ports.Pool
	layout       *layout
	nodes        []*node // parallel to layout.Seats
	crashes      []Crash
	published    bool // cluster.json exists, and must be kept current
	coldRestarts bool
	closed       bool
}

// Start starts the lab in opts.Dir, or resumes the one that is there, and returns once every node
// serves. The context bounds only the start; the lab runs until Close.
func Start(ctx context.Context, opts Options) (*Lab, error) {
	opts, err := opts.withDefaults()
	if err != nil {
		return nil, err
	}
	l := &Lab{opts: opts}
	l.close = sync.OnceValue(l.shutDown)
	if l.dirLock, err = lockDir(opts.Dir); err != nil {
		return nil, err
	}
	if err = l.prepare(); err == nil {
		go l.tendPorts()
		err = l.boot(ctx)
	}
	if err != nil {
		_ = l.Close() // the first error explains more
		return nil, err
	}
	return l, nil
}

func lockDir(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		lock.Close()
		return nil, fmt.Errorf("a lab is already running in %s; stop it, or use another --dir", dir)
	}
	return lock, nil
}

// prepare sets up everything but the processes.
func (l *Lab) prepare() error {
	err := l.unpublish() // a lab that was killed leaves its file behind
	if err != nil {
		return err
	}
	if l.layout, err = openLayout(l.opts, &l.ports); err != nil {
		return err
	}
	if err := l.layout.save(l.opts.Dir); err != nil {
		return err
	}
	l.topology = l.layout.Topology.ScaleCaps(l.opts.CapScale)
	if l.network, err = wan.Start(l.topology); err != nil {
		return err
	}
	for _, s := range l.layout.Seats {
		l.addNodeLocked(s)
	}
	l.control, err = serveControl(l)
	return err
}

func (l *Lab) addNodeLocked(s seat) *node {
	n := &node{seat: s, data: filepath.Join(l.opts.Dir, s.Name)}
	l.nodes = append(l.nodes, n)
	l.network.Attach(s.Site, s.Peer, s.peerName())
	return n
}

// Close stops the nodes with SIGTERM, then the network. The directory is left, to be resumed.
func (l *Lab) Close() error {
	return l.close()
}

func (l *Lab) shutDown() error {
	l.mu.Lock()
	l.closed, l.published = true, false
	nodes := l.nodes
	l.mu.Unlock()

	err := l.unpublish()
	if l.control != nil {
		l.control.close()
	}
	err = errors.Join(err, inParallel(nodes, l.stop), inParallel(nodes, (*node).loseMemory))
	l.watchers.Wait()
	if l.network != nil {
		l.network.Close()
	}
	l.ports.Release()
	return errors.Join(err, l.dirLock.Close())
}

// Dir returns the lab's directory, as an absolute path.
func (l *Lab) Dir() string { return l.opts.Dir }

// Topology returns the network in force, with its caps scaled. The caller must not change it.
func (l *Lab) Topology() *topology.Topology { return l.topology }

// Sites returns the sites in the topology's order.
func (l *Lab) Sites() []string { return slices.Clone(l.topology.Sites) }

// Nodes returns every node as it is now, site by site, and then those that were added later.
func (l *Lab) Nodes() []Node { return l.File().Nodes }

// File returns what cluster.json holds now.
func (l *Lab) File() File {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.fileLocked()
}

func (l *Lab) fileLocked() File {
	var file File
	for _, n := range l.nodes {
		file.Nodes = append(file.Nodes, n.describeLocked())
	}
	return file
}

// Bytes returns how much the network has delivered since Start, by source and destination site.
func (l *Lab) Bytes() map[string]map[string]int64 { return l.network.Bytes() }

// Crashes returns the exits that nobody asked for, oldest first.
func (l *Lab) Crashes() []Crash {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.crashes)
}

func (l *Lab) publishLocked() error {
	if !l.published {
		return nil
	}
	return l.fileLocked().Save(filepath.Join(l.opts.Dir, FileName))
}

func (l *Lab) unpublish() error {
	err := os.Remove(filepath.Join(l.opts.Dir, FileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
