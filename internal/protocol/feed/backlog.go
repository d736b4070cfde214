package feed

import (
	"math"
	"slices"

	"github.com/google/btree"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// maxRegions bounds the regions of one backlog. Beyond it they become one.
const maxRegions = 256

// never is after every change.
var never = kv.Change{Revision: math.MaxInt64}

// A backlog covers every change that is in the store and that a subscription has yet to send. It may cover more: a
// change that did not happen is passed over when it is read.
type backlog struct {
	next    kv.Change           // all before this has been sent
	noted   *btree.BTreeG[note] // as they were written; nil while there are none
	listed  []kv.Change         // by scans, in order
	regions []*region
	known   []kv.Event // of some of those, in order
	bytes   int        // of noted, listed and known
	// sorted, if not nil, has the next changes of the regions, from where the last scan ended. See sorted.go.
	sorted *mvcc.SortedEvents
}

// A note is a change as it was written. That of a put has its version too, which spares a read of the store, unless the
// event needs the one before it.
type note struct {
	kv.Change
	put *kv.Event
}

func (n note) before(other note) bool { return n.Before(other.Change) }

func (n note) size() int {
	if n.put == nil {
		return n.Size()
	}
	return n.Size() + n.put.Size()
}

// A region is some keys whose changes, from a position up to a revision, must be found by a scan.
type region struct {
	keys keys.Set // never modified; it may have more than its subscription does
	from kv.Change
	upTo kv.Revision
	open bool        // it grows, in place of notes
	list *sharedList // has all its changes, unless it is nil or gone
}

func earlier(a, b kv.Change) kv.Change {
	if b.Before(a) {
		return b
	}
	return a
}

func later(a, b kv.Change) kv.Change {
	if a.Before(b) {
		return b
	}
	return a
}

// note adds one change. A replica that is behind the subscription also writes some that were sent from elsewhere.
func (b *backlog) note(c note, nodes *btree.FreeListG[note]) {
	if c.Before(b.next) {
		return
	}
	if b.noted == nil {
		b.noted = btree.NewWithFreeListG(16, note.before, nodes)
	}
	if deleted, had := b.noted.ReplaceOrInsert(c); had { // the same transaction has put the key again
		b.bytes -= deleted.size()
	}
	b.bytes += c.size()
}

// noteRegion adds all the changes to some keys between two revisions, both included.
func (b *backlog) noteRegion(set keys.Set, from, upTo kv.Revision) {
	if upTo >= b.next.Revision {
		b.regions = append(b.regions, &region{keys: set, from: later(b.next, kv.Change{Revision: from}), upTo: upTo})
	}
}

// noteLate adds a change to one of some keys, without a note of its own.
func (b *backlog) noteLate(all keys.Set, revision kv.Revision) {
	if revision < b.next.Revision {
		return
	}
	i := slices.IndexFunc(b.regions, func(r *region) bool { return r.open })
	if i < 0 {
		i, b.regions = len(b.regions), append(b.regions, &region{keys: all, from: never, open: true})
	}
	r := b.regions[i]
	r.from, r.upTo = earlier(r.from, later(b.next, kv.Change{Revision: revision})), max(r.upTo, revision)
}

// collapse frees the backlog's memory, by making it one region over all the subscription's keys.
func (b *backlog) collapse(all keys.Set) {
	whole := &region{keys: all, from: b.first()}
	if b.noted != nil {
		last, _ := b.noted.Max()
		whole.upTo = last.Revision
	}
	if n := len(b.listed); n > 0 {
		whole.upTo = max(whole.upTo, b.listed[n-1].Revision)
	}
	for _, r := range b.regions {
		whole.upTo = max(whole.upTo, r.upTo)
	}
	if whole.from != never {
		*b = backlog{next: b.next, regions: []*region{whole}}
	}
}

// horizon returns the position before which no scan is needed.
func (b *backlog) horizon() kv.Change {
	horizon := never
	for _, r := range b.regions {
		horizon = earlier(horizon, r.from)
	}
	return horizon
}

// first returns the earliest position that is covered, or never.
func (b *backlog) first() kv.Change {
	first := b.horizon()
	if len(b.listed) > 0 {
		first = earlier(first, b.listed[0])
	}
	if b.noted != nil {
		noted, _ := b.noted.Min()
		first = earlier(first, noted.Change)
	}
	return first
}

// page returns the first changes up to a revision, at most so many. It has none if a scan must come first.
func (b *backlog) page(upTo kv.Revision, most int) (page []kv.Change) {
	end := earlier(b.horizon(), kv.Change{Revision: upTo + 1})
	if b.noted != nil {
		b.noted.AscendLessThan(note{Change: end}, func(n note) bool {
			page = append(page, n.Change)
			return len(page) < most
		})
	}
	if n, _ := slices.BinarySearchFunc(b.listed, end, kv.Change.Compare); n > 0 {
		page = union(page, b.listed[:min(n, most)])
	}
	return page[:min(len(page), most)]
}

// event returns that of a change, if it was noted or a scan has found it.
func (b *backlog) event(c kv.Change) *kv.Event {
	if i, found := slices.BinarySearchFunc(b.known, c, func(e kv.Event, c kv.Change) int { return e.Change().Compare(c) }); found {
		return &b.known[i]
	}
	if b.noted == nil {
		return nil
	}
	n, _ := b.noted.Get(note{Change: c})
	return n.put
}

// union merges two ordered lists, neither of which is modified.
func union(a, b []kv.Change) []kv.Change {
	if len(a) == 0 {
		return b
	}
	both := slices.Concat(b, a)
	slices.SortFunc(both, kv.Change.Compare)
	return slices.Compact(both)
}

// sent drops the changes up to one, which ends the part of a page that has been sent.
func (b *backlog) sent(last kv.Change) {
	b.next = kv.Change{Revision: last.Revision, Key: keys.Point(last.Key).End}
	for ; len(b.listed) > 0 && b.listed[0].Before(b.next); b.listed = b.listed[1:] {
		b.bytes -= b.listed[0].Size()
	}
	if len(b.listed) == 0 {
		b.listed = nil
		b.know(nil)
	}
	for b.noted != nil {
		if c, _ := b.noted.Min(); !c.Before(b.next) {
			break
		}
		c, _ := b.noted.DeleteMin()
		if b.bytes -= c.size(); b.noted.Len() == 0 {
			b.noted = nil
		}
	}
	b.shrink(b.regions, b.next) // it may have collapsed since the page was taken
}

// due returns the regions that begin at or below a revision, and one without keys that covers their changes up to there.
func (b *backlog) due(upTo kv.Revision) (parts []*region, all region) {
	for _, r := range b.regions {
		if r.from.Revision <= upTo {
			parts, all.upTo = append(parts, r), max(all.upTo, r.upTo)
		}
	}
	return parts, region{from: b.horizon(), upTo: min(all.upTo, upTo)}
}

// keysOf returns those of a subscription's keys that some regions have. It may be called off the loop.
func keysOf(parts []*region, own keys.Set) keys.Set {
	var spans []keys.Span
	for _, r := range parts {
		spans = append(spans, r.keys...)
	}
	all := keys.NewSet(spans...)
	return all.Without(all.Without(own))
}

// scanned takes in all the changes that some regions have before a position. A sorted file also has the changes between
// its regions, which may have been sent from their notes since it was made.
func (b *backlog) scanned(parts []*region, changes []kv.Change, next kv.Change) {
	alreadySent, _ := slices.BinarySearchFunc(changes, b.next, kv.Change.Compare)
	changes = changes[alreadySent:]
	for _, c := range b.listed {
		b.bytes -= c.Size()
	}
	b.listed = union(b.listed, changes)
	for _, c := range b.listed {
		b.bytes += c.Size()
	}
	b.shrink(parts, next)
}

// know replaces the events that a scan has found.
func (b *backlog) know(events []kv.Event) {
	b.bytes += kv.EventsSize(events) - kv.EventsSize(b.known)
	b.known = events
}

// shrink has some regions begin no earlier than a position.
func (b *backlog) shrink(parts []*region, from kv.Change) {
	for _, r := range parts {
		r.from = later(r.from, from)
	}
	b.regions = slices.DeleteFunc(b.regions, func(r *region) bool { return r.from.Revision > r.upTo })
}
