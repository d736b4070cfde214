package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/feed"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
)

// A manifest lists the leases, policies, users and roles at its own revision. An incremental backup also has their history
// since its parent's, so that they are known at every moment that it covers.

// A table is a kind of record whose history is saved.
type table string

const leaseTable, policyTable, rulesTable table = "leases", "policies", "rules"

var tables = []table{policyTable, rulesTable, leaseTable}

// An edit is one change to a table. A piece of a history is a list of them, in order, as JSON.
type edit struct {
	Revision int64         `json:"revision"`
	Lease    *ttl.Saved    `json:"lease,omitempty"`  // with no TTL if it ended
	Policy   *admin.Policy `json:"policy,omitempty"` // with only its prefix if it was removed
	// Rules is a change of the users and roles. The first in each piece starts from none, and so has them all.
	Rules *auth.Difference `json:"rules,omitempty"`
}

// isOf reports whether an edit is of one table, and of no other.
func (e edit) isOf(t table) bool {
	return (e.Lease != nil) == (t == leaseTable) && (e.Policy != nil) == (t == policyTable) && (e.Rules != nil) == (t == rulesTable)
}

// edits is a node's part: it returns the first piece of a table's history, which is nil if it would be empty.
func (e export) edits(ctx context.Context, n local, span keys.Span) (data []byte, rest *export, err error) {
	if e.Table == rulesTable && e.After != 0 {
		return e.editsOfRules(ctx, n)
	}
	span = span.Intersect(ttl.Rows())
	if e.Table == policyTable {
		span = registry.PolicyRecords()
	}
	if span.Empty() || e.After == 0 {
		return nil, nil, errBadRange
	}
	var edits []edit
	size, began := 0, time.Now()
	failure := n.follow(ctx, feed.Request{Span: span, After: e.After}, e.Revision, func(b *feed.Batch) bool {
		for _, event := range b.Events() {
			if event.Modified > e.Revision {
				break
			}
			found := edit{Revision: int64(event.Modified)}
			if e.Table == policyTable {
				var p policy.Policy
				if p, err = registry.ChangedPolicy(&event); err != nil {
					return false
				}
				found.Policy = new(admin.DescribePolicy(p))
			} else if lease, changed := ttl.Changed(&event); changed {
				found.Lease = &lease
			} else {
				continue
			}
			edits, size = append(edits, found), size+recordBytes+len(event.Value)
		}
		if err = b.Err; err != nil || b.Resolved >= e.Revision {
			return false
		}
		if size >= pieceBytes || time.Since(began) > pieceTime {
			rest = &export{Range: e.Range, After: b.Resolved, Revision: e.Revision, Table: e.Table}
		}
		return rest == nil
	})
	if err = cmp.Or(failure, err); err == nil && len(edits) > 0 {
		data, err = json.Marshal(edits)
	}
	return data, rest, err
}

// editsOfRules is edits for the users and roles. It reads them at each revision at which they changed.
func (e export) editsOfRules(ctx context.Context, n local) (data []byte, rest *export, err error) {
	changed := []kv.Revision{e.After}
	unseen, err := n.remainingEvents(ctx, auth.Head(), e.After, e.Revision, func(event *kv.Event) {
		if event.Modified <= e.Revision {
			changed = append(changed, event.Modified)
		}
	})
	if err != nil {
		return nil, nil, err
	} else if unseen != 0 {
		return nil, nil, kv.ErrCompacted
	}
	var edits []edit
	before, began := new(auth.Rules), time.Now()
	for i, revision := range changed {
		if i > 1 && time.Since(began) > pieceTime {
			rest = &export{Range: e.Range, After: changed[i-1], Revision: e.Revision, Table: e.Table}
			break
		}
		rules, err := auth.RulesAt(revision, func(t *kv.Txn) (kv.Result, error) { return n.do(ctx, t) })
		if err != nil {
			return nil, nil, err
		}
		edits, before = append(edits, edit{Revision: int64(revision), Rules: rules.Since(before)}), rules
	}
	if len(edits) > 1 || !before.Empty() {
		data, err = json.Marshal(edits)
	}
	return data, rest, err
}

// exportHistory has the nodes write each table's history after a revision. The changes to the keys cannot be replaced, so
// a table whose history cannot be had is left out, and a restore then says what it has had to guess.
func (v view) exportHistory(ctx context.Context, d destination, s *Stored, sites policy.Table, after kv.Revision) error {
	var leases []keys.Span
	for _, g := range v.groups {
		span, err := admin.Range{Start: g.Start, End: g.End}.Span()
		span = span.Intersect(ttl.Rows())
		if err == nil && !g.System && !span.Empty() {
			leases = append(leases, span)
		}
	}
	s.History = make(map[table][]piece)
	for _, t := range tables {
		spans := leases
		switch {
		case t != leaseTable && v.systemDown:
			continue
		case t == policyTable:
			spans = []keys.Span{ttl.Rows()} // the records are the system group's, so this only chooses a node
		case t == rulesTable:
			spans = []keys.Span{ttl.Notes} // a node that does not know this table refuses the span, which has no lease's rows
		case !slices.Equal(keys.NewSet(slices.Clone(leases)...), keys.Set{ttl.Rows()}):
			spans = []keys.Span{ttl.Rows()} // the groups were listed in the middle of a split or merge
		}
		var mu sync.Mutex
		pieces := []piece{}
		err := v.cluster.spread(ctx, spans, sites, v.voters, func(ctx context.Context, via *cluster, i int) error {
			for next := (&export{Range: rangeOf(spans[i]), After: after, Revision: kv.Revision(s.Revision), Table: t}); next != nil; {
				var o outcome
				part, err := v.readFirst(ctx, via, spans[i], func(ctx context.Context, n node, _ keys.Span) (err error) {
					o, err = n.run(ctx, task{At: d.at, Backup: s.ID, Export: next})
					return err
				})
				if err != nil || part.Empty() { // an incremental backup fails if any keys are left out
					return err
				}
				next = o.Exported.Rest
				if o.Exported.Piece.Name != "" {
					mu.Lock()
					pieces = append(pieces, o.Exported.Piece)
					mu.Unlock()
				}
			}
			return nil
		})
		switch {
		case err == nil:
			s.History[t] = pieces
		case !errors.Is(err, rpctypes.ErrGRPCCompacted) && !strings.HasSuffix(err.Error(), errBadRange.Error()):
			return err
		}
	}
	return nil
}

// replay visits the edits of one table in a backup, up to a revision. Those of each record come in order.
func (d destination) replay(ctx context.Context, s *Stored, t table, upTo int64, visit func(edit)) error {
	for _, p := range s.History[t] {
		data, err := d.readChecked(ctx, s.ID, p)
		if err != nil {
			return err
		}
		var edits []edit
		foreign := func(e edit) bool { return !e.isOf(t) }
		if json.Unmarshal(data, &edits) != nil || slices.ContainsFunc(edits, foreign) {
			return d.damaged(s.ID+"/"+p.Name, "is not a history of "+string(t))
		}
		for _, e := range edits {
			if e.Revision <= upTo {
				visit(e)
			}
		}
	}
	return nil
}

// checkHistories reads the histories of a chain, which only the moments between its backups need.
func (d destination) checkHistories(ctx context.Context, chain []*Stored) (err error) {
	for _, s := range chain {
		for _, t := range tables {
			if err == nil {
				err = d.replay(ctx, s, t, 0, nil)
			}
		}
	}
	return err
}

// leasesAt returns the leases at a revision that an incremental backup covers, given its parent's.
func (d destination) leasesAt(ctx context.Context, s *Stored, earlier []ttl.Saved, revision int64) ([]ttl.Saved, error) {
	alive := make(map[int64]ttl.Saved, len(earlier))
	for _, lease := range earlier {
		alive[lease.ID] = lease
	}
	err := d.replay(ctx, s, leaseTable, revision, func(e edit) {
		alive[e.Lease.ID] = *e.Lease
		if e.Lease.TTL == 0 {
			delete(alive, e.Lease.ID)
		}
	})
	return slices.SortedFunc(maps.Values(alive), func(a, b ttl.Saved) int { return cmp.Compare(a.ID, b.ID) }), err
}

// policiesAt is leasesAt for the policies.
func (d destination) policiesAt(ctx context.Context, s *Stored, earlier []admin.Policy, revision int64) ([]admin.Policy, error) {
	all := slices.Clone(earlier)
	err := d.replay(ctx, s, policyTable, revision, func(e edit) { all = withPolicy(all, *e.Policy) })
	return all, err
}

// rulesAt returns the users and roles at a revision that an incremental backup covers, or nil if there were none.
func (d destination) rulesAt(ctx context.Context, s *Stored, revision int64) (*auth.Rules, error) {
	rules := new(auth.Rules)
	err := d.replay(ctx, s, rulesTable, revision, func(e edit) { rules.Apply(e.Rules) })
	if err != nil || rules.Empty() {
		return nil, err
	}
	return rules, nil
}

// maxGuessesShown bounds the leases that a summary names.
const maxGuessesShown = 100

// knownTTLs is what a summary knows of the TTLs of the leases that its keys have.
type knownTTLs struct {
	between bool        // the moment is between two backups, and the later has no history of leases
	later   []ttl.Saved // those that it lists
	byID    map[int64]int64
	guesses int
}

// ttlOf returns the TTL of a lease that some key has at the moment that s describes. If the backups do not say, it adds
// to the doubts.
func (s *Summary) ttlOf(id int64) int64 {
	known := &s.ttls
	if known.byID == nil {
		known.byID = make(map[int64]int64)
		for _, lease := range slices.Concat(s.Leases, known.later) { // of two grants of one ID, the longer loses no key
			known.byID[lease.ID] = max(known.byID[lease.ID], lease.TTL)
		}
	}
	if known.byID[id] != 0 {
		return known.byID[id]
	}
	guess, effect := int64(ttl.LostTTL), fmt.Sprintf("its keys expire in %d s unless it is kept alive", ttl.LostTTL)
	if known.between {
		guess, effect = ttl.MaxTTL, "its keys stay until you run `etcdctl lease revoke`"
	}
	known.byID[id], known.guesses = guess, known.guesses+1
	if known.guesses <= maxGuessesShown {
		s.Doubts = append(s.Doubts, fmt.Sprintf("no backup has the TTL of lease %016x, so %s", id, effect))
	} else if known.guesses == maxGuessesShown+1 {
		s.Doubts = append(s.Doubts, fmt.Sprintf("so it is with more leases, each of which has a TTL of %d s", guess))
	}
	return guess
}
