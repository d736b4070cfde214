package wire_test

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// commonPackets returns the packets that make up most traffic, with one message in each.
func commonPackets(valueBytes int) map[string]*wire.Packet {
	const now, key, id = 1_800_000_000_000_000, "ship/genoa/000012345", 47143192091551
	value := bytes.Repeat([]byte{7}, valueBytes)
	request := func(body wire.Body) wire.Message {
		return &wire.Request{ID: 1e6, Origin: 4, Width: 1, Epoch: 12, Body: body}
	}
	put := &group.Write{
		Ticket: group.Ticket{RequestID: group.RequestID{Node: 4, Boot: 3, Seq: 1e6}, LowWater: 1e6, ResolvedFrom: 1e6},
		Age:    group.Age{Born: now, Node: 4},
		Txn:    &kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: keys.Point(key), Value: value}}},
	}
	entry := &raftpb.Entry{
		Term: new(uint64(3)), Index: new(uint64(1e6 + 1)), Data: codec.Marshal(&group.Entry{Stamp: now, Command: put}),
	}
	packets := make(map[string]*wire.Packet)
	for name, m := range map[string]wire.Message{
		"get": request(&wire.Read{Txn: &kv.Txn{Then: []kv.Op{{Kind: kv.OpRange, Span: keys.Point(key)}}}}),
		"put": request(&wire.Propose{Request: put}),
		"reply": &wire.Reply{
			ID: 1e6, Outcome: group.Outcome{Status: 1, Revision: now}, Reveals: now, Leader: 4,
			Answers: kv.Answers{{Count: 1, Records: []kv.Record{{Key: key, Value: value, Created: now, Modified: now, Version: 2}}}},
		},
		"append": &wire.Raft{Group: id, Type: 3, Term: 3, LogTerm: 3, Index: 1e6, Commit: 1e6, Entries: []*raftpb.Entry{entry}},
		"ack":    &wire.Raft{Group: id, Type: 4, Term: 3, Index: 1e6},
	} {
		packets[name] = &wire.Packet{
			Boot: wire.Boot{Nonce: 1 << 31, Start: 1e5}, SyncCount: 1e6, Reading: now,
			Hop: wire.Hop{Lane: wire.Client, Sent: 1e8}, Messages: []wire.Message{m},
		}
	}
	return packets
}

// BenchmarkPacket encodes and decodes each packet once.
func BenchmarkPacket(b *testing.B) {
	for name, packet := range commonPackets(1000) {
		b.Run(name, func(b *testing.B) {
			var buf []byte
			for b.Loop() {
				buf = codec.Append(buf[:0], packet)
				if err := codec.Unmarshal(buf, new(wire.Packet)); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(buf)), "bytes")
		})
	}
}
