package bench

import (
	"bytes"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

// Whatever protobuf's decoder accepts must give the same rows here.
func FuzzRangeRowsAreThoseThatProtobufDecodes(f *testing.F) {
	whole, err := proto.Marshal(&pb.RangeResponse{
		Header: &pb.ResponseHeader{Revision: 9}, More: true, Count: 3,
		Kvs: []*mvccpb.KeyValue{
			{Key: []byte("a"), CreateRevision: 1, ModRevision: 1 << 50, Version: 2, Value: make([]byte, 200), Lease: 4},
			{},
			{Key: []byte("c"), ModRevision: -1},
		},
	})
	if err != nil {
		f.Fatal(err)
	}
	for size := range len(whole) + 1 {
		f.Add(whole[:size])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var response pb.RangeResponse
		refusal := proto.Unmarshal(encoded, &response)
		rows, err := appendRangeRows(nil, encoded)
		if refusal != nil {
			if err == nil && bytes.HasPrefix(whole, encoded) {
				t.Error("an answer that is cut short was accepted")
			}
			return
		}
		same := func(row storedRow, kv *mvccpb.KeyValue) bool {
			return bytes.Equal(row.key, kv.Key) && bytes.Equal(row.value, kv.Value) && row.revision == kv.ModRevision
		}
		if err != nil || !slices.EqualFunc(rows, response.Kvs, same) {
			t.Errorf("got %v and %v, want %v", rows, err, response.Kvs)
		}
	})
}
