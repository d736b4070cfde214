package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
)

const (
	batchBytes     = 256 << 10
	batchesPerPage = 16 // in flight
)

// A target is the cluster that is being restored.
type target interface {
	// batchRecords returns the most that one batch may have.
	batchRecords() int
	// create writes a batch and its receipt, if the guard stands and none of their keys exists. It reports whether it did.
	// It may fail with errTooLarge, or with kv.ErrNoSuchLease.
	create(ctx context.Context, g guard, receipt record, batch page) (bool, error)
	// lookUp returns, as of one moment, when each of some keys was last written, or zero if it does not exist.
	lookUp(ctx context.Context, some page) ([]int64, error)
	// graves says when restored keys went with their leases.
	graves(ctx context.Context, of burials) (ttl.Graves, error)
}

// An ingest is one attempt at writing a page.
type ingest struct {
	Guard guard
	Done  []receipt // of the attempts before
	AsOf  int64     // for its own
	// Leases has, for each that the page names, the ID of the lease that takes its keys and the revision of that one's grant.
	Leases map[int64][2]int64
	Order  pageOrder
	// BuriedAfter, unless it is zero, is the revision of the claim. A record is then written again only if it has a grave.
	BuriedAfter int64
	// Fleeting has some keys that are not written again, because clients have deleted them.
	Fleeting []digest
}

var (
	errFenced   = errors.New("a later attempt has taken this one's place")
	errTooLarge = errors.New("the batch is too large for one request")
)

func errWritten(key []byte) error {
	return final{fmt.Errorf("another client wrote %.100q during the restore, and that was kept; %s", key, startAgain)}
}

// write takes over the page, and writes the records that no receipt covers.
func (in ingest) write(ctx context.Context, to target, p page) (err error) {
	if err := in.Order.apply(p); err != nil {
		return err
	}
	writtenAsOf := make([]int64, len(p))
	for _, rc := range in.Done {
		for i := max(rc.First, 0); i < min(rc.End, len(p)); i++ {
			writtenAsOf[i] = max(writtenAsOf[i], rc.AsOf)
		}
	}
	var graves ttl.Graves
	if in.BuriedAfter != 0 && len(in.Leases) > 0 && len(p) > 0 {
		if graves, err = to.graves(ctx, burials{p[0].key, p[len(p)-1].key, in.BuriedAfter}); err != nil {
			return err
		}
	}
	var starts bitmap // of batches
	if in.Order.Base == 0 {
		starts = followers(p)
	}
	due, places := p[:0], make([]int, 0, len(p))
	for i, r := range p {
		if r.lease != 0 && writtenAsOf[i] != 0 && len(in.Fleeting) > 0 && slices.Contains(in.Fleeting, digestOf(r.key)) {
			continue
		}
		if in.BuriedAfter != 0 && writtenAsOf[i] != 0 && int64(graves.Of(pointOf(r.key).Start)) <= writtenAsOf[i] {
			continue
		}
		if lease := in.Leases[r.lease]; writtenAsOf[i] < max(lease[1], 1) {
			r.lease = cmp.Or(lease[0], r.lease)
			due, places = append(due, r), append(places, i)
		}
	}
	writes, writing := errgroup.WithContext(ctx)
	writes.SetLimit(batchesPerPage)
	for len(due) > 0 && writing.Err() == nil {
		n := due.firstBatch(to.batchRecords())
		if next := slices.IndexFunc(places[1:n], starts.has); next >= 0 {
			n = next + 1
		}
		batch, at := due[:n], places[:n]
		due, places = due[n:], places[n:]
		writes.Go(func() error { return in.writeBatch(writing, to, batch, at) })
	}
	return cmp.Or(writes.Wait(), ctx.Err())
}

// firstBatch returns how many records it has.
func (p page) firstBatch(most int) int {
	n, size := 1, p[:1].bytes()
	for ; n < min(len(p), most); n++ {
		if size += p[n : n+1].bytes(); size > batchBytes {
			break
		}
	}
	return n
}

// writeBatch creates some records, given their places in the page. One that exists already, with no receipt, is a client's,
// and ends the restore.
func (in ingest) writeBatch(ctx context.Context, to target, batch page, places []int) error {
	proof := in.Guard.recordOf(receipt{places[0], places[len(places)-1] + 1, in.AsOf})
	done, err := to.create(ctx, in.Guard, proof, batch)
	switch half := len(batch) / 2; {
	case errors.Is(err, errTooLarge) && half == 0:
		return final{fmt.Errorf("%.100q is too large; give the nodes the old cluster's --max-request-bytes", batch[0].key)}
	case errors.Is(err, errTooLarge): // the first half's receipt has the same key as the whole's, and so fences it
		if err := in.writeBatch(ctx, to, batch[:half], places[:half]); err != nil {
			return err
		}
		return in.writeBatch(ctx, to, batch[half:], places[half:])
	case done || err != nil:
		return err
	}
	modified, err := to.lookUp(ctx, append(page{{key: in.Guard.Key}, proof}, batch...))
	if err != nil {
		return err
	}
	if modified[0] == in.Guard.Revision && modified[1] == 0 {
		for i, r := range batch {
			if modified[2+i] != 0 {
				return errWritten(r.key)
			}
		}
	}
	return errFenced // or it was sent twice, and the next attempt will find its receipt
}
