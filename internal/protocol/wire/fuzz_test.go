package wire_test

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/raftlog"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// These cover all that a node decodes from its peers: packets, and the entries and states in them.
// The log's batches are here too, as they hold the same entries.

// tags is more than any union has types.
const tags = 32

// seed finds inputs that decode, by following each prefix with runs of small numbers. That gives the
// fuzzer a start in each type, and there is no list of them to keep up to date.
func seed(f *testing.F, decodes func([]byte) bool, prefixes ...[]byte) {
	found := 0
	for _, prefix := range prefixes {
		for tag := range byte(tags) {
			for _, pattern := range [][]byte{{0}, {1}, {2}, {0, 1}, {1, 0}} {
				run := slices.Concat(prefix, []byte{tag}, bytes.Repeat(pattern, 64))
				for n := len(prefix) + 1; n <= len(run); n++ {
					if decodes(run[:n]) {
						f.Add(run[:n])
						found++
					}
				}
			}
		}
	}
	if found == 0 {
		f.Fatal("no seed decodes")
	}
}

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
}](f *testing.F, prefixes ...[]byte) {
	seed(f, func(input []byte) bool { return codec.Unmarshal(input, P(new(T))) == nil }, prefixes...)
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

func FuzzPacket(f *testing.F) {
	oneMessage := codec.Marshal(&wire.Packet{Messages: []wire.Message{nil}})
	oneRequest := codec.Marshal(&wire.Packet{Messages: []wire.Message{&wire.Request{}}})
	// Each ends with the tag of what it lacks.
	fuzz[wire.Packet](f, oneMessage[:len(oneMessage)-1], oneRequest[:len(oneRequest)-1])
}

func FuzzEntry(f *testing.F) {
	empty := codec.Marshal(&group.Entry{})
	fuzz[group.Entry](f, empty[:len(empty)-1])
}

func FuzzState(f *testing.F) {
	founded := codec.Marshal(group.New(2, keys.Users, plan.Owner, 7))
	fuzz[group.State](f, founded[:len(founded)-1], founded[:len(founded)-2]) // it ends with the ledger
}

func FuzzLogBatch(f *testing.F) {
	replay := func(input []byte) error { return new(raftlog.Writer).Replay(input) }
	seed(f, func(input []byte) bool { return replay(input) == nil }, nil)
	f.Fuzz(func(t *testing.T, input []byte) { _ = bounded(t, input, func() error { return replay(input) }) })
}
