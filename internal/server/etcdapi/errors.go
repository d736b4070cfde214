package etcdapi

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
)

// refusals are the errors after which nothing has changed. Clients know them by their exact text.
var refusals = []struct{ ours, etcds error }{
	{kv.ErrCompacted, rpctypes.ErrGRPCCompacted},
	{kv.ErrFuture, rpctypes.ErrGRPCFutureRev},
	{kv.ErrNoSuchKey, rpctypes.ErrGRPCKeyNotFound},
	{kv.ErrNoSuchLease, rpctypes.ErrGRPCLeaseNotFound},
	{ttl.ErrExists, rpctypes.ErrGRPCLeaseExist},
	{ttl.ErrTooLong, rpctypes.ErrGRPCLeaseTTLTooLarge},
	{kv.ErrNoSpace, rpctypes.ErrGRPCNoSpace},
	{kv.ErrOverloaded, rpctypes.ErrGRPCRequestTooManyRequests},
	{kv.ErrUnavailable, rpctypes.ErrGRPCNoLeader},
	{kv.ErrInDoubt, status.Error(codes.FailedPrecondition, "shapeshift: "+kv.ErrInDoubt.Error())},
	{kv.ErrCordoned, status.Error(codes.FailedPrecondition, "shapeshift: "+kv.ErrCordoned.Error())},
	{kv.ErrLocked, status.Error(codes.FailedPrecondition, "shapeshift: "+kv.ErrLocked.Error())},
	{kv.ErrNotANumber, status.Error(codes.FailedPrecondition, "shapeshift: "+kv.ErrNotANumber.Error())},
	{kv.ErrNoAddsYet, status.Error(codes.FailedPrecondition, "shapeshift: "+kv.ErrNoAddsYet.Error())},
	{kv.ErrOutOfBounds, status.Error(codes.FailedPrecondition, "shapeshift: "+kv.ErrOutOfBounds.Error())},
	{kv.ErrOverflow, status.Error(codes.OutOfRange, "shapeshift: "+kv.ErrOverflow.Error())},
	{kv.ErrDamaged, status.Error(codes.DataLoss, "shapeshift: "+kv.ErrDamaged.Error())},
	{kv.ErrTooWide, status.Error(codes.InvalidArgument, "shapeshift: "+kv.ErrTooWide.Error())},
	{kv.ErrTooLarge, errTooLarge},
	{errNoSuchClass, errNoSuchClass},
	{kv.ErrTooCostly, status.Error(codes.ResourceExhausted, "shapeshift: "+kv.ErrTooCostly.Error())},
}

var (
	errStreamSorted   = status.Error(codes.Unimplemented, "RangeStream does not support custom sort orders")
	errStreamFiltered = status.Error(codes.Unimplemented, "RangeStream does not support revision filters")

	errTooLarge     = status.Error(codes.ResourceExhausted, "shapeshift: "+kv.ErrTooLarge.Error())
	errMalformedAdd = status.Error(codes.InvalidArgument, "shapeshift: "+kv.ErrMalformedAdd.Error())
	errKeyTooLong   = status.Errorf(codes.InvalidArgument, "shapeshift: a key may have at most %d bytes", keys.MaxBytes)
	// errUnread is not Unavailable, after which some clients send a write again.
	errUnread = status.Error(codes.Unknown, "shapeshift: the write was applied, but there was no memory for its answer; do not send it again")
)

// writeError takes any error that it does not know to mean that the outcome is unknown.
func writeError(err error) error {
	for _, refusal := range refusals {
		if errors.Is(err, refusal.ours) {
			return refusal.etcds
		}
	}
	if refusal := authError(err); refusal != nil {
		return refusal
	}
	if errors.Is(err, errAnswerDropped) {
		return errUnread
	}
	return rpctypes.ErrGRPCTimeout
}

func readError(err error) error {
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return status.FromContextError(err).Err()
	}
	return writeError(err)
}
