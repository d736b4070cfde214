package upkeep

import (
	"math"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
)

// The margin is at most one in marginShare of a disk, or a small one could hold few replicas.
const marginShare = 24

// SnapshotRoom returns how many bytes of snapshots a disk may take, given how many it can before it counts as full.
//
// A new replica must leave the reserve alone, and a margin for the writes and compactions that go on meanwhile.
// An essential snapshot may have half of what is free. That is one of
// the system group, or one that replaces the node's own replica, which may have no other way to learn of deletes. The bytes
// that it replaces will be freed, so they count as free already, until it would take three quarters of what really is.
func SnapshotRoom(space liveness.Space, untilFull int64, essential bool, replaces int64) int64 {
	switch {
	case space.Total == 0:
		return math.MaxInt64 // its size is not known
	case essential:
		return max(untilFull, min((space.Free+replaces)/2, space.Free/4*3))
	}
	return untilFull - min(space.Reserve()/2, space.Total/marginShare)
}

// LeastVoterRoom returns how many bytes of snapshots even a full disk takes of the groups in which its node votes. Larger ones wait
// for room, or for deletes. They would fill the disk, and so stop the puts of all its groups.
func LeastVoterRoom(space liveness.Space) int64 { return min(space.Free-space.Reserve()/2, 1<<20) }
