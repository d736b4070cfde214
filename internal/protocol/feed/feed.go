// Package feed gives the changes to a span of keys in order of revision, whichever groups hold them.
//
// A feed is resolved to a revision once it has given every change at or below that, like a rangefeed's resolved
// timestamp in CockroachDB. It gives each change once, and each revision whole. spec/feed.pml checks the rule.
//
// The node that wants a feed is its [Subscriber]. That cuts the span into legs, one for each node that has the nearest
// replicas of some of it, and merges what they send. The other end of a leg is a subscription at that node's [Source].
// A subscription is for keys and not for groups, so it goes on through splits, merges and changes of leader. Keys that
// the source can no longer serve are declined, and the subscriber opens a leg for them elsewhere, from where they were.
//
// While a key is subscribed to, its changes are noted as they are written (backlog.go). Those notes can be dropped at any
// time, and found again in the store, off the loop (read.go). So a feed that is not being read takes bounded memory, and
// can go on for as long as its history is retained.
//
// All the legs between two nodes share one session (session.go). An idle leg costs one small update every few seconds.
package feed

import (
	"errors"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// progressEvery is how often a leg is told its resolved revision when nobody waits for that. It is well within
// upkeep.MinHistory, so that an idle leg can be opened again elsewhere.
const progressEvery = 5 * time.Second

// ErrOutOfOrder ends a feed whose source has gone back on a revision that it had resolved. Only a bug there can cause it.
var ErrOutOfOrder = errors.New("a replica has sent changes out of order, so some may have been missed")

// A Request describes a feed.
type Request struct {
	Span     keys.Span   // not empty
	After    kv.Revision // the feed has the changes above this, which must not be above Subscriber.Present
	Previous bool        // events come with the versions that they replaced
	// Named says that a client has named After+1 as its start, which fails if a Compact has passed it. Otherwise a feed
	// fails only if history that it needs has really been collected.
	Named bool
	// Party stands for whoever the feed is for. A source shares its time among parties. Zero is the store itself.
	Party uint32
}

// A Batch is a feed's next step: some whole revisions, perhaps none, or else its end.
type Batch struct {
	Runs     [][]kv.Event // each is in order
	Resolved kv.Revision  // every event up to here has now been given, and none above
	Present  kv.Revision  // see Subscriber.Present

	// Err ends the feed. If it is kv.ErrCompacted, no feed of these keys can start below Compacted.
	Err       error
	Compacted kv.Revision
	TooLarge  bool // nothing has been collected, but revision Compacted-1 has more events than a feed may hold
}

// Events merges the runs. It may be called on any goroutine.
func (b *Batch) Events() []kv.Event {
	if len(b.Runs) == 1 {
		return b.Runs[0]
	}
	events := slices.Concat(b.Runs...)
	slices.SortFunc(events, func(a, b kv.Event) int { return a.Change().Compare(b.Change()) })
	return events
}
