package admin

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
)

// MaxScatterKeys is as many as one call can place in its time.
const MaxScatterKeys = 64

// A ScatterRequest has a group start at each of some keys, which are in rising order. Those groups that are still small
// are dealt round the nodes of each site.
type ScatterRequest struct {
	Keys []Key  `json:"keys"`
	Turn uint32 `json:"turn,omitempty"` // how many keys came before these, in other calls
	// Home is the site to keep them around, where a policy limits their copies. They otherwise stay in the sites that they have.
	Home plan.Site `json:"home,omitempty"`
}

func scatter(ctx context.Context, l *loop.Loop, request ScatterRequest) error {
	if len(request.Keys) > MaxScatterKeys {
		return bad("keys: give at most %d at a time", MaxScatterKeys)
	}
	if request.Home != "" && !slices.Contains(l.Membership().Sites(), request.Home) {
		return bad("home: no node is in %q", request.Home)
	}
	var at []string
	for i, quoted := range request.Keys {
		key, err := KeyRequest{quoted}.key()
		switch {
		case err != nil:
			return err
		case !keys.MayStartGroup(key):
			return host.ErrBadBound
		case i > 0 && key <= at[i-1]:
			return bad("keys: give them in rising order")
		}
		at = append(at, key)
	}
	return placement{l, at, request}.bisect(ctx, 0, len(at))
}

// A placement is a ScatterRequest whose keys have been checked.
type placement struct {
	loop *loop.Loop
	at   []string
	ScatterRequest
}

// bisect makes the cuts at[from:to], by halves since a group makes one split at a time. The group before those cuts is
// moved as soon as it has none left to make.
func (p placement) bisect(ctx context.Context, from, to int) error {
	if from == to {
		if from == 0 {
			return nil
		}
		key, turn := p.at[from-1], p.Turn+uint32(from-1)
		return p.loop.Do(ctx, func(h *host.Host, done func(error)) { h.Scatter(key, turn, p.Home, done) })
	}
	middle := (from + to) / 2
	if err := p.loop.Do(ctx, func(h *host.Host, done func(error)) { h.SplitForScatter(p.at[middle], done) }); err != nil {
		return err
	}
	var halves errgroup.Group
	halves.Go(func() error { return p.bisect(ctx, from, middle) })
	halves.Go(func() error { return p.bisect(ctx, middle+1, to) })
	return halves.Wait()
}
