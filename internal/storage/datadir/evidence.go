package datadir

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/shapeshift-kv/shapeshift/internal/storage/durable"
)

const (
	evidenceName = "evidence"
	// maxEvidenceBytes bounds all the files together, as one bug could make every replica on the node differ.
	maxEvidenceBytes = 4 << 30
)

// KeepEvidence saves what write produces in evidence/, durably, and returns the file's path. A file of that
// name is left as it is. None is ever deleted, so when they have used up their room, no more are kept.
func (d *Dir) KeepEvidence(name string, write func(io.Writer) error) (path string, err error) {
	if path = d.at(evidenceName, name); d.exists(path) {
		return path, nil
	}
	if err := durable.MkdirAll(d.files, d.at(evidenceName)); err != nil {
		return "", err
	}
	partial := d.at(evidenceName, "partial")
	file, err := d.files.openFile(partial, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return "", err
	}
	buffered := bufio.NewWriterSize(&boundedWriter{file, d.evidenceRoom()}, 1<<20)
	if err = write(buffered); err == nil {
		err = errors.Join(buffered.Flush(), file.Sync())
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return "", errors.Join(err, d.files.Remove(partial))
	}
	return path, d.rename(partial, path)
}

// evidenceRoom returns how large the next file may be. It leaves most of a disk's free space to the store.
func (d *Dir) evidenceRoom() int64 {
	room := maxEvidenceBytes - d.Size(d.at(evidenceName))
	if usage, err := d.files.GetDiskUsage(d.path); err == nil {
		room = min(room, int64(usage.AvailBytes/4))
	}
	return room
}

type boundedWriter struct {
	file *os.File
	room int64
}

func (w *boundedWriter) Write(data []byte) (int, error) {
	if w.room -= int64(len(data)); w.room < 0 {
		return 0, fmt.Errorf("no room for %s; move the files beside it, or free some of the disk", w.file.Name())
	}
	return w.file.Write(data)
}
