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
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/bucket"
)

// A destination holds any number of backups. Each has these files, none of which is ever changed:
//
//	ID.begun     empty, and there until the backup is whole. Nodes write only where they find it.
//	ID/NAME      a piece: one page, written by a node. Those that the manifest does not list are of failed attempts.
//	ID.manifest  written last: a line with manifestMagic and the checksum of the rest, which is a Stored as JSON.
const (
	begunSuffix, manifestSuffix = ".begun", ".manifest"

	manifestMagic = "shapeshift manifest 1 "
	maxManifest   = 1 << 30
	idTime        = "20060102T150405Z"

	// Revisions tell the time between two backups only if they have kept pace with it to within this, and 0.1%.
	clocksAgree = 5 * time.Second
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
	case err != nil:
		return nil, fmt.Errorf("reading %v/%s: %w", d.at, name, err)
	default:
		return data, nil
	}
}

func (d destination) readPiece(ctx context.Context, id string, from piece) (p page, err error) {
	name := id + "/" + from.Name
	if !validID.MatchString(id) || !validName.MatchString(from.Name) {
		return nil, final{fmt.Errorf("%w: no piece can be named %.100q", ErrDamaged, name)}
	}
	data, err := d.read(ctx, name, min(from.Length, maxBlock))
	if err == nil && (checksum(data) != from.SHA256 || codec.Unmarshal(data, &p) != nil) {
		return nil, d.damaged(name, "is not the file that was written: its checksum is wrong")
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
}

const unfinished = "it is under way, or was interrupted"

// List returns the backups in a destination, oldest first. It reads only their manifests.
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
	all := []Listed{}
	for _, name := range names {
		id, _, _ := strings.Cut(name, ".")
		switch {
		case !validID.MatchString(id):
		case name == id+begunSuffix && !slices.Contains(names, id+manifestSuffix):
			all = append(all, Listed{ID: id, Problem: unfinished})
		case name == id+manifestSuffix:
			if s, err := d.readManifest(ctx, id); errors.Is(err, ErrDamaged) {
				all = append(all, Listed{ID: id, Problem: err.Error()})
			} else if err != nil {
				return nil, err
			} else {
				all = append(all, Listed{
					ID: id, Parent: s.Parent, Cluster: s.Cluster, Keys: s.Keys, Bytes: s.Bytes, keepHistory: s.KeepHistory,
					From: s.Revision, Revision: s.Revision, FromTime: s.Time, Time: s.Time, Partial: len(s.Omissions) > 0,
				})
			}
		}
	}
	slices.SortFunc(all, func(a, b Listed) int {
		return cmp.Or(cmp.Compare(a.ID[:len(idTime)], b.ID[:len(idTime)]), cmp.Compare(uint64(a.Revision-1), uint64(b.Revision-1))) // unknown last
	})
	sound := make(map[string]Listed)
	for i := range all {
		l := &all[i]
		if parent, found := sound[l.Parent]; found {
			l.From, l.FromTime = parent.Revision, parent.Time
		} else if l.Parent != "" {
			l.Problem = fmt.Sprintf("it builds on %s, which is missing or cannot be restored", l.Parent+manifestSuffix)
		}
		if l.Problem == "" {
			sound[l.ID] = *l
		}
	}
	return all, nil
}

// A Moment is a revision, a time, or the end of a backup. The zero Moment is the end of the newest backup.
type Moment struct {
	Revision int64
	Time     time.Time
	ID       string
}

// ParseMoment reads a revision, a time with its zone, or a backup's ID.
func ParseMoment(text string) (Moment, error) {
	text = strings.TrimSpace(text)
	if revision, err := strconv.ParseInt(text, 10, 64); err == nil && revision > 0 {
		return Moment{Revision: revision}, nil
	}
	if at, err := time.Parse(time.RFC3339, strings.Replace(strings.ToUpper(text), " ", "T", 1)); err == nil && !at.IsZero() {
		return Moment{Time: at}, nil
	}
	if validID.MatchString(text) {
		return Moment{ID: text}, nil
	}
	return Moment{}, errors.New("give a revision, a backup's ID, or a time with its zone such as 2027-01-31T14:05:00Z")
}

// in returns the revision of a moment, if a backup covers it. A time is counted back from the backup's own, since the
// cluster time may be far ahead of the wall clocks.
func (m Moment) in(l Listed) (revision int64, covered bool) {
	switch {
	case m.Revision != 0:
		return m.Revision, l.From <= m.Revision && m.Revision <= l.Revision
	case !m.Time.IsZero():
		return max(l.From, l.Revision-int64(clock.Revisions(l.Time.Sub(m.Time)))), !m.Time.Before(l.FromTime) && !m.Time.After(l.Time)
	}
	return l.Revision, m.ID == l.ID || m.ID == "" && l.Problem != unfinished
}

// chain returns the backups that lead to a moment, the full one first, and a summary of that moment without its size.
func (d destination) chain(ctx context.Context, m Moment) (chain []*Stored, s Summary, err error) {
	all, err := d.list(ctx)
	if err != nil {
		return nil, s, err
	}
	var last Listed
	var revision int64
	for _, l := range all {
		if at, covered := m.in(l); covered {
			if last.Cluster != "" && l.Cluster != "" && l.Cluster != last.Cluster {
				return nil, s, fmt.Errorf("%v has backups of several clusters; give --as-of an ID from `shapeshift backups`", d.at)
			}
			if at != revision || last.ID == "" { // of two that meet at the moment, the earlier has its policies and users
				last, revision = l, at
			}
		}
	}
	switch {
	case last.ID == "":
		return nil, s, fmt.Errorf("no backup in %v covers that moment; see `shapeshift backups`", d.at)
	case last.Problem != "":
		return nil, s, fmt.Errorf("backup %s: %s", last.ID, last.Problem)
	}
	for id := last.ID; id != ""; id = chain[0].Parent {
		stored, err := d.readManifest(ctx, id)
		if err != nil {
			return nil, s, err
		}
		if len(chain) > 0 && (stored.Cluster != chain[0].Cluster || stored.Revision >= chain[0].Revision) {
			return nil, s, d.damaged(id+manifestSuffix, "is not the backup that "+chain[0].ID+" builds on")
		}
		chain = slices.Insert(chain, 0, stored)
	}
	s = chain[len(chain)-1].Summary
	if revision < s.Revision { // policies, users and leases are known only as of each backup
		took := last.Time.Sub(last.FromTime)
		if jump := clock.Duration(kv.Revision(last.Revision-last.From)) - took; !m.Time.IsZero() && jump.Abs() > clocksAgree+took/1000 {
			return nil, s, fmt.Errorf("a clock jumped by %v between the backups around that time, so give a revision: "+
				"%d if it jumped before then, and %d if after", jump.Round(time.Second), revision,
				min(last.Revision, last.From+int64(clock.Revisions(m.Time.Sub(last.FromTime)))))
		}
		s.Manifest = between(chain[len(chain)-2].Manifest, s.Manifest)
		s.Revision, s.Time = revision, last.Time.Add(-clock.Duration(kv.Revision(last.Revision-revision)))
	}
	s.Size = Size{}
	return chain, s, nil
}

// between returns the manifest of a moment between two backups: the earlier one's, with the protection that only the later
// has. That may have come before the moment, and keys have been written that rely on it.
func between(m, later Manifest) Manifest {
	if later.Auth != nil && later.Auth.Enabled && (m.Auth == nil || !m.Auth.Enabled) {
		m.Auth = later.Auth
	}
	m.Policies = slices.Clone(m.Policies)
	for _, p := range later.Policies {
		switch i := slices.IndexFunc(m.Policies, func(own admin.Policy) bool { return own.Prefix == p.Prefix }); {
		case len(p.Sites) == 0:
		case i < 0:
			m.Policies = append(m.Policies, p)
		case len(m.Policies[i].Sites) == 0 || len(p.Sites) < len(m.Policies[i].Sites):
			m.Policies[i] = p
		}
	}
	slices.SortFunc(m.Policies, func(a, b admin.Policy) int { return cmp.Compare(a.Prefix, b.Prefix) })
	return m
}
