package control

import (
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/cut"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	maxGroupBytes = 192 << 20 // a replica is rebuilt or moved as one snapshot
	maxSplitKey   = 256       // bytes of a key at which a group starts, unless its keys share that many
	maxSplits     = 32        // ordered at once
	maxReplicas   = 8192      // on one node; past it, groups are split only for their size and for policies

	// A search of a group's samples takes a few hundred microseconds. One is made when searchAfter of
	// them are new, but only once in searchInterval, and the node makes only a few in a tick.
	searchAfter     = 24
	searchInterval  = 500 * time.Millisecond
	searchesPerTick = 4
	// splitTimeout is how long to wait for the next split that has been ordered, before thinking again.
	splitTimeout = 2 * time.Second

	// Neighbours merge when both have been idle for coldAfter, and are small together. A boundary
	// costs next to nothing to keep, and a second or two to find again.
	coldAfter      = 10 * time.Minute
	maxMergedBytes = maxGroupBytes / 4
	// A node tries a merge once in mergeInterval, and each group once in mergeRetry, so that all get their turn.
	mergeInterval, mergeRetry = 500 * time.Millisecond, time.Minute
)

// resizeLimits is what bounds the splits and merges of all a node's groups.
type resizeLimits struct {
	policyBounds []string // from fixedBounds
	replicas     int      // how many the node has
	searches     int      // how many more this tick may make
	nextMerge    clock.Instant
}

// fixedBounds returns, in order, the keys at which groups must start. Those are where policies change. With links between
// sites, leases are kept apart too: a log is sent in order, so their renewals would wait behind clients' values.
func fixedBounds(members *membership.View) []string {
	bounds := members.Policies.Bounds()
	if members.Leases && len(members.Sites()) > 1 {
		bounds = append(bounds, keys.FirstLeaseRow)
	}
	return bounds
}

// A resizer splits one group where the policy changes, where its traffic differs, and when it is too large or too
// busy. It merges the group into its left neighbour when both are cold. The system group is left as it is.
type resizer struct {
	node    *shared
	replica *member
	traffic *observe.Traffic

	searched   clock.Instant
	contention model.Contention // estimated from the samples at each search
	lowestKey  string           // of the last splits that were ordered
	progressed clock.Instant    // when they were ordered, or when one of them was last made
	loaded     int64            // the bytes of a bulk load, at the last call of spreadLoad
	nextLook   clock.Instant    // when that may look at its keys again

	since   clock.Instant // when this node began to lead
	active  clock.Instant // when the group last had traffic, or else since
	offered clock.Instant // when it last looked into a merge
}

// resize splits or merges the group if it should be, and notes in the situation whether a split is under way.
func (r *resizer) resize(s *situation) {
	if s.group.ID == plan.SystemGroup {
		return
	}
	if s.splitting = r.splitting(s.span); s.splitting {
		return
	}
	if !r.split(s, "policy", r.policyBounds(s.span)...) && !r.splitForSize(s) && !r.split(s, "traffic", r.search(s)...) {
		r.offerMerge(s)
	}
}

// separate makes only the splits that policies call for, in a group that cannot be placed. Its first key's sites may
// all be lost while those of later keys are not.
func (r *resizer) separate(span keys.Span) {
	if !r.splitting(span) {
		s := &situation{view: r.node.view, span: span}
		s.group.ID = r.replica.Group()
		r.split(s, "policy", r.policyBounds(span)...)
	}
}

// splitting reports whether some of the splits that were ordered are still to come. They are made from right to left.
func (r *resizer) splitting(span keys.Span) bool {
	return r.lowestKey != "" && r.lowestKey < span.End && r.node.view.Clock.Since(r.progressed) < splitTimeout
}

// split orders splits at some keys, which are in rising order, and reports whether any is inside the group.
func (r *resizer) split(s *situation, reason string, at ...string) bool {
	invariant.Check(slices.IsSorted(at), "split keys are in rising order")
	for _, key := range slices.Backward(at[:min(len(at), maxSplits)]) {
		if key > s.span.Start && key < s.span.End {
			r.node.out.command(Command{Kind: Split, Group: s.group.ID, Key: key})
			r.node.out.report(event.Event{Kind: event.SplitChosen, Group: s.group.ID, Reason: reason})
			r.lowestKey, r.progressed = key, s.view.Clock.Now()
			s.splitting, s.switching = true, true
		}
	}
	return s.splitting
}

// policyBounds returns the keys inside a span at which the policy changes.
func (r *resizer) policyBounds(span keys.Span) []string {
	bounds := r.node.resizing.policyBounds
	from := sort.Search(len(bounds), func(i int) bool { return bounds[i] > span.Start })
	return bounds[from:sort.SearchStrings(bounds, span.End)]
}

func (r *resizer) splitForSize(s *situation) bool {
	return weight(r.replica.Usage()) > maxGroupBytes && r.halveBytes(s, "size")
}

// halveBytes splits a group in the middle of its data, and reports whether it did.
func (r *resizer) halveBytes(s *situation, reason string) bool {
	middle := r.replica.Middle()
	key := middle[:min(len(middle), maxSplitKey)]
	if key <= s.span.Start {
		key, _, _ = strings.Cut(middle, keys.Fill)
	}
	return s.group.ID != plan.SystemGroup && r.split(s, reason, key)
}

// weight returns a group's size for splitting and merging. A voter's snapshot carries the history too, so that counts
// once it is most of the group.
func weight(u wire.Usage) int64 { return max(u.LiveBytes, u.TotalBytes/4) }

// search looks through the group's samples, if it is time to, and returns the keys at which its traffic changes.
func (r *resizer) search(s *situation) []string {
	samples, fresh, limits := r.traffic.Samples, r.traffic.Fresh(), &r.node.resizing
	early := fresh != len(samples) && s.view.Clock.Since(r.searched) < searchInterval
	if fresh < max(searchAfter, len(samples)/8) || early || limits.searches == 0 {
		return nil
	}
	limits.searches--
	r.traffic.Seen()
	r.searched = s.view.Clock.Now()
	r.contention = r.contention.Blend(observe.Contention(samples), min(float64(fresh)/float64(len(samples)), 0.5))
	if limits.replicas >= maxReplicas {
		return nil
	}
	// Each batch of a load in order comes from one site, which says nothing of who will use its keys.
	bounds, growth := cut.Boundaries(samples, cut.Judge(s.model)), r.replica.Growth()
	if len(bounds) == 0 || growth.Rate > 0 && cut.IsCell(s.span) {
		return nil
	}
	return slices.DeleteFunc(bounds, cut.Swept(growth).Contains)
}

// halve splits a group that is too busy for one node, and reports whether it did.
func (r *resizer) halve(s *situation) bool {
	if r.splitting(s.span) || r.node.resizing.replicas >= maxReplicas || s.group.ID == plan.SystemGroup {
		return false
	}
	key, ok := cut.Middle(r.traffic.Samples)
	return ok && r.split(s, "load", key)
}

// idleFor returns how long the group has had no traffic. For the time before this node led it, that goes by the last
// write and by what its own replica has seen. Otherwise groups whose leaders change every few minutes would never
// merge, and keys that grow with time would leave thousands behind.
func (r *resizer) idleFor() time.Duration {
	const listensFor = 3 * time.Second // before it believes that no site has traffic to report

	c := r.node.view.Clock
	watched := c.Since(r.active)
	if r.active != r.since || watched < listensFor {
		return watched
	}
	before := r.replica.Unwritten()
	if r.replica.used != 0 {
		before = min(before, c.Since(r.replica.used))
	}
	return max(watched, before)
}

// offerMerge queries the left neighbour of a group that is cold and small, unless a policy starts between them.
func (r *resizer) offerMerge(s *situation) {
	now, limits := s.view.Clock.Now(), &r.node.resizing
	if r.node.settings.NoMerging || r.idleFor() < coldAfter || s.switching {
		return
	}
	if now < limits.nextMerge || r.offered != 0 && now.Sub(r.offered) < mergeRetry {
		return
	}
	_, startsPolicy := slices.BinarySearch(limits.policyBounds, s.span.Start)
	if !startsPolicy && weight(r.replica.Usage()) <= maxMergedBytes {
		limits.nextMerge, r.offered = now.Add(mergeInterval), now
		r.node.out.query(Query{Kind: LeftNeighbour, Group: s.group.ID, Key: s.span.Start})
	}
}

// hearLeft merges the group into its left neighbour, if that is cold and small too.
func (r *resizer) hearLeft(q Query, left wire.GroupStatus) {
	cold := left.Latencies.IdleFor >= coldAfter-mergeRetry && !left.Switching
	small := weight(left.Usage)+weight(r.replica.Usage()) <= maxMergedBytes
	if cold && small && left.Descriptor.Group != plan.SystemGroup {
		r.node.out.command(Command{Kind: Merge, Group: q.Group, Key: q.Key})
		r.node.out.report(event.Event{Kind: event.MergeChosen, Group: q.Group, Reason: "idle"})
	}
}
