package control

import (
	"maps"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/advice"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/monitor"
)

const (
	inheritedStatsLifetime = 10 * time.Second
	maxInheritedStats      = 4096 // past it they are dropped, and their groups start with no history
)

// An inheritance holds what was known of some keys when they were split off, merged or changed leader. Each record
// waits under its first key for whoever leads that key next, so that no group starts without a history.
type inheritance struct {
	view    *monitor.View
	out     *Output
	byStart map[string]inheritedStats
}

type inheritedStats struct {
	advice.InheritedStats
	at        clock.Instant
	split     bool // it was left by a split on this node
	forwarded bool // it came from another node, and goes no further
}

func newInheritance(view *monitor.View, out *Output) inheritance {
	return inheritance{view, out, make(map[string]inheritedStats)}
}

func (h *inheritance) keep(stats inheritedStats) {
	if len(h.byStart) < maxInheritedStats {
		stats.at = h.view.Clock.Now()
		h.byStart[stats.Span.Start] = stats
	}
}

func (h *inheritance) take(start string) (inheritedStats, bool) {
	stats, ok := h.byStart[start]
	if ok {
		delete(h.byStart, start)
	}
	return stats, ok
}

// forward sends the record that starts at a key, if there is one, to another node that leads the key.
func (h *inheritance) forward(start string, leader plan.NodeID) {
	if stats, ok := h.byStart[start]; ok && !stats.forwarded && leader != h.view.Self && leader != 0 {
		delete(h.byStart, start)
		h.out.Send(leader, new(stats.InheritedStats))
	}
}

func (h *inheritance) expire() {
	maps.DeleteFunc(h.byStart, func(_ string, stats inheritedStats) bool {
		return h.view.Clock.Since(stats.at) > inheritedStatsLifetime
	})
}

// stats returns what the group's next leader should know.
func (p *planner) stats() advice.InheritedStats {
	return advice.InheritedStats{
		Span: p.span, Traffic: p.traffic.Within(p.span), Ledger: p.chooser.ledger.Memory(),
		Partners: p.partners.Partners, Moves: p.placer.Moves(), Switch: p.lastSwitch.snapshot(), Boundary: p.merger.boundary,
	}
}

// followSpan brings the planner up to date with its group's keys. It takes in what has been left for them by an
// earlier leader or a merged neighbour, and leaves what it knows of those that have been split off.
func (p *planner) followSpan(inherited *inheritance) {
	span, now := p.replica.Span(), p.node.view.Clock.Now()
	made := p.splitter.made(span.End)
	if stats, ok := inherited.take(span.Start); ok {
		p.traffic.Absorb(now, stats.Traffic)
		p.span.End, p.justSplit, p.merger.boundary = stats.Span.End, stats.split, stats.Boundary
		p.placer.Inherit(stats.Moves)
		if p.lastSwitch.record == nil {
			p.chooser.ledger, p.partners.Partners = stats.Ledger, stats.Partners
			p.lastSwitch.inherit(stats.Switch)
		}
		if stats.split && made == advice.ByOthers { // its parent has made several splits at once
			made = stats.Boundary.Cause
		}
	}
	if p.span.End < span.End {
		merged, _ := inherited.take(p.span.End)
		p.traffic.Absorb(now, merged.Traffic)
		p.merger.absorb(merged.Boundary)
	}
	if span.End < p.span.End {
		p.chooser.ledger = p.chooser.ledger.Restart() // its credits were earned on other keys too
		p.placer.ForgetUse()
		right := p.bequest(keys.Span{Start: span.End, End: p.span.End}, made)
		right.Traffic = p.traffic.Within(right.Span)
		inherited.keep(inheritedStats{split: true, InheritedStats: right})
		p.traffic, p.splitter.progressed, p.justSplit = p.traffic.Within(span), now, true
	}
	p.span = span
}

// bequest returns what the leader of some keys that are being split off should know, apart from their traffic.
// The moves stay with the left half, or every group split from this one would go the same way. But a group that is
// being copied piece by piece must go on moving.
func (p *planner) bequest(right keys.Span, made advice.Cause) advice.InheritedStats {
	stats := advice.InheritedStats{
		Span: right, Ledger: p.chooser.ledger.Memory(), Partners: p.partners.Partners, Boundary: p.merger.boundaryFor(made),
	}
	if made == advice.ForCopying {
		stats.Moves = p.placer.Moves()
	}
	return stats
}

// Dividing says that a group which this node leads is about to be split at a key, so that the keys before that can be copied.
func (c *Controller) Dividing(group plan.GroupID, key string) {
	if p := c.plannerOf(group); p != nil && !c.shared.settings.Manual {
		p.splitter.expect(key, advice.ForCopying)
		// The right half may be evaluated before this one is next visited, and would then turn back its moves.
		c.inherited.keep(inheritedStats{InheritedStats: p.bequest(keys.Span{Start: key, End: p.span.End}, advice.ForCopying)})
	}
}
