package backup

import (
	"context"
	"fmt"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

// spread visits some spans, a few at a time at each node, and stops at the first error. A span goes to the node with the
// fewest so far, among those that suit its first key, or else among all. If that node fails, its visits go on through
// others. None goes through a site that the policies bar from the span, unless they bar every site from some of it.
func (c *cluster) spread(
	ctx context.Context, spans []keys.Span, sites policy.Table, suited func(key string) []string,
	visit func(ctx context.Context, via *cluster, i int) error,
) error {
	queues, ways := make(map[string][]stop), make(map[string]*cluster)
	for i, span := range spans {
		barred := c.barredFrom(span, sites)
		isBarred := func(n node) bool { return len(barred) < len(c.status.Sites) && slices.Contains(barred, n.site) }
		best := c.leastBusy(queues, len(spans), suited(span.Start), isBarred)
		if best < 0 {
			return fmt.Errorf("no node in a permitted site can take %v", rangeOf(span))
		}
		name := c.nodes[best].name
		way := fmt.Sprint(name, barred)
		if ways[way] == nil {
			ways[way] = &cluster{status: c.status, nodes: slices.DeleteFunc(slices.Concat(c.nodes[best:], c.nodes[:best]), isBarred)}
		}
		queues[name] = append(queues[name], stop{ways[way], i})
	}
	return visitQueues(ctx, queues, visit)
}

// A stop is the number of a span, and the nodes through which to visit it.
type stop struct {
	via *cluster
	i   int
}

// leastBusy returns the index of the node that should take one more of so many stops, or -1 if all are barred. A suited
// node comes before any other, and one that is down comes last.
func (c *cluster) leastBusy(queues map[string][]stop, stops int, suited []string, isBarred func(node) bool) int {
	best, least := -1, 0
	for j, n := range c.nodes {
		cost := len(queues[n.name])
		if n.down {
			cost += 2 * stops
		} else if !slices.Contains(suited, n.name) {
			cost += stops
		}
		if !isBarred(n) && (best < 0 || cost < least) {
			best, least = j, cost
		}
	}
	return best
}

// visitQueues works through each node's queue, tasksPerNode stops at a time.
func visitQueues(ctx context.Context, queues map[string][]stop, visit func(ctx context.Context, via *cluster, i int) error) error {
	visits, ctx := errgroup.WithContext(ctx)
	for _, queue := range queues {
		// Neighbours are often in one group, so those that run together are taken from far apart.
		next, stride := make(chan stop, len(queue)), (len(queue)+tasksPerNode-1)/tasksPerNode
		for first := range stride {
			for i := first; i < len(queue); i += stride {
				next <- queue[i]
			}
		}
		close(next)
		for range tasksPerNode {
			visits.Go(func() error {
				for s := range next {
					if err := visit(ctx, s.via, s.i); err != nil {
						return err
					}
				}
				return nil
			})
		}
	}
	return visits.Wait()
}

// barredFrom returns the sites that the policies bar from some of a span.
func (c *cluster) barredFrom(span keys.Span, sites policy.Table) (barred []plan.Site) {
	for _, site := range c.status.Sites {
		if !sites.Permits(span, site.Name) {
			barred = append(barred, site.Name)
		}
	}
	return barred
}

func anyNode(string) []string { return nil }

// groupOf returns the group of a key, from a list of them all.
func groupOf(groups []admin.Group, key string) admin.Group {
	after := sort.Search(len(groups), func(i int) bool {
		start, _ := groups[i].Start.Stored() // a wrong group would only be slower
		return !groups[i].System && start > key
	})
	return groups[max(after, 1)-1]
}
