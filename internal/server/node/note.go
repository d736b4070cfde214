package node

import (
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"sync"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/storage/datadir"
)

// A node keeps a note of its cluster in --state-dir. If its data directory is then found empty, it may join a cluster as
// usual, but founds none: neither by init, nor as a store of one node. A directory of another cluster is refused.

// stateDir returns --state-dir, or its default.
func (c *Config) stateDir() (string, error) {
	if c.StateDir != "" {
		return c.StateDir, nil
	}
	if base := os.Getenv("XDG_STATE_HOME"); base != "" {
		return filepath.Join(base, "shapeshift"), nil
	}
	home, err := os.UserHomeDir()
	if err != nil { // as under a service manager
		if self, unknown := user.Current(); unknown == nil && self.HomeDir != "" {
			home, err = self.HomeDir, nil
		}
	}
	return filepath.Join(home, ".local", "state", "shapeshift"), err
}

// A noteKeeper keeps that note, and the identity in the data directory, in step.
type noteKeeper struct {
	*localMember
	mu   sync.Mutex        // held to change either, once the loop runs
	file *datadir.NoteFile // nil in a store of one node that can keep none
	note datadir.Note
}

// read loads the note. One that cannot be read matters only if the data directory cannot replace it.
func (n *noteKeeper) read(identity datadir.Identity) error {
	dir, err := n.stateDir()
	if err == nil {
		n.file, err = datadir.OpenNote(dir, n.Data)
	}
	if err == nil && identity.Cluster == 0 {
		err = n.file.CheckWritable()
	}
	if err != nil {
		n.file = nil
		return n.withoutNote(err, identity.Cluster)
	}
	if n.note, err = n.file.Read(); err != nil && identity.Cluster == 0 {
		return fmt.Errorf("%s is empty, and the note of its cluster cannot be read: %w; mount its volume, "+
			"or if that is gone, delete the note", n.Data, err)
	}
	if err := n.checkNotLeft(identity.Origin()); err != nil || n.self.Peer != "" && identity.Cluster == 0 {
		return err
	}
	return n.checkNotedStore(identity)
}

// checkNotedStore refuses any directory but that of the store in the note. The node's volume may be missing, and what
// it has found be whatever lies under the mount point. Its peers may have found the same.
func (n *noteKeeper) checkNotedStore(identity datadir.Identity) error {
	noted, origin := n.note.Cluster, identity.Origin()
	switch {
	case noted == 0 || noted == origin.Cluster || slices.Contains(slices.Concat(origin.Left, origin.Leaving), noted):
		return nil
	case origin.Cluster == 0:
		return fmt.Errorf("%s is empty, but has held the store %s; mount its volume, or put its files back. "+
			"To start a new, empty store there, delete %s", n.Data, clusterName(noted), n.file.Path())
	case origin.Cluster == n.note.Rival:
		return nil
	}
	return fmt.Errorf("%s holds the store %s, but last held %s; mount that one's volume, or put its files back. "+
		"To serve this one instead, delete %s", n.Data, clusterName(origin.Cluster), clusterName(noted), n.file.Path())
}

// write brings the note up to date. The node must take no part in its cluster before then.
func (n *noteKeeper) write(origin membership.Origin) error {
	if n.file == nil || n.note.Cluster == origin.Cluster && len(n.note.Left) >= len(origin.Left) {
		return nil
	}
	n.note = datadir.Note{Cluster: origin.Cluster, Left: origin.Left}
	if err := n.file.Write(n.note); err != nil {
		return n.withoutNote(err, origin.Cluster)
	}
	return nil
}

// noteShared has the note follow a membership that has been saved, after the one that was saved last, if any.
func (n *noteKeeper) noteShared(last, saved *membership.View) {
	n.mu.Lock()
	defer n.mu.Unlock()
	shared := min(n.note.Shared, int64(saved.Revision))
	if hasPeers(saved) && (last == nil || !hasPeers(last)) {
		shared = int64(saved.Revision)
	}
	if n.file != nil && shared != n.note.Shared {
		n.note.Shared = shared
		n.rewrite()
	}
}

// noteRival records the cluster that has the better right to this node, or that none has. The next start may be on a disk
// of that cluster, and otherwise asks it before serving.
func (n *noteKeeper) noteRival(cluster uint64, peers []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.file != nil && cluster|n.note.Rival != 0 {
		n.note.Rival, n.note.RivalPeers = cluster, peers
		n.rewrite()
	}
}

func (n *noteKeeper) notedRivalPeers() []string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.note.RivalPeers
}

func (n *noteKeeper) rewrite() {
	if err := n.file.Write(n.note); err != nil {
		n.Logger.Warn("cannot write the note in --state-dir", "err", err)
	}
}

// withoutNote returns why a node that cannot keep a note must stop. A lone node that has its store may serve that,
// since it will found no other while the note cannot be kept.
func (n *noteKeeper) withoutNote(cause error, cluster uint64) error {
	err := fmt.Errorf("cannot keep a note of this node's cluster: %w; give --state-dir a directory that the node can "+
		"write to, off the data volume", cause)
	if n.self.Peer != "" || cluster == 0 || n.founded.Load() {
		return err
	}
	n.Logger.Warn(err.Error())
	return nil
}

// updateIdentity changes the identity on the disk, and then the note.
func (n *noteKeeper) updateIdentity(change func(*datadir.Identity)) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	identity, err := n.dir.UpdateIdentity(change)
	if err != nil {
		err = diskError(n.Data, err)
	} else {
		n.identity.Store(&identity)
		err = n.write(identity.Origin())
	}
	if err != nil {
		n.loop.Load().Halt(err) // the disk may have either identity
	}
	return err
}

// checkNotLeft refuses a disk from before a recovery in which this machine left that disk's store.
func (n *noteKeeper) checkNotLeft(disk membership.Origin) error {
	if !(membership.Origin{Cluster: n.note.Cluster, Left: n.note.Left}).Supersedes(disk) {
		return nil
	}
	return fmt.Errorf("%s is an old copy, of cluster %s, which this node has left by a recovery; put back its present disk, "+
		"or an empty one. Only to go back to the old store, delete %s", n.Data, clusterName(disk.Cluster), n.file.Path())
}
