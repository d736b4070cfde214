package backup

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/inflight"
)

// No node can read a FILE, so the command sends its pages as parcels. Each goes to the node that leads its keys.

const (
	// parcelBytes has a page go in one call, though it ends a little beyond pageBytes. A node takes only so many calls at once.
	parcelBytes = 2 * batchBytes
	// The command sends to so many nodes at once, and to so many groups of each.
	nodesAtOnce, groupsAtOnce = 8, 4
)

// parcelBounds is for the pages that are in flight to one node, which has them all in memory.
var parcelBounds = inflight.Bounds{Least: readers, Most: 8 * readers, Bytes: 64 << 20, Prompt: 600 * time.Millisecond}

type fileSource struct {
	*restore
	// These are by the numbers of the pages.
	marks []bookmark
	spans []keys.Span // from the least key of each to its greatest

	reading sync.Mutex
	in      io.ReadSeeker
}

func (r *restore) openFile(in io.ReadSeeker) (err error) {
	r.source = &fileSource{restore: r, in: in}
	r.Manifest, err = (&reader{in: bufio.NewReader(in)}).manifest()
	return err
}

func (*fileSource) name() string { return "" }

func (f *fileSource) selection(nth int) selection {
	return selection{Prefix: f.prefix, Markers: f.markers, Tombstones: f.orphaned[nth]}
}

func (f *fileSource) check(ctx context.Context, found func(int, contents)) error {
	if err := rewind(f.in); err != nil {
		return err
	}
	f.marks, f.spans = nil, nil
	var checks errgroup.Group
	checks.SetLimit(readers)
	s, err := scanMarked(f.in, func(p page, at bookmark) error {
		nth := len(f.marks)
		f.marks, f.spans = append(f.marks, at), append(f.spans, p.span())
		checks.Go(func() error {
			found(nth, f.selection(nth).contentsOf(f.selection(nth).last(p)))
			return nil
		})
		return ctx.Err()
	})
	checks.Wait()
	f.Omissions = s.Omissions
	return err
}

func (f *fileSource) ingest(ctx context.Context, leased bool) error {
	due := f.due(leased)
	if len(due) == 0 {
		return nil
	}
	groups, err := f.cluster.groups(ctx)
	if err != nil {
		return err
	}
	routes := f.routes(groups, slices.Sorted(maps.Keys(due)))
	return forEach(ctx, routes, nodesAtOnce, func(ctx context.Context, r *route) error { return f.follow(ctx, r, leased) })
}

// A route is the pages that go to one node.
type route struct {
	via    *cluster
	groups [][]int // the numbers of the pages of each
}

// routes divides some pages by the way that they go.
func (f *fileSource) routes(groups []admin.Group, pages []int) (routes []*route) {
	ways := make(map[string]*route)
	var last *route
	var lastGroup plan.GroupID
	for _, nth := range pages {
		g := groupOf(groups, keys.User(string(f.pages[nth].First)))
		barred := f.cluster.barredFrom(f.spans[nth].Intersect(f.span()), f.sites)
		way := fmt.Sprint(g.LeaderNode, barred)
		if ways[way] == nil {
			ways[way] = &route{via: f.cluster.wayTo(g.LeaderNode, barred)}
			routes = append(routes, ways[way])
		}
		r := ways[way]
		if r != last || g.ID != lastGroup {
			r.groups = append(r.groups, nil)
		}
		r.groups[len(r.groups)-1] = append(r.groups[len(r.groups)-1], nth)
		last, lastGroup = r, g.ID
	}
	return routes
}

// wayTo returns the nodes to try for a parcel: its leader, and then the others, but none in a barred site. Those that have not
// answered the command come last. If that leaves none that has, the parcel goes through the node that was named.
func (c *cluster) wayTo(leader string, barred []plan.Site) *cluster {
	const leads, answers, silent = 0, 1, 2
	rank := func(n node) int {
		switch {
		case n.limits.MaxRequestBytes == 0:
			return silent
		case n.name == leader:
			return leads
		}
		return answers
	}
	nodes := slices.DeleteFunc(slices.Clone(c.nodes), func(n node) bool { return slices.Contains(barred, n.site) })
	slices.SortStableFunc(nodes, func(a, b node) int { return rank(a) - rank(b) })
	if len(nodes) == 0 || rank(nodes[0]) == silent {
		nodes = slices.Insert(nodes, 0, c.nodes[0])
	}
	return &cluster{status: c.status, nodes: nodes}
}

// order returns the route's pages, taking from a few groups in turn. One group is applied by one thread, and starts slowly.
func (r *route) order() (pages []int) {
	for left := slices.Clone(r.groups); len(left) > 0; {
		for i := range min(len(left), groupsAtOnce) {
			pages, left[i] = append(pages, left[i][0]), left[i][1:]
		}
		left = slices.DeleteFunc(left, func(pages []int) bool { return len(pages) == 0 })
	}
	return pages
}

// follow loads a route's pages.
func (f *fileSource) follow(ctx context.Context, r *route, leased bool) error {
	loads, ctx := errgroup.WithContext(ctx)
	window := inflight.New(parcelBounds)
	for _, nth := range r.order() {
		size := int(f.pages[nth].Size.Bytes)
		if window.Enter(size); ctx.Err() != nil {
			loads.Go(ctx.Err)
			break
		}
		loads.Go(func() error {
			defer window.Leave(size, time.Now())
			return f.loadPage(ctx, nth, leased, func(in ingest) error { return f.send(ctx, r.via, in, nth) })
		})
	}
	return loads.Wait()
}

// send has a node load the selected records of a page.
func (f *fileSource) send(ctx context.Context, via *cluster, in ingest, nth int) error {
	f.reading.Lock()
	p, err := reread(f.in, f.marks[nth])
	f.reading.Unlock()
	if err != nil {
		return err
	}
	p, _ = f.selection(nth).of(f.selection(nth).last(p))
	p, err = in.prepare(p)
	in.Ranks = nil
	for _, some := range p.batches(parcelBytes) {
		t := task{Parcel: &in, records: codec.Append(make([]byte, 0, some.bytes()+recordBytes*len(some)), &some)}
		if err := via.call(ctx, func(ctx context.Context, n node) error { _, err := n.run(ctx, t); return err }); err != nil {
			return err
		}
	}
	return err
}

// span returns the narrowest that has all of a page's keys.
func (p page) span() keys.Span {
	if len(p) == 0 {
		return keys.Span{}
	}
	byKey := func(a, b record) int { return bytes.Compare(a.key, b.key) }
	return keys.Span{Start: keys.User(string(slices.MinFunc(p, byKey).key)), End: keys.User(string(slices.MaxFunc(p, byKey).key)) + "\x00"}
}
