package group

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// This file has the keys of a replica that keep more history than the rest, as those under a hold do. State.Kept says what the
// store has, and not what anybody has asked for. So a read is right whatever the node has heard of holds.

// ThresholdOf returns the lowest revision at which all of a span, within the group, can be read.
func (s *State) ThresholdOf(span keys.Span) (highest kv.Revision) {
	for _, from := range kv.Thresholds(span.Intersect(s.Span), s.GCThreshold, s.Kept) {
		highest = max(highest, from)
	}
	return highest
}

// Keeps reports whether this replica's store has all that a read of some of its keys at a revision could see.
func (s *State) Keeps(set keys.Set, at kv.Revision) bool {
	if s.Readable(at) {
		return true
	}
	lacks := func(span keys.Span) bool { return at < s.ThresholdOf(span) }
	return len(s.Kept) > 0 && !slices.ContainsFunc(set, lacks)
}

// RaiseThresholds raises the GC threshold of each key to a revision, or to the lowest of the limits on that key, which may overlap.
// It reports whether any has risen.
func (s *State) RaiseThresholds(to kv.Revision, limits []kv.Kept) (risen bool) {
	var edges []string
	for _, limit := range limits {
		edges = append(edges, limit.Span.Start, limit.Span.End)
	}
	slices.Sort(edges)
	var parts []kv.Kept
	for rest, old := range kv.Thresholds(s.Span, s.GCThreshold, s.Kept) {
		for !rest.Empty() {
			part := kv.Kept{Span: rest, From: to}
			if i, _ := slices.BinarySearch(edges, keys.Point(rest.Start).End); i < len(edges) {
				part.Span.End = min(rest.End, edges[i])
			}
			for _, limit := range limits {
				if limit.Span.Contains(rest.Start) {
					part.From = min(part.From, limit.From)
				}
			}
			risen = risen || part.From > old
			part.From = max(part.From, old)
			parts, rest.Start = append(parts, part), part.Span.End
		}
	}
	if risen {
		s.setThresholds(parts)
	}
	return risen
}

// Lean makes a copy of a state that of a lean snapshot, which has no history below a revision.
func (s *State) Lean(threshold kv.Revision) {
	for _, k := range s.Kept {
		s.Collected = min(s.Collected, k.From) // it has not expired
	}
	s.GCThreshold, s.Kept = threshold, nil
}

// thresholds returns all the parts of a span of the group, with the GC threshold of each.
func (s *State) thresholds(span keys.Span) (parts []kv.Kept) {
	for part, from := range kv.Thresholds(span, s.GCThreshold, s.Kept) {
		parts = append(parts, kv.Kept{Span: part, From: from})
	}
	return parts
}

// setThresholds is given every part of the group's span, in order. The group's own threshold never falls.
func (s *State) setThresholds(parts []kv.Kept) {
	for _, part := range parts {
		s.GCThreshold = max(s.GCThreshold, part.From)
	}
	s.Kept = nil
	for _, part := range parts {
		last := len(s.Kept) - 1
		switch {
		case part.From == s.GCThreshold:
		case last >= 0 && s.Kept[last].From == part.From && s.Kept[last].Span.End == part.Span.Start:
			s.Kept[last].Span.End = part.Span.End
		default:
			s.Kept = append(s.Kept, part)
		}
	}
}
