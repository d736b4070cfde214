package node

import (
	"cmp"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/network/errand"
	"github.com/shapeshift-kv/shapeshift/internal/network/transport"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
	"github.com/shapeshift-kv/shapeshift/internal/storage/datadir"
)

// A localMember is the node as a member of its cluster: who it is, and how it reaches the others. Every part of an incarnation has it.
type localMember struct {
	*process
	began    time.Time
	self     membership.Member                // its ID is set by entrance.enter
	cluster  atomic.Uint64                    // zero until known
	identity atomic.Pointer[datadir.Identity] // as on the disk; set before cluster
	founded  atomic.Bool                      // it has founded its cluster
	joined   bool                             // it has been given its ID by a cluster; set before loop
	peers    *transport.Transport
	errands  errand.List
	loop     atomic.Pointer[loop.Loop] // nil until the host runs
}

// describe returns the node's record in the membership, without an ID.
func (p *process) describe(versions version.Range) membership.Member {
	self := membership.Member{
		Name:   p.Name,
		Site:   p.site(),
		Peer:   cmp.Or(p.AdvertisePeer, reachable(p.ListenPeer, hostname())),
		Client: cmp.Or(p.AdvertiseClient, reachable(p.ListenClient, hostname())),
		Mount:  registry.Clip(p.dir.MountPoint()),

		Versions: versions,
		Release:  release(),
	}
	clientHost, _, _ := net.SplitHostPort(p.AdvertiseClient) // backups use the two addresses together
	self.Admin = reachable(p.ListenAdmin, cmp.Or(clientHost, hostname()))
	return self
}

func (m *localMember) clusterID() uint64 {
	return m.cluster.Load()
}

// origin returns that of the node's disk. Its Cluster is not the incarnation's once that is about to end for a new store.
func (m *localMember) origin() membership.Origin {
	if m.identity.Load() == nil {
		return membership.Origin{}
	}
	return m.identity.Load().Origin()
}

func clusterName(id uint64) string { return fmt.Sprintf("%016x", id) }
