// Package checksum says what must be the same on all replicas of a group at one entry of its log, and
// hashes that or writes it out.
//
// It is the replicated state, with its plan, locks and transaction records, and the newest version of each
// key, as a client would read it. Older versions are left out, because each replica collects them in its own
// time. So is the way in which the store lays out keys and deletions, which depends on a replica's history.
package checksum

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash"
	"io"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// recordCost is how many bytes take as long to read and hash as one more record does.
const recordCost = 256

// Contents is a replica as of one entry. It shares nothing with the state that it was made from, so any one
// goroutine may use it.
type Contents struct {
	state    []byte
	applied  group.Position
	store    kv.Reader
	keys     keys.Set
	revision kv.Revision
}

// Of returns the contents of a replica, given a view of the store that was taken in that state. The state
// must not be frozen, as its keys may then have moved on in its neighbour.
//
// After a crash the store can be ahead of the state, which replays its log. Later writes are above the
// state's revision, and so out of sight, except those of transactions that hold locks now. So the keys that
// are locked for writing are left out.
func Of(state *group.State, store kv.Reader) Contents {
	var locked []keys.Span
	for _, lock := range state.Locks() {
		locked = append(locked, lock.Writes()...)
	}
	return Contents{
		state: state.Replicated(), applied: state.Applied, store: store,
		keys: keys.Set{state.Span}.Without(keys.NewSet(locked...)), revision: state.Closed,
	}
}

// scan visits the records in some of the keys, with their values, until visit returns false.
func (c Contents) scan(set keys.Set, visit func(*kv.Record) bool) error {
	var failed error
	more := true
	for _, span := range set {
		err := c.store.Scan(span, c.revision, func(r kv.Record, value func() ([]byte, error)) bool {
			r.Value, failed = value()
			more = failed == nil && visit(&r)
			return more
		})
		if err != nil || !more {
			return cmp.Or(err, failed)
		}
	}
	return nil
}

// A Hasher works out a checksum in steps, so that its caller can pace it.
type Hasher struct {
	contents Contents
	rest     keys.Set // not yet hashed
	hash     hash.Hash
	buf      []byte
}

// Hasher returns a hasher that has taken in the state, and none of the keys.
func (c Contents) Hasher() *Hasher {
	h := &Hasher{contents: c, rest: c.keys, hash: sha256.New()}
	h.hash.Write(c.state)
	return h
}

// Step hashes about so many bytes, and returns how many it did. The checksum does not depend on the steps.
func (h *Hasher) Step(budget int) (cost int, err error) {
	var rest keys.Set
	err = h.contents.scan(h.rest, func(r *kv.Record) bool {
		if cost >= budget {
			rest = h.rest.Within(keys.Span{Start: r.Key, End: h.rest.Bounds().End})
			return false
		}
		h.buf = codec.Append(h.buf[:0], r)
		h.hash.Write(h.buf)
		cost += len(h.buf) + recordCost
		return true
	})
	h.rest = rest
	return cost, err
}

// Sum returns the checksum, once every key has been hashed.
func (h *Hasher) Sum() (sum uint64, done bool) {
	return binary.BigEndian.Uint64(h.hash.Sum(nil)), len(h.rest) == 0
}

// Dump writes the contents as lines of JSON: the state, and then each key in order. Two replicas' dumps of
// the same entry differ in just the lines in which the replicas do.
func (c Contents) Dump(w io.Writer) error {
	type header struct {
		Entry string `json:"entry"`
		State []byte `json:"state"`
	}
	type line struct {
		Key      string      `json:"key"`
		Created  kv.Revision `json:"create_revision"`
		Modified kv.Revision `json:"mod_revision"`
		Version  int64       `json:"version"`
		Value    []byte      `json:"value"`
		Lease    int64       `json:"lease,omitempty"`
	}
	encoder := json.NewEncoder(w)
	failed := encoder.Encode(header{fmt.Sprintf("%d of term %d", c.applied.Index, c.applied.Term), c.state})
	err := c.scan(c.keys, func(r *kv.Record) bool {
		key := keys.Quote(keys.Bare(r.Key))
		failed = cmp.Or(failed, encoder.Encode(line{key, r.Created, r.Modified, r.Version, r.Value, r.Lease}))
		return failed == nil
	})
	return cmp.Or(err, failed)
}
