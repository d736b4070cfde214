package etcdapi

import (
	"context"
	"encoding/json"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
)

// RestoreKey is the key of gRPC metadata that marks the writes of a restore.
const RestoreKey = "shapeshift-restore"

// restores reports whether a request is a restore's put that is within the limit but for its conditions and receipt. The
// largest value that a client could write must fit beside them, since without them a late attempt could undo a client's write.
func restores(ctx context.Context, r proto.Message, most int) bool {
	const conditionBytes = 24 << 10 // the longest key, its guard's, its receipt's twice, and room to spare
	t, _ := r.(*pb.TxnRequest)
	if len(t.GetSuccess()) == 0 || len(t.Success) > 2 || len(t.Failure) > 0 || len(metadata.ValueFromIncomingContext(ctx, RestoreKey)) == 0 {
		return false
	}
	largest := 0
	for _, op := range t.Success {
		if op.GetRequestPut() == nil {
			return false
		}
		largest = max(largest, proto.Size(op.GetRequestPut()))
	}
	return largest <= most && proto.Size(t) <= largest+conditionBytes
}

// CreatedKey is the key of gRPC metadata by which a restore gives the create_revision of each put of a transaction, as a
// JSON list. That would let a client pass others in a lock's queue, so it needs the role root.
const CreatedKey = "shapeshift-created"

var errBadCreated = status.Error(codes.InvalidArgument, CreatedKey+" needs a revision for each operation")

// txnMaker returns what makes a request's transaction, with any such revisions.
func (s *service) txnMaker(ctx context.Context, r *pb.TxnRequest) (func() *kv.Txn, error) {
	var created []kv.Revision
	if given := metadata.ValueFromIncomingContext(ctx, CreatedKey); len(given) > 0 {
		if err := s.permit(ctx, auth.AsRoot); err != nil {
			return nil, readError(err)
		}
		if json.Unmarshal([]byte(given[0]), &created) != nil || len(created) != len(r.Success) {
			return nil, errBadCreated
		}
	}
	return func() *kv.Txn {
		txn := txnOf(r)
		for i, revision := range created {
			txn.Then[i].Created = revision
		}
		return txn
	}, nil
}
