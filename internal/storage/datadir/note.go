package datadir

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/storage/durable"
)

// A Note records which cluster a data directory belongs to. It is kept off that directory's volume, so that a volume
// which is not mounted can be told from a new one.
type Note struct {
	Data    string   `json:"data"` // the data directory's absolute path
	Cluster uint64   `json:"cluster,string"`
	Left    []uint64 `json:"left,omitempty"` // as in its membership.Origin
	// Rival is a cluster that has shown a better right to the node. Its disk may be put back. RivalPeers are its addresses.
	Rival      uint64   `json:"rival,string,omitempty"`
	RivalPeers []string `json:"rival_peers,omitempty"`
	// Shared is the revision of a membership with other members, which the directory has saved. One that is alone in an
	// earlier membership is an old copy.
	Shared int64 `json:"shared,string,omitempty"`
}

// A NoteFile is where the Note of one data directory is kept.
type NoteFile struct {
	path, data string
}

// OpenNote makes the state directory if need be. The file is named after the data directory's path as it was given,
// with no links followed: they may lead into the volume.
func OpenNote(stateDir, data string) (*NoteFile, error) {
	stateDir, stateErr := filepath.Abs(stateDir)
	data, dataErr := filepath.Abs(data)
	if err := errors.Join(stateErr, dataErr); err != nil {
		return nil, err
	}
	if within, _ := filepath.Rel(data, stateDir); filepath.IsLocal(within) {
		return nil, fmt.Errorf("%s is in the data directory", stateDir)
	}
	sum := sha256.Sum256([]byte(data))
	return &NoteFile{filepath.Join(stateDir, fmt.Sprintf("%x.json", sum[:8])), data}, durable.MkdirAll(vfs.Default, stateDir)
}

// Path returns the file's path.
func (f *NoteFile) Path() string { return f.path }

// Read returns the note, or the zero one if there is none.
func (f *NoteFile) Read() (note Note, err error) {
	text, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return Note{}, nil
	}
	if err == nil && (json.Unmarshal(text, &note) != nil || note.Cluster == 0) {
		return Note{}, fmt.Errorf("%s is damaged", f.path)
	}
	return note, err
}

// Write replaces the note, durably and atomically.
func (f *NoteFile) Write(note Note) error {
	note.Data = f.data
	text, err := json.MarshalIndent(note, "", "  ")
	if err != nil {
		return err
	}
	state := &Dir{path: filepath.Dir(f.path)}
	if state.files, err = openFiles(state.path); err != nil {
		return err
	}
	defer state.files.close()
	return state.writeFile(f.path, append(text, '\n'))
}

// CheckWritable returns an error if no note could be written.
func (f *NoteFile) CheckWritable() error {
	probe, err := os.CreateTemp(filepath.Dir(f.path), "probe")
	if err != nil {
		return err
	}
	_, err = probe.WriteString("\n")
	return errors.Join(err, probe.Close(), os.Remove(probe.Name()))
}
