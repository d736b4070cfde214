package upkeep

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
)

// This file gives up the holds that would fill a disk, while there is still room to write until their history has been freed.
// The costliest go first: as the room shrinks, so does the history that a replica keeps for any one hold.

const (
	// A disk is tight once its room before it is full is less than its reserve, or than one part in tightShare of it.
	tightShare = 16
	// Old versions are then costly if they take more than one part in costlyShare of that room.
	costlyShare = 256
)

// tight returns the room on the disk, and whether that is little.
func (c *Collector) tight() (room int64, tight bool) {
	disk := c.node.Peers.Disk(c.node.Self).AfterCopies
	room = disk.Free - disk.Reserve()
	return room, disk.Total > 0 && room < tightRoom(disk)
}

func tightRoom(disk liveness.Space) int64 { return max(disk.Reserve(), disk.Total/tightShare) }

// costly reports whether the disk is tight, and the last sweep has found many old versions kept of some keys.
func (c *Collector) costly(s *Size, span keys.Span) bool {
	room, tight := c.tight()
	if !tight {
		return false
	}
	var old int64
	for _, part := range s.usage.Parts {
		if part.Span.Overlaps(span) {
			old += part.OldBytes
		}
	}
	return old > room/costlyShare
}

// keepsTooMuch reports whether a replica has costly history below a revision that no running backup needs.
func (c *Collector) keepsTooMuch(state *group.State, s *Size, wanted kv.Revision) bool {
	return slices.ContainsFunc(state.Kept, func(k kv.Kept) bool {
		needed := func(limit kv.Kept) bool { return limit.From <= k.From }
		return k.From < wanted && c.costly(s, k.Span) && !slices.ContainsFunc(c.limits(state, wanted, true), needed)
	})
}

// affordable returns some holds' limits, but for those that keep costly history. Of the holds on the same keys, only those
// go that are at least half as far behind as the oldest. The next sweep shows what the rest cost.
func (c *Collector) affordable(state *group.State, s *Size, wanted kv.Revision, limits []kv.Kept) []kv.Kept {
	if _, tight := c.tight(); !tight {
		return limits
	}
	ofBackups := c.limits(state, wanted, true)
	return slices.DeleteFunc(limits, func(limit kv.Kept) bool {
		oldest := state.ThresholdOf(limit.Span)
		return c.costly(s, limit.Span) && limit.From <= oldest+(wanted-oldest)/2 && !slices.Contains(ofBackups, limit)
	})
}

// cutAtHolds returns the keys that a replica keeps, cut wherever a hold begins or ends, so that a sweep measures each hold's own.
func (c *Collector) cutAtHolds(kept []kv.Kept) (parts []kv.Kept) {
	if len(kept) == 0 {
		return nil
	}
	var edges []string
	for _, h := range c.node.Peers.Membership().Holds {
		edges = append(edges, h.Span().Start, h.Span().End)
	}
	slices.Sort(edges)
	for _, rest := range kept {
		for _, edge := range edges {
			if rest.Span.Start < edge && edge < rest.Span.End {
				parts = append(parts, kv.Kept{Span: keys.Span{Start: rest.Span.Start, End: edge}, From: rest.From})
				rest.Span.Start = edge
			}
		}
		parts = append(parts, rest)
	}
	return parts
}
