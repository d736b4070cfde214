package node

import (
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"slices"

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

// readNote loads the note. One that cannot be read matters only if the data directory cannot replace it.
func (l *incarnation) readNote(identity datadir.Identity) error {
	dir, err := l.stateDir()
	if err == nil {
		l.noteFile, err = datadir.OpenNote(dir, l.Data)
	}
	if err == nil && identity.Cluster == 0 {
		err = l.noteFile.CheckWritable()
	}
	if err != nil {
		l.noteFile = nil
		return l.withoutNote(err, identity.Cluster)
	}
	if l.note, err = l.noteFile.Read(); err != nil && identity.Cluster == 0 {
		return fmt.Errorf("%s is empty, and the note of its cluster cannot be read: %w; mount its volume, "+
			"or if that is gone, delete the note", l.Data, err)
	}
	if err := l.checkNotLeft(identity.Origin()); err != nil || l.self.Peer != "" && identity.Cluster == 0 {
		return err
	}
	return l.checkNotedStore(identity)
}

// checkNotedStore refuses any directory but that of the store in the note. The node's volume may be missing, and what
// it has found be whatever lies under the mount point. Its peers may have found the same.
func (l *incarnation) checkNotedStore(identity datadir.Identity) error {
	noted, origin := l.note.Cluster, identity.Origin()
	switch {
	case noted == 0 || noted == origin.Cluster || slices.Contains(slices.Concat(origin.Left, origin.Leaving), noted):
		return nil
	case origin.Cluster == 0:
		return fmt.Errorf("%s is empty, but has held the store %s; mount its volume, or put its files back. "+
			"To start a new, empty store there, delete %s", l.Data, clusterName(noted), l.noteFile.Path())
	case origin.Cluster == l.note.Rival:
		return nil
	}
	return fmt.Errorf("%s holds the store %s, but last held %s; mount that one's volume, or put its files back. "+
		"To serve this one instead, delete %s", l.Data, clusterName(origin.Cluster), clusterName(noted), l.noteFile.Path())
}

// writeNote brings the note up to date. The node must take no part in its cluster before then.
func (l *incarnation) writeNote(origin membership.Origin) error {
	if l.noteFile == nil || l.note.Cluster == origin.Cluster && len(l.note.Left) >= len(origin.Left) {
		return nil
	}
	l.note = datadir.Note{Cluster: origin.Cluster, Left: origin.Left}
	if err := l.noteFile.Write(l.note); err != nil {
		return l.withoutNote(err, origin.Cluster)
	}
	return nil
}

// noteShared has the note follow a membership that has been saved, after the one that was saved last, if any.
func (l *incarnation) noteShared(last, saved *membership.View) {
	l.updating.Lock()
	defer l.updating.Unlock()
	shared := min(l.note.Shared, int64(saved.Revision))
	if hasPeers(saved) && (last == nil || !hasPeers(last)) {
		shared = int64(saved.Revision)
	}
	if l.noteFile != nil && shared != l.note.Shared {
		l.note.Shared = shared
		l.rewriteNote()
	}
}

// noteRival records the cluster that has the better claim to this node, or that none has. The next start may be on a disk
// of that cluster, and otherwise asks it before serving.
func (l *incarnation) noteRival(cluster uint64, peers []string) {
	l.updating.Lock()
	defer l.updating.Unlock()
	if l.noteFile != nil && cluster|l.note.Rival != 0 {
		l.note.Rival, l.note.RivalPeers = cluster, peers
		l.rewriteNote()
	}
}

func (l *incarnation) notedRivalPeers() []string {
	l.updating.Lock()
	defer l.updating.Unlock()
	return l.note.RivalPeers
}

func (l *incarnation) rewriteNote() {
	if err := l.noteFile.Write(l.note); err != nil {
		l.Logger.Warn("cannot write the note in --state-dir", "err", err)
	}
}

// withoutNote returns why a node that cannot keep a note must stop. A lone node that has its store may serve that,
// since it will found no other while the note cannot be kept.
func (l *incarnation) withoutNote(cause error, cluster uint64) error {
	err := fmt.Errorf("cannot keep a note of this node's cluster: %w; give --state-dir a directory that the node can "+
		"write to, off the data volume", cause)
	if l.self.Peer != "" || cluster == 0 || l.founded.Load() {
		return err
	}
	l.Logger.Warn(err.Error())
	return nil
}
