package etcdapi

import (
	"bytes"
	"context"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
	"github.com/shapeshift-kv/shapeshift/internal/server/memory"
	"github.com/shapeshift-kv/shapeshift/internal/server/share"
)

type leaseService struct {
	service
	pb.UnimplementedLeaseServer
	unanswered share.Pool // renewals, on all streams
	renewing   share.Lane // those of them that the lessor has
	vettings   vettings   // of those by restricted users
}

// leaseStore returns the store for a request's work on leases, which waits in the lines of its own connection.
func (s *service) leaseStore(ctx context.Context) ttl.Store {
	return progressingStore{s.opts.Leases.Store(named(ctx)), ctx}
}

// ended is that of the lessor. It may have to finish a revocation, so it lifts the call's timeout.
func (s *service) ended(ctx context.Context, ids ...int64) (bool, error) {
	liftTimeout(ctx)
	return s.opts.Leases.Ended(named(ctx), ids)
}

// doubts returns a test for the spans to which the caller may lack a right, or nil if it has that right to every key. It fails
// if the caller is not known.
func (s *service) doubts(ctx context.Context, right func(keys.Span) auth.Right) (func(keys.Span) bool, error) {
	if s.opts.Auth.Open() {
		return nil, nil
	}
	caller := callerOf(ctx)
	doubtful := func(span keys.Span) bool { return !s.opts.Auth.Allows(caller, right(span)) }
	if err := s.permit(ctx, auth.AsNamed); err != nil || !doubtful(keys.Clients) {
		return nil, err
	}
	return doubtful, nil
}

// vet fails unless the caller may write every key of some leases.
func (s *service) vet(ctx context.Context, store ttl.Store, ids ...int64) (ttl.Clearance, error) {
	doubtful, err := s.doubts(ctx, auth.ToWrite)
	if doubtful == nil {
		return ttl.Clearance{}, err
	}
	allowed := s.opts.Auth.Writable(callerOf(ctx).Name())
	return pastCompactions(func() (ttl.Clearance, error) {
		return ttl.Vet(store, ids, allowed, doubtful, func(key string) error { return s.permit(ctx, auth.ToWrite(keys.Point(key))) })
	})
}

// pastCompactions repeats the reads of a ttl.Snapshot that a compaction has overtaken. Their client named no revision.
func pastCompactions[T any](read func() (T, error)) (answer T, err error) {
	const mostAttempts = 16
	for range mostAttempts {
		if answer, err = read(); !errors.Is(err, kv.ErrCompacted) && !errors.Is(err, rpctypes.ErrGRPCCompacted) {
			break
		}
	}
	return answer, err
}

func (s *leaseService) LeaseGrant(ctx context.Context, r *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	var lease ttl.Lease
	var rev kv.Revision
	err := s.writing(ctx, auth.AsNamed, func(ctx context.Context) (err error) {
		lease, rev, err = s.opts.Leases.Grant(named(ctx), ttl.Lease{ID: r.ID, TTL: r.TTL})
		return err
	})
	if err != nil {
		return nil, writeError(err)
	}
	return &pb.LeaseGrantResponse{Header: s.header(rev), ID: lease.ID, TTL: lease.TTL}, nil
}

func (s *leaseService) LeaseRevoke(ctx context.Context, r *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	if err := s.permit(ctx, auth.AsNamed); err != nil {
		return nil, readError(err)
	}
	if err := s.opts.Leases.AwaitRepair(named(ctx), r.ID); err != nil {
		return nil, readError(err)
	}
	var rev kv.Revision
	err := s.writing(ctx, auth.AsNamed, func(ctx context.Context) (err error) {
		rev, err = s.revoke(ctx, r.ID)
		return err
	})
	if err != nil {
		return nil, writeError(err)
	}
	return &pb.LeaseRevokeResponse{Header: s.header(rev)}, nil
}

func (s *leaseService) LeaseTimeToLive(ctx context.Context, r *pb.LeaseTimeToLiveRequest) (*pb.LeaseTimeToLiveResponse, error) {
	if err := s.permit(ctx, auth.AsNamed); err != nil {
		return nil, readError(err)
	}
	if r.Keys {
		if err := s.opts.Leases.AwaitRepair(named(ctx), r.ID); err != nil {
			return nil, readError(err)
		}
	}
	read := func() (*pb.LeaseTimeToLiveResponse, error) { return s.timeToLive(ctx, r) }
	mayBeLost := s.opts.Leases.Screens()
	response, err := pastCompactions(read)
	if err == nil && response.TTL < 0 && mayBeLost {
		s.opts.Memory.Detach(response).Release()
		if err = s.opts.Leases.AwaitRepair(named(ctx), r.ID); err == nil {
			_, err = s.ended(ctx, r.ID)
		}
		if err != nil {
			return nil, readError(err)
		}
		response, err = pastCompactions(read)
	}
	if err != nil || response.TTL != 0 {
		return response, err
	}
	// It may be sealed. If it cannot be finished yet, it is still there, with no time left.
	if ended, err := s.ended(ctx, r.ID); !ended || err != nil {
		return response, nil
	}
	s.opts.Memory.Detach(response).Release()
	return pastCompactions(read)
}

func (s *leaseService) timeToLive(ctx context.Context, r *pb.LeaseTimeToLiveRequest) (*pb.LeaseTimeToLiveResponse, error) {
	var attached [][]byte
	store, room := ttl.Snapshot(s.leaseStore(ctx)), growingAnswer{service: &s.service, ctx: ctx}
	defer room.release()
	if r.Keys && r.ID != ttl.Every {
		err := ttl.Keys(store, r.ID, ttl.Anywhere, func(key string) error {
			if err := s.permit(ctx, auth.ToRead(keys.Point(key))); err != nil {
				return err
			}
			attached = append(attached, []byte(keys.Bare(key)))
			return room.add(len(key))
		})
		if err != nil {
			return nil, readError(err)
		}
	}
	granted, left, rev, err := ttl.TimeToLive(store, s.opts.Leases.Ages(), r.ID)
	if err != nil {
		return nil, readError(err)
	}
	response := &pb.LeaseTimeToLiveResponse{Header: s.header(rev), ID: r.ID, TTL: -1}
	if granted != 0 {
		slices.SortFunc(attached, bytes.Compare)
		response.TTL, response.GrantedTTL, response.Keys = left, granted, slices.CompactFunc(attached, bytes.Equal)
	}
	room.take().Attach(response)
	return response, nil
}

func (s *leaseService) LeaseLeases(ctx context.Context, _ *pb.LeaseLeasesRequest) (*pb.LeaseLeasesResponse, error) {
	return pastCompactions(func() (*pb.LeaseLeasesResponse, error) { return s.list(ctx) })
}

func (s *leaseService) list(ctx context.Context) (*pb.LeaseLeasesResponse, error) {
	doubtful, err := s.doubts(ctx, auth.ToRead)
	if doubtful != nil {
		err = ttl.Keys(ttl.Snapshot(s.leaseStore(ctx)), ttl.Every, doubtful, func(key string) error { return s.permit(ctx, auth.ToRead(keys.Point(key))) })
	}
	if err != nil {
		return nil, readError(err)
	}
	response, room := new(pb.LeaseLeasesResponse), growingAnswer{service: &s.service, ctx: ctx}
	defer room.release()
	rev, err := ttl.ListPresent(s.leaseStore(ctx), func(lease ttl.Lease) error {
		response.Leases = append(response.Leases, &pb.LeaseStatus{ID: lease.ID})
		return room.add(0)
	})
	if err != nil {
		return nil, readError(err)
	}
	response.Header = s.header(rev)
	room.take().Attach(response)
	return response, nil
}

// A growingAnswer counts, against the memory for answers, a list that is built from several reads.
type growingAnswer struct {
	*service
	ctx           context.Context
	size, charged int
	allocation    *memory.Allocation
}

// add counts an element that has so many bytes of its own.
func (a *growingAnswer) add(bytes int) error {
	const elementBytes = 64
	if a.size += elementBytes + bytes; a.size <= max(a.charged, triflingBytes) {
		return nil
	}
	if a.size > a.opts.Memory.Largest() {
		return kv.ErrTooLarge
	}
	liftTimeout(a.ctx)
	a.release()
	a.charged = min(2*a.size, a.opts.Memory.Largest())
	var err error
	if a.allocation, err = a.opts.Memory.Reserve(a.ctx, a.charged); err != nil {
		a.opts.count(admission.Memory)
		return kv.ErrOverloaded
	}
	return nil
}

func (a *growingAnswer) take() (allocation *memory.Allocation) {
	allocation, a.allocation = a.allocation, nil
	return allocation
}

func (a *growingAnswer) release() { a.take().Release() }
