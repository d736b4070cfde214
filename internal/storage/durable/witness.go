package durable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDamaged reports that something which had been made durable cannot be read back. Its text ends a
// sentence that names the thing. What to do about it depends on whether other nodes have a copy.
var ErrDamaged = errors.New("is damaged")

// ErrBehind is the ErrDamaged of files that merely have less than their witness says. They may have been cut short,
// but a copy that was made file by file, while they were being written, looks the same.
var ErrBehind = fmt.Errorf("%w", ErrDamaged)

// A Witness is a small file that says how much of a directory's contents had been made durable.
//
// A file that is only appended to cannot say so itself: cut short, or with its end unreadable, it looks
// as it does after a crash in the middle of a write. The witness lies beside its directory and not in it,
// so it also outlasts whatever empties the directory, or puts an older copy in its place.
//
// The file has two slots, in different blocks. Writes go to one until that is synced, and then to the
// other, so a crash can tear only a slot that nothing relies on. A Witness is for one goroutine at a time.
type Witness struct {
	file   vfs.File
	slot   int64  // the one to write
	serial uint64 // of the last write
	buf    []byte
}

// A slot's fields are little-endian. A later release may add to the note:
//
//	checksum of the rest (4)  serial number (8)  length of the note (2)  note
const (
	slotBytes       = 4096
	slotHeaderBytes = 14
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// WitnessPath returns where the witness of dir is. Its name sorts before those of a node's directories, so
// that a copy which is made in the order of names, while the node runs, has no witness that is ahead of the rest.
func WitnessPath(files vfs.FS, dir string) string {
	return files.PathJoin(files.PathDir(dir), "end-of-"+files.PathBase(dir))
}

// ReadWitness decodes the newest note about dir into a pointer to a struct of fixed size. It leaves that
// as it is if there is no witness, as with a new directory, or one from a release that kept none.
func ReadWitness(files vfs.FS, dir string, note any) error {
	path := WitnessPath(files, dir)
	file, err := files.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	var slots [2 * slotBytes]byte
	if _, err := file.ReadAt(slots[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	serial, newest := parseSlot(slots[:slotBytes])
	if later, other := parseSlot(slots[slotBytes:]); later > serial {
		newest = other
	}
	if _, err := binary.Decode(newest, binary.LittleEndian, note); err != nil {
		return fmt.Errorf("%s %w (it holds no data: if it is deleted, %s is taken as it is found)", path, ErrDamaged, dir)
	}
	return nil
}

// parseSlot returns zeros unless the slot is sound.
func parseSlot(slot []byte) (serial uint64, note []byte) {
	le := binary.LittleEndian
	end := slotHeaderBytes + int(le.Uint16(slot[12:]))
	if end > len(slot) || le.Uint32(slot) != crc32.Checksum(slot[4:end], castagnoli) {
		return 0, nil
	}
	return le.Uint64(slot[4:]), slot[slotHeaderBytes:end]
}

// NewWitness replaces the witness of dir, atomically and durably. What the note says must be durable already.
func NewWitness(files vfs.FS, dir string, note any) (_ *Witness, err error) {
	path, w := WitnessPath(files, dir), new(Witness)
	if err := w.encode(note); err != nil {
		return nil, err
	}
	slots := make([]byte, 2*slotBytes)
	copy(slots, w.buf)
	copy(slots[slotBytes:], w.buf)
	file, err := files.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if _, err = file.Write(slots); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	if err := files.Rename(path+".new", path); err != nil {
		return nil, err
	}
	if err := SyncDir(files, files.PathDir(path)); err != nil {
		return nil, err
	}
	if w.file, err = files.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	return w, nil
}

func (w *Witness) encode(note any) (err error) {
	le := binary.LittleEndian
	w.serial++
	w.buf = append(w.buf[:0], make([]byte, slotHeaderBytes)...)
	if w.buf, err = binary.Append(w.buf, le, note); err != nil {
		return err
	}
	le.PutUint64(w.buf[4:], w.serial)
	le.PutUint16(w.buf[12:], uint16(len(w.buf)-slotHeaderBytes))
	le.PutUint32(w.buf, crc32.Checksum(w.buf[4:], castagnoli))
	return nil
}

// Write replaces the note, with one that says only what is durable already. Unless it is synced, a loss of
// power may bring back any since the last that was. After an error the witness must not be written again.
func (w *Witness) Write(note any, sync bool) error {
	if err := w.encode(note); err != nil {
		return err
	}
	if _, err := w.file.WriteAt(w.buf, w.slot*slotBytes); err != nil || !sync {
		return err
	}
	w.slot = 1 - w.slot
	return w.file.SyncData()
}

// Close releases the file. It writes nothing, and may be called on nil.
func (w *Witness) Close() error {
	if w == nil {
		return nil
	}
	return w.file.Close()
}
