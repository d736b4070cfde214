package revisions_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// All the nodes share the machine's clock, so their cluster times are within epsilon.

// calmAndStalled runs a test on two stores at once, of which one has stalls.
func calmAndStalled(t *testing.T, pins []pin, test func(*testing.T, *store)) {
	t.Parallel()
	for name, stalls := range map[string]bool{"calm": false, "stalled": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := start(t, pins)
			s.stalls = stalls
			test(t, s)
		})
	}
}

// In each race far writes as a stall begins, and near acts while that write is still on its way to it. near must
// either see the write or get a lower revision than the write has.
func TestAWriteOnItsWayIsNotMissed(t *testing.T) {
	const (
		rounds = 15
		// The winner holds on for long enough that a second one, which needs no word from it, would overlap.
		holdFor = 600 * time.Millisecond
	)
	pins := slices.Concat(split("mutex-split"), whole("mutex"), split("election-split"), whole("election"), split("pods"))
	calmAndStalled(t, pins, func(t *testing.T, s *store) {
		locks := []*lock{
			{directory: "mutex-split", contend: mutex}, {directory: "mutex", contend: mutex},
			{directory: "election-split", contend: election}, {directory: "election", contend: election},
		}
		for round := 0; round < rounds && !t.Failed(); round++ {
			headStart := time.Duration(120+3*round) * time.Millisecond
			s.stall(t, func() {
				var racing sync.WaitGroup
				for _, l := range locks {
					racing.Go(func() { l.hold(t, s.clients[far], farLeases, holdFor) })
					racing.Go(func() {
						time.Sleep(headStart)
						l.hold(t, s.clients[near], nearLeases, holdFor)
					})
				}
				s.listDuringAWrite(t, fmt.Sprint("pods/7/", round), headStart)
				racing.Wait()
			})
		}
	})
}

// listDuringAWrite checks what Kubernetes relies on when it lists, and then watches from just above the list's header:
// each write is in the list or above the header, and not both.
func (s *store) listDuringAWrite(t *testing.T, key string, headStart time.Duration) {
	written := make(chan int64, 1)
	go func() { written <- s.put(t, far, key) }()
	time.Sleep(headStart)
	s.put(t, near, "pods/1") // so that near knows of a revision which is later than the write's
	list, err := s.clients[near].Get(t.Context(), "pods/7", clientv3.WithPrefix())
	revision := <-written
	if !succeeded(t, err) {
		return
	}
	listed := slices.ContainsFunc(list.Kvs, func(found *mvccpb.KeyValue) bool { return string(found.Key) == key })
	if listed != (revision <= list.Header.Revision) {
		t.Errorf("%s was written at %d, and in a list at %d it is present: %v", key, revision, list.Header.Revision, listed)
	}
}

// Every site contends for two locks, writes as fast as twelve clients can, and hands over to each other site.
func TestRevisionsAreUniqueAndFollowRealTime(t *testing.T) {
	pins := slices.Concat(split("mutex"), split("election"), split("pods"), []pin{{"idle", "rowaa", near}})
	calmAndStalled(t, pins, func(t *testing.T, s *store) {
		locks := []*lock{{directory: "mutex", contend: mutex}, {directory: "election", contend: election}}
		var writers sync.Map // by revision
		var steps []func()
		for _, site := range s.lab.Sites() {
			for _, l := range locks {
				steps = append(steps, func() {
					l.hold(t, s.clients[site], []int64{nearLeases, farLeases}[rand.N(2)], 20*time.Millisecond)
					time.Sleep(rand.N(1500 * time.Millisecond))
				})
			}
			for i := range 12 {
				key := fmt.Sprintf("pods/%c/%s/%d", "1379"[i%4], site, i)
				steps = append(steps, func() {
					revision := s.put(t, site, key)
					if other, tie := writers.LoadOrStore(revision, key); tie || revision >= 1<<53 {
						t.Errorf("%s was written at %d, and so was %s", key, revision, other)
					}
				})
			}
			for _, next := range s.lab.Sites() {
				steps = append(steps, func() { s.followAWrite(t, site, next) })
			}
		}
		s.repeat(t, 20*time.Second, steps...)
		for _, l := range locks {
			if l.acquired < 2*len(s.clients) {
				t.Errorf("%s was acquired only %d times", l.directory, l.acquired)
			}
		}
	})
}

// followAWrite writes through one site. As soon as that is acknowledged, it uses other groups through a second site.
func (s *store) followAWrite(t *testing.T, first, second string) {
	client, groups := s.clients[second], []string{"pods/1", "pods/7"}
	for i, group := range groups {
		written := s.put(t, first, group+first+second)
		var following sync.WaitGroup
		covers := func(what string, header int64) {
			if header < written {
				t.Errorf("after a write in %s at %d, %s in %s has the header %d", first, written, what, second, header)
			}
		}
		following.Go(func() {
			if read, err := client.Get(t.Context(), "idle"); succeeded(t, err) {
				covers("a read", read.Header.Revision)
			}
		})
		following.Go(func() {
			if status, err := client.Status(t.Context(), client.Endpoints()[0]); succeeded(t, err) {
				covers("the status", status.Header.Revision)
			}
		})
		if later := s.put(t, second, groups[1-i]+second+first); later <= written {
			t.Errorf("after a write in %s at %d, one in %s has the revision %d", first, written, second, later)
		}
		following.Wait()
	}
}

// STM makes its first read at the latest revision, and the others at that read's header.
func TestReadingAtARecentRevisionLogsNothing(t *testing.T) {
	t.Parallel()
	s := start(t, append(split("pods"), pin{"pods/9", "quorum", "newark"}))
	keys := []string{"pods/1", "pods/7", "pods/9"}
	entries := func() float64 { return s.counter(t, "shapeshift_applied_entries_total") }
	before := entries()
	for _, key := range keys {
		s.put(t, near, key)
	}
	if entries() == before {
		t.Fatal("the metric does not count writes")
	}
	labtest.Eventually(t, timeout, "every replica has applied all its log", func() bool {
		before = entries()
		time.Sleep(2 * time.Second)
		return entries() == before
	})

	var steps []func()
	for _, client := range s.clients {
		steps = append(steps, func() {
			first, err := client.Get(t.Context(), keys[rand.N(len(keys))])
			if !succeeded(t, err) {
				return
			}
			all, err := client.Get(t.Context(), "pods/", clientv3.WithPrefix(), clientv3.WithRev(first.Header.Revision))
			if succeeded(t, err) && len(all.Kvs) != len(keys) {
				t.Errorf("a read at %d found %v", first.Header.Revision, all.Kvs)
			}
		})
	}
	s.repeat(t, 5*time.Second, steps...)
	if logged := entries() - before; logged != 0 {
		t.Errorf("the replicas applied %v entries while clients only read", logged)
	}
}
