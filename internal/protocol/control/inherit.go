package control

import (
	"maps"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	inheritedStatsLifetime = 10 * time.Second
	maxInheritedStats      = 4096
)

// An inheritedStats is what was known of some keys when they split off, merged or changed leader. It waits
// under its first key for whoever leads that key next, so that no group starts blind.
type inheritedStats struct {
	wire.InheritedStats
	at     clock.Instant
	split  bool // it was left by a split on this node
	passed bool // it came from another node, and goes no further
}

func (c *Controller) keep(l *inheritedStats) {
	if len(c.inherited) < maxInheritedStats {
		l.at = c.Clock.Now()
		c.inherited[l.Span.Start] = l
	}
}

func (c *Controller) pass(l *inheritedStats, to plan.NodeID) {
	if !l.passed && to != c.Self && to != 0 {
		delete(c.inherited, l.Span.Start)
		c.Env.Send(to, &l.InheritedStats)
	}
}

func (c *Controller) expireInheritedStats() {
	maps.DeleteFunc(c.inherited, func(_ string, l *inheritedStats) bool { return c.Clock.Since(l.at) > inheritedStatsLifetime })
}

// retire stops steering a group.
func (c *Controller) retire(h *Held) {
	s := h.steered
	if s == nil {
		return
	}
	h.steered = nil
	c.leading--
	l := wire.InheritedStats{Span: s.span, Traffic: s.traffic.Within(s.span), Ledger: s.ledger.Memory(), Moves: s.moves}
	l.Partners = s.partners.Partners
	if s.last != nil {
		record := *s.last.Switch
		l.Switch = &record
	}
	c.keep(&inheritedStats{InheritedStats: l})
}

// steering returns the state of a group that this node leads, brought up to date with its span.
func (c *Controller) steering(h *Held) *steered {
	span, now := h.Span(), c.Clock.Now()
	if h.steered == nil {
		h.steered = &steered{span: span, since: now, active: now, spared: c.inheritSparing(h.Plan().Goal)}
		c.leading++
	}
	s := h.steered
	if l := c.inherited[span.Start]; l != nil {
		delete(c.inherited, span.Start)
		s.traffic.Absorb(now, l.Traffic)
		s.span.End, s.moves = l.Span.End, slices.Clone(l.Moves)
		s.halved = l.split
		if s.last == nil {
			s.ledger, s.partners.Partners = l.Ledger, l.Partners
			s.last = inherit(l.Switch)
		}
	}
	if l := c.inherited[s.span.End]; l != nil && s.span.End < span.End {
		delete(c.inherited, s.span.End)
		s.traffic.Absorb(now, l.Traffic)
	}
	if span.End < s.span.End {
		rest := keys.Span{Start: span.End, End: s.span.End}
		s.ledger = s.ledger.Restart() // its credits were earned on other keys too
		// The moves stay with the left half, or every group cut from this one would go the same way.
		right := wire.InheritedStats{Span: rest, Traffic: s.traffic.Within(rest), Ledger: s.ledger, Partners: s.partners.Partners}
		c.keep(&inheritedStats{InheritedStats: right, split: true})
		s.traffic, s.cutAt, s.halved = s.traffic.Within(span), now, true
	}
	s.span = span
	return s
}
