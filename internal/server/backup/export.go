package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/bucket"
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
	// Table, if not empty, asks for a piece of that table's history instead. The range is then of the leases' rows.
	Table table `json:",omitempty"`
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
	if e.Table == "" {
		span = span.Intersect(keys.Clients)
	}
	if err != nil || span.Empty() || e.Revision <= e.After || !validName.MatchString(name) {
		return out, errBadRange
	}
	// So whoever asks can write there too, and the directory is not just one of the same name on this machine.
	if _, err := d.Get(ctx, id+begunSuffix, 0); errors.Is(err, fs.ErrNotExist) {
		return out, d.unshared(id + begunSuffix)
	} else if err != nil {
		return out, d.unwritable(err)
	}
	var data []byte
	if e.Table != "" {
		data, out.Rest, err = e.edits(ctx, n, span)
	} else {
		data, out.Size, out.Rest, err = e.page(ctx, n, span)
	}
	if err != nil || data == nil {
		return out, err
	}
	out.Piece = piece{Range: e.Range, Name: name, Length: int64(len(data)), SHA256: checksum(data)}
	if out.Rest != nil && e.After == 0 {
		out.Piece.End = out.Rest.Start
	}
	return out, d.unwritable(d.Put(ctx, id+"/"+out.Piece.Name, data))
}

// page returns the first piece of the keys or their changes, which is nil if it would be empty.
func (e export) page(ctx context.Context, n local, span keys.Span) (data []byte, size Size, rest *export, err error) {
	read := e.snapshot
	if e.Amid != nil {
		read = e.difference
	} else if e.After != 0 {
		read = e.changes
	}
	p, rest, err := read(ctx, n, span)
	size.add(p)
	if err == nil && len(p) > 0 {
		data = codec.Append(make([]byte, 0, int(size.Bytes)+16*len(p)), &p)
	}
	return data, size, rest, err
}

func (d destination) unshared(name string) error {
	return final{fmt.Errorf("it does not see %v/%s; mount that directory on every node, or use S3", d.at, name)}
}

func (d destination) unwritable(err error) error {
	if err == nil {
		return nil
	}
	err = fmt.Errorf("writing to %v: %w", d.at, err)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, bucket.ErrRefused) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EROFS) {
		return final{err}
	}
	return err
}

func recordOf(r *kv.Record) record {
	return record{key: []byte(keys.Bare(r.Key)), value: r.Value, lease: r.Lease, created: int64(r.Created), modified: int64(r.Modified)}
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
