package wire_test

import (
	"bytes"
	"runtime"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/raftlog"
)

// These cover all that a node decodes from its peers: packets, and the entries and states in them.
// The log's batches are here too, as they hold the same entries.

// bounded fails the test if decode allocates more than a constant multiple of its input.
func bounded(t *testing.T, input []byte, decode func() error) error {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := decode()
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; used > uint64(1<<20+4096*len(input)) {
		t.Errorf("%d bytes of input took %d to decode", len(input), used)
	}
	return err
}

// fuzz also checks that whatever decodes can be sent on, and means the same when it arrives.
func fuzz[T any, P interface {
	*T
	codec.Value
}](f *testing.F, seeds ...P) {
	for _, seed := range seeds {
		f.Add(codec.Marshal(seed))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		first, second := P(new(T)), P(new(T))
		if bounded(t, input, func() error { return codec.Unmarshal(input, first) }) != nil {
			return
		}
		encoded := codec.Marshal(first)
		if err := codec.Unmarshal(encoded, second); err != nil || !bytes.Equal(codec.Marshal(second), encoded) {
			t.Errorf("%+v is coded as %+v, %v", first, second, err)
		}
	})
}

func FuzzPacket(f *testing.F) { fuzz(f, everyPacket(f)...) }

func FuzzEntry(f *testing.F) { fuzz(f, everyEntry(f)...) }

func FuzzState(f *testing.F) { fuzz(f, group.New(2, keys.Users, plan.Owner, 7)) }

func FuzzLogBatch(f *testing.F) {
	var w raftlog.Writer
	log, err := w.Open(2, group.Birth)
	if err != nil {
		f.Fatal(err)
	}
	log.Append([]*raftpb.Entry{{Term: new(uint64(2)), Index: new(group.Birth.Index + 1), Data: []byte("entry")}})
	w.SetMemo([]byte("memo"))
	batch, _ := w.Next(false)
	f.Add(batch.Data)
	f.Fuzz(func(t *testing.T, input []byte) {
		_ = bounded(t, input, func() error { return new(raftlog.Writer).Replay(input) })
	})
}
