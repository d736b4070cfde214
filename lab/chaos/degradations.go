package chaos

import (
	"context"
	"errors"
	"strings"
	"syscall"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/history"
)

// degradations are the faults that leave their victims running, at least at first.
var degradations = []faultKind{
	{"slow-disk", func(in *injector, ctx context.Context, f history.Fault) error {
		f.Serving = true
		if in.IntN(3) == 0 {
			return in.slowDisks(ctx, in.someSites(f, 1), in.slowSync())
		}
		return in.slowDisks(ctx, in.aNode(f), in.slowSync())
	}},
	{"stuck-disk", func(in *injector, ctx context.Context, f history.Fault) error {
		return in.slowDisks(ctx, in.aNode(f), time.Hour)
	}},
	{"full-disk", func(in *injector, ctx context.Context, f history.Fault) error {
		return in.failDisk(ctx, in.aNode(f), syscall.ENOSPC)
	}},
	{"failing-disk", func(in *injector, ctx context.Context, f history.Fault) error {
		return in.failDisk(ctx, in.aNode(f), syscall.EIO)
	}},
	{"flap", (*injector).flap},
	{"drain", (*injector).drain},
}

// StrikesDisk reports whether a kind of fault needs a lab with cluster.Options.DiskFaults.
func StrikesDisk(name string) bool { return strings.HasSuffix(name, "-disk") }

func (in *injector) between(least, most time.Duration) time.Duration {
	return least + time.Duration(in.Int64N(int64(most-least)))
}

func (in *injector) slowSync() time.Duration {
	return in.between(150*time.Millisecond, 800*time.Millisecond)
}

func (in *injector) slowDisks(ctx context.Context, f history.Fault, by time.Duration) error {
	apply := func(target string) error { return in.lab.SlowDisk(target, by) }
	return in.strike(ctx, f, 2*in.hold(), apply, func(target string) error { return in.lab.SlowDisk(target, 0) })
}

func (in *injector) failDisk(ctx context.Context, f history.Fault, cause syscall.Errno) error {
	apply := func(target string) error { return in.lab.FailDisk(target, cause) }
	return in.strike(ctx, f, in.hold(), apply, in.lab.Start)
}

// flap pauses a node again and again, each time for about as long as it takes to be given up on.
func (in *injector) flap(ctx context.Context, f history.Fault) error {
	f.Repeated = true
	apply := func(target string) (err error) {
		for range 5 {
			err = errors.Join(err, in.lab.Pause(target))
			sleep(ctx, in.between(400*time.Millisecond, 1500*time.Millisecond))
			err = errors.Join(err, in.lab.Resume(target))
			sleep(ctx, in.between(200*time.Millisecond, 2*time.Second))
		}
		return err
	}
	return in.strike(ctx, in.aNode(f), 0, apply, func(string) error { return nil })
}

// drain empties a node into the rest of its site, and takes it back. That is recorded as a change
// and not as a fault, so no request may fail or be late for it.
func (in *injector) drain(ctx context.Context, f history.Fault) error {
	if !in.hasSpareNodes() {
		return nil
	}
	node := in.node(in.aNode(f).Nodes[0])
	in.logger.Info(f.Name, "target", node.Name)
	undrain := newOrder("nodes/undrain", map[string]string{"name": node.Name})
	undrain.Name = "undrain"
	via := Admin(node.Admin)
	return errors.Join(in.insist(ctx, via, drainOrder(node)), in.insist(ctx, via, undrain))
}

// Drain returns once a node has been drained of its replicas.
func Drain(ctx context.Context, node cluster.Node) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	if err := Admin(node.Admin).Post(ctx, "nodes/drain", map[string]string{"name": node.Name}); err != nil {
		return err
	}
	for {
		if err := drained(ctx, node); err == nil || !sleep(ctx, lookPause) {
			return err
		}
	}
}

func drained(ctx context.Context, node cluster.Node) error {
	var status struct{ Replicas int }
	err := Admin(node.Admin).Get(ctx, "status", &status)
	if err == nil && status.Replicas > 0 {
		return unmet("%s still has %d replicas", node.Name, status.Replicas)
	}
	return err
}
