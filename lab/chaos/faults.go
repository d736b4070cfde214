package chaos

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/history"
)

const (
	// recoveryLimit is how long the cluster gets to serve everywhere, and to rebuild lost copies.
	recoveryLimit = 90 * time.Second
	// shortestHold outlasts the 2 s bound, and so any lease, by enough to see what comes after.
	shortestHold = 3500 * time.Millisecond
	// calm separates faults, so that a delay can be laid at the door of one of them.
	calm = history.Bound + 500*time.Millisecond
)

// An injector applies faults to a lab, one at a time. It lets the cluster recover from each before
// the next, which keeps it within the fault model of docs/promises.md.
type injector struct {
	*rand.Rand
	lab      *cluster.Lab
	recorder *history.Recorder
	logger   *slog.Logger
	saved    []string // the nodes that have a saved disk
}

type faultKind struct {
	name   string
	inject func(*injector, context.Context, history.Fault) error
}

var faultKinds = []faultKind{
	{"kill-node", func(in *injector, ctx context.Context, f history.Fault) error {
		return in.strike(ctx, in.aNode(f), in.hold(), in.lab.Kill, in.lab.Start)
	}},
	{"kill-site", func(in *injector, ctx context.Context, f history.Fault) error {
		return in.strike(ctx, in.someSites(f, 1), in.hold(), in.lab.Kill, in.lab.Start)
	}},
	{"kill-all", func(in *injector, ctx context.Context, f history.Fault) error {
		f.Sites, f.Severe = in.lab.Sites(), true
		return in.strike(ctx, f, 0, func(string) error { return in.lab.Kill(cluster.All) }, in.lab.Start)
	}},
	{"bounce-node", func(in *injector, ctx context.Context, f history.Fault) error {
		return in.strike(ctx, in.aNode(f), 0, in.lab.Kill, in.lab.Start)
	}},
	{"pause-node", func(in *injector, ctx context.Context, f history.Fault) error {
		return in.strike(ctx, in.aNode(f), in.anyHold(), in.lab.Pause, in.lab.Resume)
	}},
	{"pause-site", func(in *injector, ctx context.Context, f history.Fault) error {
		return in.strike(ctx, in.someSites(f, 1), in.hold(), in.lab.Pause, in.lab.Resume)
	}},
	{"cut-one", func(in *injector, ctx context.Context, f history.Fault) error {
		return in.cut(ctx, in.someSites(f, 1), true, true)
	}},
	{"cut-minority", func(in *injector, ctx context.Context, f history.Fault) error {
		f = in.someSites(f, (len(in.lab.Sites())-1)/2)
		f.Severe = len(f.Sites) > 1 // a group with three voters may have two of them there
		return in.cut(ctx, f, true, true)
	}},
	{"cut-out", func(in *injector, ctx context.Context, f history.Fault) error {
		return in.cut(ctx, in.someSites(f, 1), true, false)
	}},
	{"cut-in", func(in *injector, ctx context.Context, f history.Fault) error {
		return in.cut(ctx, in.someSites(f, 1), false, true)
	}},
	{"wipe-node", func(in *injector, ctx context.Context, f history.Fault) error {
		return in.destroy(ctx, in.aNode(f), in.lab.Wipe)
	}},
	{"wipe-site", func(in *injector, ctx context.Context, f history.Fault) error {
		return in.destroy(ctx, in.someSites(f, 1), in.lab.Wipe)
	}},
	{"rollback", (*injector).rollBack},
	{"restart", (*injector).restartInTurn},
}

// FaultNames lists the kinds of fault.
func FaultNames() []string {
	var names []string
	for _, kind := range slices.Concat(faultKinds, ailments, linkCuts) {
		names = append(names, kind.name)
	}
	return names
}

// run injects the named faults in shuffled rounds until a time, and finishes the one in hand.
func (in *injector) run(ctx context.Context, names []string, until time.Time) error {
	for {
		for _, kind := range in.round(names) {
			if !slices.Contains(names, kind.name) {
				continue
			}
			if !sleep(ctx, calm) || time.Now().After(until) {
				return nil
			}
			if err := kind.inject(in, ctx, history.Fault{Name: kind.name}); err != nil && ctx.Err() == nil {
				return fmt.Errorf("after %s: %w", kind.name, err)
			}
		}
	}
}

// round returns the kinds of fault in a random order, with the named ailments and cuts of links dealt in.
func (in *injector) round(names []string) (kinds []faultKind) {
	for _, i := range in.Perm(len(faultKinds)) {
		kinds = append(kinds, faultKinds[i])
	}
	for _, kind := range slices.Concat(ailments, linkCuts) {
		if slices.Contains(names, kind.name) {
			kinds = slices.Insert(kinds, in.IntN(len(kinds)+1), kind)
		}
	}
	return kinds
}

func (in *injector) aNode(f history.Fault) history.Fault {
	nodes := in.lab.Nodes()
	f.Nodes = []string{nodes[in.IntN(len(nodes))].Name}
	return f
}

func (in *injector) someSites(f history.Fault, n int) history.Fault {
	sites := in.lab.Sites()
	for _, i := range in.Perm(len(sites))[:n] {
		f.Sites = append(f.Sites, sites[i])
	}
	return f
}

// hold returns a time that is past the lease, and now and then long enough for repairs to begin.
func (in *injector) hold() time.Duration {
	if in.IntN(10) == 0 {
		return 4*shortestHold + time.Duration(in.Int64N(int64(4*shortestHold)))
	}
	return shortestHold + time.Duration(in.Int64N(int64(shortestHold/2)))
}

// anyHold is as hold, but may also end just as a lease does.
func (in *injector) anyHold() time.Duration {
	if in.IntN(3) == 0 {
		return time.Duration(in.Int64N(int64(history.Bound)))
	}
	return in.hold()
}

// strike applies a fault to its targets, undoes it, waits until all nodes serve, and records it.
func (in *injector) strike(
	ctx context.Context, f history.Fault, hold time.Duration, apply, undo func(target string) error,
) (err error) {
	targets := slices.Concat(f.Sites, f.Nodes)
	in.logger.Info(f.Name, "target", strings.Join(targets, ","), "for", hold.Round(time.Millisecond))
	f.Start = in.recorder.Now()
	for _, target := range targets {
		err = errors.Join(err, apply(target))
	}
	sleep(ctx, hold)
	f.End = in.recorder.Now()
	for _, target := range targets {
		err = errors.Join(err, undo(target))
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	err = errors.Join(err, in.lab.WaitReady(ctx, cluster.All))
	f.Recovered = in.recorder.Now()
	in.recorder.Fault(f)
	return err
}

// cut loses what the fault's sites send to the others, or what they receive from them, or both.
func (in *injector) cut(ctx context.Context, f history.Fault, outgoing, incoming bool) error {
	f.CutOff = true
	isCut := func(site string) bool { return slices.Contains(f.Sites, site) }
	rest := slices.DeleteFunc(slices.Clone(in.lab.Sites()), isCut)
	apply := func(string) error {
		switch {
		case outgoing && incoming:
			return in.lab.Cut(f.Sites...)
		case outgoing:
			return in.lab.CutOneWay(f.Sites, rest)
		}
		return in.lab.CutOneWay(rest, f.Sites)
	}
	return in.strike(ctx, f, in.hold(), apply, func(string) error { in.lab.Heal(); return nil })
}

// destroy loses disks, and waits until their copies are rebuilt.
func (in *injector) destroy(ctx context.Context, f history.Fault, lose func(target string) error) error {
	if err := in.strike(ctx, f, in.anyHold(), lose, in.lab.Start); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	sleep(ctx, calm) // until the loss shows in the list of groups
	return in.awaitCopies(ctx)
}

// awaitCopies waits until each group has been seen at rest with a copy in every site. Under forced
// changes they need never all be so at once.
func (in *injector) awaitCopies(ctx context.Context) error {
	whole := map[uint64]bool{}
	for {
		groups, err := Admin(in.lab.Nodes()[0].Admin).Groups(ctx)
		for _, g := range groups {
			lacks := func(site string) bool { return !slices.Contains(g.Copies, site) }
			whole[g.ID] = whole[g.ID] || !g.Switching && !slices.ContainsFunc(in.lab.Sites(), lacks)
			if !whole[g.ID] {
				err = fmt.Errorf("a group is still %+v", g)
			}
		}
		if err == nil && len(groups) > 0 {
			return nil
		}
		if !sleep(ctx, 500*time.Millisecond) {
			return fmt.Errorf("the copies were not rebuilt in %v: %w", recoveryLimit, err)
		}
	}
}

// rollBack puts back a disk that was saved seconds ago, in the node's current run, or one that was
// saved for an earlier rollback.
func (in *injector) rollBack(ctx context.Context, f history.Fault) error {
	if len(in.saved) > 0 && in.IntN(3) == 0 {
		f.Nodes = []string{in.saved[in.IntN(len(in.saved))]}
		return in.destroy(ctx, f, in.lab.Rollback)
	}
	f = in.aNode(f)
	in.saved = append(in.saved, f.Nodes[0])
	saving := history.Fault{Name: "save-disk", Nodes: f.Nodes}
	if err := in.strike(ctx, saving, 0, in.lab.SaveDisk, func(string) error { return nil }); err != nil {
		return err
	}
	sleep(ctx, calm)
	return in.destroy(ctx, f, in.lab.Rollback)
}

// restartInTurn stops a few nodes with SIGTERM, each as soon as the one before serves again.
func (in *injector) restartInTurn(ctx context.Context, f history.Fault) error {
	nodes := in.lab.Nodes()
	for _, i := range in.Perm(len(nodes))[:min(len(nodes), 4)] {
		f.Nodes = []string{nodes[i].Name}
		if err := in.strike(ctx, f, 0, in.lab.Stop, in.lab.Start); err != nil {
			return err
		}
	}
	return nil
}
