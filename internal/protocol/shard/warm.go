package shard

import "github.com/shapeshift-kv/shapeshift/internal/base/prefetch"

// A node with hundreds of replicas finds each one out of the processor's cache, and in some twenty pieces. So a replica
// keeps a list of those, and has them all loaded at once when its turn comes.

// warming is that list. It is renewed at each tick, and costs only time if it is out of date.
type warming struct {
	regions [24]prefetch.Region
}

func (rep *localReplica) listRegions() {
	copy(rep.regions[:], rep.replica.Regions(append(rep.regions[:0], prefetch.Of(rep.handler), prefetch.Of(rep.permit))))
}

// warm starts loading the replica. Call it before anything is read of the replica, or that is a miss by itself.
func (rep *localReplica) warm() {
	prefetch.Load(prefetch.Of(rep))
	prefetch.Load(rep.regions[:]...)
}
