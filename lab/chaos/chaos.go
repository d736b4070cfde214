// Package chaos puts a cluster of real processes under load, forces switches on it, breaks it, and
// records what its clients saw, for package history to check. It knows the store only from outside:
// through etcd's client, the admin API, its commands, signals and disks.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/history"
)

// DefaultRate keeps a lab of fifteen nodes to a few cores.
const DefaultRate = 400

// Config describes a run.
type Config struct {
	History   string // the file to record in
	Prefix    string // of every key; none may exist yet
	Duration  time.Duration
	Rate      float64 // tasks a second, over all nodes; a task is up to three requests
	Seed      uint64  // fixes the faults, changes and tasks, but not how they interleave
	Changes   bool    // force switches, leader moves, splits and merges
	Leases    bool    // take leases, and contend with them for a lock and in an election
	Adds      bool    // sell out one count of places after another, by adds
	Restores  bool    // back up, delete and restore a prefix, over and over; only Run does
	Faults    []string
	EachFault bool // go on past the duration until every kind in Faults has been used
	Logger    *slog.Logger

	binary shapeshift // for the restores, if there are to be any
}

// Validate reports the first thing that is wrong with c.
func (c Config) Validate() error {
	if c.Rate <= 0 || c.Duration <= 0 {
		return errors.New("the rate and the duration must be above zero")
	}
	for _, name := range c.Faults {
		if !slices.Contains(FaultNames(), name) {
			return fmt.Errorf("there is no fault %q; choose from %s", name, strings.Join(FaultNames(), ","))
		}
	}
	return nil
}

// Run records a lab under the faults in c. It ends early, with an error, if the lab does not
// recover from one. The history is then whole all the same, and worth checking.
func Run(ctx context.Context, lab *cluster.Lab, c Config) error {
	if len(c.Faults) > 0 && len(lab.Sites()) < 3 {
		return errors.New("faults need a topology of at least three sites")
	}
	if c.Restores {
		c.binary = shapeshift(lab.Binary())
	}
	err := record(ctx, lab.Nodes(), c, false, func(s *session) error {
		for _, client := range s.load.Clients {
			client.lab.Store(lab)
		}
		if len(c.Faults) == 0 {
			sleep(ctx, c.Duration)
			return nil
		}
		in := &injector{Rand: rand.New(rand.NewPCG(c.Seed, 2000)), session: s, lab: lab, logger: c.Logger, applies: c.Seed%2 == 1}
		return in.run(ctx, c)
	})
	if err != nil {
		return err
	}
	c.Logger.Info("comparing the replicas")
	return compareReplicas(context.WithoutCancel(ctx), Admin(lab.Nodes()[0].Admin))
}

// compareReplicas has every group compare its replicas' checksums. Clients read only some replicas, so
// one that has gone wrong need not show in their history.
func compareReplicas(ctx context.Context, via Admin) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	for since := int64(0); ; {
		var report struct {
			Since   int64
			Pending int
			Groups  []struct {
				ID      uint64
				Down    bool
				Checked struct{ Diverged, Disputed []string }
			}
		}
		if err := via.Exchange(ctx, "check", map[string]int64{"since": since}, &report); err != nil {
			return fmt.Errorf("the replicas could not be compared: %w", err)
		}
		for _, g := range report.Groups {
			if differ := slices.Concat(g.Checked.Diverged, g.Checked.Disputed); len(differ) > 0 {
				return fmt.Errorf("the replicas of group %d differ on %s", g.ID, strings.Join(differ, ", "))
			}
			if g.Down {
				report.Pending++
			}
		}
		if since = report.Since; report.Pending == 0 {
			return nil
		}
		sleep(ctx, lookPause)
	}
}

// Script records a lab for as long as a script takes. That applies the faults, and must record them.
func Script(ctx context.Context, lab *cluster.Lab, c Config, script func(*history.Recorder) error) error {
	return record(ctx, lab.Nodes(), c, false, func(s *session) error { return script(s.recorder) })
}

// Record records a cluster to which faults are applied by other means.
func Record(ctx context.Context, nodes []cluster.Node, c Config) error {
	c.Faults = nil
	return record(ctx, nodes, c, true, func(*session) error {
		sleep(ctx, c.Duration)
		return nil
	})
}

// A session is what goes on throughout a run.
type session struct {
	recorder *history.Recorder
	load     *Load
	changers []*changer // idle unless changes are forced
}

// record keeps up the load while meanwhile runs, and then makes the final reads, even if the
// context is done.
func record(
	ctx context.Context, nodes []cluster.Node, c Config, faultsUnknown bool,
	meanwhile func(*session) error,
) error {
	if err := c.Validate(); err != nil {
		return err
	}
	recorder, err := history.Create(c.History)
	if err != nil {
		return err
	}
	load, err := NewLoad(nodes, c.Prefix, recorder)
	if err != nil {
		return errors.Join(err, recorder.Close(faultsUnknown))
	}
	defer load.Close()

	s := &session{recorder: recorder, load: load, changers: newChangers(load, c.Seed)}
	c.Changes = c.Changes && len(load.admins) > 0
	recorder.Plan(history.Plan{
		Load: true, Changes: c.Changes, Restores: c.binary != "", Faults: c.Faults, CutOff: slices.ContainsFunc(c.Faults, cutsOff),
	})
	loading, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { load.Run(loading, c.Rate, c.Seed) })
	running.Go(load.writeInVain)
	watchers := newWatchers(load, c.Seed)
	for _, w := range watchers {
		running.Go(func() { w.run(loading) })
	}
	holder := newHolder(load, c.Seed)
	running.Go(func() { holder.run(loading) })
	var following sync.WaitGroup
	finally, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	for i := 0; c.Leases && i < tenants; i++ {
		running.Go(func() {
			if c.Changes && i < 2 { // so that each queue is in two groups, until the controller merges them
				_ = load.admins[0].Post(loading, "split", map[string]string{"key": load.Keys.lock(i) + "/4"})
			}
			load.rent(loading, finally, &following, c.Seed, i)
		})
	}
	if c.Adds {
		following.Go(func() { load.sellOften(loading, finally, c.Changes) })
	}
	var unrestored error
	if c.binary != "" {
		following.Go(func() { unrestored = load.restoreOften(loading, finally, c) })
	}
	if c.Changes {
		for _, changer := range s.changers {
			running.Go(func() { changer.run(loading) })
		}
	}
	err = meanwhile(s)
	stop()
	running.Wait()

	c.Logger.Info("reading every key from every site")
	reading, cancel := context.WithTimeout(context.WithoutCancel(ctx), recoveryLimit+c.Duration/20)
	defer cancel()
	if faultsUnknown {
		sleep(reading, requestTimeout+calm) // other recorders may still be writing
	}
	load.ReadEverything(reading)
	catchUp(reading, append(watchers, holder.watcher))
	holder.release(reading)
	context.AfterFunc(reading, giveUp)
	following.Wait()
	return errors.Join(err, unrestored, recorder.Close(faultsUnknown))
}
