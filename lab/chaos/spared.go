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
// begun, and even then not if the lost sites prove that it was out of date (see lostMajority). Any
// other group counts if it takes a write at the end, as none can regain a majority.
type witness struct {
	*Load
	client *Client // in a site that is not lost
	groups []Group
	spared []history.Span
}

// witnessed begins an outage, and returns its witness.
func (in *injector) witnessed(ctx context.Context, lost []string, begin func()) *witness {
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
		if !g.Switching && g.keepsMajority(lost) && slices.ContainsFunc(steady, g.within) {
			w.spared = append(w.spared, g.keys())
		}
	}
	begin()
	return w
}

func (g Group) keepsMajority(lost []string) bool {
	left := slices.DeleteFunc(slices.Clone(g.Voters), func(site string) bool { return slices.Contains(lost, site) })
	return 2*len(left) > len(g.Voters)
}

func (g Group) votingSites() int { return len(slices.Compact(slices.Sorted(slices.Values(g.Voters)))) }

// replicasIn asks each node in some sites for its own replicas. One that does not answer in time proves nothing.
func (w *witness) replicasIn(ctx context.Context, sites []string) []Group {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	answers := make([][]Group, len(w.Clients))
	var asking sync.WaitGroup
	for i, c := range w.Clients {
		if slices.Contains(sites, c.Node.Site) {
			asking.Go(func() { _ = Admin(c.Node.Admin).Get(ctx, "replicas", &answers[i]) })
		}
	}
	asking.Wait()
	return slices.DeleteFunc(slices.Concat(answers...), func(r Group) bool { return r.System })
}

// reconsider puts back in doubt the groups that the replicas in some isolated sites show to have had no majority.
func (w *witness) reconsider(isolated []string, replicas []Group) {
	for _, g := range w.groups {
		if lostMajority(g, isolated, replicas) {
			w.spared = slices.DeleteFunc(w.spared, func(s history.Span) bool { return s == g.keys() })
		}
	}
}

// lostMajority reports whether a group moved most of its votes to some sites after it was listed, but
// before they were isolated. A pin to owner leaves the controller to choose the leader's fellow voters.
//
// The proof is a later epoch, applied by a replica in those sites. The listed majority had to commit it, and has
// not been heard there since the outage began. So a group that gave its majority away during the outage has no
// such proof. Nor is one excused that has fewer voting sites than it had, or has left the protocol of its pin.
func lostMajority(listed Group, isolated []string, replicas []Group) bool {
	for rest := listed.keys(); rest.Start < rest.End; { // it may have split or merged as well
		newest := listed
		for _, r := range replicas {
			if r.Epoch > newest.Epoch && r.keys().Start <= rest.Start && rest.Start < r.keys().End {
				newest = r
			}
		}
		chosen := listed.Protocol == "owner" && newest.Protocol == "owner" && newest.votingSites() >= listed.votingSites()
		if newest.Epoch == listed.Epoch || !chosen || newest.keepsMajority(isolated) {
			return false
		}
		rest.Start = newest.keys().End
	}
	return true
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
