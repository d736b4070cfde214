package etcdapi

import (
	"context"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/api/v3/version"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
)

type maintenanceService struct {
	service
	pb.UnimplementedMaintenanceServer
}

// Status names this node as the leader whenever it serves: no other node is a better one to call.
// The version is that of the API, by which clients decide what they may ask.
func (s *maintenanceService) Status(ctx context.Context, _ *pb.StatusRequest) (*pb.StatusResponse, error) {
	node, err := s.status(ctx, auth.AsNamed)
	if err != nil {
		return nil, readError(err)
	}
	if !node.Serving && requiresLeader(ctx) {
		return nil, rpctypes.ErrGRPCNoLeader
	}
	response := &pb.StatusResponse{
		Header:        s.header(node.Revision),
		Version:       version.Version,
		RaftTerm:      term,
		DbSize:        max(node.DiskBytes, 1), // etcdctl divides by it
		DbSizeInUse:   max(node.DiskBytes, 1),
		DbSizeQuota:   node.QuotaBytes,
		DowngradeInfo: &pb.DowngradeInfo{},

		StorageVersion: version.Cluster(version.Version) + ".0",
	}
	if node.Serving {
		response.Leader = uint64(s.opts.Self)
	} else {
		response.Errors = []string{rpctypes.ErrNoLeader.Error()}
	}
	for _, alarm := range alarms(node) {
		response.Errors = append(response.Errors, alarm.String())
	}
	return response, nil
}

// requiresLeader reports whether a client wants an error, and no answer, from a node that does not serve.
func requiresLeader(ctx context.Context) bool {
	return slices.Contains(metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey), rpctypes.MetadataHasLeader)
}

func alarms(node Status) (alarms []*pb.AlarmMember) {
	for _, id := range node.Full {
		alarms = append(alarms, &pb.AlarmMember{MemberID: uint64(id), Alarm: pb.AlarmType_NOSPACE})
	}
	return alarms
}

// Alarm lists the full disks that this node knows of. An alarm ends by itself, so disarming does nothing.
func (s *maintenanceService) Alarm(ctx context.Context, r *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	if r.Action == pb.AlarmRequest_ACTIVATE {
		return nil, unimplemented("alarms cannot be raised")
	}
	right := auth.AsRoot
	if r.Action == pb.AlarmRequest_GET {
		right = auth.AsNamed
	}
	node, err := s.status(ctx, right)
	if err != nil {
		return nil, readError(err)
	}
	response := &pb.AlarmResponse{Header: s.header(node.Revision)}
	if r.Action == pb.AlarmRequest_GET && (r.Alarm == pb.AlarmType_NONE || r.Alarm == pb.AlarmType_NOSPACE) {
		response.Alarms = alarms(node)
	}
	return response, nil
}

type clusterService struct {
	service
	pb.UnimplementedClusterServer
}

// MemberList answers from this node's membership, which may be a moment behind.
func (s *clusterService) MemberList(
	ctx context.Context, r *pb.MemberListRequest,
) (*pb.MemberListResponse, error) {
	node, err := s.status(ctx, auth.AsNamed)
	if err != nil {
		return nil, readError(err)
	}
	if node.Membership == nil || !node.Serving && (r.Linearizable || requiresLeader(ctx)) {
		return nil, rpctypes.ErrGRPCNoLeader
	}
	response := &pb.MemberListResponse{Header: s.header(node.Revision)}
	for _, m := range node.Membership.Members {
		if node.Origin.Refuses(membership.Ports(m.Client)...) {
			m.Client = "" // it has no new port yet, and that address may lead to the old store
		}
		if m.Standing != membership.Removed {
			response.Members = append(response.Members, &pb.Member{
				ID:         uint64(m.ID),
				Name:       m.Name,
				PeerURLs:   s.urls(m.Peer),
				ClientURLs: s.urls(m.Client),
			})
		}
	}
	return response, nil
}

func (s *clusterService) urls(address string) []string {
	switch {
	case address == "":
		return nil
	case s.opts.TLS:
		return []string{"https://" + address}
	}
	return []string{"http://" + address}
}

const healthInterval = 250 * time.Millisecond

// healthService knows one service, the whole node, whose name is empty.
type healthService struct {
	service
	healthpb.UnimplementedHealthServer

	// Watches share their readings, or thousands of them would fill the node's loop.
	mu      sync.Mutex
	reading *healthpb.HealthCheckResponse
	readAt  time.Time
}

func (s *healthService) recentHealth(ctx context.Context, name string) *healthpb.HealthCheckResponse {
	if name != "" {
		return s.health(ctx, name)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.readAt) < healthInterval/4 {
		return s.reading
	}
	reading := s.health(ctx, "")
	if ctx.Err() == nil {
		s.reading, s.readAt = reading, time.Now()
	}
	return reading
}

func (s *healthService) health(ctx context.Context, name string) *healthpb.HealthCheckResponse {
	if name != "" {
		return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_SERVICE_UNKNOWN}
	}
	if node, err := s.backend.Status(ctx); err != nil || !node.Serving {
		return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_NOT_SERVING}
	}
	return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_SERVING}
}

func (s *healthService) Check(
	ctx context.Context, r *healthpb.HealthCheckRequest,
) (*healthpb.HealthCheckResponse, error) {
	if r.Service != "" {
		return nil, status.Error(codes.NotFound, "unknown service")
	}
	return s.health(ctx, ""), nil
}

func (s *healthService) List(ctx context.Context, _ *healthpb.HealthListRequest) (*healthpb.HealthListResponse, error) {
	return &healthpb.HealthListResponse{Statuses: map[string]*healthpb.HealthCheckResponse{"": s.health(ctx, "")}}, nil
}

func (s *healthService) Watch(r *healthpb.HealthCheckRequest, stream healthpb.Health_WatchServer) error {
	ctx := stream.Context()
	ticker := time.NewTicker(healthInterval)
	defer ticker.Stop()
	var stopping <-chan struct{}
	if s.opts.Watches != nil {
		stopping = s.opts.Watches.Done()
	}
	sent := healthpb.HealthCheckResponse_UNKNOWN
	for {
		if now := s.recentHealth(ctx, r.Service); now.Status != sent {
			sent = now.Status
			if err := stream.Send(now); err != nil {
				return err
			}
		}
		select {
		case <-ticker.C:
		case <-stopping:
			return rpctypes.ErrGRPCStopped
		case <-ctx.Done():
			return readError(ctx.Err())
		}
	}
}
