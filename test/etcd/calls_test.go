package etcd

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/stats"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

func connection(t *testing.T, address string, options ...grpc.DialOption) *grpc.ClientConn {
	conn, err := grpc.NewClient(address, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

// uncompressed fails a test whose client gets a compressed response, which the node's memory budget would not count.
type uncompressed struct{ *testing.T }

func (uncompressed) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context   { return ctx }
func (uncompressed) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (uncompressed) HandleConn(context.Context, stats.ConnStats)                       {}

func (t uncompressed) HandleRPC(_ context.Context, s stats.RPCStats) {
	if header, ok := s.(*stats.InHeader); ok && header.Compression == "gzip" {
		t.Error("a response is compressed")
	}
}

func TestSameAsEtcdWithGzip(t *testing.T) {
	t.Parallel()
	address := startStore(t, 1, "genoa").Nodes()[0].Client
	p := newPair(t, address)
	zipped := grpc.WithDefaultCallOptions(grpc.UseCompressor("gzip"), grpc.CallContentSubtype("proto"))
	p.etcd = pb.NewKVClient(connection(t, runEtcd(t), zipped))
	p.ours = pb.NewKVClient(connection(t, address, zipped, grpc.WithStatsHandler(uncompressed{t})))
	p.play(2, nil)
	p.sendLargeRequests()
}

// shape describes a response whose values are each server's own: which fields are set, and whether its URLs have hosts.
func shape(response proto.Message) string {
	set := map[protoreflect.Name]bool{}
	walk(response, func(m proto.Message) {
		for field, value := range m.ProtoReflect().Range {
			set[field.Name()] = true
			if strings.HasSuffix(string(field.Name()), "URLs") {
				if parsed, err := url.Parse(value.List().Get(0).String()); err != nil || parsed.Host == "" {
					set["a bad URL"] = true
				}
			}
		}
	})
	for _, explained := range []protoreflect.Name{"revision", "raftIndex", "raftAppliedIndex", "peerURLs"} { // in docs/etcd.md
		delete(set, explained)
	}
	return fmt.Sprint(set)
}

func TestStatusAndMembersAreAsEtcdGivesThem(t *testing.T) {
	t.Parallel()
	etcd, ours := connection(t, runEtcd(t)), connection(t, startStore(t, 1, "genoa").Nodes()[0].Client)
	for _, c := range []struct {
		method            string
		request, response proto.Message
	}{
		{"/etcdserverpb.Maintenance/Status", &pb.StatusRequest{}, &pb.StatusResponse{}},
		{"/etcdserverpb.Maintenance/Alarm", &pb.AlarmRequest{}, &pb.AlarmResponse{}},
		{"/etcdserverpb.Maintenance/Alarm", &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, Alarm: pb.AlarmType_NOSPACE}, &pb.AlarmResponse{}},
		{"/etcdserverpb.Cluster/MemberList", &pb.MemberListRequest{}, &pb.MemberListResponse{}},
		{"/etcdserverpb.Cluster/MemberList", &pb.MemberListRequest{Linearizable: true}, &pb.MemberListResponse{}},
		{"/etcdserverpb.KV/Txn", &pb.TxnRequest{}, &pb.TxnResponse{}},
		{"/grpc.health.v1.Health/Check", &healthpb.HealthCheckRequest{}, &healthpb.HealthCheckResponse{}},
		{"/grpc.health.v1.Health/Check", &healthpb.HealthCheckRequest{Service: "other"}, &healthpb.HealthCheckResponse{}},
		{"/grpc.health.v1.Health/List", &healthpb.HealthListRequest{}, &healthpb.HealthListResponse{}},
	} {
		for _, compressor := range []string{"identity", "gzip"} {
			ask := func(conn *grpc.ClientConn) string {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				ctx = metadata.AppendToOutgoingContext(ctx, "hasleader", "true", "baggage", strings.Repeat("x", 8<<10))
				err := conn.Invoke(ctx, c.method, c.request, c.response, grpc.UseCompressor(compressor))
				switch {
				case err != nil:
					return err.Error()
				case strings.Contains(c.method, "Health"):
					return oneLine(c.response)
				}
				return shape(c.response)
			}
			if got, want := ask(ours), ask(etcd); got != want {
				t.Errorf("%s {%s} in %s:\ngot:  %s\nwant: %s", c.method, oneLine(c.request), compressor, got, want)
			}
		}
	}
}
