package chaos

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/history"
)

// disasters bring nodes back with the wrong disks, at moments when nobody who is present can tell.
// The store may wait until somebody can. It must not answer wrongly, or give up data that still exists.
var disasters = []faultKind{
	{"wrong-mount", func(in *injector, ctx context.Context, f history.Fault) error {
		return in.mountWrongly(ctx, in.aNode(f))
	}},
	{"wrong-mounts", func(in *injector, ctx context.Context, f history.Fault) error {
		return in.withOwnedGroup(ctx, func(g ownedGroup) error {
			f.Severe = true
			for _, i := range in.Perm(len(g.voters))[:2] {
				f.Nodes = append(f.Nodes, g.voters[i].Name)
			}
			return in.mountWrongly(ctx, f)
		})
	}},
	{"power-cut-rollback", func(in *injector, ctx context.Context, f history.Fault) error {
		return in.withOwnedGroup(ctx, func(g ownedGroup) error { return in.rollBackUnseen(ctx, f, g) })
	}},
	{"power-cut-empty", (*injector).returnEmptyAndFirst},
	{"away-reboot", func(in *injector, ctx context.Context, f history.Fault) error {
		return in.withOwnedGroup(ctx, func(g ownedGroup) error { return in.rebootBesideAway(ctx, f, g) })
	}},
	{"power-cut-waiver", (*injector).waiveAfterPowerCut},
	{"recover-group", (*injector).recoverGroup},
	{"recover-cluster", (*injector).recoverCluster},
}

// An ownedGroup has three voters, so that any two are a majority.
type ownedGroup struct {
	shelf  int
	voters []cluster.Node // the leader first
}

// withOwnedGroup pins a shelf to an owner, and acts on the group that holds its newest receipts.
func (in *injector) withOwnedGroup(ctx context.Context, act func(ownedGroup) error) error {
	c, err := in.reserve(ctx, "owner", in.shuffledSites()[0])
	defer c.busy.Unlock()
	if err != nil {
		return err
	}
	owned := ownedGroup{shelf: c.shelf}
	newest := only(c.Keys.receipt(c.shelf, c.era(), ""))
	err = in.load.await(ctx, in.adminOutside(nil), eachGroup(newest, func(g Group) error {
		if g.Switching || len(g.Voters) != 3 || len(g.Replicas) != len(in.lab.Sites()) {
			return unmet("a group is still %+v", g)
		}
		owned.voters = nil
		for _, site := range g.Voters {
			owned.voters = append(owned.voters, in.node(g.Nodes[slices.Index(g.Replicas, site)]))
		}
		return nil
	}))
	if err != nil {
		return err
	}
	return act(owned)
}

// mountWrongly boots nodes once before their volumes are mounted, and then again as they should be.
func (in *injector) mountWrongly(ctx context.Context, f history.Fault) error {
	o := newOutage(f, in.hold(), in.lab.Unmount, in.lab.Mount)
	start := onEach(f.Nodes, in.lab.Start)
	o.apply, o.undo = inTurn(o.apply, start), inTurn(o.undo, start)
	if err := in.inflict(ctx, o); err != nil {
		return err
	}
	return in.awaitReplicas(ctx)
}

// writeBehindACut cuts a group's leader and one more voter off from the rest, and has them
// acknowledge a write that nobody else has. That is possible for a moment, until they notice.
func (in *injector) writeBehindACut(g ownedGroup, meanwhile func() error) error {
	if err := errors.Join(in.lab.Cut(g.voters[0].Site, g.voters[1].Site), meanwhile()); err != nil {
		return err
	}
	value := in.load.Value()
	receipt := history.Write{Key: in.load.Keys.receipt(g.shelf, in.load.era(), value), Value: value}
	at := slices.IndexFunc(in.load.Clients, func(c *Client) bool { return c.Node.Name == g.voters[0].Name })
	op := in.load.Clients[at].Do(Request{Kind: "insert", Writes: []history.Write{receipt}, Alone: true})
	if op.Outcome != history.OK {
		in.logger.Warn("the write behind the cut came too late, so this fault may show less", "err", op.Error)
	}
	return nil
}

// rollBackUnseen cuts the power to every node, and brings a voter back with a disk that lacks its
// last acknowledgements. All the nodes that could tell come back late, the leader among them.
func (in *injector) rollBackUnseen(ctx context.Context, f history.Fault, g ownedGroup) error {
	leader, forgetful := g.voters[0], g.voters[1]
	early := []string{forgetful.Name}
	for _, site := range in.lab.Sites() {
		if site != leader.Site && site != forgetful.Site {
			early = append(early, site)
		}
	}
	return in.cutPower(ctx, f, inTurn(
		func() error { return in.writeBehindACut(g, func() error { return in.saveDisk(forgetful.Name) }) },
		onEach([]string{cluster.All}, in.lab.Reboot),
		onEach([]string{forgetful.Name}, in.lab.Rollback),
		in.heal,
		onEach(early, in.lab.Start),
	), func(context.Context) error { return nil })
}

// rebootBesideAway keeps one voter off until its groups have noted it as away, and then reboots another, every other time with
// a disk from before the notes. The first may come back while the second is still being checked.
func (in *injector) rebootBesideAway(ctx context.Context, f history.Fault, g ownedGroup) error {
	order, old := in.Perm(len(g.voters)), in.IntN(2) == 0
	away, second := []string{g.voters[order[0]].Name}, []string{g.voters[order[1]].Name}
	noted := func() error {
		sleep(ctx, shortestHold)
		return nil
	}
	steps := []func() error{onEach(away, in.lab.Reboot), noted, onEach(second, in.lab.Reboot)}
	if old {
		steps = slices.Concat([]func() error{onEach(second, in.saveDisk)}, steps, []func() error{onEach(second, in.lab.Rollback)})
	}
	return in.cutPower(ctx, f, inTurn(append(steps, onEach(second, in.lab.Start))...), func(context.Context) error { return nil })
}

// waiveAfterPowerCut cuts the power to every node, and leaves one off. The rest must serve once an operator has said that
// no disk was restored. That excuses no lost write, and the last node must then be able to return as it was.
func (in *injector) waiveAfterPowerCut(ctx context.Context, f history.Fault) error {
	missing := in.node(in.aNode(f).Nodes[0])
	var rest []string
	for _, node := range in.lab.Nodes() {
		if node.Name != missing.Name {
			rest = append(rest, node.Name)
		}
	}
	waive := func() error {
		order := newOrder("recover", map[string]any{"no_disk_was_restored": true})
		return retry(ctx, func() error {
			if change := in.load.carryOut(ctx, in.adminOutside([]string{missing.Site}), order); change.Error != "" {
				return errors.New(change.String())
			}
			waiting, cancel := context.WithTimeout(ctx, recoveryLimit/4) // a node that was still starting has missed the word
			defer cancel()
			return onEach(rest, func(name string) error { return in.lab.WaitReady(waiting, name) })()
		})
	}
	apply := inTurn(onEach([]string{cluster.All}, in.lab.Reboot), allAtOnce(rest, in.lab.Start), waive)
	return in.cutPower(ctx, f, apply, func(context.Context) error { return nil })
}

// returnEmptyAndFirst cuts the power to every node, and brings the one through which the cluster
// was founded back before the others, with an empty disk.
func (in *injector) returnEmptyAndFirst(ctx context.Context, f history.Fault) error {
	first := []string{in.lab.Nodes()[0].Name}
	kill := onEach([]string{cluster.All}, in.lab.Reboot)
	apply := inTurn(kill, onEach(first, in.lab.Wipe), onEach(first, in.lab.Start))
	return in.cutPower(ctx, f, apply, func(ctx context.Context) error { return in.giveUpDisk(ctx, in.node(first[0])) })
}

// giveUpDisk waits until a node with an empty disk serves. If it asks for a recovery instead, that is run. No write is
// excused by it, since every other disk is sound.
func (in *injector) giveUpDisk(ctx context.Context, node cluster.Node) error {
	const patience = 5 * time.Second // for the groups that can do without the disk
	for {
		waiting, cancel := context.WithTimeout(ctx, patience)
		err := in.lab.WaitReady(waiting, node.Name)
		cancel()
		if err == nil || ctx.Err() != nil {
			return err
		}
		why := Admin(node.Admin).Get(ctx, "nodes", new(any))
		if why != nil && strings.Contains(why.Error(), "`shapeshift recover --lost "+node.Name+" --they-are-off`") {
			order := newOrder("recover", map[string]any{"lost": []string{node.Name}, "they_are_off": true, "apply": true})
			return retry(ctx, func() error {
				change := in.load.carryOut(ctx, in.adminOutside([]string{node.Site}), order)
				// It also asks while the others are slow to start. If it has been let in since, the recovery is refused.
				waiting, cancel := context.WithTimeout(ctx, patience)
				defer cancel()
				if change.Error == "" || in.lab.WaitReady(waiting, node.Name) == nil {
					return nil
				}
				return errors.New(change.String())
			})
		}
	}
}

// cutPower gives the nodes that apply has started time to go wrong, and then starts the rest and calls mend.
func (in *injector) cutPower(
	ctx context.Context, f history.Fault, apply func() error, mend func(context.Context) error,
) error {
	f.Sites, f.Severe = in.lab.Sites(), true
	// An early node may serve until a late one tells it that its disk is old, so all are awaited twice.
	undo := func() error {
		ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
		defer cancel()
		return errors.Join(in.lab.Start(cluster.All), mend(ctx), in.lab.WaitReady(ctx, cluster.All))
	}
	if err := in.inflict(ctx, outage{Fault: f, hold: shortestHold + in.hold(), apply: apply, undo: undo}); err != nil {
		return err
	}
	return in.awaitReplicas(ctx)
}
