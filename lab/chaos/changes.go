package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/history"
)

// Protocols are those that can be pinned.
var Protocols = []string{"rowaa", "quorum", "owner"}

// meanChangeGap is the mean pause between the changes to one shelf.
const meanChangeGap = 3 * time.Second

// Change asks a node for a pin, unpin, split or merge, and records it under a name.
func (l *Load) Change(ctx context.Context, via Admin, name, verb string, args map[string]string) history.Change {
	change := history.Change{Name: name, Detail: fmt.Sprint(verb, " ", args), Start: l.recorder.Now()}
	if err := via.Post(ctx, verb, args); err != nil {
		change.Error = err.Error()
	}
	change.End = l.recorder.Now()
	l.recorder.Change(change)
	return change
}

// SplitKey returns a key in the midst of those that the load is using on a shelf.
func (l *Load) SplitKey(shelf int) string { return l.Keys.register(shelf, l.era(), registers/2) }

// ForceChanges switches, moves, splits and merges groups at random until the context is done.
func (l *Load) ForceChanges(ctx context.Context, seed uint64) {
	var admins []Admin
	for _, client := range l.Clients {
		if client.Node.Admin != "" {
			admins = append(admins, Admin(client.Node.Admin))
		}
	}
	if admins == nil {
		return
	}
	var changing sync.WaitGroup
	for shelf := range forcedShelves {
		c := &changer{Load: l, Rand: rand.New(rand.NewPCG(seed, uint64(1000+shelf))), shelf: shelf}
		changing.Go(func() {
			for ok := true; ok; ok = sleep(ctx, time.Duration(c.Int64N(int64(2*meanChangeGap)))) {
				c.change(ctx, admins[c.IntN(len(admins))])
			}
		})
	}
	changing.Wait()
}

// A changer makes the changes to one shelf, one at a time.
type changer struct {
	*Load
	*rand.Rand
	shelf    int
	protocol string   // as last pinned; empty if that is not known
	splits   []string // not yet merged
}

func (c *changer) change(ctx context.Context, via Admin) {
	const mostSplits = 3
	switch pick := c.IntN(20); {
	case c.protocol == "" || pick < 11:
		c.pin(ctx, via)
	case pick == 11:
		c.protocol = ""
		c.Change(ctx, via, "unpin", "unpin", map[string]string{"prefix": c.Keys.Shelf(c.shelf)})
	case len(c.splits) == 0 || pick < 17 && len(c.splits) < mostSplits:
		key := c.Keys.register(c.shelf, c.era(), 1+c.IntN(registers-1))
		if c.IntN(4) == 0 {
			key = c.Keys.account(c.shelf, c.era(), 1+c.IntN(accounts-1))
		}
		c.splits = append(c.splits, key)
		c.Change(ctx, via, "split", "split", map[string]string{"key": key})
	default:
		c.Change(ctx, via, "merge", "merge", map[string]string{"key": c.splits[0]})
		c.splits = c.splits[1:]
	}
}

func (c *changer) pin(ctx context.Context, via Admin) {
	protocol := Protocols[c.IntN(len(Protocols))]
	name := c.protocol + ">" + protocol
	switch c.protocol {
	case "":
		name = "pin"
	case protocol:
		name = "move"
	}
	args := map[string]string{"prefix": c.Keys.Shelf(c.shelf), "protocol": protocol}
	if name == "move" || c.IntN(3) > 0 {
		args["leader"] = c.sites[c.IntN(len(c.sites))]
	}
	c.protocol = protocol
	if c.Change(ctx, via, name, "pin", args).Error != "" {
		c.protocol = ""
	}
}
