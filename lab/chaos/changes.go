package chaos

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/history"
)

// Protocols are those that can be pinned.
var Protocols = []string{"rowaa", "quorum", "owner"}

// meanChangeGap is the mean pause between the changes to one shelf.
const meanChangeGap = 3 * time.Second

// SplitKey returns a key in the midst of those that the load is using on a shelf.
func (l *Load) SplitKey(shelf int) string { return l.Keys.register(shelf, l.era(), registers/2) }

// A changer makes the changes to one shelf, one at a time.
type changer struct {
	*Load
	*rand.Rand
	shelf int

	// busy is held during each change, and by a fault that needs the shelf to stay as it is.
	busy     sync.Mutex
	protocol string   // as last pinned; empty if that is not known
	leader   string   // the site that was pinned with it, if any
	splits   []string // not yet merged
	unsure   []string // keys of merges that failed, and so may yet happen
}

func newChangers(l *Load, seed uint64) (changers []*changer) {
	for shelf := range forcedShelves {
		random := rand.New(rand.NewPCG(seed, uint64(1000+shelf)))
		changers = append(changers, &changer{Load: l, Rand: random, shelf: shelf})
	}
	return changers
}

// run switches, moves, splits and merges the shelf's groups at random until the context is done.
func (c *changer) run(ctx context.Context) {
	for ok := true; ok; ok = sleep(ctx, time.Duration(c.Int64N(int64(2*meanChangeGap)))) {
		c.busy.Lock()
		c.change(ctx, c.admins[c.IntN(len(c.admins))])
		c.busy.Unlock()
	}
}

// awaitIdle returns once the change in hand, if there is one, is over.
func (c *changer) awaitIdle() {
	c.busy.Lock()
	defer c.busy.Unlock()
}

func (c *changer) keys() history.Span { return under(c.Keys.Shelf(c.shelf)) }

// steady reports whether the pin settles the sites that vote. Under owner the controller may still revise its choice.
func (c *changer) steady() bool { return c.protocol != "" && (c.protocol != "owner" || c.leader != "") }

func (c *changer) change(ctx context.Context, via Admin) {
	const mostSplits = 3
	switch pick := c.IntN(20); {
	case c.protocol == "" || pick < 11:
		protocol, leader := Protocols[c.IntN(len(Protocols))], ""
		if protocol == c.protocol || c.IntN(3) > 0 {
			leader = c.sites[c.IntN(len(c.sites))]
		}
		_ = c.pin(ctx, via, protocol, leader) // the history has the error, and the checker judges it
	case pick == 11:
		c.unpin(ctx, via)
	case len(c.splits) == 0 || pick < 17 && len(c.splits) < mostSplits:
		key := c.Keys.register(c.shelf, c.era(), 1+c.IntN(registers-1))
		if c.IntN(4) == 0 {
			key = c.Keys.account(c.shelf, c.era(), 1+c.IntN(accounts-1))
		}
		c.split(ctx, via, key)
	default:
		c.merge(ctx, via, c.splits[0])
		c.splits = c.splits[1:]
	}
}

func (c *changer) pin(ctx context.Context, via Admin, protocol, leader string) error {
	o := newOrder("pin", map[string]string{"prefix": c.Keys.Shelf(c.shelf), "protocol": protocol, "leader": leader})
	o.Leader = leader
	switch c.protocol {
	case "":
	case protocol:
		o.Name = "move"
	default:
		o.Name, o.Switched = c.protocol+">"+protocol, c.keys()
	}
	o.inForce = eachGroup(c.keys(), func(g Group) error {
		if g.Protocol != protocol || leader != "" && g.Leader != leader || g.Start < c.keys().Start {
			return unmet("a group is %+v", g)
		}
		return nil
	})
	c.protocol = ""
	if change := c.carryOut(ctx, via, o); change.Error != "" {
		return errors.New(change.String())
	}
	c.protocol, c.leader = protocol, leader
	return nil
}

func (c *changer) unpin(ctx context.Context, via Admin) {
	prefix := c.Keys.Shelf(c.shelf)
	o := newOrder("unpin", map[string]string{"prefix": prefix})
	o.inForce = func(ctx context.Context, via Admin) error {
		var policies []struct{ Prefix, Pin string }
		err := via.Get(ctx, "policies", &policies)
		for _, p := range policies {
			if p.Prefix == prefix && p.Pin != "" {
				return unmet("it is still pinned to %s", p.Pin)
			}
		}
		return err
	}
	c.protocol = ""
	c.carryOut(ctx, via, o)
}

func (c *changer) split(ctx context.Context, via Admin, key string) {
	if slices.Contains(c.unsure, key) {
		return
	}
	o := newOrder("split", map[string]string{"key": key})
	o.inForce = eachGroup(only(key), func(g Group) error {
		if g.Start != key {
			return unmet("the key is still inside %+v", g)
		}
		return nil
	})
	c.splits = append(c.splits, key)
	c.carryOut(ctx, via, o)
}

// merge undoes a split, if that took place. Otherwise the key would name some other boundary.
func (c *changer) merge(ctx context.Context, via Admin, key string) {
	groups, err := c.groups(ctx, only(key))
	if err != nil || groups[0].Start != key {
		return
	}
	o := newOrder("merge", map[string]string{"key": key})
	o.inForce = eachGroup(only(key), func(g Group) error {
		if g.ID == groups[0].ID { // a new group may start there, as the controller splits too
			return unmet("there is still %+v", g)
		}
		return nil
	})
	if c.carryOut(ctx, via, o).Error != "" {
		c.unsure = append(c.unsure, key)
	}
}
