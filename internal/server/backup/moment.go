package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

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

// isIn reports whether a backup covers a moment. Any that has ended may be the newest.
func (m Moment) isIn(l Listed) bool {
	switch {
	case m.Revision != 0:
		return l.From <= m.Revision && m.Revision <= l.Revision
	case !m.Time.IsZero():
		return !m.Time.Before(l.FromTime) && !m.Time.After(l.Time)
	}
	return m.ID == l.ID || m.ID == "" && l.Problem != unfinished
}

// choose returns the backup that a moment is to be restored from, and the moment's revision.
func (d destination) choose(all []Listed, m Moment) (chosen Listed, revision int64, err error) {
	covering := slices.DeleteFunc(slices.Clone(all), func(l Listed) bool { return !m.isIn(l) })
	if len(covering) == 0 {
		return chosen, 0, fmt.Errorf("no backup in %v covers that moment; see `shapeshift backups`", d.at)
	}
	cluster := ""
	for _, l := range covering {
		cluster = cmp.Or(cluster, l.Cluster)
		if l.Cluster != "" && l.Cluster != cluster {
			return chosen, 0, fmt.Errorf("%v has backups of several clusters; give --as-of an ID from `shapeshift backups`", d.at)
		}
	}
	chosen = covering[len(covering)-1]
	whole := slices.IndexFunc(covering, func(l Listed) bool { return l.Problem == "" && !l.Partial })
	if m != (Moment{}) && whole >= 0 { // of two that meet at the moment, the earlier has its users
		chosen = covering[whole]
	}
	switch {
	case chosen.Problem != "":
		err = fmt.Errorf("backup %s: %s; or give --as-of another from `shapeshift backups`", chosen.ID, chosen.Problem)
	case !m.Time.IsZero():
		revision, err = revisionAt(m.Time, chosen.from, chosen.to)
	default:
		revision = cmp.Or(m.Revision, chosen.Revision)
	}
	return chosen, revision, err
}

// chain returns the backups that lead to a moment, the full one first, and a summary of that moment without its size.
func (d destination) chain(ctx context.Context, m Moment) (chain []*Stored, s Summary, err error) {
	all, err := d.list(ctx)
	if err != nil {
		return nil, s, err
	}
	chosen, revision, err := d.choose(all, m)
	if err != nil {
		return nil, s, err
	}
	for id := chosen.ID; id != ""; id = chain[0].Parent {
		stored, err := d.readManifest(ctx, id)
		if err != nil {
			return nil, s, err
		}
		if len(chain) > 0 && (stored.Cluster != chain[0].Cluster || stored.Revision >= chain[0].Revision) {
			return nil, s, d.damaged(id+manifestSuffix, "is not the backup that "+chain[0].ID+" builds on")
		}
		chain = slices.Insert(chain, 0, stored)
	}
	last := chain[len(chain)-1]
	if revision == last.Revision {
		return chain, Summary{Manifest: last.Manifest, Omissions: last.Omissions}, nil
	}
	parent := chain[len(chain)-2]
	nearest := parent
	for _, l := range slices.Backward(all) {
		if l.Cluster == last.Cluster && parent.Revision < l.Revision && l.Revision <= revision {
			if nearest, err = d.readManifest(ctx, l.ID); err != nil {
				return nil, s, err
			}
			break
		}
	}
	s, err = d.between(ctx, parent, nearest, last, revision)
	s.Time = last.Time.Add(-clock.Duration(kv.Revision(last.Revision - revision)))
	return chain, s, err
}
