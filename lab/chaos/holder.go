package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/shapeshift-kv/shapeshift/api/holdpb"
	"github.com/shapeshift-kv/shapeshift/lab/history"
)

// A holder holds a shelf's history throughout a run, and renews that at any node. Its watcher reads nothing until the run is over,
// so in a run that outlasts the retention it has only the hold to go by.
type holder struct {
	*watcher
	request *holdpb.SetHoldRequest
}

func newHolder(l *Load, seed uint64) holder {
	prefix := l.Keys.Shelf(1)
	w := &watcher{Load: l, Rand: rand.New(rand.NewPCG(seed, 3100)), span: under(prefix)}
	return holder{w, &holdpb.SetHoldRequest{Name: fmt.Sprintf("chaos/%016x", rand.Uint64()), Prefix: prefix, Ttl: "1h"}}
}

func (h holder) run(ctx context.Context) {
	for ; ctx.Err() == nil; sleep(ctx, 2*time.Second) {
		client, began := h.Clients[h.IntN(len(h.Clients))], h.recorder.Now()
		brief, cancel := context.WithTimeout(ctx, requestTimeout)
		hold, err := holdpb.NewHoldsClient(client.conn).Set(brief, h.request)
		cancel()
		switch code := status.Code(err); {
		case err == nil:
			h.request.Revision, h.reached = hold.Revision, hold.Revision
		case h.reached != 0 && (code == codes.FailedPrecondition || code == codes.OutOfRange): // it is broken, or has gone
			lost := history.Watch{Node: client.Node.Name, Span: h.span, After: h.reached, Start: began, End: h.recorder.Now(), Cancelled: err.Error()}
			h.recorder.Watch(lost)
			h.reached = 0
			return
		}
	}
}

// release is worth only one attempt, since the hold expires.
func (h holder) release(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, _ = holdpb.NewHoldsClient(h.Clients[0].conn).Release(ctx, &holdpb.ReleaseHoldRequest{Name: h.request.Name})
}
