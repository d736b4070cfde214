package node

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/shapeshift-kv/shapeshift/internal/storage/datadir"
)

// A member keeps a note of its cluster in --state-dir. If its data directory is then found empty, the node may join a
// cluster as usual, but init founds none with it. A store of one node, which needs no init, keeps no note.

// stateDir returns --state-dir, or its default.
func (c *Config) stateDir() (string, error) {
	if c.StateDir != "" {
		return c.StateDir, nil
	}
	if base := os.Getenv("XDG_STATE_HOME"); base != "" {
		return filepath.Join(base, "shapeshift"), nil
	}
	home, err := os.UserHomeDir()
	return filepath.Join(home, ".local", "state", "shapeshift"), err
}

// readNote loads the note. One that cannot be read matters only if the data directory cannot replace it.
func (l *incarnation) readNote(identity datadir.Identity) error {
	if l.self.Peer == "" {
		return nil
	}
	dir, err := l.stateDir()
	if err == nil {
		l.noteFile, err = datadir.OpenNote(dir, l.Data)
	}
	if err != nil {
		return noteError(err)
	}
	if l.note, err = l.noteFile.Read(); err != nil && identity.Cluster == 0 {
		return fmt.Errorf("%s is empty, and the note of its cluster cannot be read: %w; mount its volume, "+
			"or if that is gone, delete the note", l.Data, err)
	}
	return l.checkNotLeft(identity.Origin())
}

// writeNote brings the note up to date. The node must take no part in its cluster before then.
func (l *incarnation) writeNote() error {
	origin := l.origin()
	if l.noteFile == nil || l.note.Cluster == origin.Cluster && len(l.note.Left) >= len(origin.Left) {
		return nil
	}
	l.note = datadir.Note{Cluster: origin.Cluster, Left: origin.Left}
	if err := l.noteFile.Write(l.note); err != nil {
		return noteError(err)
	}
	return nil
}

func noteError(err error) error {
	return fmt.Errorf("cannot keep a note of this node's cluster: %w; give --state-dir a directory that the node can "+
		"write to, off the data volume", err)
}
