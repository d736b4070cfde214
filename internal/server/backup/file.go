// Package backup copies a live cluster's keys to a file or a destination, and loads them into a cluster.
//
// The command that runs a backup or restore is a client of the store: it uses the admin API and etcd's. All of a file
// passes through it. A destination (catalog.go) is written and read by the nodes, and the command only gives out their
// tasks (worker.go). Those are made of reads, feeds and loads of ranges of keys, so they need no group to stay as it is.
//
// A backup is the keys and values at one revision, which is at or above that of every write that
// was acknowledged before it began, together with the policies, users, roles and leases. It keeps no history,
// and of each key's revisions only their order comes back. A restored cluster's revisions are above the old one's.
//
// While groups are down a backup is partial. It lists the ranges of keys that it lacks, and is that
// same snapshot of all the others.
package backup

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
)

// A file is the line magic, and then blocks: the manifest as JSON, any number of pages in no order,
// and an empty block. A block is its length, its bytes, and a checksum. Each checksum continues the
// one before, so a block that is lost, repeated or moved is noticed as surely as a changed byte.
//
// A partial backup has one more block before the empty one: the byte omissionsMark, and its omissions
// as JSON. No page starts with that byte, so a version that knows of no omissions refuses the file.
const (
	magicPrefix = "shapeshift backup "
	magic       = magicPrefix + "2\n"
	maxBlock    = 320 << 20 // more than the store's largest answer

	omissionsMark = 0

	// magicExtended keeps a version that would ignore the users, roles and leases from restoring the keys without them.
	magicExtended = magicPrefix + "3\n"
)

// ErrDamaged reports a file that is not a whole backup, just as it was written.
var ErrDamaged = errors.New("the backup is damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Manifest says what a backup is of.
type Manifest struct {
	Cluster  string         `json:"cluster"`
	Time     time.Time      `json:"time"`           // of the revision, by the clock of the machine that made the backup
	Skew     *time.Duration `json:"skew,omitempty"` // how far the nodes' clocks were ahead of that, or nil if they were not read
	Revision int64          `json:"revision"`
	Policies []admin.Policy `json:"policies"`
	Auth     *auth.Rules    `json:"auth,omitempty"` // nil if there are no users and no roles
	Leases   []ttl.Saved    `json:"leases,omitempty"`
	// Tombstones has those that stood at the revision, and for an incremental backup all since its parent's.
	Tombstones tombstones `json:"tombstones,omitempty"`
}

func (m *Manifest) magic() string {
	if m.Auth != nil || len(m.Leases) > 0 {
		return magicExtended
	}
	return magic
}

// A Summary describes a backup that has been read or written to its end.
type Summary struct {
	Manifest
	Size
	Omissions []Omission // none, unless it is partial
	Doubts    []string   `json:"-"` // what has had to be guessed, for the operator to read

	ttls knownTTLs
}

// Size is an amount of data.
type Size struct{ Keys, Bytes int64 }

func (s Size) String() string { return fmt.Sprintf("%d keys, %.1f MB", s.Keys, float64(s.Bytes)/1e6) }

func (s Size) plus(more Size) Size { return Size{s.Keys + more.Keys, s.Bytes + more.Bytes} }

func (s *Size) add(p page) {
	s.Keys += int64(len(p))
	s.Bytes += int64(p.bytes())
}

type record struct {
	key, value []byte
	lease      int64
	created    int64   // its create_revision, or zero if the release that made the backup did not save that
	modified   int64   // likewise its mod_revision, which some releases saved only for a key with a lease
	change     *change // nil, except in an incremental backup
}

type change struct {
	revision int64
	deleted  bool
	replaces prior
}

// A prior is the version that a key had before a change, or zero if it had none. Only the restores of earlier releases read it.
type prior struct {
	fingerprint uint64
	lease       int64
	length      int // of the value
}

// fingerprint is never zero, which stands for no value.
func fingerprint(value []byte) uint64 { return xxhash.Sum64(value) | 1 }

func (p prior) exists() bool { return p.fingerprint != 0 }

func (r record) deletes() bool { return r.change != nil && r.change.deleted }

func (r record) replaces() prior {
	if r.change == nil {
		return prior{}
	}
	return r.change.replaces
}

func (ch *change) Code(c *codec.Coder) {
	codec.Int(c, 1, &ch.revision)
	codec.Bool(c, 2, &ch.deleted)
	codec.Uint(c, 3, &ch.replaces.fingerprint)
	codec.Int(c, 4, &ch.replaces.lease)
	codec.Int(c, 5, &ch.replaces.length)
}

// A page is some records in key order, or some changes in order of revision.
type page []record

func (p *page) Code(c *codec.Coder) {
	codec.Slice(c, 1, p, func(c *codec.Coder, r *record) {
		codec.Bytes(c, 1, &r.key)
		codec.Bytes(c, 2, &r.value)
		codec.Int(c, 3, &r.lease)
		codec.Optional(c, 4, &r.change)
		codec.Int(c, 5, &r.created)
		codec.Int(c, 6, &r.modified)
	})
}

func (p page) bytes() (n int) {
	for _, r := range p {
		n += len(r.key) + len(r.value)
	}
	return n
}

type writer struct {
	out *bufio.Writer // remembers its first error
	sum uint32
}

func newWriter(out io.Writer, m Manifest) (*writer, error) {
	manifest, err := json.Marshal(m)
	if err != nil {
		return nil, err
	}
	w := &writer{out: bufio.NewWriter(out)}
	w.out.WriteString(m.magic())
	return w, w.block(manifest)
}

func (w *writer) block(data []byte) error {
	length := binary.BigEndian.AppendUint32(nil, uint32(len(data)))
	w.sum = crc32.Update(crc32.Update(w.sum, castagnoli, length), castagnoli, data)
	w.out.Write(length)
	w.out.Write(data)
	w.out.Write(binary.BigEndian.AppendUint32(nil, w.sum))
	return w.out.Flush()
}

func (w *writer) page(p page) error { return w.block(codec.Marshal(&p)) }

func (w *writer) end(omissions ...Omission) error {
	if len(omissions) > 0 {
		list, err := json.Marshal(omissions)
		if err != nil {
			return err
		}
		if err := w.block(append([]byte{omissionsMark}, list...)); err != nil {
			return err
		}
	}
	return w.block(nil)
}

type reader struct {
	in     *bufio.Reader
	sum    uint32
	offset int64 // of the next block
}

// scan reads a whole file, and passes each page on once it has been checked.
func scan(in io.Reader, each func(page) error) (Summary, error) {
	return scanMarked(in, func(p page, _ bookmark) error { return each(p) })
}

// A bookmark is where a page is in a file, with the checksums before and after it.
type bookmark struct {
	offset        int64
	before, after uint32
}

// scanMarked is scan, for a caller that will read pages again.
func scanMarked(in io.Reader, each func(page, bookmark) error) (s Summary, err error) {
	r := &reader{in: bufio.NewReader(in)}
	if s.Manifest, err = r.manifest(); err != nil {
		return s, err
	}
	for {
		at := bookmark{offset: r.offset, before: r.sum}
		data, err := r.block()
		if err != nil {
			return s, err
		}
		if len(data) == 0 {
			return s, r.end()
		}
		if data[0] == omissionsMark {
			if json.Unmarshal(data[1:], &s.Omissions) != nil {
				return s, r.damaged("its list of missing keys cannot be read")
			}
			continue
		}
		var p page
		if codec.Unmarshal(data, &p) != nil {
			return s, r.damaged("a page cannot be read")
		}
		s.add(p)
		at.after = r.sum
		if err := each(p, at); err != nil {
			return s, err
		}
	}
}

// reread returns the page at a bookmark, unless it has changed.
func reread(in io.ReadSeeker, at bookmark) (p page, err error) {
	if _, err := in.Seek(at.offset, io.SeekStart); err != nil {
		return nil, err
	}
	r := &reader{in: bufio.NewReader(in), offset: at.offset, sum: at.before}
	data, err := r.block()
	if err == nil && (r.sum != at.after || codec.Unmarshal(data, &p) != nil) {
		err = r.damaged("it has changed since it was checked")
	}
	return p, err
}

func (r *reader) manifest() (m Manifest, err error) {
	line, err := r.take(len(magic))
	switch {
	case err != nil:
		return m, err
	case string(line[:len(magicPrefix)]) != magicPrefix:
		return m, errors.New("this is not a backup; give a file that `shapeshift backup` wrote")
	case string(line) != magic && string(line) != magicExtended:
		return m, errors.New("the backup has another format; restore it with the version that wrote it")
	}
	r.offset = int64(len(magic))
	data, err := r.block()
	if err == nil && (json.Unmarshal(data, &m) != nil || string(line) != m.magic()) {
		err = r.damaged("its manifest cannot be read")
	}
	return m, err
}

func (r *reader) block() ([]byte, error) {
	header, err := r.take(4)
	if err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(header)
	if length > maxBlock {
		return nil, r.damaged("a length is wrong")
	}
	rest, err := r.take(int(length) + 4)
	if err != nil {
		return nil, err
	}
	data := rest[:length]
	r.sum = crc32.Update(crc32.Update(r.sum, castagnoli, header), castagnoli, data)
	if r.sum != binary.BigEndian.Uint32(rest[length:]) {
		return nil, r.damaged("a checksum is wrong")
	}
	r.offset += int64(len(header) + len(rest))
	return data, nil
}

// take allocates more than a usual page needs only as the bytes turn out to exist.
func (r *reader) take(n int) ([]byte, error) {
	data := bytes.NewBuffer(make([]byte, 0, min(n, 2*pageBytes)+bytes.MinRead))
	_, err := data.ReadFrom(io.LimitReader(r.in, int64(n)))
	if err == nil && data.Len() < n {
		err = r.damaged("it ends too soon")
	}
	return data.Bytes(), err
}

func (r *reader) end() error {
	switch _, err := r.in.ReadByte(); err {
	case io.EOF:
		return nil
	case nil:
		return r.damaged("something follows its end")
	default:
		return err
	}
}

func (r *reader) damaged(how string) error {
	return fmt.Errorf("%w after byte %d: %s; use another copy", ErrDamaged, r.offset, how)
}
