package chaos

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/history"
)

// probeTimeout is how long each group gets to take a write, in the last moments of an outage.
const probeTimeout = time.Second

// A witness finds the groups that keep a majority through the loss of some sites, so that their keys
// can be held to the bound. Groups change their voters all the time, so a list made beforehand is
// not proof. It counts only for the shelves that are pinned, and are not changed until the outage has
// begun. Any other group counts if it takes a write at the end, as none can regain a majority.
type witness struct {
	*Load
	client *Client // in a site that is not lost
	groups []Group
	spared []history.Span
}

// witnessed begins an outage, and returns its witness.
func (in *injector) witnessed(ctx context.Context, lost []string, begin func()) *witness {
	isLost := func(site string) bool { return slices.Contains(lost, site) }
	w := &witness{Load: in.load, client: in.clientOutside(lost)}
	var steady []history.Span
	for _, c := range in.changers {
		if c.busy.TryLock() {
			defer c.busy.Unlock()
			if c.steady() {
				steady = append(steady, c.keys())
			}
		}
	}
	listing, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	w.groups, _ = Admin(w.client.Node.Admin).groupsOf(listing, everything) // one that is not listed is not spared
	for _, g := range w.groups {
		left := slices.DeleteFunc(slices.Clone(g.Voters), isLost)
		if !g.Switching && 2*len(left) > len(g.Voters) && slices.ContainsFunc(steady, g.within) {
			w.spared = append(w.spared, g.keys())
		}
	}
	begin()
	return w
}

// testify writes to each group that is in doubt, and returns the keys of all that were spared.
func (w *witness) testify() []history.Span {
	written := make([]bool, len(w.groups))
	var writing sync.WaitGroup
	for i, g := range w.groups {
		value := w.Value()
		if key := w.Keys.inside(g.keys(), value); key != "" && !slices.Contains(w.spared, g.keys()) {
			probe := Request{Kind: history.Probe, Writes: []history.Write{{Key: key, Value: value}}, Timeout: probeTimeout}
			writing.Go(func() { written[i] = w.client.Do(probe).Outcome == history.OK })
		}
	}
	writing.Wait()
	for i, g := range w.groups {
		if written[i] {
			w.spared = append(w.spared, g.keys())
		}
	}
	return w.spared
}
