package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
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
	// Amid is the keys whose changes at revision After+1 have yet to be exported, if that is too large for a feed.
	Amid *admin.Range
}

// exported is a piece, which has no name if it would be empty, and what is left to export after it.
type exported struct {
	Piece piece
	Size  Size
	Rest  *export
}

var errBadRange = final{errors.New("that is not a range to back up")}

func rangeOf(s keys.Span) admin.Range { return admin.Ranges(keys.Set{s})[0] }

func (e export) write(ctx context.Context, n local, d destination, id, name string) (out exported, err error) {
	span, err := e.Span()
	if span = span.Intersect(keys.Clients); err != nil || span.Empty() || e.Revision <= e.After || !validName.MatchString(name) {
		return out, errBadRange
	}
	// So whoever asks can write there too, and the directory is not just one of the same name on this machine.
	if _, err := d.Get(ctx, id+begunSuffix, 0); errors.Is(err, fs.ErrNotExist) {
		return out, d.unshared(id + begunSuffix)
	} else if err != nil {
		return out, d.unwritable(err)
	}
	read := e.snapshot
	if e.Amid != nil {
		read = e.difference
	} else if e.After != 0 {
		read = e.changes
	}
	p, rest, err := read(ctx, n, span)
	if out.Rest = rest; err != nil || len(p) == 0 {
		return out, err
	}
	out.Size.add(p)
	data := codec.Append(make([]byte, 0, int(out.Size.Bytes)+16*len(p)), &p)
	out.Piece = piece{Range: e.Range, Name: name, Length: int64(len(data)), SHA256: checksum(data)}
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
			if size >= 2*pieceBytes { // a node with much memory has feeds that give more than a piece may hold
				return slices.DeleteFunc(p, func(r record) bool { return r.change.revision == int64(event.Modified) }), e.amid(event.Modified), nil
			}
			r := recordOf(&event.Record)
			r.change = &change{revision: int64(event.Modified), deleted: event.Deleted()}
			if old := event.Previous; old != nil {
				r.change.replaces = prior{fingerprint(old.Value), old.Lease, len(old.Value)}
			}
			p, size = append(p, r), size+recordBytes+len(r.key)+len(r.value)
		}
		if large := b.Compacted - 1; b.TooLarge && large > min(b.Present, until) { // the feed may have held back earlier ones
			return nil, nil, kv.ErrFuture
		} else if b.TooLarge {
			return p, e.amid(large), nil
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

// amid returns what is left of an export when it has come to a revision that is too large.
func (e export) amid(large kv.Revision) *export {
	return &export{Range: e.Range, After: large - 1, Revision: e.Revision, Amid: &e.Range}
}

// difference finds the changes at revision After+1 by comparing a piece of the keys before it with the same keys after it.
func (e export) difference(ctx context.Context, n local, span keys.Span) (p page, rest *export, err error) {
	left, err := e.Amid.Span()
	if left = left.Intersect(span); err != nil || left.Empty() {
		return nil, nil, errBadRange
	}
	var sides [2]page
	span = left
	for i := range sides {
		if sides[i], rest, err = (export{Revision: e.After + kv.Revision(i)}).snapshot(ctx, n, span); rest != nil {
			span.End, err = rest.Start.Stored()
		}
		if err != nil {
			return nil, nil, err
		}
	}
	before := slices.DeleteFunc(sides[0], func(r record) bool { return !span.Contains(keys.User(string(r.key))) })
	for after := sides[1]; len(before)+len(after) > 0; {
		var old, r record
		ch := &change{revision: int64(e.After) + 1, deleted: true}
		if len(after) == 0 || len(before) > 0 && bytes.Compare(before[0].key, after[0].key) <= 0 {
			old, before = before[0], before[1:]
			r.key, ch.replaces = old.key, prior{fingerprint(old.value), old.lease, len(old.value)}
		}
		if len(after) > 0 && (old.key == nil || bytes.Equal(after[0].key, old.key)) {
			r, after, ch.deleted = after[0], after[1:], false
		}
		if r.change = ch; ch.deleted || old.key == nil || r.lease != old.lease || !bytes.Equal(r.value, old.value) {
			p = append(p, r)
		}
	}
	if left.Start = span.End; left.Empty() {
		e.After, e.Amid = e.After+1, nil
	} else {
		e.Amid = new(rangeOf(left))
	}
	if e.After == e.Revision {
		return p, nil, nil
	}
	return p, &e, nil
}
