package backup

import (
	"bytes"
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
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/bucket"
)

const (
	// clockSlack covers how far ahead of its clock the old cluster may have stamped a write.
	clockSlack = 2 * clock.MaxLead
	// maxPrefix leaves room in a key for the name of a claim or guard.
	maxPrefix = keys.MaxBytes / 2
	// A restore makes groups of between these sizes: tasksPerNode for each node, if it can.
	minGroupBytes, maxGroupBytes = 8 << 20, 128 << 20

	startAgain = "keep clients away, delete the keys, and restore again"
)

// ErrNotEmpty refuses a restore into a cluster that has keys.
var ErrNotEmpty = errors.New("the cluster is not empty; restore into a new one, or give a --prefix that has no keys")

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
	prefix   []byte
	source   source
	cluster  *cluster // nil if the backup is only checked
	claim    *claim
	progress Progress

	pages    map[int]contents // those that have selected keys, by their numbers
	attached map[int64]int64  // how many keys each lease has in the end

	mu          sync.Mutex // for all that visits of pages change
	done, total Size
	doubted     [][]byte // the guards that may yet be raised
}

func newRestore(ctx context.Context, o RestoreOptions, progress Progress) (r *restore, err error) {
	r = &restore{prefix: []byte(o.Prefix), progress: progress, pages: make(map[int]contents), attached: make(map[int64]int64)}
	switch {
	case len(o.Prefix) > maxPrefix:
		err = fmt.Errorf("--prefix may have at most %d bytes", maxPrefix)
	case o.File != nil:
		err = r.openFile(o.File)
	default:
		err = r.openChain(ctx, o.From, o.AsOf)
	}
	if o.NoPolicies {
		r.Policies = nil
	}
	return r, err
}

func (r *restore) span() keys.Span { return keys.Prefix(keys.User(string(r.prefix))) }

// survey checks every page, and notes what they hold.
func (r *restore) survey(ctx context.Context, sites policy.Table) error {
	return r.source.check(ctx, sites, func(nth int, c contents) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if c.First != nil {
			r.pages[nth] = c
		}
		for id, more := range c.Leases {
			r.attached[id] += more
		}
		r.Size, r.total = r.plus(c.Added), r.total.plus(c.Size)
		r.progress("checking", r.total, Size{})
	})
}

// Check reads all that a restore would, and fails unless it is just as it was written.
func Check(ctx context.Context, o RestoreOptions, progress Progress) (Summary, error) {
	r, err := newRestore(ctx, o, progress)
	if err == nil {
		err = r.survey(ctx, nil)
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
	if r.cluster, err = connect(ctx, named); err != nil {
		return Summary{}, err
	}
	defer r.cluster.close()
	if err := r.preflight(ctx); err != nil {
		return r.Summary, fmt.Errorf("nothing was restored: %w", err)
	}
	r.Leases = leasesToRestore(r.Leases, r.source.laterLeases(), r.attached, len(r.prefix) == 0)
	sites, err := r.prepare(ctx)
	if err != nil {
		return r.Summary, fmt.Errorf("no key was restored: %w", err)
	}
	if err := r.load(ctx, sites); err != nil {
		return r.Summary, fmt.Errorf("the restore is unfinished, and the same command resumes it: %w", err)
	}
	return r.Summary, nil
}

// prepare does all that must come before the first key. It returns the policies that name sites.
func (r *restore) prepare(ctx context.Context) (policy.Table, error) {
	c := r.cluster
	// The old cluster went on giving out revisions after the backup, at the pace of its clock. If both clusters' clocks are
	// right, this one reaches that by itself. A jump would leave its nodes' times apart.
	old, reached := kv.Revision(r.Revision)+clock.Revisions(max(time.Since(r.Time), 0)+clockSlack), time.After(clockSlack)
	if err := setPolicies(ctx, c.nodes[0].admin, r.Policies); err != nil {
		return nil, fmt.Errorf("give --no-policies, or mend this: %w", err)
	}
	sites, err := c.awaitSites(ctx)
	if err != nil {
		return nil, err
	}
	if r.Auth != nil {
		if err := c.post(ctx, "/api/auth", r.Auth); err != nil {
			return nil, err
		}
	}
	if len(r.prefix) == 0 { // a cluster that is in use keeps its clock and its history
		<-reached
		if err := c.advance(ctx, old); err != nil {
			return nil, err
		}
	}
	return sites, r.place(ctx)
}

// place makes the groups while they are empty, and so cost nothing to move. Each starts where a page does.
func (r *restore) place(ctx context.Context) error {
	if r.cluster.status.Version.Active < version.Pledges { // some nodes may lack the call
		return nil
	}
	pages := slices.SortedFunc(maps.Values(r.pages), func(a, b contents) int { return bytes.Compare(a.First, b.First) })
	most := min(max(r.total.Bytes/int64(tasksPerNode*len(r.cluster.nodes)), minGroupBytes), maxGroupBytes)
	var cuts []admin.Key
	var size int64
	var turn uint32
	var placed Size
	for i, page := range pages {
		if size > 0 && size+page.Grown > most && keys.MayStartGroup(keys.User(string(page.First))) {
			cuts, size = append(cuts, admin.Quote(string(page.First))), 0
		}
		if size, placed = size+page.Grown, placed.plus(page.Size); len(cuts) == admin.MaxScatterKeys || len(cuts) > 0 && i == len(pages)-1 {
			if err := r.cluster.post(ctx, "/api/scatter", admin.ScatterRequest{Keys: slices.Compact(cuts), Turn: turn}); err != nil {
				return err
			}
			cuts, turn = nil, turn+admin.MaxScatterKeys
			r.progress("placing", placed, r.total)
		}
	}
	return nil
}

// load does the rounds that the claim does not record as done. The last is to count the keys.
func (r *restore) load(ctx context.Context, sites policy.Table) error {
	c := r.cluster
	if err := c.stake(ctx, r.claim); err != nil {
		return err
	}
	if err := c.postLeases(ctx, "/api/leases/hold", r.Leases); err != nil {
		return err
	}
	for round := r.claim.rounds; round <= r.source.rounds(); round++ {
		var err error
		if round < r.source.rounds() {
			err = r.writeRound(ctx, round, sites)
		} else {
			err = r.checkCount(ctx)
		}
		if err == nil {
			err = c.renew(ctx, r.claim, round+1)
		}
		if err != nil {
			return err
		}
	}
	if err := c.postLeases(ctx, "/api/leases/start", r.Leases); err != nil {
		return err
	}
	if len(r.prefix) == 0 {
		if err := c.hideHistory(ctx); err != nil {
			return err
		}
	}
	return c.drop(ctx, r.claim.key)
}

// writeRound leaves no guard, and none that may yet be raised.
func (r *restore) writeRound(ctx context.Context, round int, sites policy.Table) error {
	err := r.source.ingest(ctx, round, sites)
	if err == nil && len(r.doubted) > 0 {
		err = r.cluster.renew(ctx, r.claim, round)
	}
	for ; err == nil && len(r.doubted) > 0; r.doubted = r.doubted[1:] {
		err = r.cluster.drop(ctx, r.doubted[0])
	}
	return err
}

// writePage makes attempts at the nth page, each under a new guard, until one succeeds.
func (r *restore) writePage(ctx context.Context, via *cluster, nth int, attempt func(context.Context, node, ingest) error) error {
	page := r.pages[nth]
	key := r.claim.guardKey(page.First, nth)
	ended := slices.DeleteFunc(slices.Sorted(maps.Keys(page.Leases)), func(id int64) bool { return r.attached[id] > 0 })
	err := via.call(ctx, func(ctx context.Context, n node) error {
		g, err := n.raise(ctx, r.claim, key)
		if err != nil {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.doubted = append(r.doubted, key)
			return err
		}
		return attempt(ctx, n, ingest{g, ended})
	})
	if err != nil {
		return err
	}
	r.mu.Lock()
	r.done = r.done.plus(page.Size)
	r.progress("restoring", r.done, r.total)
	r.mu.Unlock()
	return via.drop(ctx, key)
}

func (r *restore) checkCount(ctx context.Context) error {
	want := r.Keys + 1 // with the claim
	found, err := r.cluster.count(ctx, r.span(), want)
	if errors.Is(err, ErrNotEmpty) || err == nil && found != want {
		return errors.New("another client wrote during the restore; " + startAgain)
	}
	return err
}

// advance has all later writes take revisions above rev, and reads below it refused.
func (c *cluster) advance(ctx context.Context, rev kv.Revision) error {
	return c.post(ctx, "/api/advance", admin.AdvanceRequest{Revision: rev})
}

// hideHistory refuses reads at the revisions before now. A client may still hold one of them from
// the old cluster, and would otherwise be told that its keys did not exist.
func (c *cluster) hideHistory(ctx context.Context) error {
	spans, _, err := c.spans(ctx)
	if err != nil {
		return err
	}
	newest, _, err := view{reach: &reach{cluster: c}, spans: spans}.revision(ctx)
	if err != nil {
		return err
	}
	return c.advance(ctx, kv.Revision(newest))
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
