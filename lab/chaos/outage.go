package chaos

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/history"
)

// An outage is a fault that is about to be applied, held for a time, and undone.
type outage struct {
	history.Fault
	hold        time.Duration
	apply, undo func() error
	// overlapped says that other nodes may be down when it ends, and are not to be waited for.
	overlapped bool
	// alsoLost is the sites in which another fault has taken nodes.
	alsoLost []string
	// isolates says that its sites keep running, and that nothing passes between them and the rest.
	isolates bool
}

// newOutage returns one that does the same to each of a fault's sites and nodes.
func newOutage(f history.Fault, hold time.Duration, apply, undo func(target string) error) outage {
	targets := slices.Concat(f.Sites, f.Nodes)
	return outage{Fault: f, hold: hold, apply: onEach(targets, apply), undo: onEach(targets, undo)}
}

func onEach(targets []string, action func(target string) error) func() error {
	return func() (err error) {
		for _, target := range targets {
			err = errors.Join(err, action(target))
		}
		return err
	}
}

func allAtOnce(targets []string, action func(target string) error) func() error {
	return func() error {
		var acting errgroup.Group
		for _, target := range targets {
			acting.Go(func() error { return action(target) })
		}
		return acting.Wait()
	}
}

func inTurn(steps ...func() error) func() error {
	return func() (err error) {
		for _, step := range steps {
			err = errors.Join(err, step())
		}
		return err
	}
}

// strike inflicts a fault that does the same to each of its targets.
func (in *injector) strike(
	ctx context.Context, f history.Fault, hold time.Duration, apply, undo func(target string) error,
) error {
	return in.inflict(ctx, newOutage(f, hold, apply, undo))
}

// inflict applies an outage, undoes it, waits until the nodes serve, and records it.
func (in *injector) inflict(ctx context.Context, o outage) (err error) {
	targets := slices.Concat(o.Sites, o.Nodes)
	in.logger.Info(o.Name, "target", strings.Join(targets, ","), "for", o.hold.Round(time.Millisecond))
	begin := func() {
		o.Start = in.recorder.Now()
		err = o.apply()
	}
	if lost := in.lostSites(o); o.Severe && o.hold >= shortestHold && 2*len(lost) < len(in.lab.Sites()) {
		w := in.witnessed(ctx, lost, begin)
		over := time.Now().Add(o.hold)
		if o.isolates {
			sleep(ctx, o.hold-2*probeTimeout)
			w.reconsider(o.Sites, w.replicasIn(ctx, o.Sites))
		}
		sleep(ctx, time.Until(over)-probeTimeout)
		o.Spared = w.testify()
		sleep(ctx, time.Until(over))
	} else {
		begin()
		sleep(ctx, o.hold)
	}
	o.End = in.recorder.Now()
	err = errors.Join(err, o.undo())

	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	if !o.overlapped {
		targets = []string{cluster.All}
	}
	err = errors.Join(err, onEach(targets, func(target string) error { return in.lab.WaitReady(ctx, target) })())
	o.Recovered = in.recorder.Now()
	in.recorder.Fault(o.Fault)
	return err
}

// lostSites returns the sites that have lost any node.
func (in *injector) lostSites(o outage) []string {
	lost := slices.Concat(o.Sites, o.alsoLost)
	for _, name := range o.Nodes {
		lost = append(lost, in.node(name).Site)
	}
	return slices.Compact(slices.Sorted(slices.Values(lost)))
}

func (in *injector) node(name string) cluster.Node {
	nodes := in.lab.Nodes()
	return nodes[slices.IndexFunc(nodes, func(n cluster.Node) bool { return n.Name == name })]
}

// clientOutside returns the client of a node that is in none of the sites.
func (in *injector) clientOutside(sites []string) *Client {
	outside := func(c *Client) bool { return !slices.Contains(sites, c.Node.Site) }
	return in.load.Clients[slices.IndexFunc(in.load.Clients, outside)]
}

func (in *injector) adminOutside(sites []string) Admin {
	return Admin(in.clientOutside(sites).Node.Admin)
}

func (in *injector) heal() error {
	in.lab.Heal()
	return nil
}
