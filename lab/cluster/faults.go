package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/internal/process"
)

// All is the target that means every node.
const All = "*"

// Kill ends the target with SIGKILL, and returns once it is gone. Its machine stays up, so it restarts warm.
func (l *Lab) Kill(target string) error { return l.act("kill", target, l.kill) }

// Reboot is Kill, but the machine's memory is lost too, as in a power cut. The target stays down until Start.
func (l *Lab) Reboot(target string) error { return l.act("reboot", target, l.reboot) }

// SetColdRestarts has every node start as after Reboot from now on, however it was ended.
func (l *Lab) SetColdRestarts(cold bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.coldRestarts = cold
}

// Stop ends the target with SIGTERM, or SIGKILL if that takes too long, and returns once it is gone.
func (l *Lab) Stop(target string) error { return l.act("stop", target, l.stop) }

// Start starts the target's processes. It does not wait for them to serve; WaitReady does.
func (l *Lab) Start(target string) error { return l.act("start", target, l.start) }

// StartFenced starts a target that its cluster has given up for lost, and returns once it has exited
// by itself. It is an error if it runs on, or ends by anything but a refusal to go on.
func (l *Lab) StartFenced(target string) error {
	return l.StartRefusing(target, "removed from its cluster")
}

// StartRefusing is StartFenced for a target whose last line must give another reason.
func (l *Lab) StartRefusing(target, reason string) error {
	return l.act("start", target, func(n *node) error { return l.startRefusing(n, reason) })
}

// Pause freezes the target with SIGSTOP. Its connections stay open.
func (l *Lab) Pause(target string) error {
	return l.act("pause", target, func(n *node) error { return l.setPaused(n, true) })
}

// Resume undoes Pause.
func (l *Lab) Resume(target string) error {
	return l.act("resume", target, func(n *node) error { return l.setPaused(n, false) })
}

// Wipe kills the target and deletes its data. It stays down until Start.
func (l *Lab) Wipe(target string) error { return l.act("wipe", target, l.wipe) }

// SaveDisk copies the target's data for a later Rollback, replacing any earlier copy. A running
// node is paused meanwhile, so the copy is what a kill at that instant would have left.
func (l *Lab) SaveDisk(target string) error { return l.act("save-disk", target, l.saveDisk) }

// Rollback kills the target and puts back the data that SaveDisk copied. It stays down until Start.
func (l *Lab) Rollback(target string) error { return l.act("rollback", target, l.rollback) }

// Unmount kills the target and hides its data, as if its volume were not mounted. It stays down until
// Start, and then finds an empty directory.
func (l *Lab) Unmount(target string) error { return l.act("unmount", target, l.unmount) }

// Mount kills the target, deletes whatever it has written since Unmount, and gives it its data back.
// It stays down until Start.
func (l *Lab) Mount(target string) error { return l.act("mount", target, l.mount) }

func (l *Lab) act(verb, target string, action func(*node) error) error {
	nodes, err := l.find(target)
	if err != nil {
		return err
	}
	l.opts.Logger.Info(verb, "target", target)
	return inParallel(nodes, action)
}

func (l *Lab) find(target string) ([]*node, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return nil, errClosed
	}
	var found []*node
	for _, n := range l.nodes {
		if target == n.Name {
			return []*node{n}, nil
		}
		if target == n.Site || target == All {
			found = append(found, n)
		}
	}
	if len(found) == 0 {
		return nil, fmt.Errorf("no node or site is named %q; use a node such as %s, or one of %s",
			target, l.nodes[0].Name, strings.Join(l.topology.Sites, ", "))
	}
	return found, nil
}

func (l *Lab) startRefusing(n *node, reason string) error {
	if err := l.start(n); err != nil {
		return err
	}
	p := l.expectEnd(n)
	if p == nil {
		return l.checkUp(n)
	}
	select {
	case <-p.Exited():
	case <-time.After(stopsWithin):
		return errors.Join(fmt.Errorf("%s runs on, and has not said %q", n.Name, reason), l.kill(n))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	n.process = nil
	if last := process.Tail(n.data+logSuffix, 1); !strings.Contains(last, reason) {
		return fmt.Errorf("%s ended (%v) without saying %q: %s", n.Name, p.Status(), reason, last)
	}
	return l.publishLocked()
}

func (l *Lab) reboot(n *node) error {
	if err := l.kill(n); err != nil {
		return err
	}
	return n.loseMemory()
}

func (l *Lab) wipe(n *node) error {
	if err := l.kill(n); err != nil {
		return err
	}
	return os.RemoveAll(n.data)
}

func (l *Lab) saveDisk(n *node) error {
	saved := n.data + savedSuffix
	if err := os.RemoveAll(saved); err != nil {
		return err
	}
	if p, paused := l.processOf(n); p != nil && !paused {
		p.Pause()
		defer p.Resume()
	}
	if err := os.CopyFS(saved, os.DirFS(n.data)); err != nil {
		// Half a copy is no disk that the node ever had.
		return errors.Join(fmt.Errorf("save the disk of %s: %w", n.Name, err), os.RemoveAll(saved))
	}
	return nil
}

func (l *Lab) rollback(n *node) error {
	saved := n.data + savedSuffix
	if _, err := os.Stat(saved); err != nil {
		return fmt.Errorf("%s has no saved disk to go back to; use save-disk first", n.Name)
	}
	if err := l.wipe(n); err != nil {
		return err
	}
	return os.CopyFS(n.data, os.DirFS(saved))
}

func (l *Lab) unmount(n *node) error {
	if _, err := os.Stat(n.data + volumeSuffix); err == nil {
		return nil
	}
	if err := l.kill(n); err != nil {
		return err
	}
	return os.Rename(n.data, n.data+volumeSuffix)
}

func (l *Lab) mount(n *node) error {
	if _, err := os.Stat(n.data + volumeSuffix); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err := l.wipe(n); err != nil {
		return err
	}
	return os.Rename(n.data+volumeSuffix, n.data)
}

// AddNode starts one more node in a site, and returns once it serves.
func (l *Lab) AddNode(ctx context.Context, site string) (Node, error) {
	if err := l.checkSites([]string{site}); err != nil {
		return Node{}, err
	}
	n, err := l.seatNode(site)
	if err != nil {
		return Node{}, err
	}
	if err = l.Start(n.Name); err == nil {
		err = l.WaitReady(ctx, n.Name)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return n.describeLocked(), err
}

func (l *Lab) seatNode(site string) (*node, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return nil, errClosed
	}
	s, err := l.layout.addSeat(site, &l.ports)
	if err != nil {
		return nil, err
	}
	return l.addNodeLocked(s), l.layout.save(l.opts.Dir)
}

// Cut silences all traffic between these sites and the others. They still reach each other, and
// their clients still reach them. Cuts add up until Heal.
func (l *Lab) Cut(sites ...string) error {
	others := l.otherSites(sites)
	if err := l.CutOneWay(sites, others); err != nil {
		return err
	}
	return l.CutOneWay(others, sites)
}

// CutLink silences all traffic between two sites, which both still reach the others.
func (l *Lab) CutLink(a, b string) error {
	if err := l.CutOneWay([]string{a}, []string{b}); err != nil {
		return err
	}
	return l.CutOneWay([]string{b}, []string{a})
}

// CutOneWay silences what the sites in from send to those in to. Data still flows the other way on
// connections that exist, but no new one can be made between them.
func (l *Lab) CutOneWay(from, to []string) error {
	if err := l.checkSites(slices.Concat(from, to)); err != nil {
		return err
	}
	l.opts.Logger.Info("cut", "from", from, "to", to)
	l.network.Cut(from, to)
	return nil
}

// Sever closes the connections that cross a cut. Otherwise what a node sent into the cut arrives at
// the heal, even if the node has been killed.
func (l *Lab) Sever() { l.network.Sever() }

// Heal ends every cut.
func (l *Lab) Heal() {
	l.opts.Logger.Info("heal")
	l.network.Heal()
}

// Tilt gives the ways from a site to the others a share of their round trips, from 0 to 1. Heal does not undo it.
func (l *Lab) Tilt(site string, share float64) error {
	if err := l.checkSites([]string{site}); err != nil {
		return err
	}
	for _, other := range l.otherSites([]string{site}) {
		l.network.Tilt(site, other, share)
	}
	return nil
}

func (l *Lab) otherSites(sites []string) []string {
	return slices.DeleteFunc(l.Sites(), func(site string) bool { return slices.Contains(sites, site) })
}

func (l *Lab) checkSites(sites []string) error {
	for _, site := range sites {
		if l.topology.Index(site) < 0 {
			return fmt.Errorf("no site is named %q; use one of %s", site, strings.Join(l.topology.Sites, ", "))
		}
	}
	return nil
}
