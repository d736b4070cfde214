package group_test

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

func paddedPut(seq uint64, key int) *group.Prepare {
	return &group.Prepare{
		Ticket: group.Ticket{RequestID: group.RequestID{Node: 1, Boot: 1, Seq: seq}}, Attempt: 255,
		Txn:        &kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: keys.Point(name(key))}}},
		Everywhere: keys.Set{keys.Users}, Padded: keys.Set{keys.Users},
	}
}

func TestPaddingConflictsWithNothing(t *testing.T) {
	s, store := group.New(2, keys.Users, plan.Quorum, 1), new(kvtest.Memory)
	for i, key := range []int{0, 1, 0} {
		p := paddedPut(uint64(i), key)
		if err := s.Apply(store, group.Entry{Stamp: kv.Revision(i + 1), Command: p}, p.Footprint()); err != nil {
			t.Fatal(err)
		}
		if locked := s.LockedBy(p.ID(), p.Padded); locked != (i < 2) {
			t.Errorf("prepare %d, of key %d, has a record: %v", i, key, locked)
		}
	}
	if group.Conflict(paddedPut(0, 0).Footprint(), paddedPut(1, 1).Footprint()) {
		t.Error("puts of different keys conflict")
	}
}

// earlierPrepare is as much of a Prepare as it takes to show how a release without padding decodes it.
type earlierPrepare struct{ attempt uint8 }

func (p *earlierPrepare) Code(c *codec.Coder) { codec.Uint(c, 3, &p.attempt) }

func TestAReleaseWithoutPaddingCannotMisreadAPrepare(t *testing.T) {
	p := paddedPut(0, 0)
	if codec.Unmarshal(codec.Marshal(p), new(earlierPrepare)) == nil {
		t.Error("it takes a padded prepare for a plain one")
	}
	p.Padded = nil
	var earlier earlierPrepare
	if err := codec.Unmarshal(codec.Marshal(p), &earlier); err != nil || earlier.attempt != p.Attempt {
		t.Errorf("it reads a plain prepare as %+v, %v", earlier, err)
	}
}
