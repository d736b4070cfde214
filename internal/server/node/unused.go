package node

import (
	"context"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
	"github.com/shapeshift-kv/shapeshift/internal/storage/datadir"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
	"github.com/shapeshift-kv/shapeshift/internal/storage/wal"
)

// This file lets a node join again if a recovery has given up its new ID before it could use that.

// neverUsed reports whether the files of the present ID hold nothing. A node syncs its log before it takes any part.
func (e *entrance) neverUsed() bool {
	if e.unused.Load() {
		return true
	}
	paths := e.dir.Paths()
	if logged, err := mvcc.Check(paths.Store, e.storeOptions()); err != nil || logged > 0 {
		return false
	}
	log, err := wal.Open(e.dir.FS(), paths.Log, func([]byte) error { return registry.ErrFenced }) // any batch ends the search
	if err != nil {
		return false
	}
	defer log.Close()
	return log.Synced() == 0
}

// applyAgain asks for another ID, as an empty node would, but only of a member that knows this one to be given up. The
// files may be an early copy of a disk that went on to serve, and must not help the other nodes that were given up.
func (e *entrance) applyAgain(ctx context.Context, identity datadir.Identity, addresses []string) (*membership.View, error) {
	if len(addresses) == 0 || e.self.Peer == "" {
		return nil, registry.ErrFenced
	}
	e.Logger.Warn("asking for a new ID", "id", identity.ID, "because", "its ID was given up before it was used")
	e.heldUp.Store(new("its ID was given up before it was used, and no member that knows so answers"))
	defer e.heldUp.Store(nil)
	for i := 0; ctx.Err() == nil; i++ {
		asking, cancel := context.WithTimeout(ctx, inquiryTimeout)
		address := addresses[i%len(addresses)]
		inquiry := e.caller(aboutMembership).Inquire(asking, identity.Cluster, []string{address})
		cancel()
		if inquiry.Superseded {
			return nil, registry.ErrFenced
		}
		if known := inquiry.Membership; known != nil {
			informed := append(registry.Addresses(known, e.self), address)
			if known.Fenced.Has(identity.ID) {
				e.discards = true
				return e.join(ctx, datadir.Identity{Cluster: identity.Cluster}, informed)
			}
			if known.Removed(identity.ID) && e.dir.Retired() == errReplaced.Error() { // an operator's removal is for good
				return e.join(ctx, identity, informed)
			}
		}
		time.Sleep(inquiryPause)
	}
	return nil, ctx.Err()
}
