package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
)

const (
	// recoverWithin outlasts the longest that a merge is tried for, or a slow reader left out.
	recoverWithin = 50 * time.Second
	silentFor     = 1100 * time.Millisecond
)

// checkRecovery checks that the cluster mends itself once the faults have ended. It reports whether
// every transaction was finished.
func checkRecovery(o *operator, c *clients) bool {
	o.tracef("** the faults have ended")
	o.tuning.restore()
	o.endChecks()
	o.watchForDisputes()
	o.sleep(time.Second)
	c.stopped = true
	if !o.await(recoverWithin, c.idle) || !o.await(recoverWithin, o.settled) {
		return false
	}
	serveEveryKey(c)
	if !o.checkEveryGroup(recoverWithin, 0) {
		return false
	}
	return o.await(recoverWithin, func() error {
		if err := o.settled(); err != nil {
			return err
		}
		for p, r := range o.replicas() {
			if err := p.obeysPolicy(r); err != nil {
				return err
			}
			if len(r.State().Orphans()) > 0 {
				return fmt.Errorf("a replica on node %d keeps prepare records that nobody needs: %s", p.id, describeReplica(r))
			}
			if slices.ContainsFunc(slices.Collect(r.State().Senders()), o.retired) {
				return fmt.Errorf("a replica on node %d keeps the requests of a removed node: %s", p.id, describeReplica(r))
			}
			o.witness.compare(p, r.State()) // it may have applied nothing since a snapshot
		}
		if n := o.network; o.now-n.chatterAt < silentFor && !o.scenario.controlled {
			return fmt.Errorf("idle groups still send messages, such as %s", describe(n.chatter))
		}
		return nil
	})
}

// serveEveryKey reads all keys through every node, and then writes each through some node.
func serveEveryKey(c *clients) {
	send := func(m *machine, o *operation) {
		c.send(m.process, o, func() {
			if o.err != nil {
				c.fail(Stuck, "%v", o)
			}
		})
	}
	for _, m := range c.machines {
		o := c.workload.blank()
		o.then = []step{{from: 0, to: c.scenario.keys, ranged: true}}
		send(m, o)
	}
	c.await(recoverWithin, c.idle)
	for key := range c.scenario.keys {
		o := c.workload.blank()
		o.then = []step{c.workload.put(o, key)}
		send(pick(c.world, c.machines...), o)
	}
	c.await(recoverWithin, c.idle)
}

// allServe returns why not every node takes clients, or nil if all do.
func (c *cluster) allServe() error { return c.serve(c.machines) }

func (c *cluster) serve(machines []*machine) error {
	for _, m := range machines {
		if p := m.process; p == nil || !p.host.Serving() || p.pause.until > c.now || p.pause.midIteration > 0 {
			return fmt.Errorf("node %d does not serve", m.disk.id)
		}
	}
	return nil
}

// inPlace returns why the groups are not laid out as their goals say, or nil if they are.
func (c *cluster) inPlace() error {
	if err := c.allServe(); err != nil {
		return err
	}
	leaders := c.leaders()
	next := keys.System.Start
	for _, start := range slices.Sorted(maps.Keys(leaders)) {
		r := leaders[start]
		if start != next {
			break
		}
		next = r.State().Span.End
		if r.Steering().Switching() || slices.ContainsFunc(r.State().Plan.Replicas, c.retired) {
			return fmt.Errorf("a goal has not been reached: %s", describeReplica(r))
		}
	}
	if next != keys.Users.End {
		return fmt.Errorf("no leader has the keys from %q", next)
	}
	return nil
}

// leaders returns the replicas that lead, by their first keys.
func (c *cluster) leaders() map[string]*replica.Replica {
	leaders := make(map[string]*replica.Replica)
	for _, r := range c.replicas() {
		if r.Leads() {
			leaders[r.State().Span.Start] = r
		}
	}
	return leaders
}

// settled returns what the cluster still has to do, or nil if there is nothing.
func (c *cluster) settled() error {
	if err := c.inPlace(); err != nil {
		return err
	}
	leaders := c.leaders()
	missing := 0
	for _, leader := range leaders {
		missing += len(leader.State().Plan.Replicas)
	}
	for p, r := range c.replicas() {
		state, leader := r.State(), leaders[r.State().Span.Start]
		_, named := state.Plan.Reader(p.id)
		problem := ""
		switch {
		case leader == nil || leader.State().ID != state.ID || !leader.State().Plan.Replicas.Has(p.id):
			problem = "is left over"
		case state.Diverged:
			problem = "has diverged"
		case state.Applied != leader.Log().Last():
			problem = "lags"
		case r.Leader() != state.Plan.Goal.Leader:
			problem = "does not know its leader"
		case len(state.Locks()) > 0:
			problem = "holds a lock"
		case named && !r.Reads():
			problem = "is waited for, but does not read"
		}
		if problem != "" {
			return fmt.Errorf("a replica on node %d %s: %s", p.id, problem, describeReplica(r))
		}
		missing--
	}
	if missing != 0 {
		return fmt.Errorf("%d replicas are missing", missing)
	}
	return nil
}
