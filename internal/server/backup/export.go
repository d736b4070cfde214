package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/feed"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
)

// A piece ends once it has pieceBytes, or has taken pieceTime to read. Each record counts recordBytes more than it holds.
const (
	pieceBytes, recordBytes = 16 << 20, 128
	pieceTime               = attemptTimeout / 3
	scanBytes               = 1 << 20 // in one read
)

// An export asks for the first piece of the keys of a range at a revision, or if After is not zero, of their changes
// since then.
type export struct {
	admin.Range
	After, Revision kv.Revision
}

// exported is a piece, which has no name if it would be empty, and what is left to export after it.
type exported struct {
	Piece piece
	Size  Size
	Rest  *export
}

func rangeOf(s keys.Span) admin.Range { return admin.Ranges(keys.Set{s})[0] }

func (e export) write(ctx context.Context, n local, d destination, id string) (out exported, err error) {
	span, err := e.Span()
	if span = span.Intersect(keys.Clients); err != nil || span.Empty() || e.Revision <= e.After {
		return out, final{errors.New("that is not a range to back up")}
	}
	// So whoever asks can write there too, and the directory is not just one of the same name on this machine.
	if _, err := d.Get(ctx, id+begunSuffix, 0); errors.Is(err, fs.ErrNotExist) {
		return out, d.unshared(id + begunSuffix)
	} else if err != nil {
		return out, d.unwritable(err)
	}
	read := e.snapshot
	if e.After != 0 {
		read = e.changes
	}
	p, rest, err := read(ctx, n, span)
	if out.Rest = rest; err != nil || len(p) == 0 {
		return out, err
	}
	out.Size.add(p)
	data := codec.Append(make([]byte, 0, int(out.Size.Bytes)+16*len(p)), &p)
	if len(data) > maxBlock {
		return out, final{errors.New("one transaction has changed too much for an incremental backup; make a full one")}
	}
	out.Piece = piece{Range: e.Range, Name: rand.Text(), Length: int64(len(data)), SHA256: checksum(data)}
	if rest != nil && e.After == 0 {
		out.Piece.End = rest.Start
	}
	return out, d.unwritable(d.Put(ctx, id+"/"+out.Piece.Name, data))
}

func (d destination) unshared(name string) error {
	return final{fmt.Errorf("it does not see %v/%s; mount that directory on every node, or use S3", d.at, name)}
}

func (d destination) unwritable(err error) error {
	if err == nil {
		return nil
	}
	err = fmt.Errorf("writing to %v: %w", d.at, err)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EROFS) {
		return final{err}
	}
	return err
}

func recordOf(r *kv.Record) record {
	return record{key: []byte(keys.Bare(r.Key)), value: r.Value, lease: r.Lease}
}

func (e export) snapshot(ctx context.Context, n local, span keys.Span) (p page, rest *export, err error) {
	began, limit := time.Now(), int64(firstPage)
	for size := 0; size < pieceBytes && time.Since(began) < pieceTime; {
		query := &kv.Query{Revision: e.Revision, Limit: limit, Uncounted: true}
		read := &kv.Txn{Then: []kv.Op{{Span: span, Query: query}}}
		if limit > 1 {
			read.Room = pieceBytes
		}
		result, err := n.do(ctx, read)
		if errors.Is(err, kv.ErrTooLarge) && limit > 1 {
			limit = max(1, limit/8)
			continue
		}
		if err != nil {
			return nil, nil, err
		}
		found, bytes := result.Ops[0].Records, 0
		for i := range found {
			p, bytes = append(p, recordOf(&found[i])), bytes+recordBytes+len(found[i].Key)+len(found[i].Value)
		}
		if !result.Ops[0].More {
			return p, nil, nil
		}
		span.Start = found[len(found)-1].Key + "\x00"
		size, limit = size+bytes, int64(1+scanBytes*len(found)/bytes)
	}
	e.Range = rangeOf(span)
	return p, &e, nil
}

// changes reads whole revisions from a feed.
func (e export) changes(ctx context.Context, n local, span keys.Span) (p page, rest *export, err error) {
	// A feed waits after each batch with events. Of the others, only the first to end the export is passed on.
	batches, ended, until := make(chan feed.Batch, 2), false, e.Revision
	deliver := func(b feed.Batch) {
		if last := b.Err != nil || b.Resolved >= until; !ended && (last || len(b.Runs) > 0) {
			batches <- b
			ended = last
		}
	}
	var f *feed.Feed
	use := func(do func(*feed.Subscriber)) error {
		_, err := loop.Read(context.WithoutCancel(ctx), n.loop, func(h *host.Host) bool { do(h.Feeds()); return true })
		return err
	}
	err = use(func(s *feed.Subscriber) {
		if e.After <= s.Present() {
			f = s.Open(feed.Request{Span: span, After: e.After, Previous: true}, deliver)
			s.Want(f, until)
		}
	})
	if err != nil {
		return nil, nil, err
	} else if f == nil {
		return nil, nil, kv.ErrFuture
	}
	defer use(func(s *feed.Subscriber) { s.Close(f) })
	for size, began := 0, time.Now(); err == nil; err = use(func(s *feed.Subscriber) { s.Ask(f) }) {
		var b feed.Batch
		select {
		case b = <-batches:
		case <-ctx.Done():
			b.Err = ctx.Err()
		}
		for _, event := range b.Events() {
			if event.Modified > until {
				break
			}
			r := recordOf(&event.Record)
			r.change = &change{revision: int64(event.Modified), deleted: event.Deleted()}
			if old := event.Previous; old != nil {
				r.change.replaces = prior{fingerprint(old.Value), old.Lease, len(old.Value)}
			}
			p, size = append(p, r), size+recordBytes+len(r.key)+len(r.value)
		}
		if b.Err != nil || b.Resolved >= until {
			return p, nil, b.Err
		}
		if size >= pieceBytes || time.Since(began) > pieceTime {
			e.After = b.Resolved
			return p, &e, nil
		}
	}
	return nil, nil, err
}
