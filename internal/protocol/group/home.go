package group

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// Whoever finishes a transaction needs the list of all its keys. Over a few groups, every prepare record has it. Over many,
// only the record of one key does. That key is the transaction's home, and the other records have a Home in place of the list.
// spec/commit.pml and spec/doubt.pml check these rules:
//
//  1. Only records for the whole list prove a commit. A record with no list says nothing of the other keys.
//  2. The home is one of the listed keys, so a refusal there aborts the transaction. Its record follows it through splits
//     and merges, like any other.
//  3. No record of a commit is forgotten until every group has resolved it. So one that outlasts the home's may go too.

// maxCover bounds the spans of a cover.
const maxCover = 4

// A Home says where to find the list of a transaction's keys.
type Home struct {
	Key string
	// Cover has every listed key, and others. It stands for the list in ties, and in a recovery that has lost the home.
	Cover keys.Set
}

// NewHome returns a home among some keys. A sender's requests take them in turn, so that no one group keeps every list.
func NewHome(id RequestID, list keys.Set) *Home {
	return &Home{Key: list[id.Seq%uint64(len(list))].Start, Cover: coverOf(list)}
}

// Keys returns the set of the home's one key.
func (h *Home) Keys() keys.Set { return keys.Set{keys.Point(h.Key)} }

// coverOf joins the spans of a list, except where neighbours have the least in common, so that different tables stay apart.
// Its bounds end one byte past what they have in common, which keeps them short and makes most covers of a table equal.
func coverOf(list keys.Set) keys.Set {
	shared := make([]int, len(list)) // with the span before
	for i := 1; i < len(list); i++ {
		shared[i] = commonPrefix(list[i-1].Start, list[i].Start)
	}
	joinFrom := maxTieBound
	if len(list) > maxCover {
		joinFrom = slices.Sorted(slices.Values(shared[1:]))[maxCover-1]
	}
	var cover []keys.Span
	for from, to := 0, 1; to <= len(list); to++ {
		if to == len(list) || shared[to] < joinFrom {
			run := list[from:to].Bounds()
			cover, from = append(cover, widened(run, min(commonPrefix(run.Start, run.End)+1, maxTieBound))), to
		}
	}
	return keys.NewSet(cover...)
}

func commonPrefix(a, b string) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

// Unlisted reports whether only the record's Home can tell the transaction's other keys.
func (p *PrepareRecord) Unlisted() bool { return p.Home != nil && len(p.Everywhere) == 0 }

// Reach returns all the keys of the record's transaction, and perhaps others.
func (p *PrepareRecord) Reach() keys.Set {
	if p.Home != nil {
		return p.Home.Cover
	}
	return p.Everywhere
}

// Listing returns the record of a transaction's home, or nil if there is none.
func (s *State) Listing(id RequestID, home keys.Set) *PrepareRecord {
	for _, record := range s.txns.recordsOn(id) {
		if record.Keys.Overlaps(home) {
			return record
		}
	}
	return nil
}

// Code implements codec.Value.
func (h *Home) Code(c *codec.Coder) {
	codec.String(c, 1, &h.Key)
	codec.Struct(c, 2, &h.Cover)
}
