// Package formats measures protobuf on the packets of wire's BenchmarkPacket. It leaves out the conversion
// from and to the store's own types, so it is a lower bound.
package formats

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"formats/pb"
)

func packets() map[string]*pb.Packet {
	const now, key, id = 1_800_000_000_000_000, "ship/genoa/000012345", 47143192091551
	value := bytes.Repeat([]byte{7}, 1000)
	put := &pb.Write{Node: 4, Boot: 3, Seq: 1e6, Floor: 1e6, Settled: 1e6, Born: now, BornAt: 4, Txn: &pb.Txn{Then: []*pb.Op{{Kind: 2, Key: key, Value: value}}}}
	data, _ := proto.Marshal(put)
	record := &pb.Record{Key: key, Value: value, Created: now, Modified: now, Version: 2}
	all := make(map[string]*pb.Packet)
	for name, m := range map[string]*pb.Message{
		"get":    {Kind: &pb.Message_Request{Request: &pb.Request{Id: 1e6, Origin: 4, Width: 1, Epoch: 12, Body: &pb.Request_Read{Read: &pb.Txn{Then: []*pb.Op{{Kind: 1, Key: key}}}}}}},
		"put":    {Kind: &pb.Message_Request{Request: &pb.Request{Id: 1e6, Origin: 4, Width: 1, Epoch: 12, Body: &pb.Request_Write{Write: put}}}},
		"reply":  {Kind: &pb.Message_Reply{Reply: &pb.Reply{Id: 1e6, Status: 1, Revision: now, Closed: now, Leader: 4, Answers: []*pb.Answer{{Count: 1, Records: []*pb.Record{record}}}}}},
		"append": {Kind: &pb.Message_Raft{Raft: &pb.Raft{Group: id, Type: 3, Term: 3, LogTerm: 3, Index: 1e6, Commit: 1e6, Entries: []*pb.Entry{{Term: 3, Index: 1e6 + 1, Data: data}}}}},
		"ack":    {Kind: &pb.Message_Raft{Raft: &pb.Raft{Group: id, Type: 4, Term: 3, Index: 1e6}}},
	} {
		all[name] = &pb.Packet{Nonce: 1 << 31, Start: 1e5, SyncCount: 1e6, Reading: now, Newest: now, Lane: 1, Sent: 1e8, Messages: []*pb.Message{m}}
	}
	return all
}

func BenchmarkGoogle(b *testing.B) {
	for name, packet := range packets() {
		b.Run(name, func(b *testing.B) {
			var buf []byte
			for b.Loop() {
				buf, _ = proto.MarshalOptions{}.MarshalAppend(buf[:0], packet)
				if err := proto.Unmarshal(buf, new(pb.Packet)); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(buf)), "bytes")
		})
	}
}

// BenchmarkVT uses vtprotobuf's generated code, in the form that shares the input's bytes.
func BenchmarkVT(b *testing.B) {
	for name, packet := range packets() {
		b.Run(name, func(b *testing.B) {
			buf, n := make([]byte, 2000), 0
			for b.Loop() {
				n, _ = packet.MarshalToVT(buf)
				if err := new(pb.Packet).UnmarshalVTUnsafe(buf[:n]); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(n), "bytes")
		})
	}
}
