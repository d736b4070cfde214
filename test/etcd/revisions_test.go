package etcd

import (
	"math/rand/v2"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// walk visits m and every message inside it.
func walk(m proto.Message, visit func(proto.Message)) {
	visit(m)
	m.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		switch {
		case field.Message() == nil:
		case field.IsList():
			for i := range v.List().Len() {
				walk(v.List().Get(i).Message().Interface(), visit)
			}
		default:
			walk(v.Message().Interface(), visit)
		}
		return true
	})
}

// revisions pairs etcd's revisions, which count writes from 1, with this store's.
type revisions struct {
	ours    []int64    // ours[i] goes with etcd's i+1; strictly rising
	highest int64      // of all our headers
	rng     *rand.Rand // apart from the generator's, so that our revisions do not change the requests
}

func (r *revisions) newest() int64 { return int64(len(r.ours)) }

func (r *revisions) toOurs(etcds int64) int64 {
	switch {
	case etcds <= 0:
		return etcds
	case etcds == future:
		return 1<<53 - 1
	default:
		return r.ours[etcds-1]
	}
}

// snapshot returns one of our many revisions at which the store was as etcd was at its own.
func (r *revisions) snapshot(etcds int64) int64 {
	if etcds <= 0 || etcds == future {
		return r.toOurs(etcds)
	}
	first, last := r.ours[etcds-1], r.highest
	if etcds < r.newest() {
		last = r.ours[etcds] - 1
	}
	return []int64{first, last, first + r.rng.Int64N(last-first+1)}[r.rng.IntN(3)]
}

// translate returns a request for etcd as it is to be sent to this store.
func (r *revisions) translate(request proto.Message) proto.Message {
	request = proto.Clone(request)
	walk(request, func(m proto.Message) {
		var fields []*int64
		switch m := m.(type) {
		case *pb.RangeRequest:
			m.Revision = r.snapshot(m.Revision)
			fields = []*int64{&m.MinModRevision, &m.MaxModRevision, &m.MinCreateRevision, &m.MaxCreateRevision}
		case *pb.CompactionRequest:
			fields = []*int64{&m.Revision}
		case *pb.Compare:
			switch operand := m.TargetUnion.(type) {
			case *pb.Compare_CreateRevision:
				fields = []*int64{&operand.CreateRevision}
			case *pb.Compare_ModRevision:
				fields = []*int64{&operand.ModRevision}
			}
		}
		for _, field := range fields {
			*field = r.toOurs(*field)
		}
	})
	return request
}

// translateBack gives our response etcd's revisions. A record must have exactly the revision of a
// write. A header may have any up to that of the next write.
func (r *revisions) translateBack(response proto.Message) {
	walk(response, func(m proto.Message) {
		switch m := m.(type) {
		case *mvccpb.KeyValue:
			m.CreateRevision = int64(slices.Index(r.ours, m.CreateRevision) + 1)
			m.ModRevision = int64(slices.Index(r.ours, m.ModRevision) + 1)
		case *pb.ResponseHeader:
			above, _ := slices.BinarySearch(r.ours, m.Revision+1)
			m.Revision = int64(above)
		}
	})
}

// anonymise keeps of a response's headers only whether they name who answered.
func anonymise(response proto.Message) {
	walk(response, func(m proto.Message) {
		if h, ok := m.(*pb.ResponseHeader); ok {
			h.ClusterId, h.MemberId, h.RaftTerm = min(h.ClusterId, 1), min(h.MemberId, 1), min(h.RaftTerm, 1)
		}
	})
}
