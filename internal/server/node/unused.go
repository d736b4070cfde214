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
func (l *incarnation) neverUsed() bool {
	if l.unused.Load() {
		return true
	}
	paths := l.dir.Paths()
	if logged, err := mvcc.Check(paths.Store, l.storeOptions()); err != nil || logged > 0 {
		return false
	}
	log, err := wal.Open(l.dir.FS(), paths.Log, func([]byte) error { return registry.ErrFenced }) // any batch ends the search
	if err != nil {
		return false
	}
	defer log.Close()
	return log.Synced() == 0
}

// applyAgain asks for another ID, as an empty node would, but only of a member that knows this one to be given up. The
// files may be an early copy of a disk that went on to serve, and must not help the other nodes that were given up.
func (l *incarnation) applyAgain(ctx context.Context, identity datadir.Identity, addresses []string) (*membership.View, error) {
	if len(addresses) == 0 || l.self.Peer == "" {
		return nil, registry.ErrFenced
	}
	l.Logger.Warn("asking for a new ID", "id", identity.ID, "because", "its ID was given up before it was used")
	l.heldUp.Store(new("its ID was given up before it was used, and no member that knows so answers"))
	defer l.heldUp.Store(nil)
	for i := 0; ctx.Err() == nil; i++ {
		asking, cancel := context.WithTimeout(ctx, inquiryTimeout)
		address := addresses[i%len(addresses)]
		inquiry := l.caller(aboutMembership).Inquire(asking, identity.Cluster, []string{address})
		cancel()
		if inquiry.Superseded {
			return nil, registry.ErrFenced
		}
		if known := inquiry.Membership; known != nil {
			if m, listed := known.Member(identity.ID); known.Fenced.Has(identity.ID) || listed && m.Standing == membership.Removed {
				l.discards = true
				return l.join(ctx, datadir.Identity{Cluster: identity.Cluster}, append(registry.Addresses(known, l.self), address))
			}
		}
		time.Sleep(inquiryPause)
	}
	return nil, ctx.Err()
}
