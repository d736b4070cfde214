package chaos

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/history"
)

const (
	// recoveryLimit is how long the cluster gets to serve everywhere, and to rebuild lost replicas.
	recoveryLimit = 90 * time.Second
	// shortestHold outlasts the 2 s bound, and so any lease, by enough to see what comes after.
	shortestHold = 3500 * time.Millisecond
	// calm separates faults, so that a delay can be attributed to one of them.
	calm = history.Bound + 500*time.Millisecond
)

// An injector applies faults to a lab, one kind at a time. It lets the cluster recover from each before
// the next, which keeps it within the fault model of docs/promises.md.
type injector struct {
	*rand.Rand
	*session
	lab    *cluster.Lab
	logger *slog.Logger
	saved  []string       // the nodes that have a saved disk
	kills  map[string]int // how often each kind of fault has killed

	ofOldStore map[string]bool // the nodes whose saved disks are of a store that a recovery has since replaced
	reported   map[string]bool // the losses that recoveries have listed so far
	applies    bool            // the next recovery that leaves keys in doubt is to end with --apply
}

type faultKind struct {
	name   string
	inject func(*injector, context.Context, history.Fault) error
}

var faultKinds = []faultKind{
	{"kill-node", func(in *injector, ctx context.Context, f history.Fault) error {
		return in.strike(ctx, in.aNode(f), in.hold(), in.kill(f), in.lab.Start)
	}},
	{"kill-site", func(in *injector, ctx context.Context, f history.Fault) error {
		return in.strike(ctx, in.someSites(f, 1), in.hold(), in.kill(f), in.lab.Start)
	}},
	{"kill-all", func(in *injector, ctx context.Context, f history.Fault) error {
		f.Sites, f.Severe = in.lab.Sites(), true
		return in.strike(ctx, f, 0, func(string) error { return in.kill(f)(cluster.All) }, in.lab.Start)
	}},
	{"bounce-node", func(in *injector, ctx context.Context, f history.Fault) error {
		return in.strike(ctx, in.aNode(f), 0, in.kill(f), in.lab.Start)
	}},
	{"pause-node", func(in *injector, ctx context.Context, f history.Fault) error {
		return in.strike(ctx, in.aNode(f), in.anyHold(), in.lab.Pause, in.lab.Resume)
	}},
	{"pause-site", func(in *injector, ctx context.Context, f history.Fault) error {
		return in.strike(ctx, in.someSites(f, 1), in.hold(), in.lab.Pause, in.lab.Resume)
	}},
	{"cut-one", func(in *injector, ctx context.Context, f history.Fault) error {
		return in.inflict(ctx, in.cutOff(in.someSites(f, 1), true, true))
	}},
	{"cut-minority", func(in *injector, ctx context.Context, f history.Fault) error {
		f = in.someSites(f, (len(in.lab.Sites())-1)/2)
		f.Severe = len(f.Sites) > 1 // a group with three voters may have two of them there
		return in.inflict(ctx, in.cutOff(f, true, true))
	}},
	{"cut-out", func(in *injector, ctx context.Context, f history.Fault) error {
		return in.inflict(ctx, in.cutOff(in.someSites(f, 1), true, false))
	}},
	{"cut-in", func(in *injector, ctx context.Context, f history.Fault) error {
		return in.inflict(ctx, in.cutOff(in.someSites(f, 1), false, true))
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
	for _, kind := range slices.Concat(faultKinds, degradations, linkCuts, operations, disasters) {
		names = append(names, kind.name)
	}
	return names
}

// cutsOff reports whether a kind of fault always cuts off a minority, and so tests the promise about those.
func cutsOff(name string) bool {
	return slices.Contains([]string{"cut-one", "cut-minority", "cut-out", "cut-in"}, name)
}

// run injects the configured faults in shuffled rounds until the time is up, and finishes the one in
// hand. It then goes on to those that it still owes: a cut of a minority, or else one of each kind.
func (in *injector) run(ctx context.Context, c Config) error {
	until := time.Now().Add(c.Duration)
	owed := slices.DeleteFunc(slices.Clone(c.Faults), func(name string) bool { return !c.EachFault && !cutsOff(name) })
	for {
		for _, kind := range in.round(c.Faults) {
			skip := time.Now().After(until) && len(owed) > 0 && !slices.Contains(owed, kind.name)
			if skip || !slices.Contains(c.Faults, kind.name) {
				continue
			}
			if !in.rest(ctx) || time.Now().After(until) && len(owed) == 0 {
				return nil
			}
			owed = slices.DeleteFunc(owed, func(name string) bool {
				return name == kind.name || !c.EachFault && cutsOff(kind.name)
			})
			if err := kind.inject(in, ctx, history.Fault{Name: kind.name}); err != nil && ctx.Err() == nil {
				return fmt.Errorf("after %s: %w", kind.name, err)
			}
		}
	}
}

// rest lets the calm pass, and the changes that the last fault held up finish. Otherwise a change
// that hung would always have some fault to excuse it. It reports whether the context outlasted that.
func (in *injector) rest(ctx context.Context) bool {
	var waiting sync.WaitGroup
	for _, c := range in.changers {
		waiting.Go(c.awaitIdle)
	}
	defer waiting.Wait()
	return sleep(ctx, calm)
}

// round returns the kinds of fault in a random order, with the named ones of the other families dealt in.
func (in *injector) round(names []string) (kinds []faultKind) {
	for _, i := range in.Perm(len(faultKinds)) {
		kinds = append(kinds, faultKinds[i])
	}
	for _, kind := range slices.Concat(degradations, linkCuts, operations, disasters) {
		if slices.Contains(names, kind.name) {
			kinds = slices.Insert(kinds, in.IntN(len(kinds)+1), kind)
		}
	}
	return kinds
}

// kill returns how a fault ends its victims. Each kind reboots their machines and kills only their processes by turns.
func (in *injector) kill(f history.Fault) func(target string) error {
	if in.kills == nil {
		in.kills = make(map[string]int)
	}
	if _, seen := in.kills[f.Name]; !seen {
		in.kills[f.Name] = len(in.kills) // so that a run of one round has both
	}
	if in.kills[f.Name]++; in.kills[f.Name]%2 == 0 {
		return in.lab.Kill
	}
	return in.lab.Reboot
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

// cutOff loses what the fault's sites send to the others, or what they receive from them, or both.
func (in *injector) cutOff(f history.Fault, outgoing, incoming bool) outage {
	f.CutOff = true
	isCut := func(site string) bool { return slices.Contains(f.Sites, site) }
	rest := slices.DeleteFunc(slices.Clone(in.lab.Sites()), isCut)
	apply := func() error {
		switch {
		case outgoing && incoming:
			return in.lab.Cut(f.Sites...)
		case outgoing:
			return in.lab.CutOneWay(f.Sites, rest)
		}
		return in.lab.CutOneWay(rest, f.Sites)
	}
	return outage{Fault: f, hold: in.hold(), apply: apply, undo: in.heal, isolates: outgoing && incoming}
}

// destroy loses disks, and waits until their replicas are rebuilt.
func (in *injector) destroy(ctx context.Context, f history.Fault, lose func(target string) error) error {
	if err := in.strike(ctx, f, in.anyHold(), lose, in.lab.Start); err != nil {
		return err
	}
	return in.awaitReplicas(ctx)
}

// awaitReplicas waits until each group has been seen not switching, with a replica in every site, and none
// counts on a node that was removed. Under forced changes the groups need never all be steady at once.
func (in *injector) awaitReplicas(ctx context.Context) error {
	sleep(ctx, calm) // until a loss shows in the list of groups
	whole := map[uint64]bool{}
	groups := eachGroup(everything, func(g Group) error {
		whole[g.ID] = whole[g.ID] || !g.Switching && sameSet(g.Replicas, in.lab.Sites())
		if !whole[g.ID] {
			return unmet("a group is still %+v", g)
		}
		return nil
	})
	err := in.load.await(ctx, in.adminOutside(nil), func(ctx context.Context, via Admin) error {
		if err := groups(ctx, via); err != nil {
			return err
		}
		members, err := via.members(ctx)
		for _, m := range members { // only this listing counts the system group
			if m.Standing == removed || m.Replicas == nil {
				return unmet("some group may still count on the old %s", m.Name)
			}
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("the replicas were not rebuilt in %v: %w", recoveryLimit, err)
	}
	return nil
}

// rollBack puts back a disk that was saved seconds ago, in the node's current run, or one that was
// saved for an earlier rollback.
func (in *injector) rollBack(ctx context.Context, f history.Fault) error {
	if len(in.saved) > 0 && in.IntN(3) == 0 {
		f.Nodes = []string{in.saved[in.IntN(len(in.saved))]}
		if in.ofOldStore[f.Nodes[0]] {
			return in.rollBackToOldStore(ctx, f)
		}
		return in.destroy(ctx, f, in.lab.Rollback)
	}
	f = in.aNode(f)
	saving := history.Fault{Name: "save-disk", Nodes: f.Nodes}
	if err := in.strike(ctx, saving, 0, in.saveDisk, func(string) error { return nil }); err != nil {
		return err
	}
	sleep(ctx, calm)
	return in.destroy(ctx, f, in.lab.Rollback)
}

func (in *injector) saveDisk(node string) error {
	in.saved = append(in.saved, node)
	delete(in.ofOldStore, node)
	return in.lab.SaveDisk(node)
}

// rollBackToOldStore puts back a disk that its node must refuse to start on. The node is then emptied, and joins again.
func (in *injector) rollBackToOldStore(ctx context.Context, f history.Fault) error {
	start := func(node string) error { return in.lab.StartRefusing(node, "has left by a recovery") }
	o := newOutage(f, in.anyHold(), in.lab.Rollback, start)
	o.undo = inTurn(o.undo, onEach(f.Nodes, in.lab.Wipe), onEach(f.Nodes, in.lab.Start))
	if err := in.inflict(ctx, o); err != nil {
		return err
	}
	return in.awaitReplicas(ctx)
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
