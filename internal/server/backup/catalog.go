package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/bucket"
)

// A destination holds any number of backups. Each has these files, none of which is ever changed:
//
//	ID.begun     empty, and there until the backup is whole. Nodes write only where they find it.
//	ID/NAME      a piece: one page, written by a node. Those that the manifest does not list are of failed attempts.
//	ID.empty     empty, if there is no piece of keys. So every backup leaves a name besides its manifest's.
//	ID.manifest  written last: a line with manifestMagic and the checksum of the rest, which is a Stored as JSON.
const (
	begunSuffix, emptySuffix, manifestSuffix = ".begun", ".empty", ".manifest"

	manifestMagic = "shapeshift manifest 1 "
	maxManifest   = 1 << 30
	idTime        = "20060102T150405Z"
)

var (
	validID   = regexp.MustCompile(`^\d{8}T\d{6}Z-[A-Z2-7]{8}$`)
	validName = regexp.MustCompile(`^[A-Z2-7]{26,64}$`)
)

// A Stored is a backup in a destination. A full one has the keys at its revision. An incremental one has every change
// since its parent's. Its Size counts those.
type Stored struct {
	ID     string `json:"id"`
	Parent string `json:"parent,omitempty"`
	Summary
	KeepHistory time.Duration `json:"keep_history,omitempty"`
	Pieces      []piece       `json:"pieces"`
	// History has the pieces of each table whose changes since the parent are known, even if there were none.
	History map[table][]piece `json:"history,omitempty"`
	// Closures has those since the parent.
	Closures []closure `json:"closures,omitempty"`
}

// A piece is a file with the keys of a range, or with their changes between two revisions. The pieces of one round do
// not overlap, and those of the next have later changes.
type piece struct {
	admin.Range
	Round  int    `json:"round,omitempty"`
	Name   string `json:"name"`
	Length int64  `json:"length"`
	SHA256 string `json:"sha256"`
}

func checksum(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

type destination struct {
	bucket.Bucket
	at bucket.Location
}

func open(at bucket.Location) (destination, error) {
	b, err := at.Open()
	return destination{b, at}, err
}

func (d destination) damaged(name, how string) error {
	return final{fmt.Errorf("%w: %v/%s %s; use another copy", ErrDamaged, d.at, name, how)}
}

func (d destination) read(ctx context.Context, name string, limit int64) ([]byte, error) {
	switch data, err := d.Get(ctx, name, limit); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, d.damaged(name, "is missing")
	case errors.Is(err, bucket.ErrTooLong):
		return nil, d.damaged(name, "is too long")
	case errors.Is(err, fs.ErrPermission), errors.Is(err, bucket.ErrRefused):
		return nil, final{fmt.Errorf("reading %v/%s: %w", d.at, name, err)}
	case err != nil:
		return nil, fmt.Errorf("reading %v/%s: %w", d.at, name, err)
	default:
		return data, nil
	}
}

// readChecked reads a piece's file, and fails unless it is the one that the manifest lists.
func (d destination) readChecked(ctx context.Context, id string, from piece) ([]byte, error) {
	name := id + "/" + from.Name
	if !validID.MatchString(id) || !validName.MatchString(from.Name) {
		return nil, final{fmt.Errorf("%w: no piece can be named %.100q", ErrDamaged, name)}
	}
	data, err := d.read(ctx, name, min(from.Length, maxBlock))
	if err == nil && checksum(data) != from.SHA256 {
		return nil, d.damaged(name, "is not the file that was written: its checksum is wrong")
	}
	return data, err
}

func (d destination) readPiece(ctx context.Context, id string, from piece) (p page, err error) {
	data, err := d.readChecked(ctx, id, from)
	if err == nil && codec.Unmarshal(data, &p) != nil {
		return nil, d.damaged(id+"/"+from.Name, "is not a page of keys")
	}
	return p, err
}

func (d destination) writeManifest(ctx context.Context, s *Stored) error {
	body, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return d.Put(ctx, s.ID+manifestSuffix, append([]byte(manifestMagic+checksum(body)+"\n"), body...))
}

func (d destination) readManifest(ctx context.Context, id string) (*Stored, error) {
	name := id + manifestSuffix
	data, err := d.read(ctx, name, maxManifest)
	if err != nil {
		return nil, err
	}
	s := new(Stored)
	switch line, body, _ := bytes.Cut(data, []byte("\n")); {
	case string(line) != manifestMagic+checksum(body) || json.Unmarshal(body, s) != nil:
		return nil, d.damaged(name, "has a wrong checksum, or is of a later release")
	case s.ID != id || s.Parent != "" && !validID.MatchString(s.Parent):
		return nil, d.damaged(name, "belongs to another backup")
	}
	return s, nil
}

// A Listed describes a backup in a destination.
type Listed struct {
	ID       string    `json:"id"`
	Parent   string    `json:"parent,omitempty"`
	Cluster  string    `json:"cluster,omitempty"`
	Keys     int64     `json:"keys"` // or changes, if it has a parent
	Bytes    int64     `json:"bytes"`
	From     int64     `json:"from_revision"` // it covers the revisions from this to Revision
	Revision int64     `json:"revision"`
	FromTime time.Time `json:"from_time,omitzero"`
	Time     time.Time `json:"time,omitzero"`
	Partial  bool      `json:"partial,omitempty"`
	Problem  string    `json:"problem,omitempty"` // why it cannot be restored

	keepHistory time.Duration
	from, to    fix
}

// stamp returns the time in the ID, which is when the backup began.
func (l Listed) stamp() string { return l.ID[:min(len(l.ID), len(idTime))] }

const unfinished = "it is under way, or was interrupted"

// List returns the backups in a destination, in order of revision. It reads only their manifests.
func List(ctx context.Context, at bucket.Location) ([]Listed, error) {
	d, err := open(at)
	if err != nil {
		return nil, err
	}
	return d.list(ctx)
}

func (d destination) list(ctx context.Context) ([]Listed, error) {
	names, err := d.List(ctx)
	if err != nil {
		return nil, fmt.Errorf("listing %v: %w", d.at, err)
	}
	files := make(map[string][]string) // what follows each ID in the names
	for _, name := range names {
		if id := name[:strings.IndexAny(name+".", "./")]; validID.MatchString(id) {
			files[id] = append(files[id], name[len(id):])
		}
	}
	all := []Listed{}
	var unread []Listed
	for _, id := range slices.Sorted(maps.Keys(files)) {
		if slices.Contains(files[id], begunSuffix) && !slices.Contains(files[id], manifestSuffix) {
			unread = append(unread, Listed{ID: id, Problem: unfinished})
		} else if !slices.ContainsFunc(files[id], isOfABackup) {
			continue
		} else if s, err := d.readManifest(ctx, id); errors.Is(err, ErrDamaged) {
			unread = append(unread, Listed{ID: id, Problem: err.Error()})
		} else if err != nil {
			return nil, err
		} else {
			at := s.fix()
			all = append(all, Listed{
				ID: id, Parent: s.Parent, Cluster: s.Cluster, Keys: s.Keys, Bytes: s.Bytes, keepHistory: s.KeepHistory,
				From: s.Revision, Revision: s.Revision, FromTime: at.time, Time: at.time, Partial: len(s.Omissions) > 0, from: at, to: at,
			})
		}
	}
	// Of two backups that overlap, the one that began first may have the higher revision.
	slices.SortStableFunc(all, func(a, b Listed) int { return cmp.Compare(a.Revision, b.Revision) })
	for _, l := range unread { // each may be newer than any that did not begin after it
		at := len(all)
		for at > 0 && all[at-1].stamp() > l.stamp() {
			at--
		}
		all = slices.Insert(all, at, l)
	}
	sound := make(map[string]Listed)
	for i := range all {
		l := &all[i]
		if parent, found := sound[l.Parent]; found {
			l.From, l.FromTime, l.from = parent.Revision, parent.Time, parent.to
		} else if l.Parent != "" {
			l.Problem = fmt.Sprintf("it builds on %s, which is missing or cannot be restored", l.Parent+manifestSuffix)
		}
		if l.Problem == "" {
			sound[l.ID] = *l
		}
	}
	return all, nil
}

// isOfABackup reports whether a name, less its ID, shows that a backup was made. A temporary file's does not.
func isOfABackup(rest string) bool {
	return rest == "" || rest[0] == '/' || rest == emptySuffix || rest == manifestSuffix
}
