package overview

import (
	"cmp"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// maxBands is about as many as a screen can tell apart.
const maxBands = 160

// A leadership is a group, and the site of the node that says it leads it.
type leadership struct {
	Group
	leader plan.Site
}

func (c leadership) stripe() Stripe {
	if c.leader == "" {
		return Stripe{Start: spell(c.Span.Start)}
	}
	return Stripe{Start: spell(c.Span.Start), Protocol: c.Protocol.String(), Leader: c.leader}
}

func settle(leaderships []leadership) []leadership {
	return plan.Latest(leaderships, func(c leadership) (keys.Span, plan.Epoch) { return c.Span, c.Epoch })
}

// cover returns leaderships for the whole key space, from two lists without overlaps. A group that is changing
// hands may be reported by nobody, so the gaps are filled from the frame before, and only then left blank.
func cover(now, before []leadership) []leadership {
	all := slices.Clone(now)
	for _, gap := range gaps(now) {
		i, _ := slices.BinarySearchFunc(before, gap.Start, func(c leadership, key string) int {
			return cmp.Compare(c.Span.End, key+"\x00")
		})
		for ; i < len(before) && before[i].Span.Start < gap.End; i++ {
			c := before[i]
			c.Span = keys.Span{Start: max(c.Span.Start, gap.Start), End: min(c.Span.End, gap.End)}
			all = append(all, c)
		}
	}
	all = settle(all)
	for _, gap := range gaps(all) {
		all = append(all, leadership{Group: Group{Span: gap}})
	}
	return settle(all)
}

func gaps(settled []leadership) []keys.Span {
	var found []keys.Span
	at := keys.Users.Start
	for _, c := range settled {
		if at < c.Span.Start {
			found = append(found, keys.Span{Start: at, End: c.Span.Start})
		}
		at = c.Span.End
	}
	if at < keys.Users.End {
		found = append(found, keys.Span{Start: at, End: keys.Users.End})
	}
	return found
}

// bandsOf divides leaderships, which cover the key space, evenly among at most maxBands.
func bandsOf(leaderships []leadership) []Band {
	var bands []Band
	for neighbours := range slices.Chunk(leaderships, (len(leaderships)+maxBands-1)/maxBands) {
		bands = append(bands, bandOf(neighbours))
	}
	return bands
}

func bandOf(leaderships []leadership) Band {
	busiest := slices.MaxFunc(leaderships, func(a, b leadership) int { return cmp.Compare(a.Latencies.Rate, b.Latencies.Rate) })
	b := Band{Busiest: spell(busiest.Span.Start)}
	weights := map[Stripe]float64{}
	start := spell(leaderships[0].Span.Start)
	for _, c := range leaderships {
		stripe := c.stripe()
		stripe.Start = start
		weights[stripe] += 1 + c.Latencies.Rate
		if weights[stripe] > weights[b.Stripe] {
			b.Stripe = stripe
		}
		if c.leader != "" {
			b.Groups++
		}
		b.Keys += c.Keys
		b.Rate += c.Latencies.Rate
		b.Predicted += c.Latencies.Rate * c.Latencies.Predicted
		b.Measured += c.Latencies.Rate * c.Latencies.Measured
	}
	b.Rate, b.Predicted, b.Measured = round(b.Rate), round(b.Predicted/b.Rate), round(b.Measured/b.Rate)
	return b
}

func stripesOf(bands []Band) []Stripe {
	stripes := make([]Stripe, len(bands))
	for i, b := range bands {
		stripes[i] = b.Stripe
	}
	alike := func(a, b Stripe) bool { return a.Protocol == b.Protocol && a.Leader == b.Leader }
	return slices.Clone(slices.CompactFunc(stripes, alike))
}
