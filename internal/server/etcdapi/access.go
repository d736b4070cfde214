package etcdapi

import (
	"context"
	"errors"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/network/certs"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
)

// callerOf is all that access control knows of the front end.
func callerOf(ctx context.Context) auth.Caller {
	c := peerOf(ctx)
	c.Call, _ = grpc.Method(ctx)
	c.Token = tokenIn(func(name string) (string, bool) {
		if values := metadata.ValueFromIncomingContext(ctx, name); len(values) > 0 {
			return values[0], true
		}
		return "", false
	})
	return c
}

func tokenIn(header func(name string) (value string, found bool)) string {
	for _, name := range [...]string{rpctypes.TokenFieldNameGRPC, rpctypes.TokenFieldNameSwagger} {
		if token, found := header(name); found {
			return strings.TrimPrefix(token, "Bearer ")
		}
	}
	return ""
}

// peerOf returns what is the same for every call on a connection.
func peerOf(ctx context.Context) (c auth.Caller) {
	if p, ok := peer.FromContext(ctx); ok {
		c.Address = p.Addr
		if info, ok := p.AuthInfo.(credentials.TLSInfo); ok {
			c.Certificate, c.Operator = certs.Holder(&info.State)
		}
	}
	return c
}

// permit returns nil if the caller has a right. Its error is one for readError or writeError.
func (s *service) permit(ctx context.Context, right auth.Right) error {
	if s.opts.Auth.Open() {
		return nil
	}
	return s.opts.Auth.Check(ctx, callerOf(ctx), right)
}

// keepToken keeps the token of a stream from expiring, however quiet that is.
func (s *service) keepToken(ctx context.Context) { s.opts.Auth.Keep(ctx, callerOf(ctx)) }

// pendingKey is that of a write's *auth.Pending, in its context.
type pendingKey struct{}

func (c caller) pending() *auth.Pending {
	pending, _ := c.Value(pendingKey{}).(*auth.Pending)
	return pending
}

// Until and Rules make a caller txn.Warranted.
func (c caller) Until(now kv.Revision) (kv.Revision, error) { return c.pending().Until(now) }

func (c caller) Rules() uint64 { return c.pending().Rules() }

func endWrite(pending *auth.Pending, err error) {
	if err != nil && writeError(err) == rpctypes.ErrGRPCTimeout {
		pending.Abandon()
	} else {
		pending.End()
	}
}

// writing runs a write if the caller has a right, and keeps it from outlasting a revocation. Its error is one for writeError.
func (s *service) writing(ctx context.Context, right auth.Right, write func(context.Context) error) error {
	pending := s.opts.Auth.BeginWrite(func() auth.Caller { return callerOf(ctx) })
	err := s.permit(ctx, right)
	if err == nil {
		err = write(context.WithValue(ctx, pendingKey{}, pending))
	}
	endWrite(pending, err)
	return err
}

// do runs a client's query, if the client may. Every one goes through here, but for those that a session begins and
// answers under one leased version of the rules.
func (s *service) do(ctx context.Context, q query, room int) (result kv.Result, err error) {
	if first := takeFirstAttempt(ctx); first != nil {
		return s.recheck(ctx, q, *first)
	}
	txn, rules, began := q.txn(), s.opts.Auth.Version(), time.Now()
	txn.Room, txn.Batch, txn.Yielded = room, q.batch, q.yielded
	if q.writes {
		err = s.writing(ctx, auth.ToRun(txn), func(ctx context.Context) (err error) {
			result, err = s.writeMetered(ctx, txn)
			return err
		})
	} else if err = s.permit(ctx, auth.ToRun(txn)); err == nil {
		result, err = s.backend.Do(ctx, txn)
	}
	if err != nil || s.opts.Auth.Holds(rules) {
		return result, err
	}
	rest, cancel := context.WithDeadline(ctx, began.Add(knobs.DefaultTimeout)) // also in a call that has no timeout as a whole
	defer cancel()
	if result, err = s.recheck(rest, q, attempted{rules, result, nil}); errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		err = kv.ErrUnknown
	}
	return result, err
}

// An attempted is how a transaction ended, and the version of the rules that permitted it.
type attempted struct {
	rules  auth.Version
	result kv.Result
	err    error
}

// recheck asks again before a query is answered, since one that was held up may have read what was written after a revocation.
func (s *service) recheck(ctx context.Context, q query, a attempted) (kv.Result, error) {
	if a.err != nil || s.opts.Auth.Holds(a.rules) {
		return a.result, a.err
	}
	txn := q.txn()
	if q.writes && blind(txn) {
		return a.result, nil
	}
	switch err := s.permit(ctx, auth.ToRun(txn)); {
	case err == nil:
		return a.result, nil
	case q.writes:
		return kv.Result{}, kv.ErrUnknown // a refusal would say that it was not applied
	default:
		return kv.Result{}, err
	}
}

// blind reports whether a transaction only writes, so that it needs no permission to read.
func blind(txn *kv.Txn) bool {
	for i := range txn.Then {
		op := &txn.Then[i]
		reads := op.Kind != kv.OpPut && op.Kind != kv.OpDelete
		if reads || op.Previous || op.IsAdd() {
			return false
		}
	}
	return len(txn.If) == 0
}

// status describes the node to a caller who has a right. It shows no key, and works for an operator during an outage.
func (s *service) status(ctx context.Context, right auth.Right) (Status, error) {
	if !s.opts.Auth.Open() {
		if err := s.opts.Auth.CheckLastKnown(ctx, callerOf(ctx), right); err != nil {
			return Status{}, err
		}
	}
	return s.backend.Status(ctx)
}

// authErrors are those of package auth, as etcd gives them.
var authErrors = []struct{ ours, etcds error }{
	{auth.ErrAnonymous, rpctypes.ErrGRPCUserEmpty},
	{auth.ErrBadToken, rpctypes.ErrGRPCInvalidAuthToken},
	{auth.ErrDenied, rpctypes.ErrGRPCPermissionDenied},
	{auth.ErrOldRules, rpctypes.ErrGRPCAuthOldRevision},
	{auth.ErrUnconfirmed, rpctypes.ErrGRPCNoLeader},
	{auth.ErrMayBeOn, rpctypes.ErrGRPCNoLeader},
	{auth.ErrStranger, rpctypes.ErrGRPCUserNotFound},
	{auth.ErrWrongPassword, rpctypes.ErrGRPCAuthFailed},
	{auth.ErrNoPassword, status.Error(codes.Unknown, "auth: authentication failed, password was given for no password user")},
	{auth.ErrNotEnabled, rpctypes.ErrGRPCAuthNotEnabled},
	{auth.ErrNoRootUser, rpctypes.ErrGRPCRootUserNotExist},
	{auth.ErrNoRootRole, rpctypes.ErrGRPCRootRoleNotExist},
	{auth.ErrRootNeeded, rpctypes.ErrGRPCInvalidAuthMgmt},
	{auth.ErrBadRange, rpctypes.ErrGRPCInvalidAuthMgmt},
	{auth.ErrEmptyUser, rpctypes.ErrGRPCUserEmpty},
	{auth.ErrUserExists, rpctypes.ErrGRPCUserAlreadyExist},
	{auth.ErrNoSuchUser, rpctypes.ErrGRPCUserNotFound},
	{auth.ErrEmptyRole, rpctypes.ErrGRPCRoleEmpty},
	{auth.ErrRoleExists, rpctypes.ErrGRPCRoleAlreadyExist},
	{auth.ErrNoSuchRole, rpctypes.ErrGRPCRoleNotFound},
	{auth.ErrRoleNotGranted, rpctypes.ErrGRPCRoleNotGranted},
	{auth.ErrNoSuchPermission, rpctypes.ErrGRPCPermissionNotGranted},
	{auth.ErrLongPassword, status.Error(codes.Unknown, auth.ErrLongPassword.Error())},
	{auth.ErrCostlyHash, status.Error(codes.InvalidArgument, "shapeshift: "+auth.ErrCostlyHash.Error())},
	{auth.ErrTooMany, status.Error(codes.ResourceExhausted, "shapeshift: "+auth.ErrTooMany.Error())},
	{rpctypes.ErrGRPCPermissionNotGiven, rpctypes.ErrGRPCPermissionNotGiven},
}

// authError returns nil for an error that is not about access.
func authError(err error) error {
	for _, known := range authErrors {
		if errors.Is(err, known.ours) {
			return known.etcds
		}
	}
	if errors.As(err, new(auth.Unsettled)) {
		return status.Error(codes.Unavailable, "shapeshift: "+err.Error())
	}
	return nil
}
