package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/internal/admin"
	"github.com/shapeshift-kv/shapeshift/lab/workload"
)

const cutsInFlight = 256

// Cut splits the tables into about so many groups, with equal numbers of rows. It lets a little data
// stand for a great deal.
func (b *Bench) Cut(ctx context.Context, groups int) error {
	nodes := b.cfg.Nodes
	if nodes[0].Admin == "" {
		return errors.New("--groups needs the nodes' admin addresses; add them to the cluster file")
	}
	// A group makes one split at a time, so each round halves every group that there is.
	for round := [][]admin.Key{bounds(b.cfg.Workload.Tables, groups)}; len(round) > 0; {
		var next [][]admin.Key
		splits, ctx := errgroup.WithContext(ctx)
		splits.SetLimit(cutsInFlight)
		for i, keys := range round {
			if len(keys) == 0 {
				continue
			}
			middle, node := len(keys)/2, admin.Client{Addr: nodes[i%len(nodes)].Admin}
			next = append(next, keys[:middle], keys[middle+1:])
			splits.Go(func() error { return node.Post(ctx, "/api/split", admin.KeyRequest{Key: keys[middle]}) })
		}
		if err := splits.Wait(); err != nil {
			return fmt.Errorf("splitting: %w", err)
		}
		round = next
	}
	return nil
}

// bounds returns, in order, the first keys of so many equal runs of the tables' rows.
func bounds(tables []*workload.Table, groups int) []admin.Key {
	rows := 0
	for _, t := range tables {
		rows += t.Rows()
	}
	var keys []admin.Key
	for _, t := range tables {
		share := min(max(groups*t.Rows()/rows, 1), t.Rows())
		for i := range share {
			keys = append(keys, admin.Quote(string(t.AppendKey(nil, workload.Row(i*t.Rows()/share)))))
		}
	}
	slices.Sort(keys)
	return keys
}
