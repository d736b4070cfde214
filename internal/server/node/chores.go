package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/roster"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
	"github.com/shapeshift-kv/shapeshift/internal/server/membership"
)

const (
	choreInterval = 100 * time.Millisecond
	// refreshInterval bounds how long a change goes unheard of if its author dies before spreading it.
	refreshInterval = 2 * time.Second
	chorePatience   = 5 * time.Second
)

// startChores starts the goroutines that end with the loop.
func (l *life) startChores(running *loop.Loop) *sync.WaitGroup {
	chores := new(sync.WaitGroup)
	chores.Go(func() { l.saveRosters(running) })
	chores.Go(func() { l.tend(running) })
	chores.Go(func() { l.gaugeDisk(running) })
	chores.Go(func() { l.passPartners(running) })
	chores.Go(func() { l.logWaits(running) })
	chores.Go(func() { l.excuseEmpty(running) })
	return chores
}

// adopt is called on the loop.
func (l *life) adopt(r *roster.Roster) {
	l.peers.SetRoster(r)
	select {
	case l.adopted <- struct{}{}:
	default:
	}
}

func (l *life) saveRosters(running *loop.Loop) {
	var saved *roster.Roster
	for last := false; ; {
		if r := running.Roster(); r != saved {
			if m, _ := r.Member(l.self.ID); m.Standing == roster.Removed {
				running.Halt(errReplaced)
			}
			if err := l.dir.SaveRoster(r); err != nil {
				running.Halt(diskError(l.Data, err))
				return
			}
			saved = r
			l.saved.Store(r)
		}
		if last {
			return
		}
		select {
		case <-l.adopted:
		case <-running.Stopped():
			last = true
		}
	}
}

// passPartners tells the transport whose links to keep ready. It waits for nothing, as tend may.
func (l *life) passPartners(running *loop.Loop) {
	ticker := time.NewTicker(choreInterval)
	defer ticker.Stop()
	var passed plan.Nodes
	for {
		select {
		case <-ticker.C:
		case <-running.Stopped():
			return
		}
		if partners := running.Status().Partners; !slices.Equal(partners, passed) {
			l.peers.SetPartners(partners)
			passed = partners
		}
	}
}

// tend watches for failures in the store's background work, and keeps the records up to date.
func (l *life) tend(running *loop.Loop) {
	ticker := time.NewTicker(choreInterval)
	defer ticker.Stop()
	var refreshed time.Time
	for serving := false; ; {
		select {
		case <-ticker.C:
		case <-running.Stopped():
			return
		}
		if err := l.store.Err(); err != nil {
			running.Halt(err)
		}
		due := running.Status().LeadsSystem && time.Since(refreshed) >= refreshInterval
		if due {
			refreshed = time.Now()
		}
		if err := l.record(running, due); err != nil {
			l.Logger.Debug("cannot reach the system group", "err", err)
		}
		switch err := l.ready(); {
		case err == nil && !serving:
			l.Logger.Info("serving", "client", l.self.Client)
			serving = true
		case err != nil && serving && !l.leaving.Load():
			l.Logger.Warn("not serving", "because", err)
			serving = false
		}
	}
}

// record tells the system group what it does not know of this node, and then reads the roster back.
func (l *life) record(running *loop.Loop, refresh bool) error {
	moved := membership.Moved(running.Roster(), l.self)
	if !running.Status().Serving || !refresh && !moved && !membership.Unrecorded(running.Roster()) {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), chorePatience)
	defer cancel()
	registry := membership.Registry{Node: running}
	if moved {
		if err := registry.Move(ctx, l.self); err != nil {
			return err
		}
	}
	_, err := registry.Refresh(ctx)
	return err
}
