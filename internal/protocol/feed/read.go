package feed

import (
	"errors"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// This file reads the store for a source, off the loop. A scan turns regions of a backlog into a list of changes, and a
// fetch turns a page of changes into events.

// Each kind of read has its own workers, so that a feed which is catching up delays none that is current. A scan of much
// history may find little in it, so it is tried as each kind in turn, until one allows it enough steps.
type readKind int

const (
	smallFetch readKind = iota
	largeFetch
	shortScan  // of one key, or of less than briefScan of history, or else of up to knobs.ShortReadSteps
	mediumScan // of mediumFactor times as many steps, or the next page of a sorted file
	longScan
	readKinds
)

const (
	jobsPerKind = 2
	// A page has at most maxPage changes, and is large if largePage are to be read. A job takes reads until it has as many, or
	// scansPerJob short scans, or one long one.
	maxPage, largePage = 4096, 256
	scansPerJob        = 64
	briefScan          = 2 * time.Second
	mediumFactor       = 32
	// Taking this many changes from a backlog is about as much work as looking at one replica.
	changesPerEffort = 8
	// A scan lists up to this fraction of the memory for backlogs.
	scanShare = 8
)

// A read is a scan if it has parts, and otherwise a fetch.
type read struct {
	sub      *subscription
	resolved kv.Revision // when it began

	parts   []*region
	whole   region // with all the subscription's keys
	next    kv.Change
	changes []kv.Change // the result of a scan, or the page to fetch
	maySort bool
	steps   int                // that a scan is allowed, or zero for any number
	sorted  *mvcc.SortedEvents // in which the scan goes on, and afterwards what is left of that

	puts     []*kv.Event // for each change of the page, its event if the backlog has that
	previous bool
	events   []kv.Event // of the page, or of some of the changes that a scan has found
	fetched  int        // how many of the changes

	done     bool // false if its job ran out of room first
	damaged  bool // it has met a damaged row, and has no result
	cutShort bool // likewise, it has run out of steps
}

// A job is some reads that share a worker, a view of the store and a bound on their results.
type job struct {
	reads  []*read
	weight int
}

// startRead has a subscription's next changes read, unless the workers for that are all busy.
func (s *Source) startRead(sub *subscription, resolved kv.Revision) bool {
	r := &read{sub: sub, resolved: resolved, previous: sub.previous, changes: sub.backlog.page(resolved, maxPage)}
	unknown := r.recall(s.Node.Knobs.FeedPageBytes)
	s.effort += len(r.changes) / changesPerEffort
	kind, weight := smallFetch, unknown*maxPage/largePage
	switch {
	case len(r.changes) > 0 && unknown == 0:
		_ = r.fetch(nil, s.Node.Knobs.FeedPageBytes) // only the store can fail
		s.conclude(r)
		return true
	case unknown >= largePage, unknown > 0 && sub.behind:
		kind = largeFetch
	case len(r.changes) == 0:
		r.parts, r.whole = sub.backlog.due(resolved)
		if r.whole.keys = sub.keys; s.scanLists(r) {
			s.conclude(r)
			return true
		}
		r.sorted, r.maySort = sub.backlog.sorted, sub.behind && len(s.sorted) < maxSortedFiles
		if kind, weight = s.allowScan(r), maxPage; kind == shortScan {
			weight /= scansPerJob
		}
	}
	if s.filling[kind] == nil {
		if s.running[kind] == jobsPerKind {
			return false
		}
		s.filling[kind] = new(job)
		s.running[kind]++
	}
	j := s.filling[kind]
	sub.read, j.reads = r, append(j.reads, r)
	if j.weight += weight; j.weight >= maxPage {
		s.startJob(kind)
	}
	return true
}

// allowScan returns the kind of a scan, and sets its steps.
func (s *Source) allowScan(r *read) readKind {
	sub, short := r.sub, max(s.Node.Knobs.ShortReadSteps, 1)
	switch {
	case sub.bounds.IsPoint() || clock.Duration(r.whole.upTo-r.whole.from.Revision) < briefScan:
		sub.outgrown = 0
		return shortScan
	case sub.outgrown == 0 && r.sorted == nil:
		r.steps, r.maySort = short, false
		return shortScan
	case sub.outgrown < 2 || r.sorted != nil:
		r.steps = short * mediumFactor
		return mediumScan
	}
	return longScan
}

// recall finds the events of a page that the backlog has, and cuts the page short once those fill it. It returns how many of
// its changes must be read from the store.
func (r *read) recall(room int) (unknown int) {
	for i := 0; i < len(r.changes) && room > 0; i++ {
		put := r.sub.backlog.event(r.changes[i])
		if r.puts = append(r.puts, put); put == nil {
			unknown++
		} else {
			room -= put.Size()
		}
	}
	r.changes = r.changes[:len(r.puts)]
	return unknown
}

// fetch turns changes into events until those fill some room. The view may be nil if all were noted.
func (r *read) fetch(view *mvcc.View, room int) error {
	r.events = make([]kv.Event, 0, len(r.changes))
	for r.fetched < len(r.changes) && room > 0 {
		before, end := len(r.events), r.fetched
		for end < len(r.changes) && r.puts[end] == nil {
			end++
		}
		if end == r.fetched {
			r.events, r.fetched = append(r.events, *r.puts[end]), end+1
		} else {
			events, read, err := view.Events(r.changes[r.fetched:end], r.previous, room)
			if err != nil {
				return err
			}
			r.events, r.fetched = append(r.events, events...), r.fetched+read
		}
		room -= kv.EventsSize(r.events[before:])
	}
	return nil
}

func (s *Source) startJobs() {
	for kind := range readKinds {
		if s.filling[kind] != nil {
			s.startJob(kind)
		}
	}
}

func (s *Source) startJob(kind readKind) {
	j, store, room := s.filling[kind], s.Store, s.Node.Knobs.FeedPageBytes
	if s.filling[kind] = nil; kind >= shortScan {
		room = max(s.Node.Knobs.FeedBacklogBytes/scanShare, 1)
	}
	s.Effects.Go(func() error { return j.run(store, room) }, func() {
		s.running[kind]--
		for _, r := range j.reads { // those that were left out come first next time
			if !r.done && r.sub.read == r {
				r.sub.read = nil
				s.wake(r.sub)
			}
		}
		for _, r := range j.reads {
			s.finish(r)
		}
	})
}

// run touches no subscription, since the loop goes on using those.
func (j *job) run(store *mvcc.Store, room int) error {
	view := store.View()
	defer view.Close()
	for i := 0; i < len(j.reads) && room > 0; i++ {
		r := j.reads[i]
		size, err := r.run(view, room)
		if r.sorted != nil { // a job makes one file at most
			size = room
		}
		r.done, r.damaged, r.cutShort = true, errors.Is(err, kv.ErrDamaged), errors.Is(err, mvcc.ErrCutShort)
		if err != nil && !r.damaged && !r.cutShort {
			return err
		}
		room -= size
	}
	return nil
}

// run makes a read within some room, and returns the size of its result.
func (r *read) run(view *mvcc.View, room int) (size int, err error) {
	if r.parts == nil {
		err = r.fetch(view, room)
		return kv.EventsSize(r.events), err
	}
	if view.AllowAll(); r.steps > 0 {
		view.Allow(r.steps)
	}
	err = r.scan(view, room)
	for _, c := range r.changes {
		size += c.Size()
	}
	return size + kv.EventsSize(r.events), err
}

// finish takes in a read. Its view was taken at some instant since it began, so it counts only if the keys have not been
// replaced meanwhile, and their history is still there now.
func (s *Source) finish(r *read) {
	sub := r.sub
	s.trackSorted(r)
	if sub.read != r {
		return
	}
	sub.read = nil
	switch _, intact := s.verify(sub); {
	case !intact:
	case r.damaged:
		s.send(sub, wire.FeedUpdate{Failure: kv.Damaged})
		s.end(sub)
	case r.cutShort:
		sub.outgrown, sub.backlog.sorted = sub.outgrown+1, nil // any file has been lost
		s.wake(sub)
	default:
		s.conclude(r)
	}
}

func (s *Source) conclude(r *read) {
	sub := r.sub
	if r.parts != nil {
		s.edit(sub, func(b *backlog) {
			b.adopt(r)
			b.scanned(r.parts, r.changes, r.next)
		})
		r.events = nil
	} else {
		s.edit(sub, func(b *backlog) { b.sent(r.changes[r.fetched-1]) })
	}
	s.classify(sub)
	if s.report(sub, r.events, r.resolved); sub.waiting() {
		s.wake(sub)
	}
}
