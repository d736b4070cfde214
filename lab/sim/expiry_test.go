package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A revocation locks its lease's header, and cannot finish because the group of its key is down.
func TestLeasesEndInTimeBesideARevocationThatCannotFinish(t *testing.T) {
	t.Parallel()
	const stuck, renewed, lapsing = 1, 2, 20
	s := newScript(t, 1, 1, 1, 1, 1)
	s.scenario.fullSize = true // the witness is not told of these writes
	s.systemOn(1, 2, 3)
	s.quorum(1, 2, 3)
	s.publish(func(next *membership.View) { next.Leases = true })
	down, up := keys.Prefix(keys.User("down/")), keys.Prefix(keys.User("up/"))
	s.mustSplit(down.Start)
	s.mustSplit(down.End)
	s.placeGroup(down.Start, 4, 5, 3)
	running, stopped := tasks{all: make(map[*task]bool)}, false
	defer func() {
		stopped = true
		running.stop()
	}()
	for _, m := range s.machines {
		taskNode{&running, m.process, &stopped}.reap()
	}
	n := taskNode{&running, s.byID[1].process, &stopped}
	do := func(step func() error) {
		t.Helper()
		err := errors.New("it has not ended")
		running.start(func() { err = step() })
		s.expect(10*time.Second, func() error { return err })
	}
	grant := func(l ttl.Lease, key string) error {
		if _, _, err := ttl.Grant(n, l); err != nil {
			return err
		}
		put, err := ttl.Attaching(n, &kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: keys.Point(key), Lease: l.ID}}})
		if err == nil {
			_, err = n.Do(put)
		}
		return err
	}
	do(func() error { return grant(ttl.Lease{ID: stuck, TTL: 600}, down.Start) })
	do(func() error { return grant(ttl.Lease{ID: renewed, TTL: 5}, up.Start) })
	running.start(func() {
		for n.Sleep(time.Second) {
			_, _ = n.renew(renewed) // its key shows whether enough succeeded
		}
	})
	release := s.drop(requestsFor(func(body any) bool {
		propose, ok := body.(*wire.Propose)
		return ok && proposes[*group.Prepare](body) && group.TxnOf(propose.Request).Footprint().All.Touches(down)
	}))
	running.start(func() { _, _ = ttl.Revoke(n, stuck) })
	s.expect(bound, s.locksHeld(1))
	s.crash(s.byID[4])
	s.crash(s.byID[5])
	release()
	s.sleep(time.Second)
	var obstacle error
	running.start(func() { _, obstacle = n.Do(&kv.Txn{Then: []kv.Op{{Span: keys.Prefix(keys.LeaseTable)}}}) })
	for id := range int64(lapsing) {
		running.start(func() {
			if err := grant(ttl.Lease{ID: 10 + id, TTL: 2}, fmt.Sprint(up.Start, id)); err != nil {
				t.Error(err)
			}
		})
	}
	onlyTheRenewed := func() error {
		found, err := n.Do(&kv.Txn{Then: []kv.Op{{Span: up}}})
		if err == nil && (len(found.Ops[0].Records) != 1 || found.Ops[0].Records[0].Lease != renewed) {
			return fmt.Errorf("there are %d keys, want that of the renewed lease", len(found.Ops[0].Records))
		}
		return err
	}
	// Both steps of a lease's end may first be the turn of both dead nodes, for a second each.
	s.sleep(2*time.Second + 4*time.Second + bound)
	do(onlyTheRenewed)
	s.sleep(15 * time.Second)
	if do(onlyTheRenewed); !errors.Is(obstacle, kv.ErrLocked) {
		t.Errorf("no row was locked: a read gave %v", obstacle)
	}
}
