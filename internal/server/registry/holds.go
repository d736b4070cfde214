package registry

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
)

// This file records holds on history. Package membership has their rules.

// Running backups, destinations and clients have bounds of their own, so that no hold ever takes another's place.
const maxRunningBackups, maxDestinations = 16, 256

// ErrTooManyDestinations refuses a hold that is membership.ForNextBackup.
var ErrTooManyDestinations = refuse("%d destinations keep history already; end one's by a backup with --keep-history 0, "+
	"or wait for it to pass", maxDestinations)

// compactedKey has the highest revision at which a Compact has been let through, in decimal.
var compactedKey = records + "compacted"

// The records of backups' holds are named by hexadecimal IDs.
var backupHolds = keys.Span{Start: holdPrefix, End: holdPrefix + "g"}

const newHolds, backups scope = "/new-holds", "/backups"

func oneHold(title string) scope { return scope("/hold/" + title) }

func holdKey(h membership.Hold) string {
	if h.Name != "" {
		return holdPrefix + "name/" + h.Name
	}
	return fmt.Sprintf("%s%016x", holdPrefix, h.ID)
}

func deleteHold(h membership.Hold) kv.Op {
	return kv.Op{Kind: kv.OpDelete, Span: keys.Point(holdKey(h))}
}

// noNewerHolds returns the conditions that no hold has been put since a view. A deletion only makes more room.
func noNewerHolds(r *membership.View) []kv.Compare {
	return append(notRecovered(r), notNewer(r, keys.Prefix(holdPrefix)))
}

// noNewHold returns the conditions that no hold has been taken since a view, and that the records which some writes replace
// are as it has them. The renewal of any other hold leaves them true.
func noNewHold(r *membership.View, writes []kv.Op) []kv.Compare {
	created := kv.Compare{Span: keys.Prefix(holdPrefix), Target: kv.TargetCreated, Relation: kv.Less, Number: int64(r.Revision) + 1}
	conditions := append(notRecovered(r), created)
	for _, op := range writes {
		conditions = append(conditions, notNewer(r, op.Span))
	}
	return conditions
}

// sameHold returns the conditions that the record of one hold is as a view has it.
func sameHold(r *membership.View, h membership.Hold) []kv.Compare {
	key := keys.Point(holdKey(h))
	return append(notRecovered(r), notNewer(r, key), kv.Compare{Span: key, Target: kv.TargetVersion, Relation: kv.Greater})
}

// forgetEnded returns the writes that delete the holds that have ended, except one.
func forgetEnded(r *membership.View, now kv.Revision, except membership.Hold) (writes []kv.Op) {
	for _, h := range r.Holds {
		if h.Until <= now && holdKey(h) != holdKey(except) {
			writes = append(writes, deleteHold(h))
		}
	}
	return writes
}

// horizon reads the present and the last Compact. It fails if a revision, unless zero, is still to come.
func (g Registry) horizon(ctx context.Context, reached kv.Revision) (at membership.Horizon, err error) {
	read := kv.Op{Span: keys.Point(compactedKey)}
	result, err := g.Node.Txn(ctx, &kv.Txn{Then: []kv.Op{read}})
	if err != nil {
		return at, err
	}
	at.Now = result.Revision
	for _, record := range result.Ops[0].Records {
		n, err := strconv.ParseInt(string(record.Value), 10, 64)
		if err != nil {
			return at, fmt.Errorf("the record %q: %w", record.Key, err)
		}
		at.Compacted = kv.Revision(n)
	}
	if reached > at.Now { // another node's clock may be ahead
		read.Query = &kv.Query{Revision: reached}
		_, err = g.Node.Txn(ctx, &kv.Txn{Then: []kv.Op{read}})
	}
	return at, err
}

// SetHold takes, advances or renews a client's hold, given the nodes' retention. It also returns the present revision.
func (g Registry) SetHold(ctx context.Context, q membership.HoldRequest, retention time.Duration) (membership.Hold, kv.Revision, error) {
	if err := q.Check(); err != nil {
		return membership.Hold{}, 0, err
	}
	var at membership.Horizon
	var conditions []kv.Compare
	var h membership.Hold
	within := newHolds
	if _, known := g.Node.Membership().Hold(q.Name, 0); known {
		within = oneHold(q.Name)
	}
	r, err := g.updateIf(ctx, within, func(*membership.View) []kv.Compare { return conditions }, func(r *membership.View) (_ []kv.Op, err error) {
		if at, err = g.horizon(ctx, q.Revision); err != nil {
			return nil, err
		}
		at.Retention = retention
		if h, err = r.Grant(q, at); err != nil {
			return nil, err
		}
		old, renews := r.Hold(q.Name, at.Now)
		if r.Active(version.Release4) {
			h = h.WithTimer(old, q.TTL, at.Now)
		}
		if renews { // so the renewals of different holds do not conflict
			conditions = sameHold(r, h)
			return []kv.Op{put(holdKey(h), &h)}, nil
		}
		writes := append(forgetEnded(r, at.Now, h), put(holdKey(h), &h))
		conditions = append(noNewHold(r, writes), notNewer(r, keys.Point(compactedKey)))
		return writes, nil
	})
	if err != nil {
		return membership.Hold{}, 0, err
	}
	// The record counts if it committed in time. Somebody may have released or replaced it since, so the view's revision shows
	// that as well as its holds do.
	inTime := h.By == 0 || r.Revision <= h.By
	h.By = 0
	if !inTime && !slices.Contains(r.Holds, h) {
		return membership.Hold{}, 0, kv.ErrCompacted
	}
	return h, max(at.Now, r.Revision), nil
}

// Holds returns those of a holder's holds that have not ended, in order, and the present revision.
func (g Registry) Holds(ctx context.Context, who membership.Holder) ([]membership.Hold, kv.Revision, error) {
	r, now, err := g.Confirm(ctx)
	if err != nil {
		return nil, 0, err
	}
	hidden := func(h membership.Hold) bool { return h.Until <= now || !who.Owns(h) }
	return slices.DeleteFunc(slices.Clone(r.Holds), hidden), now, nil
}

// ReleaseHold ends the hold with a title, and reports whether there was one.
func (g Registry) ReleaseHold(ctx context.Context, who membership.Holder, title string) (found bool, err error) {
	var h membership.Hold
	current := func(r *membership.View) []kv.Compare { return sameHold(r, h) }
	_, err = g.updateIf(ctx, oneHold(title), current, func(r *membership.View) ([]kv.Op, error) {
		at, err := g.horizon(ctx, 0)
		if err != nil {
			return nil, err
		}
		h, found = r.Hold(title, at.Now)
		switch {
		case !found:
			return nil, nil
		case !who.Owns(h):
			return nil, membership.ErrNotOwned
		}
		return []kv.Op{deleteHold(h)}, nil
	})
	return found, err
}

// BreakHold marks a hold as broken, unless it has advanced past a shortfall or been replaced. It reports whether it did.
func (g Registry) BreakHold(ctx context.Context, s membership.Shortfall) (broke bool, err error) {
	current := func(r *membership.View) []kv.Compare { return sameHold(r, s.Hold) }
	_, err = g.updateIf(ctx, oneHold(s.Hold.Title()), current, func(r *membership.View) ([]kv.Op, error) {
		h, found := r.Hold(s.Hold.Title(), 0)
		broke = found && s.Breaks(h) && r.Active(version.RowChecksums)
		if !broke {
			return nil, nil
		}
		h.Broken = s.Why
		return []kv.Op{put(holdKey(h), &h)}, nil
	})
	return broke && err == nil, err
}

// Compact has compact give up the history below a revision, or as much of it as the holds allow. It returns the present revision.
func (g Registry) Compact(ctx context.Context, asked kv.Revision, compact func(kv.Revision) (kv.Revision, error)) (kv.Revision, error) {
	var allowed kv.Revision
	var at membership.Horizon
	current := func(r *membership.View) []kv.Compare {
		return append(noNewerHolds(r), notNewer(r, keys.Point(compactedKey)))
	}
	_, err := g.updateIf(ctx, everything, current, func(r *membership.View) (_ []kv.Op, err error) {
		if at, err = g.horizon(ctx, asked); err != nil {
			return nil, err
		}
		allowed = r.LowerToHolds(asked, at.Now)
		if allowed <= at.Compacted {
			return nil, nil
		}
		return []kv.Op{{Kind: kv.OpPut, Span: keys.Point(compactedKey), Value: fmt.Append(nil, int64(allowed))}}, nil
	})
	if errors.Is(err, kv.ErrUnknown) {
		err = kv.ErrUnavailable // no group has been asked
	}
	if err != nil || allowed <= 0 {
		return at.Now, err
	}
	now, err := compact(allowed)
	if errors.Is(err, kv.ErrCompacted) && allowed < asked && asked > at.Compacted { // an earlier one stopped at the same hold
		return now, nil
	}
	return now, err
}

// SetBackupHold records a backup's hold in place of any with its ID, and forgets those that have ended by now,
// which may include this one. A destination's hold never goes back: its next backup builds on the highest revision,
// whichever ended last.
func (g Registry) SetBackupHold(ctx context.Context, hold membership.Hold, now kv.Revision) error {
	current := func(r *membership.View) []kv.Compare { return append(notRecovered(r), notNewer(r, backupHolds)) }
	_, err := g.updateIf(ctx, backups, current, func(r *membership.View) ([]kv.Op, error) {
		var writes []kv.Op
		others, recorded, kind := 0, false, hold.ID&membership.ForNextBackup
		for _, h := range r.Holds {
			ahead := h.Until > now && h.Revision > hold.Revision
			switch {
			case h.Name != "":
			case h.ID == hold.ID && kind != 0 && ahead:
				recorded = true
			case h.ID == hold.ID && hold.Until > now:
				recorded = h == hold
			case h.ID == hold.ID || h.Until <= now:
				writes = append(writes, deleteHold(h))
			case h.ID&membership.ForNextBackup == kind:
				others++
			}
		}
		switch {
		case recorded || hold.Until <= now:
			return writes, nil
		case kind != 0 && others >= maxDestinations:
			return nil, ErrTooManyDestinations
		case kind == 0 && others >= maxRunningBackups:
			return nil, refuse("%d backups are under way, or have just died; wait for one to end", others)
		}
		return append(writes, put(holdKey(hold), &hold)), nil
	})
	return err
}
