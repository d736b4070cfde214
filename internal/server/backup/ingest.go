package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
)

const (
	batchBytes     = 256 << 10
	batchesPerPage = 16 // in flight
)

// A selection is the part of a backup that is to be restored.
type selection struct {
	Prefix   []byte
	Revision int64
}

// of returns the net effect of a page on each selected key, in key order. It takes over the page.
func (s selection) of(p page) page {
	p = slices.DeleteFunc(p, func(r record) bool {
		return !bytes.HasPrefix(r.key, s.Prefix) || r.change != nil && r.change.revision > s.Revision
	})
	slices.SortStableFunc(p, func(a, b record) int { return bytes.Compare(a.key, b.key) })
	net := p[:0]
	for _, r := range p {
		if last := len(net) - 1; last >= 0 && r.change != nil && bytes.Equal(net[last].key, r.key) {
			r.change.replaces, net = net[last].replaces(), net[:last]
		}
		net = append(net, r)
	}
	return slices.DeleteFunc(net, func(r record) bool { return r.deletes() && !r.replaces().exists() })
}

// fingerprint is never zero, which stands for no value.
func fingerprint(value []byte) uint64 { return xxhash.Sum64(value) | 1 }

// A target is the cluster that is being restored.
type target interface {
	// batchRecords returns the most that one transaction may have.
	batchRecords() int
	// present returns the versions that a batch's keys have now.
	present(ctx context.Context, batch page) ([]held, error)
	// swap writes a batch if its guard stands and its keys were last written at the revisions given, or do not exist
	// where those are zero. It reports whether it did.
	swap(ctx context.Context, g guard, batch page, modified []int64) (bool, error)
}

// held is a key's version in the target, or zero.
type held struct {
	value           []byte
	lease, modified int64
}

// An ingest is one attempt at writing a page.
type ingest struct {
	Guard guard
	// Ended is the leases, in order, that no key has at the moment restored. Versions that a later round replaces may name them.
	Ended []int64
}

var errFenced = errors.New("a later attempt has taken this one's place")

// write takes over the page.
func (in ingest) write(ctx context.Context, to target, p page) error {
	for i := range p {
		if _, ended := slices.BinarySearch(in.Ended, p[i].lease); ended {
			p[i].lease = 0
		}
	}
	writes, writing := errgroup.WithContext(ctx)
	writes.SetLimit(batchesPerPage)
	for len(p) > 0 && writing.Err() == nil {
		batch := p.firstBatch(to.batchRecords())
		p = p[len(batch):]
		writes.Go(func() error { return in.writeBatch(writing, to, batch) })
	}
	if err := writes.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// firstBatch counts the values that are replaced too, since those are read.
func (p page) firstBatch(most int) page {
	n, size := 1, p[:1].bytes()+p[0].replaces().length
	for ; n < min(len(p), most); n++ {
		size += p[n:n+1].bytes() + p[n].replaces().length
		if size > batchBytes {
			break
		}
	}
	return p[:n]
}

// writeBatch replaces only what the backup says that each key had before. A key that has its new version already, from
// an earlier attempt, is left alone. Any other is a client's, and ends the restore.
func (in ingest) writeBatch(ctx context.Context, to target, batch page) error {
	if !slices.ContainsFunc(batch, func(r record) bool { return r.replaces().exists() }) {
		if done, err := to.swap(ctx, in.Guard, batch, make([]int64, len(batch))); done || err != nil {
			return err
		}
	}
	found, err := to.present(ctx, batch)
	if err != nil {
		return err
	}
	var due page
	var modified []int64
	for i, r := range batch {
		var has uint64
		if found[i].modified != 0 {
			has = fingerprint(found[i].value)
		}
		switch {
		case r.deletes() && has == 0:
		case !r.deletes() && has != 0 && found[i].lease == r.lease && bytes.Equal(found[i].value, r.value):
		case has == r.replaces().fingerprint:
			due, modified = append(due, r), append(modified, found[i].modified)
		default:
			return final{fmt.Errorf("another client wrote %.100q during the restore, and that was kept; %s", r.key, startAgain)}
		}
	}
	if len(due) == 0 {
		return nil
	}
	if done, err := to.swap(ctx, in.Guard, due, modified); done || err != nil {
		return err
	}
	return errFenced // or a client has just written, which the next attempt will find
}
