package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/feed"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
)

// In each seed, some leases lack their index rows, as after a recovery, and end while their keys' group is down or just back.
// A read of the past, or a stretch of a watch, must be refused exactly if one of its keys had then outlived its lease.
func TestNoHistoryShowsAKeyBeyondItsLease(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			o := &orphanage{script: startScript(t, newWorld(seed, nil), []int{1, 1, 1, 1, 1}, func(_, _ int) time.Duration { return 40 * time.Millisecond })}
			o.running.all = make(map[*task]bool)
			defer func() {
				o.stopped = true
				o.running.stop()
			}()
			o.play()
		})
	}
}

const orphanedLeases = 6

var orphanedKeys = keys.Prefix(keys.User("L5"))

func orphanedKey(id int64) keys.Span { return keys.Point(fmt.Sprint(orphanedKeys.Start, id)) }

type orphanage struct {
	*script
	running tasks
	stopped bool
	screen  ttl.Screen
	// By ID, when each lease ended, and when its key went.
	ended, gone map[int64]kv.Revision
}

func (o *orphanage) node() taskNode { return taskNode{&o.running, o.byID[1].process, &o.stopped} }

func (o *orphanage) within(limit time.Duration, do func() error) {
	o.t.Helper()
	err := errors.New("it has not ended")
	o.running.start(func() { err = do() })
	o.expect(limit, func() error { return err })
}

// suspects is Screen.PastSuspects, after any Refresh that it takes.
func (o *orphanage) suspects(span keys.Span, from, to kv.Revision) keys.Set {
	for n := o.node(); !o.stopped; _ = o.screen.Refresh(n, n.Now()) {
		if among, known := o.screen.PastSuspects(n.Membership(), n.Now(), span, from, to); known {
			return among
		}
	}
	return nil
}

// outlived reports whether a key of a span had outlived its lease at some revision from one to another.
func (o *orphanage) outlived(span keys.Span, from, to kv.Revision) bool {
	for id, ended := range o.ended {
		if span.Covers(orphanedKey(id)) && max(from, ended) <= min(to, o.gone[id]-1) {
			return true
		}
	}
	return false
}

// An orphanVerdict is what a screen has said of some revisions.
type orphanVerdict struct {
	span     keys.Span
	from, to kv.Revision
	err      error
}

func (o *orphanage) play() {
	o.systemOn(1, 2, 3)
	o.quorum(1, 2, 3)
	for _, key := range []string{orphanedKeys.Start, orphanedKeys.End, ttl.Rows().Start} {
		o.mustSplit(key)
	}
	o.placeGroup(orphanedKeys.Start, 3, 4, 5)
	n := o.node()
	began := n.p.host.Reading()
	o.within(bound*orphanedLeases, func() (err error) {
		for id := int64(1); id <= orphanedLeases && err == nil; id++ {
			_, _, granted := ttl.Grant(n, ttl.Lease{ID: id, TTL: []int64{2, 2 + o.Int64N(30)}[min(id-1, 1)]})
			_, put := n.Do(&kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: orphanedKey(id), Lease: id}}})
			err = errors.Join(granted, put)
		}
		return err
	})
	o.tell(func(next *membership.View) {
		next.Leases, next.Rebuilt = true, n.p.host.Reading()
		next.Holds = []membership.Hold{{Revision: began, Until: began + clock.Revisions(time.Hour)}}
	})
	leases, deletions := o.follow(2, ttl.Rows(), began), o.follow(2, orphanedKeys, began)
	var verdicts []orphanVerdict
	for id := range int64(orphanedLeases) {
		o.watch(orphanedKey(id+1), &verdicts)
	}
	o.watch(orphanedKeys, &verdicts)

	o.crash(o.byID[4])
	o.crash(o.byID[5])
	for _, m := range o.machines[:3] {
		taskNode{&o.running, m.process, &o.stopped}.reap()
	}
	o.sleep(o.between(15*time.Second, 25*time.Second))
	o.bootAll(4, 5)
	o.sleep(o.between(0, 3*time.Second))
	o.mustSplit(orphanedKey(2 + o.Int64N(orphanedLeases-1)).Start)
	o.sleep(40 * time.Second)

	o.ended, o.gone = make(map[int64]kv.Revision), make(map[int64]kv.Revision)
	var moments []kv.Revision
	for _, e := range leases.events {
		if l, ok := ttl.Changed(&e); ok && e.Deleted() {
			o.ended[l.ID], moments = e.Modified, append(moments, e.Modified-1, e.Modified)
		}
	}
	for _, e := range deletions.events {
		if e.Deleted() {
			o.gone[int64(e.Key[len(e.Key)-1]-'0')], moments = e.Modified, append(moments, e.Modified-1, e.Modified)
		}
	}
	if len(o.ended) != orphanedLeases || len(o.gone) != orphanedLeases || o.gone[1] == o.ended[1] {
		o.t.Fatalf("the leases ended at %v, and their keys went at %v", o.ended, o.gone)
	}
	o.within(2*time.Minute, func() error {
		for _, at := range moments {
			span := pick(o.world, orphanedKeys, orphanedKey(1), orphanedKey(1+o.Int64N(orphanedLeases)))
			verdicts = append(verdicts, orphanVerdict{span, at, at, o.screen.CheckSnapshot(n, o.suspects(span, at, at), at)})
		}
		for _, span := range []keys.Span{orphanedKeys, orphanedKey(1)} { // a watch that catches up in one batch
			all := ttl.Stretch{After: began, UpTo: slices.Max(moments)}
			all.Events = slices.DeleteFunc(slices.Clone(deletions.events), func(e kv.Event) bool { return !span.Contains(e.Key) })
			verdicts = append(verdicts, orphanVerdict{span, began, all.UpTo, o.screen.CheckStretch(n, o.suspects(span, began, all.UpTo), all)})
		}
		return nil
	})
	for _, v := range verdicts {
		outlived := o.outlived(v.span, v.from, v.to)
		if outlived != errors.Is(v.err, kv.ErrCompacted) || !outlived && v.err != nil {
			o.t.Errorf("%+v, where the leases ended at %v, and their keys went at %v", v, o.ended, o.gone)
		}
	}
}

// watch screens each batch of a feed of the present, as a node's watches are, until one is refused.
func (o *orphanage) watch(span keys.Span, verdicts *[]orphanVerdict) {
	n := o.node()
	var batches []feed.Batch
	var after kv.Revision
	n.p.input(func() {
		feeds := n.p.host.Feeds()
		var f *feed.Feed
		after = feeds.Present()
		f = feeds.Open(feed.Request{Span: span, After: after}, func(b feed.Batch) {
			batches = append(batches, b)
			if len(b.Runs) > 0 {
				n.p.input(func() { feeds.Ask(f) })
			}
		})
	})
	o.running.start(func() {
		for passed := 0; n.Sleep(100 * time.Millisecond); {
			if passed == len(batches) {
				continue
			}
			b := batches[passed]
			h := ttl.Stretch{After: after, UpTo: b.Resolved, Events: b.Events(), Follows: passed > 0}
			err := o.screen.CheckStretch(n, o.suspects(span, after, b.Resolved), h)
			if err != nil && !errors.Is(err, kv.ErrCompacted) {
				continue
			}
			*verdicts = append(*verdicts, orphanVerdict{span, after, b.Resolved, err})
			if err != nil {
				return
			}
			after, passed = b.Resolved, passed+1
		}
	})
}
