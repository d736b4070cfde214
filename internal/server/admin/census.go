package admin

import (
	"context"
	"fmt"
	"math/big"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// parallelProbes covers 10,000 groups in twenty round trips, without crowding out clients.
const parallelProbes = 512

// An inspector returns the status of the group that holds a key.
type inspector func(ctx context.Context, key string) (wire.GroupStatus, error)

// census returns, in order, groups that cover span and do not overlap. They are not of one instant.
// No node has a list of them all, so it asks about keys, starting with the hints, until the answers
// cover the span. Asking for one group after another would take a round trip for each.
func census(ctx context.Context, inspect inspector, span keys.Span, hints []string) ([]wire.GroupStatus, error) {
	var found []wire.GroupStatus
	for probes := append(hints, span.Start); len(probes) > 0; probes = probesFor(found, span) {
		answers := make([]wire.GroupStatus, len(probes))
		round, ctx := errgroup.WithContext(ctx)
		round.SetLimit(parallelProbes)
		for i, key := range probes {
			round.Go(func() (err error) {
				if answers[i], err = inspect(ctx, key); err != nil {
					return fmt.Errorf("the group that holds %q does not answer: %w", keys.Bare(key), err)
				}
				return nil
			})
		}
		if err := round.Wait(); err != nil {
			return nil, err
		}
		found = plan.Latest(append(found, answers...), func(g wire.GroupStatus) (keys.Span, plan.Epoch) {
			return g.Descriptor.Span, g.Descriptor.Epoch
		})
	}
	return found, nil
}

// probesFor picks keys in the gaps that found leaves. A gap's first key is sure to shrink it, and
// one in its middle may cut it in two, which doubles the pace.
func probesFor(found []wire.GroupStatus, span keys.Span) []string {
	covered := make([]keys.Span, len(found))
	for i, g := range found {
		covered[i] = g.Descriptor.Span
	}
	var probes []string
	for _, gap := range (keys.Set{span}).Without(keys.NewSet(covered...)) {
		probes = append(probes, gap.Start)
		for _, key := range []string{middle(gap), nearEnd(gap)} {
			if gap.Contains(key) {
				probes = append(probes, key)
			}
		}
	}
	return probes
}

// middle reads the bounds as fractions in base 256, and returns their mean.
func middle(span keys.Span) string {
	width := max(len(span.Start), len(span.End)) + 1
	number := func(key string) *big.Int {
		digits := make([]byte, width)
		copy(digits, key)
		return new(big.Int).SetBytes(digits)
	}
	sum := new(big.Int).Add(number(span.Start), number(span.End))
	return string(sum.Rsh(sum, 1).FillBytes(make([]byte, width)))
}

// nearEnd returns a key just before the span's end. The last group before an empty stretch of the
// key space holds every middle, until it is found.
func nearEnd(span keys.Span) string {
	key := []byte(span.End)
	last := len(key) - 1
	if key[last] == 0 {
		return string(key[:last])
	}
	key[last]--
	return string(key) + "\xff\xff\xff\xff"
}
