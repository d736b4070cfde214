package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/bucket"
)

// A restore may be interrupted anywhere, run twice at once, or be given up. Its requests may arrive late, and clients may
// use its keys. It is kept right by these rules, which spec/restore.pml checks.
//
//  1. Its first change is to stake a claim on the prefix, and its last is to drop that. Every change between is
//     conditional on the claim, or on a guard that was raised under it. A run that resumes takes the claim over (claim.go).
//     Policies and users change under a fence, which it moves before it looks at them and after it has set them (package admin).
//  2. It goes on only if, with its claim staked, it finds no other key with the prefix, and no claim on a shorter one.
//  3. It notes each policy, user and role before it adds that. The next restore takes back what one that never ended
//     has noted (notes.go, settings.go), and the nodes start that one's leases (package ttl).
//  4. It writes only the last version of each key (selection.go), and only where there is no such key. So it never
//     replaces or deletes one, and need not know whose that is.
//  5. Each batch leaves a receipt, and is not written again, so no client's deletion is undone (guard.go). But if a lease
//     ends before the restore does, another takes its place, and the keys of that lease are written again (leases.go),
//     if the history or their graves show that no client deleted one first (deletions.go).
//  6. The run that drops the claim has counted the keys, and has then given every lease its whole TTL.
//  7. Keys keep the order of their creation, whichever run writes them (order.go).

const (
	// clockSlack covers how far ahead of its clock the old cluster may have stamped a write.
	clockSlack = 2 * clock.MaxLead
	// maxPrefix leaves room in a key for the name of a claim or guard.
	maxPrefix = keys.MaxBytes / 2
	// A restore makes groups of between these sizes: tasksPerNode for each node, if it can.
	minGroupBytes, maxGroupBytes = 8 << 20, 128 << 20
	// maxStarts bounds how often a run starts the leases. So many short ones may always lose the first before the last.
	maxStarts = 3

	startAgain = "keep clients away, delete the keys, and restore again"
)

// ErrNotEmpty refuses a restore into a cluster that has keys.
var ErrNotEmpty = errors.New("the cluster is not empty; restore into a new one, or give a --prefix that has no keys")

// ErrLeasesEnded is returned by a restore that has ended without some leased keys.
var ErrLeasesEnded = errors.New("the restore has ended, but some keys are gone: their leases ended")

var (
	errKeptEnding = fmt.Errorf("%w each of the %d times that it started them; to try again, delete the keys first", ErrLeasesEnded, maxStarts)
	errLeftOut    = fmt.Errorf("%w, and the history no longer shows whether a client had deleted them first; "+
		"to have them back, delete the keys and restore again", ErrLeasesEnded)
)

// RestoreOptions says what to restore.
type RestoreOptions struct {
	File       io.ReadSeeker   // the backup, unless it is nil
	From       bucket.Location // otherwise, where the backups are
	AsOf       Moment
	Prefix     string // if empty, everything
	NoPolicies bool
}

// A restore is one run of one.
type restore struct {
	Summary
	prefix     []byte
	noPolicies bool
	source     source
	progress   Progress

	pages  map[int]contents // those that have selected keys, by their numbers
	leases []ttl.Lease      // to be restored

	order       order
	savedClaims [][]byte           // the keys of those that the backup has
	orphaned    map[int]tombstones // by page

	cluster *cluster // nil if the backup is only checked
	claim   *claim
	notes   notes
	sites   policy.Table
	bound   map[int64]ttl.Bound // by the IDs in the backup
	asOf    int64               // a revision by which those had all been granted
	lacking atomic.Bool         // as the claim is to say at the end of this writing
	short   bool                // of keys, at the last count

	mu          sync.Mutex // for all that visits of pages change
	done, total Size
}

func newRestore(ctx context.Context, o RestoreOptions, progress Progress) (r *restore, err error) {
	r = &restore{
		prefix: []byte(o.Prefix), noPolicies: o.NoPolicies, progress: progress,
		bound: make(map[int64]ttl.Bound), asOf: 1,
	}
	switch {
	case len(o.Prefix) > maxPrefix:
		err = fmt.Errorf("--prefix may have at most %d bytes", maxPrefix)
	case o.File != nil:
		err = r.openFile(o.File)
	default:
		err = r.openChain(ctx, o.From, o.AsOf)
	}
	return r, err
}

func (r *restore) span() keys.Span { return keys.Prefix(keys.User(string(r.prefix))) }

// survey checks every page, and notes what they hold. It does that again if it finds claims, without their guards,
// or leases that had ended, without their orphans.
func (r *restore) survey(ctx context.Context) error {
	var claims [][]byte
	r.pages, r.total, r.order = make(map[int]contents), Size{}, order{pages: make(map[int]births)}
	err := r.source.check(ctx, func(nth int, c contents) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if c.First != nil {
			r.order.add(nth, c.Births, maxBirths)
			c.Births = births{}
			r.pages[nth] = c
		}
		claims, r.total = append(claims, c.Claims...), r.total.plus(c.Size)
		r.progress("checking", r.total, Size{})
	})
	if err == nil && r.orphaned == nil {
		if r.savedClaims, r.orphaned = claims, r.findOrphaned(); len(claims)+len(r.orphaned) > 0 {
			return r.survey(ctx)
		}
	}
	for _, key := range claims {
		prefix, _, _ := parseOwn(key)
		r.Omissions = append(r.Omissions, Omission{rangeOf(keys.Prefix(keys.User(string(prefix))).Intersect(r.span())),
			"these keys were being restored then, so some may be absent; use an earlier backup or --as-of"})
	}
	r.Size = r.total
	r.chooseLeases()
	return err
}

// Check reads all that a restore would, and fails unless it is just as it was written.
func Check(ctx context.Context, o RestoreOptions, progress Progress) (Summary, error) {
	r, err := newRestore(ctx, o, progress)
	if err == nil {
		err = r.survey(ctx)
	}
	return r.Summary, err
}

// Restore loads a backup into the cluster that a node belongs to, which must have no keys with the prefix but those of
// an interrupted run of the same restore. It changes nothing unless the backup is sound, and fits. No client should use
// those keys until it has returned.
func Restore(ctx context.Context, named admin.Client, o RestoreOptions, progress Progress) (Summary, error) {
	r, err := newRestore(ctx, o, progress)
	if err != nil {
		return Summary{}, err
	}
	c, err := connect(ctx, named)
	if err != nil {
		return Summary{}, err
	}
	defer c.close()
	if r, err = r.join(ctx, c, o); err == nil {
		err = r.preflight(ctx)
	}
	if err != nil {
		return r.Summary, fmt.Errorf("nothing was restored: %w", err)
	}
	if r.claim.value == nil {
		err = c.stake(ctx, r.prefix, r.claim)
	} else {
		err = c.takeOver(ctx, r.prefix, r.claim)
	}
	if err == nil {
		err = r.prepare(ctx)
	}
	if err == nil {
		err = r.makeRoomForOrder(ctx)
	}
	if err == nil {
		err = r.load(ctx)
	}
	switch {
	case errors.Is(err, ErrLeasesEnded):
	case err != nil && r.claim.stage == staked:
		return r.Summary, fmt.Errorf("no key was restored: %w", err)
	case err != nil:
		return r.Summary, fmt.Errorf("the restore is unfinished, and the same command resumes it: %w", err)
	}
	if len(r.prefix) > 0 {
		r.Auth = nil // its users were not restored
	}
	r.remarkOnLeases()
	r.remarkOnOrder()
	return r.Summary, err
}

// join returns the restore that a command is to run in a cluster, with its claim. That is r, unless the same command was
// interrupted when another backup was the newest.
func (r *restore) join(ctx context.Context, c *cluster, o RestoreOptions) (*restore, error) {
	found, err := c.findClaim(ctx, r.prefix)
	if err != nil {
		return r, err
	}
	newest := o.File == nil && o.AsOf == Moment{}
	r.cluster = c
	refusal := r.adopt(found, newest)
	if refusal == nil || !newest || !found.newest {
		return r, refusal
	}
	all, err := List(ctx, o.From)
	for _, l := range all {
		if claimName(l.Revision, l.Cluster+l.ID) != found.name {
			continue
		}
		// One that has written no key is given up, unless the newer backup is of this cluster, and so lacks the keys.
		if found.stage == staked && r.Cluster != c.status.Cluster {
			if err := c.under(ctx, found, deleteOp(found.key, nil)); err != nil && !errors.Is(err, errDisplaced) {
				return r, err
			}
			return r.join(ctx, c, o)
		}
		remark := fmt.Sprintf("this resumed an unfinished restore, and there is a newer backup, at revision %d", r.Revision)
		o.AsOf.ID = l.ID
		if r, err = newRestore(ctx, o, r.progress); err != nil {
			return r, err
		}
		r.Doubts = append(r.Doubts, remark)
		return r.join(ctx, c, o)
	}
	return r, cmp.Or(err, refusal)
}

// prepare does all that must come before the first key.
func (r *restore) prepare(ctx context.Context) (err error) {
	c := r.cluster
	if r.claim.stage != staked {
		if err = r.checkSkipped(); err == nil { // the claim may have changed since the preflight
			err = r.moveFence(ctx)
		}
		if err == nil {
			r.sites, err = c.awaitSites(ctx, r.span())
		}
		if err == nil {
			r.notes, err = c.notes(ctx)
			r.order.base = r.notes.unfinished[noteName(unfinishedNote, r.prefix)].Base
		}
		if err == nil {
			err = r.regainRoles(ctx)
		}
		return err
	}
	// The old cluster went on giving out revisions after the backup, at the pace of its clock. If both clusters' clocks are
	// right, this one reaches that by itself. A jump would leave its nodes' times apart.
	old, reached := kv.Revision(r.Revision)+clock.Revisions(max(time.Since(r.Time), 0)+clockSlack), time.After(clockSlack)
	if err := r.occupy(ctx); err != nil {
		return err
	}
	if err := r.moveFence(ctx); err != nil {
		return err
	}
	if r.notes, err = c.notes(ctx); err != nil { // another restore may have come and gone since the preflight
		return err
	}
	s, err := r.settle(ctx)
	if err == nil {
		err = r.settleRules(ctx, &s)
	}
	if err == nil {
		r.order.base = r.chooseBase(old)
		s.note.Base = r.order.base
		err = r.apply(ctx, s)
	}
	if err == nil && len(r.prefix) == 0 { // a cluster that is in use keeps its clock and its history
		<-reached
		r.claim.intact, err = int64(old), r.advance(ctx, old)
	}
	if err == nil {
		err = r.place(ctx)
	}
	if err != nil {
		return err
	}
	r.claim.noPolicies = r.noPolicies
	if err := c.renew(ctx, r.claim, prepared, 0); err != nil {
		return err
	}
	return r.moveFence(ctx)
}

// moveFence stops every change of a policy or the users that was asked for under a claim which no longer stands.
func (r *restore) moveFence(ctx context.Context) error {
	_, err := r.cluster.step(ctx, r.claim, admin.RestoreStep{Fence: true})
	return err
}

// place makes the groups while they are empty, and so cost nothing to move. Each starts where a page does.
func (r *restore) place(ctx context.Context) error {
	pages := slices.SortedFunc(maps.Values(r.pages), func(a, b contents) int { return bytes.Compare(a.First, b.First) })
	most := min(max(r.total.Bytes/int64(tasksPerNode*len(r.cluster.nodes)), minGroupBytes), maxGroupBytes)
	var cuts []admin.Key
	var size int64
	var turn uint32
	var placed Size
	for i, page := range pages {
		if size > 0 && size+page.Size.Bytes > most && keys.MayStartGroup(keys.User(string(page.First))) {
			cuts, size = append(cuts, admin.Quote(string(page.First))), 0
		}
		if size, placed = size+page.Size.Bytes, placed.plus(page.Size); len(cuts) == admin.MaxScatterKeys || len(cuts) > 0 && i == len(pages)-1 {
			if err := r.cluster.post(ctx, "/api/scatter", admin.ScatterRequest{Keys: slices.Compact(cuts), Turn: turn}); err != nil {
				return err
			}
			cuts, turn = nil, turn+admin.MaxScatterKeys
			r.progress("placing", placed, r.total)
		}
	}
	return nil
}

var errMiscounted = errors.New("another client wrote during the restore, and that was kept; " + startAgain)

// isLoss reports whether the end of a lease could have caused an error.
func isLoss(err error) bool {
	return errors.Is(err, errMiscounted) || errors.Is(err, kv.ErrNoSuchLease)
}

// load writes and counts the keys, and starts their leases. It does that again if a lease has ended meanwhile. Held leases
// do not expire, so each that the cluster had can cause that only once.
func (r *restore) load(ctx context.Context) error {
	var loss error
	for starts := 0; ; {
		changed, err := r.bindLeases(ctx)
		if err != nil || loss != nil && !changed {
			return cmp.Or(err, loss)
		}
		if err = r.write(ctx); err == nil {
			err = r.checkIntact(ctx)
		}
		if err == nil {
			err = r.prolongLeases(ctx)
		}
		if err == nil {
			starts++
			err = r.finish(ctx, starts == maxStarts)
		}
		if loss = err; !isLoss(err) {
			return err
		}
	}
}

// isDue reports whether a page has selected keys for which the claim is no receipt.
func (r *restore) isDue(nth int) bool {
	page, selected := r.pages[nth]
	return selected && (r.claim.asOf == 0 || r.hasNewLease(page, r.claim.asOf))
}

// hasNewLease reports whether some keys of a page are to have a lease that was granted after a revision.
func (r *restore) hasNewLease(page contents, asOf int64) bool {
	return slices.ContainsFunc(page.Leases, func(id int64) bool { return int64(r.bound[id].Granted) > asOf })
}

// write leaves no page due, no guard, and none that may yet be laid or raised.
func (r *restore) write(ctx context.Context) error {
	c, cl := r.cluster, r.claim
	if cl.stage != writing {
		if err := r.layGuards(ctx); err != nil {
			return err
		}
		if err := c.renew(ctx, cl, writing, cl.asOf); err != nil {
			return err
		}
	}
	r.done = Size{}
	r.lacking.Store(cl.lacking || r.lacking.Load())
	if err := r.source.ingest(ctx); err != nil {
		return err
	}
	cl.lacking = r.lacking.Load()
	if err := c.renew(ctx, cl, written, max(r.asOf, cl.asOf)); err != nil {
		return err
	}
	if err := r.sweepGuards(ctx); err != nil {
		return err
	}
	return c.renew(ctx, cl, written, cl.asOf) // so that no late sweep deletes a guard that is laid again
}

// writePage makes attempts at the nth page, each under its guard raised anew, until one succeeds.
func (r *restore) writePage(ctx context.Context, via *cluster, nth int, attempt func(context.Context, node, ingest) error) error {
	page := r.pages[nth]
	err := via.call(ctx, func(ctx context.Context, n node) error {
		g, done, err := r.raise(ctx, n, nth)
		if err != nil {
			return err
		}
		done = append(done, receipt{End: int(page.Size.Keys), AsOf: r.claim.asOf})
		in := ingest{Guard: g, Done: done, AsOf: r.asOf, Leases: r.leasesOf(page), Order: r.order.of(nth)}
		if slices.ContainsFunc(done, func(rc receipt) bool { return rc.AsOf != 0 && r.hasNewLease(page, rc.AsOf) }) {
			if in.Fleeting, err = r.checkDeletions(ctx, n, nth); err != nil {
				return err
			}
		}
		if r.lacking.Load() {
			in.BuriedAfter = r.claim.created
		}
		return attempt(ctx, n, in)
	})
	if err == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.done = r.done.plus(page.Size)
		r.progress("restoring", r.done, r.total)
	}
	return err
}

// checkIntact counts the keys, and records in the claim that the history before that is no longer needed.
//
// A whole restore then has reads of that history refused. A client may still hold one of its revisions from the old
// cluster, and would otherwise be told that its keys did not exist.
func (r *restore) checkIntact(ctx context.Context) (err error) {
	c, cl := r.cluster, r.claim
	before := cl.renewed
	if len(r.prefix) == 0 {
		before, err = c.newest(ctx)
	}
	if err == nil {
		err = r.checkCount(ctx)
	}
	if err == nil && len(r.leases) > 0 {
		cl.intact = before
		err = c.renew(ctx, cl, written, cl.asOf)
	}
	if err == nil && len(r.prefix) == 0 {
		err = r.advance(ctx, kv.Revision(before))
	}
	return err
}

func (r *restore) checkCount(ctx context.Context) error {
	want := r.Keys + 1 // with the claim
	found, err := r.cluster.count(ctx, r.span(), want)
	if r.short = found < want; errors.Is(err, ErrNotEmpty) || err == nil && r.short && !r.claim.lacking {
		return cmp.Or(r.cluster.under(ctx, r.claim, getOp(r.claim.key, nil)), errMiscounted) // unless it was another run
	}
	return err
}

// finish ends a restore whose keys have been counted. If a lease has ended since, it fails. On its last chance it
// ends all the same, or the keys that are left could never be used.
func (r *restore) finish(ctx context.Context, lastChance bool) error {
	slow, err := r.startLeases(ctx)
	if err == nil && slow {
		err = r.checkCount(ctx)
	}
	switch {
	case lastChance && isLoss(err):
		return cmp.Or(r.end(ctx), errKeptEnding)
	case err != nil:
		return err
	case r.short:
		return cmp.Or(r.end(ctx), errLeftOut)
	}
	return r.end(ctx)
}

// advance has all later writes take revisions above rev, and reads below it refused.
func (r *restore) advance(ctx context.Context, rev kv.Revision) error {
	_, err := r.cluster.step(ctx, r.claim, admin.RestoreStep{Advance: rev})
	return err
}

// newest returns a revision at or above every acknowledged write to the clients' keys.
func (c *cluster) newest(ctx context.Context) (int64, error) {
	spans, _, err := c.spans(ctx)
	if err != nil {
		return 0, err
	}
	newest, _, err := view{reach: &reach{cluster: c}, spans: spans}.revision(ctx)
	return newest, err
}

// count returns the number of keys in a span, or ErrNotEmpty as soon as it has found more than most.
func (c *cluster) count(ctx context.Context, within keys.Span, most int64) (int64, error) {
	spans, _, err := c.spans(ctx)
	if err != nil {
		return 0, err
	}
	var found atomic.Int64
	err = forEach(ctx, spans, min(probes, readers*len(c.nodes)), func(ctx context.Context, s keys.Span) error {
		if s = s.Intersect(within); s.Empty() {
			return nil
		}
		key, end := bounds(s)
		response, err := c.read(ctx, &pb.RangeRequest{Key: key, RangeEnd: end, CountOnly: true})
		if found.Add(response.GetCount()) > most {
			return ErrNotEmpty
		}
		return err
	})
	return found.Load(), err
}
