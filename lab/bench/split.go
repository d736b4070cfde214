package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/lab/workload"
)

const (
	splitsInFlight = 256
	// Groups are born on their parents' nodes. Until there are so many for each node, they are given
	// time to spread, as they would while real data grew.
	groupsPerNode = 6
	spreadTimeout = 2 * time.Minute
	scatterTries  = 4
)

// Split divides the tables into about so many groups, of equal size. That lets a little data stand for a
// great deal, or a great deal be loaded into many nodes at once.
func (b *Bench) Split(ctx context.Context, groups int) error {
	nodes := b.cfg.Nodes
	if nodes[0].Admin == "" {
		return errors.New("--groups needs the nodes' admin addresses; add them to the cluster file")
	}
	rest, err := b.placeAtHome(ctx, workload.Bounds(b.cfg.Workload.Tables, groups))
	if err != nil {
		return err
	}
	// A group makes one split at a time, so each round halves every group that there is.
	for round := [][]admin.Key{rest}; len(round) > 0; {
		var next [][]admin.Key
		splits, splitting := errgroup.WithContext(ctx)
		splits.SetLimit(splitsInFlight)
		for i, keys := range round {
			if len(keys) == 0 {
				continue
			}
			middle, node := len(keys)/2, admin.Client{Addr: nodes[i%len(nodes)].Admin}
			next = append(next, keys[:middle], keys[middle+1:])
			splits.Go(func() error { return node.Post(splitting, "/api/split", admin.KeyRequest{Key: keys[middle]}) })
		}
		if err := splits.Wait(); err != nil {
			return fmt.Errorf("splitting: %w", err)
		}
		if len(next) >= len(nodes) && len(round) < groupsPerNode*len(nodes) {
			if err := awaitSpread(ctx, admin.Client{Addr: nodes[0].Admin}); err != nil {
				return err
			}
		}
		round = next
	}
	return nil
}

// awaitSpread returns once no group has moved for a few seconds, or it has waited long enough.
func awaitSpread(ctx context.Context, node admin.Client) error {
	moving := func(g admin.Group) bool {
		return g.Switching || g.Down || len(g.Replicas) != len(slices.Compact(g.Replicas))
	}
	for calm, deadline := 0, time.Now().Add(spreadTimeout); calm < 6 && time.Now().Before(deadline); calm++ {
		time.Sleep(time.Second)
		var groups []admin.Group
		if err := node.Get(ctx, "/api/groups", &groups); err != nil {
			return fmt.Errorf("listing the groups: %w", err)
		}
		if slices.ContainsFunc(groups, moving) {
			calm = 0
		}
	}
	return nil
}

// placeAtHome makes the groups of the rows whose policy limits their copies, each around the site that its rows belong to.
// They would otherwise move there only once they had data. It returns the other bounds.
func (b *Bench) placeAtHome(ctx context.Context, bounds []string) (rest []admin.Key, err error) {
	node := admin.Client{Addr: b.cfg.Nodes[0].Admin}
	var listed []admin.Policy
	if err := node.Get(ctx, "/api/policies", &listed); err != nil {
		return nil, fmt.Errorf("listing the policies: %w", err)
	}
	var policies policy.Table
	for _, each := range listed {
		p, err := each.Parse()
		if err != nil {
			return nil, err
		}
		policies = policies.With(p)
	}
	homes, placing := errgroup.WithContext(ctx)
	for _, t := range b.cfg.Workload.Tables {
		for site, name := range b.cfg.Workload.Sites {
			first, last := string(t.AppendKey(nil, t.Row(site, 0))), string(t.AppendKey(nil, t.Row(site, t.RowsPerSite-1)))
			if policies.For(keys.User(first)).Copies == 0 {
				continue
			}
			all := len(bounds)
			bounds = slices.DeleteFunc(bounds, func(key string) bool { return first <= key && key <= last })
			// A whole number for each node of a site leaves them even.
			nodes := max(len(b.cfg.Nodes)/len(b.cfg.Workload.Sites), 1)
			count := min(max((all-len(bounds)+nodes/2)/nodes, 1)*nodes, t.RowsPerSite)
			var at []admin.Key
			for i := range count {
				at = append(at, admin.Quote(string(t.AppendKey(nil, t.Row(site, i*t.RowsPerSite/count)))))
			}
			homes.Go(func() error { return scatter(placing, node, at, plan.Site(name)) })
		}
	}
	for _, key := range bounds {
		rest = append(rest, admin.Quote(key))
	}
	return rest, homes.Wait()
}

// scatter places the first group of each call before the others, so that the calls then split on different nodes.
func scatter(ctx context.Context, node admin.Client, at []admin.Key, home plan.Site) error {
	for _, most := range []int{1, admin.MaxScatterKeys} {
		var calls errgroup.Group
		for first := 0; first < len(at); first += admin.MaxScatterKeys {
			request := admin.ScatterRequest{Keys: at[first:min(first+most, len(at))], Turn: uint32(first), Home: home}
			calls.Go(func() error {
				err := node.Post(ctx, "/api/scatter", request)
				for tries := 1; err != nil && tries < scatterTries; tries++ { // a call that timed out has placed some of them
					err = node.Post(ctx, "/api/scatter", request)
				}
				return err
			})
		}
		if err := calls.Wait(); err != nil {
			return fmt.Errorf("placing groups around %s: %w", home, err)
		}
	}
	return nil
}
