package node

import (
	"context"
	"errors"
	"fmt"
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

// origin returns that of the node's disk. Its Cluster is not the incarnation's once that is about to end for a new store.
// It may be called on a nil incarnation.
func (l *incarnation) origin() membership.Origin {
	if l == nil || l.identity.Load() == nil {
		return membership.Origin{}
	}
	return l.identity.Load().Origin()
}

// updateIdentity changes the identity on the disk, and then the note.
func (l *incarnation) updateIdentity(change func(*datadir.Identity)) error {
	l.updating.Lock()
	defer l.updating.Unlock()
	identity, err := l.dir.UpdateIdentity(change)
	if err != nil {
		err = diskError(l.Data, err)
	} else {
		l.identity.Store(&identity)
		err = l.writeNote(identity.Origin())
	}
	if err != nil {
		l.loop.Load().Halt(err) // the disk may have either identity
	}
	return err
}

// follow carries out a recovery's order to leave a store, or to close the IDs that have been left.
func (l *incarnation) follow(next membership.Origin) error {
	err := l.updateIdentity(func(id *datadir.Identity) { id.SetOrigin(id.Origin().Follow(next)) })
	if now := l.origin().Cluster; err == nil && now != l.clusterID() {
		l.Logger.Warn("leaving the cluster for a new store", "old", clusterName(l.clusterID()), "new", clusterName(now))
		l.end(errNewStore)
	}
	return err
}

// checkNotLeft refuses a disk from before a recovery in which this machine left that disk's store.
func (l *incarnation) checkNotLeft(disk membership.Origin) error {
	if !(membership.Origin{Cluster: l.note.Cluster, Left: l.note.Left}).Supersedes(disk) {
		return nil
	}
	return fmt.Errorf("%s is an old copy, of cluster %s, which this node has left by a recovery; put back its present disk, "+
		"or an empty one. Only to go back to the old store, delete %s", l.Data, clusterName(disk.Cluster), l.noteFile.Path())
}

// seekOldNodes tells the lost nodes of this store's founding, for as long as no member has their addresses. In a large
// cluster, one that wakes may have no survivor among the few peers that it dials.
func (l *incarnation) seekOldNodes(running *loop.Loop) {
	for turn := rand.IntN(1 << 20); ; turn++ {
		select {
		case <-time.After(min(leastNoticePause+time.Since(l.began)/100, mostNoticePause)):
		case <-running.Halted():
			return
		}
		members := running.Membership()
		if len(l.origin().Left) == 0 || len(members.Fenced) == 0 {
			continue
		}
		m, _ := members.Member(members.Fenced[turn%len(members.Fenced)])
		if m.Peer != "" && !slices.Contains(registry.Addresses(members, membership.Member{}), m.Peer) {
			l.sendNotice(m.Peer)
		}
	}
}

// sendNotice tells the node at an address which stores have been left. It does not wait, and may drop the notice.
func (l *incarnation) sendNotice(address string) {
	origin := l.origin()
	select {
	case l.notices <- struct{}{}:
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), inquiryTimeout)
			defer cancel()
			_, _ = l.caller(aboutNewStore)(ctx, address, codec.Marshal(&origin)) // silence is what is hoped for
			<-l.notices
		}()
	default:
	}
}

// answerNotice stops the node for good, if the caller has left its store.
func (l *incarnation) answerNotice(data []byte) error {
	var theirs membership.Origin
	if err := codec.Unmarshal(data, &theirs); err != nil {
		return err
	}
	running, err := l.running()
	if err == nil && theirs.Supersedes(l.origin()) {
		l.Logger.Warn("a recovery has founded a new store without this disk", "new", clusterName(theirs.Cluster))
		running.Halt(registry.ErrFenced)
	}
	return err
}
