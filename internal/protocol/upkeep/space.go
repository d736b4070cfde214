package upkeep

import (
	"math"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
)

// SnapshotRoom returns how many bytes of snapshots a disk may take, given how many it can before it counts as full.
//
// A new replica must leave the reserve alone. An essential snapshot may have half of what is free. That is one of
// the system group, or one that replaces the node's own replica, which may have no other way to learn of deletes.
func SnapshotRoom(space liveness.Space, untilFull int64, essential bool) int64 {
	switch {
	case space.Total == 0:
		return math.MaxInt64 // its size is not known
	case essential:
		return max(untilFull, space.Free/2)
	}
	return untilFull
}

// RoomToBackfill reports whether a disk may take more old versions. They must not be what makes it full, which would
// stop its groups' puts, so they leave half as much again as the reserve.
func RoomToBackfill(space liveness.Space, untilFull int64) bool {
	return space.Total == 0 || untilFull > space.Reserve()/2
}

// HistoryRoom returns how many bytes of snapshots a disk may take, with the older versions that they keep.
func HistoryRoom(space liveness.Space) int64 { return SnapshotRoom(space, 0, true) }
