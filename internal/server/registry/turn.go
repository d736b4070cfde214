package registry

import (
	"context"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

const (
	// An update takes the turn once it has been overtaken so many times.
	mostOvertaken = 2
	// A turn that has lasted so long is taken over, since its holder may have died.
	longestTurn = 3 * time.Second
)

var turnKey = keys.System.Start + "roster-turn"

// A turn keeps other updates from committing, so that a far node's is not overtaken for ever by nearer ones. Only
// fairness rests on it: each update still compares what it was checked against.
type turn struct {
	Registry
	takenAt kv.Revision // of turnKey; zero until it is taken
}

// noOther is the condition that no other update has the turn.
func (t *turn) noOther() kv.Compare { return modifiedAt(turnKey, t.takenAt) }

func (t *turn) take(ctx context.Context) error {
	key := keys.Point(turnKey)
	var seen kv.Revision
	for from, since := t.takenAt, time.Now(); ctx.Err() == nil; {
		result, err := t.Node.Txn(ctx, &kv.Txn{
			If: []kv.Compare{modifiedAt(turnKey, from)}, Then: []kv.Op{{Kind: kv.OpPut, Span: key}}, Else: []kv.Op{{Span: key}},
		})
		switch {
		case err != nil:
			return err
		case result.Succeeded:
			t.takenAt = result.Revision
			return nil
		case len(result.Ops[0].Records) == 0:
			from = 0
		case result.Ops[0].Records[0].Modified != seen:
			from, seen, since = 0, result.Ops[0].Records[0].Modified, time.Now()
		case time.Since(since) >= longestTurn:
			from = seen
		default:
			time.Sleep(retry / 4)
		}
	}
	return ctx.Err()
}

func (t *turn) end(ctx context.Context) {
	if t.takenAt != 0 { // if this fails, the turn is taken over
		_, _ = t.Node.Txn(ctx, &kv.Txn{If: []kv.Compare{t.noOther()}, Then: []kv.Op{{Kind: kv.OpDelete, Span: keys.Point(turnKey)}}})
	}
}
