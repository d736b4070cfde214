package backup

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/bucket"
)

// A source is the pages of a restore, numbered the same way in every run. No key is selected in two of them.
type source interface {
	// name tells it from other backups of the same cluster and revision.
	name() string
	// check reads every page. It may call found from several goroutines.
	check(ctx context.Context, found func(nth int, c contents)) error
	// ingest calls loadPage for each page that is due, for its keys with leases or for the others.
	ingest(ctx context.Context, leased bool) error
}

// A chainSource is a full backup in a destination, and the incremental ones after it.
type chainSource struct {
	*restore
	from   destination
	chain  []*Stored
	pieces []chained // those that may have selected keys, the earlier changes first
}

type chained struct {
	pieceTask
	full bool
	span keys.Span // of the keys that may be selected
}

func (r *restore) openChain(ctx context.Context, at bucket.Location, m Moment) error {
	d, err := open(at)
	if err != nil {
		return err
	}
	var chain []*Stored
	if chain, r.Summary, err = d.chain(ctx, m); err != nil {
		return err
	}
	spans := []keys.Span{r.span()}
	for i := range r.prefix {
		spans = append(spans, markersOn(r.prefix[:i]))
	}
	wanted := keys.NewSet(spans...)
	c := &chainSource{restore: r, from: d, chain: chain}
	closed, err := c.leaveOutClosed()
	if err != nil {
		return err
	}
	r.Tombstones = make(tombstones)
	for _, stored := range chain {
		r.Tombstones.add(stored.Tombstones, r.Revision)
		slices.SortFunc(stored.Pieces, func(a, b piece) int { return cmp.Or(a.Round-b.Round, cmp.Compare(a.Start, b.Start)) })
		for _, p := range stored.Pieces {
			span, err := p.Span()
			if err != nil || p.Round < 0 {
				return d.damaged(stored.ID+manifestSuffix, "lists a piece that cannot be")
			}
			if within := wanted.Within(span); len(within) > 0 {
				t := pieceTask{Backup: stored.ID, Piece: p, Selection: selection{Prefix: r.prefix, Revision: r.Revision}}
				t.Selection.Closed = admin.Ranges(closed.Within(span))
				c.pieces = append(c.pieces, chained{t, stored.Parent == "", within.Bounds()})
			}
		}
	}
	r.source = c
	return nil
}

func (c *chainSource) name() string { return c.chain[len(c.chain)-1].ID }

// mergeBytes is about how much of the changes one merge takes in, unless more than that overlap.
const mergeBytes = 256 << 20

// parts divides the pieces so that no key is in two parts. It has those that overlap ask for their digests.
func (c *chainSource) parts() (parts [][]int) {
	order := make([]int, len(c.pieces))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(c.pieces[a].span.Start, c.pieces[b].span.Start) })
	end, size := "", int64(mergeBytes)
	for i, nth := range order {
		p := &c.pieces[nth]
		if p.span.Start < end {
			p.Digests, c.pieces[order[i-1]].Digests = true, true
		} else if size >= mergeBytes {
			parts, size = append(parts, nil), 0
		}
		end, parts[len(parts)-1] = max(end, p.span.End), append(parts[len(parts)-1], nth)
		if !p.full {
			size += p.Piece.Length
		}
	}
	return parts
}

// check also finds each piece's superseded records. It reads a piece that has some again, without them.
func (c *chainSource) check(ctx context.Context, found func(int, contents)) error {
	if c.cluster == nil { // only moments between the backups need these
		if err := c.from.checkHistories(ctx, c.chain); err != nil {
			return err
		}
	}
	for i := range c.pieces {
		c.pieces[i].Selection.Markers, c.pieces[i].Selection.Tombstones = c.markers, c.orphaned[i]
	}
	for _, part := range c.parts() {
		var mu sync.Mutex
		m, changes := newMerge(), make(map[int]contents)
		for _, full := range []bool{false, true} {
			some := slices.DeleteFunc(slices.Clone(part), func(nth int) bool { return c.pieces[nth].full != full })
			err := c.read(ctx, some, func(nth int, o outcome) {
				mu.Lock()
				defer mu.Unlock()
				m.add(nth, o.Digests, full)
				if !full {
					changes[nth] = o.Contents
				} else if m.superseded[nth] == nil {
					found(nth, o.Contents)
				}
			})
			if err != nil {
				return err
			}
		}
		for nth, superseded := range m.superseded {
			c.pieces[nth].Selection.Superseded, c.pieces[nth].Digests = superseded, false
			delete(changes, nth)
		}
		for nth, contents := range changes {
			found(nth, contents)
		}
		if err := c.read(ctx, slices.Sorted(maps.Keys(m.superseded)), func(nth int, o outcome) { found(nth, o.Contents) }); err != nil {
			return err
		}
	}
	return nil
}

// read checks some pieces: at the nodes, or here if there is no cluster. It may call found from several goroutines.
func (c *chainSource) read(ctx context.Context, numbers []int, found func(nth int, o outcome)) error {
	if c.cluster == nil {
		return forEach(ctx, numbers, readers, func(ctx context.Context, nth int) error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			o, err := task{At: c.from.at, Restore: &c.pieces[nth].pieceTask}.do(ctx, local{})
			found(nth, o)
			return err
		})
	}
	var spans []keys.Span
	for _, nth := range numbers {
		spans = append(spans, cmp.Or(c.pieces[nth].span.Intersect(c.span()), c.pieces[nth].span))
	}
	return c.cluster.spread(ctx, spans, c.sites, anyNode, func(ctx context.Context, via *cluster, i int) error {
		return via.call(ctx, func(ctx context.Context, n node) error {
			o, err := n.run(ctx, task{At: c.from.at, Restore: &c.pieces[numbers[i]].pieceTask})
			if err == nil {
				found(numbers[i], o)
			}
			return err
		})
	})
}

// ingest gives each piece to the leader of its keys, so that they cross each link only once.
func (c *chainSource) ingest(ctx context.Context, leased bool) error {
	due := c.due(leased)
	if len(due) == 0 {
		return nil
	}
	groups, err := c.cluster.groups(ctx)
	if err != nil {
		return err
	}
	leader := func(key string) []string { return []string{groupOf(groups, key).LeaderNode} }
	var numbers []int
	var spans []keys.Span
	for nth, p := range c.pieces {
		if due[nth] {
			p.span.Start = keys.User(string(c.pages[nth].First))
			numbers, spans = append(numbers, nth), append(spans, p.span.Intersect(c.span()))
		}
	}
	return c.cluster.spread(ctx, spans, c.sites, leader, func(ctx context.Context, via *cluster, i int) error {
		return c.loadPage(ctx, numbers[i], leased, func(in ingest) error {
			t := c.pieces[numbers[i]].pieceTask
			t.Ingest = &in
			return via.call(ctx, func(ctx context.Context, n node) error {
				_, err := n.run(ctx, task{At: c.from.at, Restore: &t})
				return err
			})
		})
	})
}

// A pieceTask is to check or ingest a piece.
type pieceTask struct {
	Backup    string    `json:"backup"`
	Piece     piece     `json:"piece"`
	Selection selection `json:"selection"`
	Digests   bool      `json:"digests,omitempty"` // whether a check returns those of the piece's last records
	Ingest    *ingest   `json:"ingest,omitempty"`  // if nil, the piece is only checked
}

// do needs no node if the task is only a check.
func (t pieceTask) do(ctx context.Context, n local, d destination) (o outcome, err error) {
	p, err := d.readPiece(ctx, t.Backup, t.Piece)
	if err != nil {
		if _, unseen := d.Get(ctx, t.Backup+manifestSuffix, 0); errors.Is(unseen, fs.ErrNotExist) {
			err = d.unshared(t.Backup + manifestSuffix)
		}
		return o, err
	}
	p = t.Selection.last(p)
	if t.Ingest != nil {
		p, _ = t.Selection.of(p)
		if p, err = t.Ingest.prepare(p); err != nil {
			return o, err
		}
		return o, t.Ingest.load(ctx, n, p)
	}
	if t.Digests {
		o.Digests = p.digests()
	}
	o.Contents = t.Selection.contentsOf(p)
	return o, nil
}
