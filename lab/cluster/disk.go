package cluster

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/internal/process"
)

// stopsWithin is how long a node whose disk has failed gets to exit.
const stopsWithin = 15 * time.Second

// CanFaultDisks returns why Options.DiskFaults cannot be used on this machine, or nil.
func CanFaultDisks() error { return process.CanFaultDisks() }

// SlowDisk makes each of the target's syncs take so much longer, across restarts too. Zero undoes it.
func (l *Lab) SlowDisk(target string, by time.Duration) error {
	return l.actOnDisk("slow-disk", target, func(n *node) error {
		n.disk.Set(process.DiskState{Delay: by})
		return nil
	})
}

// FailDisk fails the target's syncs until it exits, and then mends its disk. It is an error unless
// the node's last line gives the cause and says what to do. It stays down until Start.
func (l *Lab) FailDisk(target string, cause syscall.Errno) error {
	return l.actOnDisk("fail-disk", target, func(n *node) error {
		p := l.expectEnd(n)
		if p == nil {
			return nil
		}
		n.disk.Set(process.DiskState{Err: cause})
		defer n.disk.Set(process.DiskState{})
		select {
		case <-p.Exited():
		case <-time.After(stopsWithin):
			return errors.Join(fmt.Errorf("%s runs on although its syncs fail", n.Name), l.kill(n))
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		n.process = nil
		last := process.Tail(n.data+logSuffix, 1)
		explained := strings.Contains(last, cause.Error()) && strings.Contains(last, "free space")
		if p.Status().ExitCode() != 1 || !explained {
			return fmt.Errorf("%s ended (%v) without saying why: %s", n.Name, p.Status(), last)
		}
		return l.publishLocked()
	})
}

func (l *Lab) actOnDisk(verb, target string, action func(*node) error) error {
	if !l.opts.DiskFaults {
		return errors.New("this lab was started without disk faults")
	}
	return l.act(verb, target, action)
}
