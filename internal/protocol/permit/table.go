package permit

import (
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/pledge"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/readlease"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// A Table is all that one boot of a node has published. Any goroutine may call Begin and Fetch. The other methods are for the loop.
type Table struct {
	store  *mvcc.Store
	leases *readlease.Table

	// These lists are in order of key, and are never modified.
	permits    atomic.Pointer[[]Place[*Permit]]
	neighbours atomic.Pointer[[]Place[plan.NodeID]]

	pending [slots]atomic.Int32
	bases   map[plan.NodeID]*atomic.Int64

	using       sync.Mutex
	used, spare []*Permit // those whose tallies are not empty, and the last such list

	mu      sync.Mutex
	node    Node
	highest kv.Revision // of all the readings that the loop or any pass has taken
	// The clocks as the latest pass read them.
	now  clock.Instant
	wall time.Time
}

// A Node is what gets need to know of their node, as of one iteration of its loop.
type Node struct {
	// Serving says that the loop would start a client's read at once, and give its answer.
	Serving bool
	Clock   clock.Clock
	Lease   liveness.MemberTerm
	Line    pledge.Line // with every pledge that has left the node
	Members *membership.View
	ReadLag time.Duration // see knobs.Knobs
}

// A Place says where the gets of some keys go.
type Place[T any] struct {
	Span keys.Span
	At   T
}

// after returns the index of the first place that starts after a key.
func after[T any](places []Place[T], key string) int {
	return sort.Search(len(places), func(i int) bool { return places[i].Span.Start > key })
}

// find returns where a key goes, or the zero value.
func find[T any](places []Place[T], key string) (at T) {
	if i := after(places, key); i > 0 && key < places[i-1].Span.End {
		return places[i-1].At
	}
	return at
}

// NewTable returns a table that allows nothing yet.
func NewTable(store *mvcc.Store, leases *readlease.Table) *Table {
	t := &Table{store: store, leases: leases, bases: make(map[plan.NodeID]*atomic.Int64)}
	t.permits.Store(new([]Place[*Permit]))
	t.SetNeighbours(nil)
	return t
}

// SetBase moves on the closings of all the permits whose Closer is a node, so that an idle group's need not be published
// again. This node's base is the reading of its loop's clock, and another's is that of its closings. Every permit must
// be up to date before a base rises.
func (t *Table) SetBase(closer plan.NodeID, base kv.Revision) { t.base(closer).Store(int64(base)) }

// StopBase leaves the permits that have been published with a node's base as it is. Later ones get a new base.
func (t *Table) StopBase(closer plan.NodeID) { delete(t.bases, closer) }

func (t *Table) base(closer plan.NodeID) *atomic.Int64 {
	if t.bases[closer] == nil {
		t.bases[closer] = new(atomic.Int64)
	}
	return t.bases[closer]
}

// SetNode publishes the node's state.
func (t *Table) SetNode(n Node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.node = n
}

// CatchUp takes the clocks as the loop has read them, and returns those of its iteration, with a reading that it must adopt.
// So the headers of a node's answers never fall, whichever paths they take.
//
// The clocks are a pass's, if that has read them later. A loop that adopted a reading at an instant before it was taken
// would count the time between the two twice, and its cluster time would be so far ahead.
func (t *Table) CatchUp(now clock.Instant, wall time.Time) (clock.Instant, time.Time, kv.Revision) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.now > now {
		now, wall = t.now, t.wall
	}
	return now, wall, t.highest
}

// Exchange takes the loop's reading, and returns the highest that has been taken on the node. That may be of a later
// instant than the loop's, which must not adopt it.
func (t *Table) Exchange(reading kv.Revision) kv.Revision {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.highest = max(t.highest, reading)
	return t.highest
}

// SetNeighbours says which keys are read by other nodes of the site. A wrong place costs only time.
func (t *Table) SetNeighbours(places []Place[plan.NodeID]) { t.neighbours.Store(&places) }

// Fetch waits for the disk, so that the next get of a key is not likely to be Uncached.
func (t *Table) Fetch(key string) { t.store.Fetch(key) }
