package auth

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A client whose node stops takes its token to another, and some never log in again for a stream. So each node lists, in a
// record of the system group, the tokens that it has seen in use since their first seconds. A node reads the lists only when it is
// shown a genuine token that it would otherwise refuse.
const (
	listEvery = time.Minute
	// listAfter leaves out the tokens that serve for one command.
	listAfter = 5 * time.Second
	// An entry is a token's ID, and for how many seconds it had been idle.
	entryBytes = 8 + 2
	maxListed  = 4 * maxTokens // by all nodes
)

var listsKey = keys.System.Start + "tokens/" // and a node's ID

// lists are what a node has read of those records. They are never modified.
type lists struct {
	upTo kv.Revision
	used map[uint64]use // by a token's ID, its last
}

// A use says for how long a token had been idle at a revision, or nothing if that is 0. The two are kept apart because the
// revision counts leaps, and the idle time does not.
type use struct {
	at   kv.Revision
	idle time.Duration
}

func (t *tokens) since(u use) time.Duration { return t.age(u.at) + u.idle }

func (t *tokens) latest(a, b use) use {
	if a.at == 0 || b.at != 0 && t.since(b) < t.since(a) {
		return b
	}
	return a
}

func tokenID(afterDot string) uint64 {
	sum := sha256.Sum256([]byte(afterDot))
	return binary.BigEndian.Uint64(sum[:])
}

func (t *tokens) list() (entries []byte) {
	now, leaps := t.now(), t.present.Load().leaps
	for afterDot, found := range t.known.Range {
		s, seen := found.(*sighting), now
		if s.streams.Load() == 0 {
			seen = min(s.seen.Load(), now)
		}
		looksOld := len(leaps) > 0 && s.issued <= leaps[len(leaps)-1].at // to a node that has started since
		if !s.idle(now) && (looksOld || seen-s.issued >= int64(listAfter/time.Second)) && len(entries) < maxTokens*entryBytes {
			entries = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(entries, tokenID(afterDot.(string))), uint16(now-seen))
		}
	}
	return entries
}

// keepListed writes the node's list, unless that is empty.
func (g *Guard) keepListed(ctx context.Context) {
	for written := time.Now(); ; {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
		if !g.tokens.unlisted.Swap(false) && time.Since(written) < listEvery {
			continue
		}
		written = time.Now()
		if g.writeList(ctx, g.tokens.list()) != nil {
			g.tokens.unlisted.Store(true)
		}
	}
}

// writeList also deletes the lists that have expired.
func (g *Guard) writeList(ctx context.Context, entries []byte) error {
	if len(entries) == 0 {
		return nil
	}
	all, err := g.node.Txn(ctx, &kv.Txn{Then: []kv.Op{{Span: keys.Prefix(listsKey), Query: &kv.Query{KeysOnly: true}}}})
	if err != nil {
		return err
	}
	own := keys.Point(fmt.Sprint(listsKey, g.node.Self()))
	writes := []kv.Op{{Kind: kv.OpPut, Span: own, Value: entries}}
	for _, list := range all.Ops[0].Records {
		if key := keys.Point(list.Key); key != own && g.tokens.age(list.Modified) > tokenLife {
			same := kv.Compare{Span: key, Target: kv.TargetModified, Number: int64(list.Modified)}
			writes = append(writes, kv.Op{Kind: kv.OpTxn, Txn: &kv.Txn{If: []kv.Compare{same}, Then: []kv.Op{{Kind: kv.OpDelete, Span: key}}}})
		}
	}
	_, err = g.node.Txn(ctx, &kv.Txn{Then: writes})
	return err
}

// readLists reads those that have changed, if some token has needed them. Only keepLeased calls it.
func (g *Guard) readLists(ctx context.Context) error {
	if !g.tokens.doubted.Swap(false) {
		return nil
	}
	old := g.tokens.lists.Load()
	result, err := g.node.Txn(ctx, &kv.Txn{Then: []kv.Op{{Span: keys.Prefix(listsKey), Query: &kv.Query{MinModified: old.upTo + 1}}}})
	if err != nil {
		return err
	}
	next := &lists{old.upTo, make(map[uint64]use)}
	maps.Copy(next.used, old.used)
	maps.DeleteFunc(next.used, func(_ uint64, used use) bool { return g.tokens.since(used) > tokenLife })
	for _, list := range result.Ops[0].Records {
		next.upTo = max(next.upTo, list.Modified)
		for entry := range slices.Chunk(list.Value, entryBytes) {
			if len(entry) == entryBytes && len(next.used) < maxListed {
				id, idle := binary.BigEndian.Uint64(entry), time.Duration(binary.BigEndian.Uint16(entry[8:]))*time.Second
				next.used[id] = g.tokens.latest(next.used[id], use{list.Modified, idle})
			}
		}
	}
	g.tokens.lists.Store(next)
	return nil
}
