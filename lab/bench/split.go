package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/lab/workload"
)

const (
	splitsInFlight = 256
	// Groups are born on their parents' nodes. Until there are so many for each node, they are given
	// time to spread, as they would while real data grew.
	groupsPerNode = 6
	spreadTimeout = 2 * time.Minute
)

// Split divides the tables into about so many groups, of equal size. That lets a little data stand for a
// great deal, or a great deal be loaded into many nodes at once.
func (b *Bench) Split(ctx context.Context, groups int) error {
	nodes := b.cfg.Nodes
	if nodes[0].Admin == "" {
		return errors.New("--groups needs the nodes' admin addresses; add them to the cluster file")
	}
	// A group makes one split at a time, so each round halves every group that there is.
	for round := [][]admin.Key{bounds(b.cfg.Workload.Tables, groups)}; len(round) > 0; {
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

func bounds(tables []*workload.Table, groups int) (keys []admin.Key) {
	for _, key := range workload.Bounds(tables, groups) {
		keys = append(keys, admin.Quote(key))
	}
	return keys
}
