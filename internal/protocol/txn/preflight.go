package txn

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Once one group has prepared a transaction, its keys stay locked until the others' prepare records are known, however
// long those groups are down. So no attempt is begun that is unlikely to finish. These checks affect only
// availability, and while every node is up they send nothing.

const (
	// Every prepare record repeats some of its transaction (see kv.Txn.SharedSize), and may name its home. This bounds all that together.
	maxSharedBytes = 64 << 20
	// Nobody but its coordinator collects the prepare records of a transaction over more groups than this, unless it is
	// abandoned. That would be too much work for one read to cause.
	maxQueried = 256
)

// writeAcross makes one attempt at a transaction across groups, once those are known to be up and not too many.
// Usually that is known already, and it goes straight to prepare. Otherwise it pings each group first.
func (c *Coordinator) writeAcross(op *operation) {
	all := op.footprint.All
	groups := c.Router.Width(all, c.Knobs.MaxWidth+1)
	// Padding by old bounds may reach a group that has split off, of whose replicas the directory knows nothing.
	listed, isPadded := c.padded(all)
	if groups > 0 && c.fits(op, groups) && !c.anyInDoubt(all, groups) && !(isPadded && c.Peers.AnySuspected()) {
		c.prepare(op, groups)
		return
	}
	width := 0
	c.Router.Start(&route.Job{
		Keys: all, Origin: c.Self, Deadline: op.deadline, Yields: true, Waited: op.demand.Waited,
		Body: func(span keys.Span) wire.Body {
			if d, _ := c.Router.Directory.Lookup(span.Start); isPadded && d.Span.Covers(span) {
				return &wire.Ping{Keys: listed.Within(d.Span)} // so that the group corrects those bounds
			}
			return &wire.Ping{Keys: all.Within(span)}
		},
		Each: func(keys.Span, *wire.Reply) { width++ },
		Done: func(err error) {
			// The pings have corrected the directory, which may have known nothing of some merges.
			if known := c.Router.Width(all, width); known > 0 {
				width = known
			}
			switch {
			case err != nil:
				c.fail(op, harmless(err))
			case !c.fits(op, width):
				c.fail(op, kv.ErrTooWide)
			default:
				c.prepare(op, width)
			}
		},
	})
}

// fits reports whether all the prepare records on an operation can be asked for at once.
func (c *Coordinator) fits(op *operation, groups int) bool {
	longest := 0 // any key may be the home
	for _, span := range op.footprint.All {
		longest = max(longest, len(span.Start))
	}
	return (groups <= c.Knobs.MaxWidth || op.txn.AnyWidth) && groups*(op.txn.SharedSize()+longest) <= maxSharedBytes
}

// anyInDoubt reports whether one of the groups of some keys may be down. A node watches few others, so when it
// hears of a failure anywhere it trusts only the groups whose replicas it can vouch for itself.
func (c *Coordinator) anyInDoubt(all keys.Set, groups int) bool {
	unheard := func(id plan.NodeID) bool { return !c.Peers.Health(id).Alive() }
	return c.Peers.AnySuspected() &&
		slices.ContainsFunc(c.Router.Groups(all, groups), func(d plan.Descriptor) bool { return slices.ContainsFunc(d.Replicas, unheard) })
}

// tooWideToQuery reports whether whoever meets a lock on some keys had better just wait for it to go.
func (n *node) tooWideToQuery(on keys.Set) bool {
	return n.Router.Width(on, maxQueried+1) > maxQueried
}
