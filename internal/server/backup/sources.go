package backup

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/server/bucket"
)

// A source is the pages of a restore, numbered the same way in every run. They come in rounds, each of which has a key at
// most once, and must be written before the next.
type source interface {
	// name tells it from other backups of the same cluster and revision.
	name() string
	rounds() int
	// laterLeases returns those listed by a backup that ends after the moment restored.
	laterLeases() []ttl.Lease
	// check reads every page. It may call found from several goroutines.
	check(ctx context.Context, sites policy.Table, found func(nth int, c contents)) error
	// ingest calls writePage for each page of a round that has selected keys.
	ingest(ctx context.Context, round int, sites policy.Table) error
}

type fileSource struct {
	*restore
	in io.ReadSeeker
}

func (r *restore) openFile(in io.ReadSeeker) (err error) {
	r.source = fileSource{r, in}
	r.Manifest, err = (&reader{in: bufio.NewReader(in)}).manifest()
	return err
}

func (fileSource) name() string             { return "" }
func (fileSource) rounds() int              { return 1 }
func (fileSource) laterLeases() []ttl.Lease { return nil }

func (f fileSource) each(ctx context.Context, visit func(nth int, p page)) error {
	if err := rewind(f.in); err != nil {
		return err
	}
	nth := 0
	s, err := scan(f.in, func(p page) error {
		visit(nth, selection{Prefix: f.prefix}.of(p))
		nth++
		return ctx.Err()
	})
	f.Omissions = s.Omissions
	return err
}

func (f fileSource) check(ctx context.Context, _ policy.Table, found func(int, contents)) error {
	return f.each(ctx, func(nth int, p page) { found(nth, contentsOf(p)) })
}

func (f fileSource) ingest(ctx context.Context, _ int, _ policy.Table) error {
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(readers)
	err := f.each(ctx, func(nth int, p page) {
		// Each batch is retried by itself, for as long as any request is.
		attempt := func(_ context.Context, _ node, in ingest) error {
			err := in.write(ctx, f.cluster, p)
			if err != nil && !errors.Is(err, errFenced) {
				return final{err}
			}
			return err
		}
		if len(p) > 0 {
			writes.Go(func() error { return f.writePage(ctx, f.cluster, nth, attempt) })
		}
	})
	return cmp.Or(writes.Wait(), err)
}

// A chainSource is a full backup in a destination, and the incremental ones after it.
type chainSource struct {
	*restore
	last   *Stored
	tasks  []task      // a check of each piece that may have selected keys, round by round
	spans  []keys.Span // of those keys
	starts []int       // the index of each round's first task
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
	c := &chainSource{restore: r, last: chain[len(chain)-1]}
	for _, stored := range chain {
		slices.SortFunc(stored.Pieces, func(a, b piece) int { return cmp.Or(a.Round-b.Round, cmp.Compare(a.Start, b.Start)) })
		round := -1
		for _, p := range stored.Pieces {
			span, err := p.Span()
			if err != nil || p.Round < 0 {
				return d.damaged(stored.ID+manifestSuffix, "lists a piece that cannot be")
			}
			if span = span.Intersect(r.span()); span.Empty() {
				continue
			}
			if p.Round != round {
				round, c.starts = p.Round, append(c.starts, len(c.tasks))
			}
			c.tasks = append(c.tasks, task{At: at, Backup: stored.ID, Piece: p, Selection: selection{r.prefix, r.Revision}})
			c.spans = append(c.spans, span)
		}
	}
	r.source, c.starts = c, append(c.starts, len(c.tasks))
	return nil
}

func (c *chainSource) name() string             { return c.last.ID }
func (c *chainSource) rounds() int              { return len(c.starts) - 1 }
func (c *chainSource) laterLeases() []ttl.Lease { return c.last.Leases }

func (c *chainSource) check(ctx context.Context, sites policy.Table, found func(int, contents)) error {
	if c.cluster == nil {
		return c.checkHere(ctx, found)
	}
	if c.cluster.status.Version.Active < version.Pledges {
		return errNotFinalized
	}
	return c.cluster.spread(ctx, c.spans, sites, func(string) []string { return nil }, func(ctx context.Context, via *cluster, i int) error {
		return via.call(ctx, func(ctx context.Context, n node) error {
			o, err := n.run(ctx, c.tasks[i])
			if err == nil {
				found(i, o.Contents)
			}
			return err
		})
	})
}

func (c *chainSource) checkHere(ctx context.Context, found func(int, contents)) error {
	checks, checking := errgroup.WithContext(ctx)
	checks.SetLimit(readers)
	for i := 0; i < len(c.tasks) && checking.Err() == nil; i++ {
		checks.Go(func() error {
			o, err := c.tasks[i].do(checking, local{})
			found(i, o.Contents)
			return err
		})
	}
	return cmp.Or(checks.Wait(), ctx.Err())
}

// ingest gives each piece to the leader of its keys, so that they cross each link only once.
func (c *chainSource) ingest(ctx context.Context, round int, sites policy.Table) error {
	groups, err := c.cluster.groups(ctx)
	if err != nil {
		return err
	}
	leader := func(key string) []string { return []string{groupOf(groups, key).LeaderNode} }
	var numbers []int
	var spans []keys.Span
	for nth := c.starts[round]; nth < c.starts[round+1]; nth++ {
		if page, selected := c.pages[nth]; selected {
			numbers, spans = append(numbers, nth), append(spans, keys.Span{Start: keys.User(string(page.First)), End: c.spans[nth].End})
		}
	}
	return c.cluster.spread(ctx, spans, sites, leader, func(ctx context.Context, via *cluster, i int) error {
		return c.writePage(ctx, via, numbers[i], func(ctx context.Context, n node, in ingest) error {
			t := c.tasks[numbers[i]]
			t.Ingest = &in
			_, err := n.run(ctx, t)
			return err
		})
	})
}
