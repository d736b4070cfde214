package registry

import (
	"context"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

const (
	// An update takes its update lock once it has been overtaken so many times.
	mostOvertaken = 2
	// An update lock that has lasted so long is ended, since its holder may have died.
	longestUpdateLock = 3 * time.Second
)

var updateLockKey = keys.System.Start + "roster-turn"

// A scope names the updates that can overtake each other. Any update can overtake one of everything.
type scope string

const everything scope = ""

// An updateLock keeps the other updates of a scope from committing, so that a far node's is not overtaken for ever by nearer
// ones. Only fairness rests on it: each update still compares what it was checked against.
//
// Updates under a lock take turns, and are slow. So one that is only kept waiting by a lock takes none: if it did, a
// steady stream of them would never again find the lock free.
type updateLock struct {
	Registry
	scope   scope
	takenAt kv.Revision // of its key; zero until it is taken
}

func (l *updateLock) key() string { return updateLockKey + string(l.scope) }

// whenFree makes some writes at a moment when no other update has a lock that bars this one, if some conditions hold then.
func (l *updateLock) whenFree(ctx context.Context, conditions []kv.Compare, writes []kv.Op) (kv.Result, error) {
	var seen kv.Revision
	for since := time.Now(); ; {
		txn := &kv.Txn{If: append(slices.Clip(conditions), modifiedAt(l.key(), l.takenAt)), Then: writes, Else: []kv.Op{{Span: keys.Point(l.key())}}}
		if l.scope != everything {
			txn.If, txn.Else = append(txn.If, modifiedAt(updateLockKey, 0)), append(txn.Else, kv.Op{Span: keys.Point(updateLockKey)})
		}
		result, err := l.Node.Txn(ctx, txn)
		if err != nil || result.Succeeded {
			return result, err
		}
		if own := result.Ops[0].Records; len(own) == 0 || own[0].Modified != l.takenAt {
			l.takenAt = 0
		}
		switch other, barred := l.another(result); {
		case !barred:
			return result, nil
		case other.Modified != seen:
			seen, since = other.Modified, time.Now()
		case time.Since(since) >= longestUpdateLock:
			l.release(ctx, other.Key, seen)
		default:
			time.Sleep(retry / 4)
		}
		if err := ctx.Err(); err != nil {
			return result, err
		}
	}
}

// another returns the lock of another update, if a failed attempt has read one.
func (l *updateLock) another(failed kv.Result) (kv.Record, bool) {
	for _, op := range failed.Ops {
		if len(op.Records) > 0 && op.Records[0].Modified != l.takenAt {
			return op.Records[0], true
		}
	}
	return kv.Record{}, false
}

// take takes the lock, or prolongs it.
func (l *updateLock) take(ctx context.Context) error {
	for {
		result, err := l.whenFree(ctx, nil, []kv.Op{{Kind: kv.OpPut, Span: keys.Point(l.key())}})
		if result.Succeeded {
			l.takenAt = result.Revision
		}
		if err != nil || result.Succeeded {
			return err
		}
	}
}

func (l *updateLock) end(ctx context.Context) {
	if l.takenAt != 0 {
		l.release(ctx, l.key(), l.takenAt)
	}
}

// release ends a lock. If that fails, whoever next waits for it does so.
func (l *updateLock) release(ctx context.Context, key string, takenAt kv.Revision) {
	_, _ = l.Node.Txn(ctx, &kv.Txn{If: []kv.Compare{modifiedAt(key, takenAt)}, Then: []kv.Op{{Kind: kv.OpDelete, Span: keys.Point(key)}}})
}
