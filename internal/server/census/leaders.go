package census

import (
	"context"
	"fmt"
	"math/big"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
)

// parallelProbes is how many leaders can be asked at once without crowding out clients. If there are more groups than
// that, it is quicker to ask each member for all that it leads, though a call takes several round trips.
const parallelProbes = 512

// An inspector returns the status of the group that holds a key.
type inspector func(ctx context.Context, key string) (wire.GroupStatus, error)

// Leaders is Groups for a caller that has no use for a partial answer: it fails if any group is down.
func (n Node) Leaders(ctx context.Context, span keys.Span) ([]wire.GroupStatus, error) {
	found, err := n.askLeaders(ctx, span, time.Minute) // the host gives up sooner
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(found, isDown); i >= 0 {
		return nil, fmt.Errorf("group %d is down: %s", found[i].Descriptor.Group, n.Loop.Membership().Explain(found[i].Blocker))
	}
	return found, nil
}

// askLeaders gives each leader so long to answer. If one does not, it returns what it has, and an error.
func (n Node) askLeaders(ctx context.Context, span keys.Span, timeout time.Duration) ([]wire.GroupStatus, error) {
	inspect := func(ctx context.Context, key string) (wire.GroupStatus, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return loop.Ask(ctx, n.Loop, func(h *host.Host, done func(wire.GroupStatus, error)) { h.Inspect(key, done) })
	}
	known, err := loop.Read(ctx, n.Loop, func(h *host.Host) []plan.Descriptor { return h.Directory(span) })
	if err != nil {
		return nil, err
	}
	var hints []string
	for _, d := range known {
		if d.Span.Start > span.Start {
			hints = append(hints, d.Span.Start)
		}
	}
	var found []wire.GroupStatus
	if len(hints) > parallelProbes {
		found = n.askMembers(ctx, span)
	}
	return cover(ctx, inspect, span, hints, found...)
}

// askMembers returns the working groups in span that the members say they lead. It skips those known to be down.
func (n Node) askMembers(ctx context.Context, span keys.Span) (led []wire.GroupStatus) {
	replicas := n.roll(ctx, question{Span: span, Led: true}, n.downPeers()).Replicas
	led = make([]wire.GroupStatus, len(replicas))
	for i := range replicas {
		led[i] = replicas[i].GroupStatus
	}
	return latest(slices.DeleteFunc(led, isDown))
}

func (n Node) downPeers() (down plan.Nodes) {
	for _, peer := range n.Loop.Status().Peers {
		if !peer.Health.Alive() {
			down = down.With(peer.ID)
		}
	}
	return down
}

// cover returns, in order, groups that cover span and do not overlap, or with an error some of them.
// No node has a list of them all, so it asks about keys, starting with the hints, until the answers
// cover the span. Asking for one group after another would take a round trip for each.
// It does not ask about the groups that have been found already, which are in order.
func cover(ctx context.Context, inspect inspector, span keys.Span, hints []string, found ...wire.GroupStatus) ([]wire.GroupStatus, error) {
	for probes := slices.DeleteFunc(append(hints, span.Start), spansOf(found).Contains); len(probes) > 0; probes = probesFor(found, span) {
		answers := make([]wire.GroupStatus, len(probes))
		round, ctx := errgroup.WithContext(ctx)
		round.SetLimit(parallelProbes)
		for i, key := range probes {
			round.Go(func() (err error) {
				if err = ctx.Err(); err == nil {
					answers[i], err = inspect(ctx, key)
				}
				if err != nil {
					return fmt.Errorf("the group that holds %q does not answer: %w", keys.Bare(key), err)
				}
				return nil
			})
		}
		err := round.Wait()
		answers = slices.DeleteFunc(answers, func(g wire.GroupStatus) bool { return g.Descriptor.Span.Empty() })
		found = latest(append(found, answers...))
		if err != nil {
			return found, err
		}
	}
	return found, nil
}

// latest is plan.Latest. It sorts pointers, since a status is large.
func latest(groups []wire.GroupStatus) []wire.GroupStatus {
	order := make([]*wire.GroupStatus, len(groups))
	for i := range groups {
		order[i] = &groups[i]
	}
	kept := make([]wire.GroupStatus, 0, len(groups))
	for _, g := range plan.Latest(order, func(g *wire.GroupStatus) (keys.Span, plan.Epoch) { return g.Descriptor.Span, g.Descriptor.Epoch }) {
		kept = append(kept, *g)
	}
	return kept
}

func spansOf(groups []wire.GroupStatus) keys.Set {
	spans := make([]keys.Span, len(groups))
	for i, g := range groups {
		spans[i] = g.Descriptor.Span
	}
	return keys.NewSet(spans...)
}

// probesFor picks keys in the gaps that found leaves. A gap's first key is sure to shrink it, and
// one in its middle may cut it in two, which doubles the pace.
func probesFor(found []wire.GroupStatus, span keys.Span) []string {
	var probes []string
	for _, gap := range (keys.Set{span}).Without(spansOf(found)) {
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
