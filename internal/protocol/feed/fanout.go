package feed

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// Changes are noted on the loop, in the midst of an entry. So that must cost the sum of the changes and the subscriptions, and
// never their product.
//
// A change that few subscriptions follow is always noted for each. The others share an allowance between two polls. What
// exceeds it is put off, and kept once. The next poll begins by giving each subscription that follows any of it a region of
// just those keys. In its turn, the subscription then takes its changes from that one list, or from the store if that has gone.
// Only a poll raises what a subscription may report as resolved, so none passes a change that has been put off.

const (
	fewSubscriptions = 8
	// maxFanOut notes take about 15 ms.
	maxFanOut = 1 << 15
	// Giving this many subscriptions a region is about as much work as looking at one replica.
	regionsPerEffort = 4
	// The subscriptions that are given regions together have about this many at most.
	regionsInAll = 1 << 18
	// The lists take up to this fraction of the memory for backlogs, besides that.
	listsShare = 2
)

// A fanOut is what has been noted, and put off, since the last poll.
type fanOut struct {
	spent    int
	unnoted  []keys.Span
	from, to kv.Revision     // of the unnoted changes
	list     sharedList      // of the same
	found    []*subscription // room for a search
}

// A sharedList has the changes that were put off between two polls, by key and then in the order of writing.
type sharedList struct {
	notes []note
	bytes int
	gone  bool // it was too large or too old, or could not name every key
}

func (l *sharedList) drop() { *l = sharedList{gone: true} }

// mostToNote returns how many subscriptions may have a note of the next change.
func (s *Source) mostToNote() int { return max(maxFanOut-s.fanOut.spent, fewSubscriptions) }

// spend counts a search, and returns whether it has found all that it looked for.
func (f *fanOut) spend(found []*subscription, all bool) bool {
	if f.found = found; len(found) > fewSubscriptions {
		f.spent += len(found)
	}
	return all
}

func (f *fanOut) putOff(span keys.Span, from, to kv.Revision) {
	if len(f.unnoted) == 0 {
		f.from, f.to = from, to
	}
	f.unnoted, f.from, f.to = append(f.unnoted, span), min(f.from, from), max(f.to, to)
}

func (s *Source) putOffKey(e kv.Event) {
	s.fanOut.putOff(keys.Point(e.Key), e.Modified, e.Modified)
	if l := &s.fanOut.list; !l.gone {
		n := note{Change: e.Change(), put: keptCopy(e)}
		if l.notes, l.bytes = append(l.notes, n), l.bytes+n.size(); l.bytes > s.Node.Knobs.FeedBacklogBytes/listsShare {
			l.drop()
		}
	}
}

// noteUnnoted ends an allowance.
func (s *Source) noteUnnoted() {
	f := s.fanOut
	if f.spent == 0 && len(f.unnoted) == 0 {
		return
	}
	if s.fanOut = (fanOut{}); len(f.unnoted) == 0 {
		return
	}
	changed, list := keys.NewSet(f.unnoted...), s.keep(f.list)
	subs := s.index.overlapping(changed.Bounds())
	most := min(max(regionsInAll/max(len(subs), 1), 2), maxRegions)
	for _, sub := range subs {
		// The earliest change may be to other keys, and older than the history that this subscription needs.
		b := &sub.backlog
		from := later(b.next, kv.Change{Revision: max(f.from, sub.resolved+1)})
		if from.Revision > f.to || !slices.ContainsFunc(sub.keys, changed.Touches) {
			continue
		}
		if b.regions = append(b.regions, &region{keys: changed.Touching(sub.bounds), from: from, upTo: f.to, list: list}); len(b.regions) > most {
			s.collapse(sub)
		}
		s.wake(sub)
	}
	s.effort += len(subs) / regionsPerEffort
}

// keep sorts a list, and drops the oldest others until it has room.
func (s *Source) keep(list sharedList) *sharedList {
	if list.gone {
		return nil
	}
	slices.SortStableFunc(list.notes, func(a, b note) int { return strings.Compare(a.Key, b.Key) })
	for s.listBytes += list.bytes; s.listBytes > s.Node.Knobs.FeedBacklogBytes/listsShare; s.lists = s.lists[1:] {
		s.listBytes -= s.lists[0].bytes
		s.lists[0].drop()
	}
	s.lists = append(s.lists, &list)
	return &list
}

// scanLists makes a scan from its regions' lists, and reports false if any lacks one, or they are too long for the loop.
func (s *Source) scanLists(r *read) bool {
	shares, total := make([][]note, len(r.parts)), 0
	for i, part := range r.parts {
		if part.list == nil || part.list.gone || r.sub.backlog.sorted != nil {
			return false
		}
		notes := part.list.notes
		at := func(key string) int { return sort.Search(len(notes), func(i int) bool { return notes[i].Key >= key }) }
		shares[i] = notes[at(r.sub.bounds.Start):at(r.sub.bounds.End)]
		if total += len(shares[i]); total > maxFanOut {
			return false
		}
	}
	s.effort += total / changesPerEffort
	found := make([]note, 0, total)
	for i, share := range shares {
		for _, n := range share {
			if !n.Before(r.parts[i].from) && n.Revision <= r.whole.upTo && r.sub.keys.Contains(n.Key) {
				found = append(found, n)
			}
		}
	}
	slices.SortStableFunc(found, func(a, b note) int { return cmp.Or(cmp.Compare(a.Revision, b.Revision), strings.Compare(a.Key, b.Key)) })
	for i, n := range found {
		if i+1 < len(found) && found[i+1].Change == n.Change { // the same transaction has written the key again
			continue
		}
		if r.changes = append(r.changes, n.Change); n.put != nil && r.sub.isServedBy(n.put) {
			r.events = append(r.events, *n.put)
		}
	}
	r.next = kv.Change{Revision: r.whole.upTo + 1}
	return true
}
