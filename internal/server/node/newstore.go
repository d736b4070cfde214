package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
	"github.com/shapeshift-kv/shapeshift/internal/storage/datadir"
)

// This file is a node's part in a store that a recovery founds: taking its cluster ID, and stopping the nodes of the
// store that it has left. recovery/newstore.go has the reasons, and port.go keeps that store's clients away.

const (
	// A node calls one lost node's address after each pause, which grows with its uptime from the first to the second.
	leastNoticePause, mostNoticePause = time.Second, time.Minute
	// maxNotices bounds the calls under way.
	maxNotices = 16
)

var (
	errNewStore   = errors.New("a recovery has moved the node to a new store")
	errUnfinished = errors.New("a recovery is moving this node to a new store; if it was interrupted, run `shapeshift recover` " +
		"again, or to stay with the old store, move this node's data directory aside and restart it")
)

// follow carries out a recovery's order to leave a store, or to close the IDs that have been left.
func (l *incarnation) follow(next membership.Origin) error {
	err := l.notes.updateIdentity(func(id *datadir.Identity) { id.SetOrigin(id.Origin().Follow(next)) })
	if now := l.origin().Cluster; err == nil && now != l.clusterID() {
		l.Logger.Warn("leaving the cluster for a new store", "old", clusterName(l.clusterID()), "new", clusterName(now))
		l.end(errNewStore)
	}
	return err
}

// A notifier tells the nodes of a store that has been left to stop, and obeys such a notice.
type notifier struct {
	*localMember
	calls chan struct{} // one for each call to an old node that is under way
}

// run tells the lost nodes of this store's founding, for as long as no member has their addresses. In a large
// cluster, one that wakes may have no survivor among the few peers that it dials.
func (n *notifier) run(running *loop.Loop) {
	for turn := rand.IntN(1 << 20); ; turn++ {
		select {
		case <-time.After(min(leastNoticePause+time.Since(n.began)/100, mostNoticePause)):
		case <-running.Halted():
			return
		}
		members := running.Membership()
		if len(n.origin().Left) == 0 || len(members.Fenced) == 0 {
			continue
		}
		m, _ := members.Member(members.Fenced[turn%len(members.Fenced)])
		if m.Peer != "" && !slices.Contains(registry.Addresses(members, membership.Member{}), m.Peer) {
			n.send(m.Peer)
		}
	}
}

// send tells the node at an address which stores have been left. It does not wait, and may drop the notice.
func (n *notifier) send(address string) {
	origin := n.origin()
	select {
	case n.calls <- struct{}{}:
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), inquiryTimeout)
			defer cancel()
			_, _ = n.caller(aboutNewStore)(ctx, address, codec.Marshal(&origin)) // silence is what is hoped for
			<-n.calls
		}()
	default:
	}
}

// answer stops the node for good, if the caller has left its store.
func (n *notifier) answer(_ context.Context, running *loop.Loop, data []byte) ([]byte, error) {
	var theirs membership.Origin
	if err := codec.Unmarshal(data, &theirs); err != nil {
		return nil, err
	}
	if theirs.Supersedes(n.origin()) {
		n.Logger.Warn("a recovery has founded a new store without this disk", "new", clusterName(theirs.Cluster))
		running.Halt(registry.ErrFenced)
	}
	return nil, nil
}
