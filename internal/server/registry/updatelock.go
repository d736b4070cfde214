package registry

import (
	"context"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

const (
	// An update takes the update lock once it has been overtaken so many times.
	mostOvertaken = 2
	// An update lock that has lasted so long is taken over, since its holder may have died.
	longestUpdateLock = 3 * time.Second
)

var updateLockKey = keys.System.Start + "roster-turn"

// An updateLock keeps other updates from committing, so that a far node's is not overtaken for ever by nearer ones. Only
// fairness rests on it: each update still compares what it was checked against.
type updateLock struct {
	Registry
	takenAt kv.Revision // of updateLockKey; zero until it is taken
}

// noOther is the condition that no other update has the update lock.
func (l *updateLock) noOther() kv.Compare { return modifiedAt(updateLockKey, l.takenAt) }

func (l *updateLock) take(ctx context.Context) error {
	key := keys.Point(updateLockKey)
	var seen kv.Revision
	for from, since := l.takenAt, time.Now(); ctx.Err() == nil; {
		result, err := l.Node.Txn(ctx, &kv.Txn{
			If: []kv.Compare{modifiedAt(updateLockKey, from)}, Then: []kv.Op{{Kind: kv.OpPut, Span: key}}, Else: []kv.Op{{Span: key}},
		})
		switch {
		case err != nil:
			return err
		case result.Succeeded:
			l.takenAt = result.Revision
			return nil
		case len(result.Ops[0].Records) == 0:
			from = 0
		case result.Ops[0].Records[0].Modified != seen:
			from, seen, since = 0, result.Ops[0].Records[0].Modified, time.Now()
		case time.Since(since) >= longestUpdateLock:
			from = seen
		default:
			time.Sleep(retry / 4)
		}
	}
	return ctx.Err()
}

func (l *updateLock) end(ctx context.Context) {
	if l.takenAt != 0 { // if this fails, the update lock is taken over
		_, _ = l.Node.Txn(ctx, &kv.Txn{If: []kv.Compare{l.noOther()}, Then: []kv.Op{{Kind: kv.OpDelete, Span: keys.Point(updateLockKey)}}})
	}
}
