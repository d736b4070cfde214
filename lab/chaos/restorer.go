package chaos

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/lab/history"
)

const (
	savedKeys = 12
	// savedTTL is longer than any run, so a restored key never goes with its lease.
	savedTTL = 30 * 24 * time.Hour
	// A restore is interrupted up to longestRun after its keys were seen closed, which is about when it opens them.
	longestRun = 3 * time.Second
)

// A restorer fills a new prefix, backs it up, deletes it and restores it, over and over. Its prefixes are on a
// shelf of their own, after those of the load.
type restorer struct {
	changer
	binary  shapeshift
	file    string // of the backup
	changes bool   // it switches, splits and merges the groups that it restores into
	logger  *slog.Logger
}

// A plot is what is to happen to one restore.
type plot struct {
	interrupted bool
	after       time.Duration // from when the keys are seen closed until then
	abandoned   bool          // and not resumed
	intruded    bool          // visitors write while the prefix is empty, and so may have it refused
	changeAfter time.Duration // from the start of the restore until its groups are changed
	splitFirst  bool          // the change is a switch, and the split came before the backup
	protocol    string
}

// run begins restores until loading ends and one has been made. It sees each to its end, unless finally ends first.
func (r *restorer) run(loading, finally context.Context) {
	var all []*visited
	for n := 0; finally.Err() == nil && (loading.Err() == nil || all == nil); n++ {
		p := plot{
			interrupted: len(all)%3 > 0, after: time.Duration(r.Int64N(int64(longestRun))), abandoned: len(all)%3 == 2,
			intruded: len(all)%6 == 3, changeAfter: time.Duration(r.Int64N(int64(longestRun))),
			splitFirst: r.IntN(2) == 0, protocol: Protocols[r.IntN(len(Protocols))],
		}
		if all != nil { // a recovery may have closed its keys again, and no backup would then be whole
			r.settle(finally, all[len(all)-1])
		}
		preparing := loading
		if all == nil {
			preparing = finally
		}
		v := newVisited(r.Load, r.Keys.era(r.shelf, n))
		if deleted, err := r.prepare(preparing, v, p); err != nil {
			r.logger.Debug("there is nothing to restore", "prefix", v.Keys.Start, "err", err)
		} else {
			r.restore(finally, v, p, deleted)
			all = append(all, v)
		}
		for _, key := range r.splits {
			r.merge(finally, r.anyAdmin(), key)
		}
		r.splits = nil
		sleep(preparing, time.Second)
	}
	var settling sync.WaitGroup
	for _, v := range all {
		settling.Go(func() {
			r.settle(finally, v)
			r.recorder.Restore(v.Restore)
		})
	}
	settling.Wait()
}

func (r *restorer) anyAdmin() Admin { return r.admins[rand.N(len(r.admins))] }

// liveAdmin returns a node that has just said that it serves, unless the context ends first. A command waits a long time for one that is down.
func (r *restorer) liveAdmin(ctx context.Context) Admin {
	for {
		var status struct{ Serving bool }
		via := r.anyAdmin()
		asking, cancel := context.WithTimeout(ctx, probeTimeout)
		err := via.Get(asking, "status", &status)
		cancel()
		if err == nil && status.Serving || !sleep(ctx, lookPause) {
			return via
		}
	}
}

func (r *restorer) change(due bool, change func(via Admin)) {
	if r.changes && due {
		change(r.anyAdmin())
	}
}

// prepare fills a prefix, backs it up, and deletes it. It returns the revision of that. After an error the prefix
// is of no use, since a request that failed may yet take effect.
func (r *restorer) prepare(ctx context.Context, v *visited, p plot) (deleted int64, err error) {
	dice := rand.New(rand.NewPCG(r.Uint64(), 0))
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	client := r.Clients[dice.IntN(len(r.Clients))]
	leases, kv := pb.NewLeaseClient(client.conn), pb.NewKVClient(client.conn)

	var ids [4]int64 // a key has no lease, or one that lives on, or one that ends with the deletion
	for i := range 2 {
		granted, err := leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: int64(savedTTL.Seconds())})
		if err != nil {
			return 0, err
		}
		ids[i] = granted.ID
	}
	// Each third of the keys is created before the next, and then one is written again, so the two orders differ.
	order := dice.Perm(savedKeys)
	for some := range slices.Chunk(append(order, order[:savedKeys/3]...), savedKeys/3) {
		var putting errgroup.Group
		for _, n := range some {
			putting.Go(func() error {
				_, err := kv.Put(ctx, &pb.PutRequest{Key: []byte(v.key(n)), Value: []byte(r.Value()), Lease: ids[n%len(ids)]})
				return err
			})
		}
		if err := putting.Wait(); err != nil {
			return 0, err
		}
	}
	r.change(p.splitFirst, func(via Admin) { r.split(ctx, via, v.key(savedKeys/2)) })

	// A recovery could change the keys, so only two reads that agree tell what the backup has.
	before, err := v.read(ctx, client, 0)
	if err != nil {
		return 0, err
	}
	if _, err := r.binary.run(ctx, os.Interrupt, Admin(client.Node.Admin), "backup", r.file); err != nil {
		return 0, err
	}
	after, err := v.read(ctx, client, 0)
	if err != nil {
		return 0, err
	}
	if v.Saved = after.Rows; len(v.Saved) != savedKeys || !slices.Equal(before.Rows, after.Rows) {
		return 0, errors.New("the keys have changed")
	}
	gone, err := kv.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte(v.Keys.Start), RangeEnd: []byte(v.Keys.End)})
	if err != nil {
		return 0, err
	}
	_, err = leases.LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: ids[1]})
	return gone.Header.Revision, err
}

// restore brings a restore to some end, amid visitors and a change of its groups.
func (r *restorer) restore(ctx context.Context, v *visited, p plot, deleted int64) {
	visiting, leave := context.WithCancel(ctx)
	var others sync.WaitGroup
	others.Go(func() { v.visit(visiting, p) })
	others.Go(func() { v.watch(visiting, deleted) })
	others.Go(func() {
		sleep(ctx, p.changeAfter)
		r.change(p.splitFirst, func(via Admin) { _ = r.pin(ctx, via, p.protocol, "") }) // the history has the error
		r.change(!p.splitFirst, func(via Admin) { r.split(ctx, via, v.key(savedKeys/2)) })
	})
	first, interrupt := context.WithCancel(ctx)
	defer interrupt()
	if p.interrupted {
		context.AfterFunc(v.closed, func() { time.AfterFunc(p.after, interrupt) })
	}

	ending := r.runOnce(first, v, false)
	for ending == "" && sleep(ctx, time.Second) {
		// Only abandoning ends a restore whose claim a recovery has lost.
		ending = r.runOnce(ctx, v, p.abandoned || strings.Contains(v.Said, "of some of those keys is unfinished"))
	}
	v.Ending = ending
	r.logger.Info("restore", "prefix", v.Keys.Start, "ending", ending, "commands", v.Runs)
	r.settle(ctx, v)
	v.write(true)
	sleep(ctx, time.Second) // for any late request of a run that was interrupted
	leave()
	others.Wait()
}

// runOnce runs a restore, or abandons it. It returns no ending if that has to be done again.
func (r *restorer) runOnce(ctx context.Context, v *visited, abandon bool) history.Ending {
	what := r.file
	if abandon {
		what = "--abandon"
	}
	v.LastRun = r.recorder.Now()
	output, err := r.binary.run(ctx, os.Kill, r.liveAdmin(ctx), "restore", what, "--prefix", v.Keys.Start)
	if v.Runs, v.End, v.Said = v.Runs+1, r.recorder.Now(), strings.TrimSpace(output); err != nil {
		v.Said += fmt.Sprint(err)
	}
	switch {
	case err == nil && strings.Contains(output, "has been abandoned"):
		return history.Abandoned
	case err == nil && abandon:
		return history.Opened
	case err == nil:
		return history.Finished
	case isPartly(err), strings.Contains(v.Said, "some keys are gone"):
		return history.Incomplete
	case strings.Contains(v.Said, "is not empty; delete its keys"):
		return history.NotEmpty
	case strings.Contains(v.Said, "no restore of exactly"):
		return history.NotRunning
	}
	return ""
}

// settle reads a prefix whose restore has ended, trying until the context is done. If the keys are closed it
// abandons whatever keeps them so, and the checker judges whether they may have been.
func (r *restorer) settle(ctx context.Context, v *visited) {
	for ok := true; ok; ok = sleep(ctx, lookPause) {
		switch look, err := v.look(ctx, 0); {
		case err != nil:
		case look.Closed:
			_, _ = r.binary.run(ctx, os.Kill, r.liveAdmin(ctx), "restore", "--abandon", "--prefix", v.Keys.Start) // the next look tells
		default:
			if v.Settled == 0 {
				v.Settled = look.Revision
			}
			return
		}
	}
}

// restoreOften runs a restorer, with its backups in a directory that it removes afterwards.
func (l *Load) restoreOften(loading, finally context.Context, c Config) error {
	dir, err := os.MkdirTemp(filepath.Dir(c.History), "backups-")
	if err != nil {
		return err
	}
	r := &restorer{
		changer: changer{Load: l, Rand: rand.New(rand.NewPCG(c.Seed, 5000)), shelf: Shelves},
		binary:  c.binary, file: filepath.Join(dir, "backup"), changes: c.Changes, logger: c.Logger,
	}
	r.run(loading, finally)
	return os.RemoveAll(dir)
}
