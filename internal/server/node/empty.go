package node

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
)

// A voter that has restarted waits to hear from the other voters. One whose disk was lost in the same
// power cut will never answer, and cannot be replaced while the system group is waiting for it. So a node
// that waits calls the address of each voter that it is waiting for, to see if the machine is up with no data.
// Package rollback decides whether that ends the wait. If the calls go on, the machine tells its operator why.

const emptyCheckInterval = 500 * time.Millisecond

var emptyCheckTimeout = 2 * time.Second // only a test changes it

// A diskQuery asks a machine what has become of a member's disk.
type diskQuery struct {
	Cluster uint64
	ID      plan.NodeID
	Name    string
	Wait    string // the caller's, explained; empty until it has outlasted the finding that the disk is not there
}

// Code implements codec.Value.
func (q *diskQuery) Code(c *codec.Coder) {
	codec.Uint(c, 1, &q.Cluster)
	codec.Uint(c, 2, &q.ID)
	codec.String(c, 3, &q.Name)
	codec.String(c, 4, &q.Wait)
}

// A diskAnswer comes only from a node of that name, which has no disk that it may use, or has only just replaced it.
type diskAnswer struct {
	Old bool // it has that very member's disk, which has been found old
}

// Code implements codec.Value.
func (a *diskAnswer) Code(c *codec.Coder) { codec.Bool(c, 1, &a.Old) }

// A diskWanted is what a node with no disk has been told by the members that are waiting for it.
type diskWanted struct {
	mu                     sync.Mutex
	why                    string
	calledAt, at, loggedAt time.Time // at is of the last call that said why
}

// note records a call, and reports whether the wait is due to be logged.
func (w *diskWanted) note(why string, now time.Time) (due bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.calledAt = now
	if why == "" {
		return false
	}
	w.why, w.at = why, now
	due = now.Sub(w.loggedAt) >= waitReminderEvery
	if due {
		w.loggedAt = now
	}
	return due
}

// reason returns what the node is waiting for, or nil if the members have stopped calling.
func (w *diskWanted) reason(now time.Time) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case now.Sub(w.at) <= 2*emptyCheckTimeout:
		return errors.New("the node is waiting to join its cluster, which needs its old disk: " + w.why)
	case now.Sub(w.calledAt) <= 2*emptyCheckTimeout:
		return errors.New("the node is waiting to join its cluster, whose members are checking their disks")
	}
	return nil
}

// A diskCalls is since when each of the members that a node awaits has been known to have no disk.
type diskCalls map[plan.NodeID]time.Time

// advice returns what to tell such a member's operator. There is nothing until the wait has lasted, since the finding
// may well end it. It names all who are awaited, as others may just be booting, and a recovery must name them all.
func (c diskCalls) advice(id plan.NodeID, awaited plan.Nodes, members *membership.View, now time.Time) string {
	if since, found := c[id]; !found || now.Sub(since) < waitLoggedAfter {
		return ""
	}
	return members.Explain(plan.Blocker{Kind: plan.DiskCheck, Nodes: awaited})
}

// next returns the record after a round of calls, which found some of the awaited to have no disk.
func (c diskCalls) next(awaited plan.Nodes, found []bool, now time.Time) diskCalls {
	next := diskCalls{}
	for i, id := range awaited {
		if found[i] {
			next[id] = cmp.Or(c[id], now)
		}
	}
	return next
}

func (e *entrance) answerEmpty(data []byte) ([]byte, error) {
	var q diskQuery
	if err := codec.Unmarshal(data, &q); err != nil {
		return nil, err
	}
	if q.ID != 0 && uint64(q.ID) == e.foundOld.Load() && q.Cluster == e.clusterID() {
		return codec.Marshal(&diskAnswer{Old: true}), nil
	}
	if !e.applying.Load() || q.Name != e.Name {
		return nil, errors.New("this node has a disk, or another name")
	}
	old := e.hasOldDisk(q.Cluster, q.ID)
	if !old && e.wanted.note(q.Wait, time.Now()) {
		e.Logger.Warn("waiting: the cluster needs this node's old disk", "because", q.Wait,
			"hint", "if that disk still exists, restart with it")
	}
	return codec.Marshal(&diskAnswer{old}), nil
}

// hasOldDisk reports whether the data directory is that very member's, and has been found old.
func (p *process) hasOldDisk(cluster uint64, id plan.NodeID) bool {
	identity, err := p.dir.Identity(p.Name, p.site())
	if err != nil || identity.Cluster != cluster || identity.ID != id {
		return false
	}
	return strings.HasPrefix(p.dir.Retired(), host.ErrRolledBack.Error())
}

// A diskSeeker calls the members that its node is waiting for.
type diskSeeker struct{ *localMember }

// run tells the host which of the members that it is waiting for have come back without their disks.
func (s diskSeeker) run(running *loop.Loop) {
	var diskless diskCalls
	ctx := untilHalted(running) // a stop must wait for no call, and a tick is always due after a slow one
	for range ticks(emptyCheckInterval, ctx.Done()) {
		var calls sync.WaitGroup
		awaited := running.Status().Awaited
		found := make([]bool, len(awaited))
		for i, id := range awaited {
			advice := diskless.advice(id, awaited, running.Membership(), time.Now())
			_, known := diskless[id]
			calls.Go(func() { found[i] = s.excuseIfEmpty(ctx, running, id, advice, known) })
		}
		calls.Wait()
		diskless = diskless.next(awaited, found, time.Now())
	}
}

func (s diskSeeker) excuseIfEmpty(
	ctx context.Context, running *loop.Loop, id plan.NodeID, advice string, known bool,
) (found bool) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, emptyCheckTimeout)
	defer cancel()
	m, _ := running.Membership().Member(id)
	q := diskQuery{s.clusterID(), id, m.Name, advice}
	var answer diskAnswer
	response, err := s.caller(aboutEmptyDisk)(ctx, m.Peer, codec.Marshal(&q))
	if err != nil || codec.Unmarshal(response, &answer) != nil {
		return false
	}
	excuse := (*host.Host).ExcuseEmpty
	if answer.Old {
		excuse = (*host.Host).ExcuseOld
	}
	if answer.Old && !known {
		s.Logger.Warn("a member has come back with an old disk, so nobody waits for it to check this disk", "member", m.Name)
	}
	// The only errors are that the loop has stopped or is busy, and the next round tries again.
	_ = running.Do(ctx, func(h *host.Host, done func(error)) {
		if time.Since(began) <= emptyCheckTimeout { // this process may have been paused
			excuse(h, id)
		}
		done(nil)
	})
	return true
}
