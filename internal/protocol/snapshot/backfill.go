package snapshot

import (
	"cmp"
	"errors"
	"hash/crc32"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/effect"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

const (
	// chunksInPage is the size of a page, unless the link is thin.
	chunksInPage = 4
	// A page ends with a whole version. If that makes a hastened one too large by more than this, it goes in pieces.
	pageSlack = 32 << 10
	// Hastened answers start at firstAnswer bytes, and do so again after a pause of forgetPace. They grow while they
	// cross the link within answerTime, which is how long log entries wait behind each.
	firstAnswer, answerTime, forgetPace = 32 << 10, 300 * time.Millisecond, time.Second
	// After a page has crossed a thin link, its receiver rests for this many times as long as that took.
	thinRest = 3
	// askAgainAfter is the pause once every other replica has been asked in vain, and distrustFor that after a page
	// which contradicts this replica.
	askAgainAfter, distrustFor = time.Second, 10 * time.Second
)

// A Backfiller fetches the retained history that a node's replicas lack, from the other replicas of their groups, and
// answers those in turn. The replicas stay in use meanwhile. Package mvcc says why that is safe.
//
// A node asks for one page at a time, and each query says all that its answer depends on. So the sender remembers
// nothing, any replica can carry on from another, and a page that comes late is as good as any.
//
// Pages take a little of the bandwidth that other traffic leaves, which may be none. So while the history is on too few
// replicas, its fetch is hastened: its pages take turns with log entries, and follow each other without a rest.
type Backfiller struct {
	Config
	// Effects is for the host to drain.
	Effects effect.Queue

	awaited   wire.HistoryQuery
	asked     plan.NodeID // zero unless an answer is awaited
	askedAt   clock.Instant
	restUntil clock.Instant
	checking  bool // a page is being checked, or is yet to be taken by the host
	checked   *Page
	reading   int // the pages that are being read for others

	partial wire.HistoryPage // the pieces of a page that have come so far
	pieceAt clock.Instant    // when the last of those came
	pace    pace
}

// A pace is the size of the next hastened answer. What the sender knows of its link may be nothing, or out of date.
type pace struct {
	size int
	from plan.NodeID   // that sent the last
	at   clock.Instant // when that came
}

// after returns the size that follows an answer of so many bytes, which took so long to cross the link.
func (p pace) after(bytes int, took time.Duration) int {
	inTime := int64(bytes) * int64(answerTime) / int64(max(took, time.Millisecond))
	return max(firstAnswer, int(min(inTime, int64(max(p.size, 2*min(bytes, p.size))))))
}

// A Fill is how far one replica's backfill has come. The zero value is for one that has not begun, and the host must
// go back to that whenever the replica splits, merges or is collected.
type Fill struct {
	query   wire.HistoryQuery // the next
	source  plan.NodeID       // that sent the last page
	tried   plan.Nodes        // since then
	retryAt clock.Instant
}

// A Page is a page of history that has been checked against the store.
type Page struct {
	Query wire.HistoryQuery
	from  plan.NodeID
	fill  *Fill
	older *mvcc.Older
}

// Fits reports whether the fill has begun, and nothing has since collected or replaced the versions that it has added.
func (f *Fill) Fits(state *group.State) bool {
	q := f.query
	return q.Group == state.ID && q.Rest.UpTo == state.GCThreshold && q.Era == group.Era(state.Applied.Term) &&
		q.Rest.Keys.End == state.Span.End
}

// Begin starts the fill afresh, for the revisions from oldest on. No sweep of the replica may be under way, and the
// host must save its state, so that a crash replays no write from among those revisions.
func (f *Fill) Begin(state *group.State, oldest kv.Revision) {
	rest := mvcc.Backfill{Keys: state.Span, At: state.GCThreshold, From: max(oldest, state.Compacted), UpTo: state.GCThreshold}
	if n := len(state.Kept); n > 0 && state.Kept[n-1].To < rest.UpTo {
		rest.From = max(rest.From, state.Kept[n-1].To) // one gap at a time
	}
	f.query = wire.HistoryQuery{Group: state.ID, Era: group.Era(state.Applied.Term), Rest: rest}
}

// Sound reports whether a replica may give or take the history up to a revision: it is under no suspicion, and has
// every write up to there.
func (b *Backfiller) Sound(state *group.State, upTo kv.Revision) bool {
	return !state.Diverged && !state.Secondhand && len(state.Comparison.Disputed) == 0 && state.Exhausted == nil &&
		upTo <= state.Resolved()
}

// Idle reports whether the node may ask for a page now.
func (b *Backfiller) Idle(hasten bool) bool {
	awaits := b.asked != 0 && b.Clock.Since(b.askedAt) < stallTimeout && b.Peers.Health(b.asked).Alive()
	return !awaits && !b.checking && (hasten || b.Clock.Now() >= b.restUntil)
}

// Ask asks for the next page of a fill: from the replica that sent the last, or else the nearest that has not been tried.
func (b *Backfiller) Ask(state *group.State, f *Fill, hasten bool) {
	now := b.Clock.Now()
	if now < f.retryAt {
		return
	}
	// There is room for the pieces of one page. If each group discarded another's at a refusal, none might ever finish.
	if hasten && b.partial.Piece.Total > 0 && b.partial.Query.Group != state.ID && now.Sub(b.pieceAt) < stallTimeout {
		return
	}
	untried := slices.DeleteFunc(slices.Clone(state.Plan.Replicas), func(id plan.NodeID) bool {
		return id == b.Self || f.tried.Has(id) || !b.Peers.Health(id).Alive()
	})
	if len(untried) == 0 {
		f.tried, f.retryAt = nil, now.Add(askAgainAfter)
		return
	}
	cost := func(id plan.NodeID) time.Duration {
		switch members := b.Peers.Membership(); {
		case id == f.source:
			return 0
		case b.Links.ThinUplink(id) && members.SiteOf(id) != members.SiteOf(b.Self):
			return time.Hour
		}
		return 1 + b.Peers.RTT(id)
	}
	b.asked = slices.MinFunc(untried, func(x, y plan.NodeID) int { return cmp.Compare(cost(x), cost(y)) })
	b.awaited, b.askedAt, f.tried = f.query, now, f.tried.With(b.asked)
	query := f.query
	query.Lineage = state.Lineage()
	if query.Hasten = hasten; hasten && b.partial.Query == f.query {
		query.Resume = b.nextPiece()
	}
	if !hasten || b.pace.from != b.asked || now.Sub(b.pace.at) > forgetPace {
		b.pace = pace{size: firstAnswer}
	}
	if hasten {
		query.Size = b.pace.size
	}
	b.Out.Send(b.asked, wire.Client, &query)
}

func (b *Backfiller) nextPiece() wire.Piece {
	next := b.partial.Piece
	next.Offset = len(b.partial.Data)
	return next
}

// Answer sends a page, or says that it will not. state is nil unless the node has a replica of the keys in service.
func (b *Backfiller) Answer(to plan.NodeID, q *wire.HistoryQuery, state *group.State) {
	page, rest := &wire.HistoryPage{Query: *q}, q.Rest
	page.Query.Hasten, page.Query.Resume, page.Query.Size, page.Query.Lineage = false, wire.Piece{}, 0, 0
	lane, room := wire.Bulk, b.Out.Room(to, wire.Bulk) > 0
	if q.Hasten { // a lane that is always busy never has Room, and its one page in flight is the fetch's turn
		lane, room = wire.Log, b.Out.Queued(to, wire.Log) <= 2*laneLimit
	}
	if state == nil || !b.MayGive(to, q, state) || b.reading >= b.Knobs.MaxSnapshots || !room {
		b.Out.Send(to, wire.Client, page)
		return
	}
	rest.From = max(rest.From, state.ReadableFrom(rest.UpTo))
	thin := b.Out.Slow(to, lane) || b.Links.Capacity(to) > 0
	page.From, page.Thin = rest.From, thin && !q.Hasten
	size := chunksInPage * b.Knobs.ChunkBytes
	if thin && q.Hasten {
		size = b.Knobs.ChunkBytes // entries wait behind it, and the lane's limit may date from a faster link
	}
	if thin || q.Hasten {
		size = min(size, b.Out.Share(to, lane), cmp.Or(q.Size, size))
	}
	view, limit := b.Store.View(), min(cmp.Or(q.Resume.Limit, size), chunksInPage*b.Knobs.ChunkBytes)
	b.reading++
	b.Effects.Go(func() (err error) {
		defer view.Close()
		if page.Data, err = view.Page(rest, limit); q.Hasten && err == nil {
			cut(page, q.Resume, limit, size)
		}
		return err
	}, func() {
		b.reading--
		b.Out.SendLimited(to, lane, page, len(page.Data))
	})
}

// cut leaves about size bytes of a page, from where its receiver has got to if that was in the same page. Otherwise one
// large value would hold up the log entries of every group for as long as it takes to cross the link.
func cut(page *wire.HistoryPage, resume wire.Piece, limit, size int) {
	piece := wire.Piece{Limit: limit, Total: len(page.Data), Sum: crc32.ChecksumIEEE(page.Data)}
	if piece.Total == resume.Total && piece.Sum == resume.Sum && resume.Offset < piece.Total {
		piece.Offset = resume.Offset
	}
	if page.Data = page.Data[piece.Offset:]; len(page.Data) > size+pageSlack {
		page.Data = page.Data[:max(size, pageSlack)]
	}
	if len(page.Data) < piece.Total {
		page.Piece = piece
	}
}

// assemble takes in a piece of a page, and returns the page once it is whole.
func (b *Backfiller) assemble(from plan.NodeID, m *wire.HistoryPage, f *Fill) []byte {
	if m.Piece.Offset == 0 && (b.partial.Query != m.Query || b.partial.Piece != m.Piece) {
		b.partial = wire.HistoryPage{Query: m.Query, Piece: m.Piece}
	}
	if b.partial.Query != m.Query || b.nextPiece() != m.Piece {
		return nil
	}
	f.source, f.tried, b.pieceAt = from, nil, b.Clock.Now()
	data := append(b.partial.Data, m.Data...)
	if b.partial.Data = data; len(data) < m.Piece.Total {
		return nil
	}
	b.partial = wire.HistoryPage{}
	return data
}

// MayGive reports whether a replica can answer a query. It may be of the group that the asker's split off, if it has yet
// to apply that split: the right half inherits what is closed, so it writes nothing at the revisions that are given.
// It gives from below a gap in its own history too, since in a barred site it can never fill that.
func (b *Backfiller) MayGive(to plan.NodeID, q *wire.HistoryQuery, state *group.State) bool {
	rest := q.Rest
	related := q.Era == group.Era(state.Applied.Term) && state.Plan.Replicas.Has(to) // a recovery may have undone writes
	if state.ID != q.Group {
		related = state.HasLineage(q.Lineage, rest.Keys) && state.Span.Start < rest.Keys.Start
	}
	return related && b.Sound(state, rest.UpTo) &&
		!rest.Keys.Empty() && state.Span.Covers(rest.Keys) && max(rest.From, state.ReadableFrom(rest.UpTo)) < rest.UpTo &&
		!b.Peers.Membership().Bars(rest.Keys, plan.Nodes{to})
}

// Receive takes in an answer. f is nil unless the node has a replica of the group whose fill Fits.
func (b *Backfiller) Receive(from plan.NodeID, m *wire.HistoryPage, f *Fill) {
	if from == b.asked && m.Query == b.awaited {
		if b.asked = 0; len(m.Data) > 0 {
			b.pace = pace{b.pace.after(len(m.Data), b.Clock.Since(b.askedAt)-b.Peers.RTT(from)), from, b.Clock.Now()}
		}
	}
	if f == nil || m.Query != f.query || len(m.Data) == 0 || b.checking {
		return
	}
	data := m.Data
	if m.Piece.Total > 0 {
		if data = b.assemble(from, m, f); data == nil {
			return
		}
	}
	if m.Thin {
		b.restUntil = b.Clock.Now().Add(thinRest * min(b.Clock.Since(b.askedAt), stallTimeout))
	}
	page, rest, view := &Page{Query: m.Query, from: from, fill: f}, m.Query.Rest, b.Store.View()
	rest.From = max(rest.From, m.From)
	var malformed error
	b.checking = true
	b.Effects.Go(func() (err error) {
		defer view.Close()
		if page.older, err = view.CheckPage(rest, data); errors.Is(err, mvcc.ErrBadImport) {
			malformed, err = err, nil
		}
		return err
	}, func() {
		if malformed == nil {
			b.checked = page
			return
		}
		b.Effects.Report(event.Event{Kind: event.SnapshotMalformed, Group: m.Query.Group, Peer: from, Details: []any{"err", malformed}})
		b.checking, *f = false, Fill{tried: plan.Nodes{from}, retryAt: b.Clock.Now().Add(distrustFor)}
	})
}

// Checked returns the page that is ready for Add, if any. The host may also drop it.
func (b *Backfiller) Checked() (page *Page) {
	if page, b.checked = b.checked, nil; page != nil {
		b.checking = false
	}
	return page
}

// Add writes a page, if it is still the next of a fill that Fits, and returns how many bytes that has added. After the
// last it lowers the state's GC threshold and reports true, and the host must save the state and flush the store.
func (b *Backfiller) Add(page *Page, state *group.State, f *Fill) (bytes int64, done bool) {
	if f != page.fill || f.query != page.Query {
		return 0, false
	}
	if err := b.Store.AddOlder(page.older); err != nil {
		b.Effects.Fail(err)
		return 0, false
	}
	rest := page.older.Rest
	f.query.Rest, f.source, f.tried, f.retryAt = rest, page.from, nil, 0
	if done = rest.Keys.Empty(); done {
		*f = Fill{}
		state.Backfilled(rest.From)
		b.Effects.Report(event.Event{Kind: event.HistoryFetched, Group: state.ID, Peer: page.from, Details: []any{"from", rest.From}})
	}
	return page.older.Bytes, done
}
