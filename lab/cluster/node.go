package cluster

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/lab/internal/process"
)

const (
	logSuffix    = ".log"
	stateSuffix  = ".state"
	savedSuffix  = ".saved"
	volumeSuffix = ".volume"
	stopGrace    = 15 * time.Second
	crashLines   = 60
)

// node is one seat, and the process that fills it.
type node struct {
	seat
	data string
	disk process.Disk

	// busy is held throughout each action on the node, which may be slow. It comes before Lab.mu.
	busy sync.Mutex
	// binary, if set, is run in place of Options.Binary. It is guarded by busy.
	binary string

	// Guarded by Lab.mu.
	process *process.Process // nil while down
	paused  bool
	ending  bool   // the lab has asked the process to end
	crash   *Crash // how the last process ended, if it did so by itself
}

// Crash is the report of a node that exited without being told to by the lab.
type Crash struct {
	Node   string
	Time   time.Time
	Status string // such as "exit status 2"
	Log    string // the end of its log, or the start of its panic
}

func (c Crash) Error() string {
	return fmt.Sprintf("node %s ended by itself (%s); its log says:\n%s", c.Node, c.Status, c.Log)
}

// runDir stands for the memory of the node's machine. The node makes it, for its restart token.
func (n *node) runDir() string {
	return fmt.Sprintf("/dev/shm/shapeshift-lab-%.8x", sha256.Sum256([]byte(n.data)))
}

func (n *node) loseMemory() error { return os.RemoveAll(n.runDir()) }

func (n *node) describeLocked() Node {
	d := Node{
		Name: n.Name, Site: n.Site, Client: n.Client, Admin: n.Admin, Peer: n.Peer,
		Data: n.data, Log: n.data + logSuffix, State: Down,
	}
	if n.process != nil {
		d.PID, d.State = n.process.PID(), Running
	}
	if n.paused {
		d.State = Paused
	}
	return d
}

// start, like the other actions on one node, is called with n.busy held.
func (l *Lab) start(n *node) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return errClosed
	}
	if n.process != nil {
		return nil
	}
	env := []string{fmt.Sprintf("GOMAXPROCS=%d", l.opts.maxProcs(len(l.nodes)))}
	env = append(env, "SHAPESHIFT_STATE_DIR="+n.data+stateSuffix) // a release without that setting would refuse the flag
	env = append(env, "SHAPESHIFT_RUN_DIR="+n.runDir())
	env = append(env, l.opts.memoryEnv(len(l.nodes))...)
	if l.coldRestarts {
		if err := n.loseMemory(); err != nil {
			return err
		}
	}
	var disk *process.Disk
	if l.opts.DiskFaults {
		disk = &n.disk
	}
	p, err := process.StartOn(disk, cmp.Or(n.binary, l.opts.Binary), l.argsLocked(n), append(env, l.opts.NodeEnv...), n.data+logSuffix)
	if err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	n.process, n.ending, n.crash = p, false, nil
	l.watchers.Go(func() { l.watch(n, p) })
	return l.publishLocked()
}

func (l *Lab) argsLocked(n *node) []string {
	args := []string{
		"node", "--name", n.Name, "--site", n.Site, "--data", n.data,
		"--listen-client", n.Client, "--listen-peer", n.Peer, "--listen-admin", n.Admin,
		"--peer-proxy", l.network.Proxy(n.Site), "--insecure",
		"--join", strings.Join(l.layout.joinAddresses(n.seat), ","),
	}
	if l.layout.Protocols != "" {
		args = append(args, "--protocols", l.layout.Protocols)
	}
	if l.layout.Survive != "" {
		args = append(args, "--survive", l.layout.Survive)
	}
	if l.opts.NamedPeers {
		args = append(args, "--advertise-peer", n.peerName())
	}
	return append(args, l.opts.NodeFlags...)
}

// watch reports p's exit, unless the lab asked for it.
func (l *Lab) watch(n *node, p *process.Process) {
	<-p.Exited()
	l.mu.Lock()
	if n.process != p || n.ending {
		l.mu.Unlock()
		return
	}
	crash := l.recordCrashLocked(n, p)
	n.process, n.paused = nil, false
	err := l.publishLocked()
	l.mu.Unlock()

	if err != nil {
		l.opts.Logger.Error("cannot update "+FileName, "err", err)
	}
	l.report(crash)
}

func (l *Lab) recordCrashLocked(n *node, p *process.Process) Crash {
	n.crash = &Crash{
		Node: n.Name, Time: time.Now(), Status: p.Status().String(),
		Log: process.LastWords(n.data+logSuffix, crashLines),
	}
	l.crashes = append(l.crashes, *n.crash)
	return *n.crash
}

func (l *Lab) report(crash Crash) {
	l.opts.Logger.Error("a node ended by itself", "node", crash.Node, "status", crash.Status)
	if l.opts.OnCrash != nil {
		l.opts.OnCrash(crash)
	}
}

func (l *Lab) kill(n *node) error {
	return l.end(n, (*process.Process).Kill)
}

func (l *Lab) stop(n *node) error {
	return l.end(n, func(p *process.Process) {
		if !p.Stop(stopGrace) {
			l.opts.Logger.Warn("a node ignored SIGTERM and was killed", "node", n.Name, "after", stopGrace)
		}
	})
}

// expectEnd returns n's process, if it has one, whose exit will now not be reported as a crash.
func (l *Lab) expectEnd(n *node) *process.Process {
	l.mu.Lock()
	defer l.mu.Unlock()
	n.ending = true
	return n.process
}

// end ends n's process by the given means, which must wait for the exit.
func (l *Lab) end(n *node, means func(*process.Process)) error {
	p := l.expectEnd(n)
	if p == nil {
		return nil
	}
	means(p)

	l.mu.Lock()
	n.process, n.paused = nil, false
	err := l.publishLocked()
	// Our signals never give a failing exit code: that is a crash just before them, or on the way out.
	if p.Status().ExitCode() <= 0 {
		l.mu.Unlock()
		return err
	}
	crash := l.recordCrashLocked(n, p)
	l.mu.Unlock()
	l.report(crash)
	return err
}

func (l *Lab) setPaused(n *node, paused bool) error {
	p, _ := l.processOf(n)
	if p == nil {
		return nil
	}
	if paused {
		p.Pause()
	} else {
		p.Resume()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	n.paused = paused && n.process != nil
	return l.publishLocked()
}

func (l *Lab) processOf(n *node) (p *process.Process, paused bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return n.process, n.paused
}

// inParallel runs an action on each node, holding its busy lock, and returns the first error.
func inParallel(nodes []*node, action func(*node) error) error {
	var group errgroup.Group
	for _, n := range nodes {
		group.Go(func() error {
			n.busy.Lock()
			defer n.busy.Unlock()
			return action(n)
		})
	}
	return group.Wait()
}
