package backup

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

// To give up a restore, an operator deletes its keys, and so its claim. What must outlast that is in notes, which are rows
// that no client can reach. They may be in any site, so a restore's has only a hash of its prefix.
const (
	unfinishedNote = "unfinished " // and that hash: a note
	endedNote      = "ended "      // and the hash of a claim's last value: the time. It tells a run that its last step was done
	originNote     = "origin "     // and the hash of a cluster whose backup was restored whole: a revision by which its leases were granted
	// undatedOriginNote names one such cluster. Only earlier releases wrote it.
	undatedOriginNote = "origin"

	keepEndedNotes = 24 * time.Hour
)

// A note is of the last restore of a prefix, if that has not ended.
type note struct {
	Length int    `json:"length"` // of the prefix
	Claim  string `json:"claim"`  // its name
	// Base is a revision that its keys are created after. It is zero if they keep no order: see order.go.
	Base int64 `json:"base,omitempty"`

	// These are what it may have added, or one before it whose place it took. Each is noted first, and added afterwards.
	Policies []replacement `json:"policies,omitempty"`
	Rules    []uint64      `json:"rules,omitempty"` // the hashes of users and roles
}

type notes struct {
	rows       map[string][]byte
	unfinished map[string]note
}

func noteName(kind string, of []byte) string {
	sum := sha256.Sum256(of)
	return fmt.Sprintf("%s%x", kind, sum[:16])
}

func (c *cluster) notes(ctx context.Context) (all notes, err error) {
	err = c.get(ctx, "/api/restore", &all.rows)
	all.unfinished = make(map[string]note)
	for name, row := range all.rows {
		if n := (note{}); err == nil && strings.HasPrefix(name, unfinishedNote) {
			err = json.Unmarshal(row, &n)
			all.unfinished[name] = n
		}
	}
	return all, err
}

// inherit returns the note of a restore that has a prefix to itself. That takes the place of those within the prefix, whose
// names it returns too. Any other's additions may be in use by now.
func (all notes) inherit(prefix []byte, claim string) (own note, names []string) {
	own = note{Length: len(prefix), Claim: claim}
	for name, n := range all.unfinished {
		within := len(prefix) == 0 || name == noteName(unfinishedNote, prefix)
		if !within && n.Length > len(prefix) && len(n.Policies) > 0 { // any of which begins with its prefix
			of, _ := n.Policies[0].Set.Prefix.Bytes()
			within = strings.HasPrefix(of, string(prefix))
		}
		if within {
			names = append(names, name)
			own.Policies, own.Rules = append(own.Policies, n.Policies...), append(own.Rules, n.Rules...)
		}
	}
	return own, names
}

// putNote writes the restore's note, in place of some others.
func (r *restore) putNote(ctx context.Context, n note, replaced ...string) (err error) {
	put := make(map[string][]byte)
	for _, name := range replaced {
		put[name] = nil
	}
	if put[noteName(unfinishedNote, r.prefix)], err = json.Marshal(n); err == nil {
		_, err = r.cluster.step(ctx, r.claim, admin.RestoreStep{Notes: &admin.NotesStep{Put: put}})
	}
	return err
}

// occupy makes sure that the claim is the only key with the prefix, and that no shorter prefix is claimed. Otherwise it
// drops the claim. Each restore shows itself before it looks for others, so of two that overlap at least one sees the other.
func (r *restore) occupy(ctx context.Context) error {
	c, name := r.cluster, noteName(unfinishedNote, r.prefix)
	all, err := c.notes(ctx)
	if err != nil {
		return err
	}
	own := all.unfinished[name]
	own.Length, own.Claim = len(r.prefix), r.claim.name
	if err := r.putNote(ctx, own); err != nil {
		return err
	}
	err = r.checkVacant(ctx, all, 1)
	if errors.As(err, new(final)) {
		_, stuck := c.step(ctx, r.claim, admin.RestoreStep{Notes: &admin.NotesStep{Put: map[string][]byte{name: all.rows[name]}, End: true}})
		return errors.Join(err, stuck)
	} else if err != nil {
		return err
	}
	return c.renew(ctx, r.claim, staked, 0) // so that no late copy of this note replaces the next
}

// checkVacant returns a final error if the prefix has more than some keys, or is within one that is being restored.
func (r *restore) checkVacant(ctx context.Context, all notes, most int64) error {
	for name, n := range all.unfinished {
		if n.Length < 0 || n.Length >= len(r.prefix) || name != noteName(unfinishedNote, r.prefix[:n.Length]) {
			continue
		}
		found, err := r.cluster.read(ctx, &pb.RangeRequest{Key: slices.Concat(r.prefix[:n.Length], []byte(n.Claim)), CountOnly: true})
		if err != nil {
			return err
		} else if found.Count > 0 {
			return errUnfinished(r.prefix[:n.Length], n.Claim)
		}
	}
	switch _, err := r.cluster.count(ctx, r.span(), most); {
	case !errors.Is(err, ErrNotEmpty):
		return err
	case len(r.prefix) > 0:
		return final{fmt.Errorf("the prefix %q is not empty; delete its keys first, or restore into another cluster", r.prefix)}
	}
	return final{ErrNotEmpty}
}

// end drops the claim and the note together. What the restore has added is then the cluster's own.
func (r *restore) end(ctx context.Context) error {
	c, ended := r.cluster, noteName(endedNote, r.claim.value)
	put := map[string][]byte{noteName(unfinishedNote, r.prefix): nil, ended: time.Now().AppendFormat(nil, time.RFC3339)}
	for name, row := range r.notes.rows {
		if at, _ := time.Parse(time.RFC3339, string(row)); strings.HasPrefix(name, endedNote) && time.Since(at) > keepEndedNotes {
			put[name] = nil
		}
	}
	if len(r.prefix) == 0 {
		put[noteName(originNote, []byte(r.Cluster))] = fmt.Append(nil, r.asOf)
	}
	_, err := c.step(ctx, r.claim, admin.RestoreStep{Notes: &admin.NotesStep{Put: put, End: true}})
	if errors.Is(err, errDisplaced) { // perhaps by its own first attempt
		if all, unread := c.notes(ctx); unread != nil || all.rows[ended] != nil {
			return unread
		}
	}
	return err
}
