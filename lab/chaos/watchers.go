package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/shapeshift-kv/shapeshift/lab/history"
)

const (
	// A watcher stays at one node for up to longestWatch, and asks it for progress every progressEvery.
	longestWatch  = 6 * time.Second
	progressEvery = 300 * time.Millisecond
)

// A watcher follows a span throughout a run, from node to node, each time from the last revision that it was told.
type watcher struct {
	*Load
	*rand.Rand
	span    history.Span
	reached int64 // zero until it has begun, and after it has been cancelled
}

// newWatchers returns watchers of all the keys, of a pinned shelf, of one that the controller has, and of some of each.
func newWatchers(l *Load, seed uint64) (watchers []*watcher) {
	shelves := func(first, last int) history.Span {
		return history.Span{Start: l.Keys.Shelf(first), End: under(l.Keys.Shelf(last)).End}
	}
	for i, span := range []history.Span{shelves(0, Shelves-1), shelves(0, 0), shelves(Shelves-1, Shelves-1), shelves(2, forcedShelves)} {
		watchers = append(watchers, &watcher{Load: l, Rand: rand.New(rand.NewPCG(seed, 3000+uint64(i))), span: span})
	}
	return watchers
}

func (w *watcher) run(ctx context.Context) {
	for ctx.Err() == nil {
		w.recorder.Watch(w.watch(ctx, time.Duration(w.Int64N(int64(longestWatch))), 0))
		sleep(ctx, 100*time.Millisecond)
	}
}

// catchUp has the watchers reach the newest of the load's recent writes, trying until the context is done.
func catchUp(ctx context.Context, watchers []*watcher) {
	var newest int64
	for i := range watchers[0].recent {
		if op := watchers[0].recent[i].Load(); op != nil {
			newest = max(newest, op.Revision)
		}
	}
	var running sync.WaitGroup
	for _, w := range watchers {
		running.Go(func() {
			for w.reached != 0 && w.reached < newest {
				record := w.watch(ctx, longestWatch, newest)
				record.Final = !sleep(ctx, 100*time.Millisecond)
				if w.recorder.Watch(record); record.Final {
					return
				}
			}
		})
	}
	running.Wait()
}

// watch reads one stream at some node for a time, or until it fails, or reaches a revision that is not zero.
func (w *watcher) watch(ctx context.Context, lasts time.Duration, until int64) history.Watch {
	ctx, cancel := context.WithTimeout(ctx, lasts)
	defer cancel()
	client := w.Clients[w.IntN(len(w.Clients))]
	record := history.Watch{Node: client.Node.Name, Span: w.span, After: w.reached, Start: w.recorder.Now()}
	stream, err := w.open(ctx, client)
	for err == nil && record.Cancelled == "" && (until == 0 || record.Reached() < until) {
		var response *pb.WatchResponse
		switch response, err = stream.Recv(); {
		case err != nil:
		case response.Canceled:
			record.Cancelled = fmt.Sprintf("%q, compacted below %d", response.CancelReason, response.CompactRevision)
		case !response.Created:
			notice := history.Notice{Revision: response.Header.Revision}
			for _, e := range response.Events {
				notice.Events = append(notice.Events, history.Read{Key: string(e.Kv.Key), Value: string(e.Kv.Value), Revision: e.Kv.ModRevision})
			}
			record.Notices = append(record.Notices, notice)
		case w.reached == 0:
			record.After = response.Header.Revision
		}
	}
	if w.reached, record.End = record.Reached(), w.recorder.Now(); record.Cancelled != "" {
		w.reached = 0
	}
	return record
}

func (w *watcher) open(ctx context.Context, client *Client) (pb.Watch_WatchClient, error) {
	stream, err := pb.NewWatchClient(client.conn).Watch(ctx)
	if err != nil {
		return nil, err
	}
	create := &pb.WatchCreateRequest{Key: []byte(w.span.Start), RangeEnd: []byte(w.span.End)}
	if w.reached != 0 {
		create.StartRevision = w.reached + 1
	}
	go func() { // whatever fails a Send also fails Recv
		request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}
		for stream.Send(request) == nil && sleep(ctx, progressEvery) {
			request = &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
		}
	}()
	return stream, nil
}
