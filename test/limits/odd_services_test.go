package limits

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"go.uber.org/zap"
	"google.golang.org/genproto/googleapis/api/annotations"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

var oddCalls = flag.Int("odd-calls", 80, "how many calls each client of TestOddCallsOfEveryService makes")

// everyMethod lists those of etcd's services, but for the two that turn Auth on and off.
func everyMethod(t *testing.T) (methods []protoreflect.MethodDescriptor) {
	for _, service := range []grpc.ServiceDesc{
		pb.KV_ServiceDesc, pb.Watch_ServiceDesc, pb.Lease_ServiceDesc, pb.Auth_ServiceDesc, pb.Cluster_ServiceDesc,
		pb.Maintenance_ServiceDesc, v3lockpb.Lock_ServiceDesc, v3electionpb.Election_ServiceDesc,
	} {
		found, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(service.ServiceName))
		if err != nil {
			t.Fatal(err)
		}
		for all, i := found.(protoreflect.ServiceDescriptor).Methods(), 0; i < all.Len(); i++ {
			if m := all.Get(i); m.Name() != "AuthEnable" && m.Name() != "AuthDisable" {
				methods = append(methods, m)
			}
		}
	}
	return methods
}

// message fills most of a message's fields with values at their edges. Small numbers and names recur, so that calls meet.
func (r odd) message(kind protoreflect.MessageDescriptor, depth int) *dynamicpb.Message {
	m := dynamicpb.NewMessage(kind)
	for i := range kind.Fields().Len() {
		switch field := kind.Fields().Get(i); {
		case r.IntN(4) == 0 || depth > 3:
		case field.IsList():
			for range r.IntN(3) {
				m.Mutable(field).List().Append(r.value(field, depth))
			}
		default:
			m.Set(field, r.value(field, depth))
		}
	}
	return m
}

func (r odd) value(field protoreflect.FieldDescriptor, depth int) protoreflect.Value {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return protoreflect.ValueOfMessage(r.message(field.Message(), depth+1))
	case protoreflect.BytesKind:
		return protoreflect.ValueOfBytes(r.key())
	case protoreflect.StringKind:
		return protoreflect.ValueOfString(pick(r, "", "a", "a", "b", "\x00\n", strings.Repeat("é", 4000)))
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(r.flag())
	case protoreflect.EnumKind:
		return protoreflect.ValueOfEnum(pick[protoreflect.EnumNumber](r, 0, 0, 1, 2, 3, 4, 99, -1))
	case protoreflect.Uint64Kind:
		return protoreflect.ValueOfUint64(uint64(r.number()))
	}
	return protoreflect.ValueOfInt64(pick(r, 1, 2, 3, r.number()))
}

// call sends random requests to a method, and returns the text of its first few answers.
func (r odd) call(ctx context.Context, conn *grpc.ClientConn, m protoreflect.MethodDescriptor) (answers []byte) {
	shape := &grpc.StreamDesc{ClientStreams: m.IsStreamingClient(), ServerStreams: m.IsStreamingServer()}
	stream, err := conn.NewStream(ctx, shape, fmt.Sprintf("/%s/%s", m.Parent().FullName(), m.Name()))
	for left := 1 + r.IntN(6); err == nil && left > 0; left-- {
		if err = stream.SendMsg(r.message(m.Input(), 0)); !shape.ClientStreams {
			break
		}
	}
	for left := 8; err == nil && left > 0; left-- {
		answer := dynamicpb.NewMessage(m.Output())
		err = stream.RecvMsg(answer)
		answers = fmt.Append(answers, answer)
	}
	return answers
}

// post is call, through the JSON gateway.
func (r odd) post(ctx context.Context, address, token string, m protoreflect.MethodDescriptor) []byte {
	rule, _ := proto.GetExtension(m.Options(), annotations.E_Http).(*annotations.HttpRule)
	body, _ := protojson.Marshal(r.message(m.Input(), 0))
	request, _ := http.NewRequestWithContext(ctx, "POST", "http://"+address+rule.GetPost(), bytes.NewReader(body))
	request.Header.Set("Authorization", token)
	var answers bytes.Buffer
	if response, err := http.DefaultClient.Do(request); err == nil {
		_, _ = answers.ReadFrom(response.Body)
		response.Body.Close()
	}
	return answers.Bytes()
}

// Root, a user who may use all keys but the secret one, and a stranger each call every method with whatever can be said.
func TestOddCallsOfEveryService(t *testing.T) {
	if testing.Short() || labtest.Race() {
		t.Skip("keeps several cores busy")
	}
	lab := labtest.Start(t, cluster.Options{
		Topology: topology.Uniform(4*time.Millisecond, "genoa", "newark", "rotterdam"), NodeFlags: []string{"--cache-mib=64"}, MaxProcs: 3,
	})
	s, ctx := &store{tb: t, nodes: lab.Nodes()}, t.Context()
	root, err := clientv3.New(clientv3.Config{Endpoints: []string{s.nodes[0].Client}, Username: "root", Password: "p", Logger: zap.NewNop()})
	s.must(err)
	defer root.Close()
	does := func(_ any, err error) { t.Helper(); s.must(err) }
	const secretKey, secret, secretInJSON = "n-secret", "swordfish", "c3dvcmRmaXNo"
	readWrite := clientv3.PermissionType(clientv3.PermReadWrite)
	does(root.UserAdd(ctx, "root", "p"))
	does(root.UserGrantRole(ctx, "root", "root"))
	does(root.UserAdd(ctx, "ann", "p"))
	does(root.RoleAdd(ctx, "most"))
	does(root.RoleGrantPermission(ctx, "most", "\x00", "n", readWrite))
	does(root.RoleGrantPermission(ctx, "most", "o", "\x00", readWrite))
	does(root.UserGrantRole(ctx, "ann", "most"))
	s.split([]byte("m"))
	s.split([]byte("z"))
	does(root.AuthEnable(ctx))
	tokenOf := func(user string) string {
		login, err := root.Authenticate(ctx, user, "p")
		s.must(err)
		return login.Token
	}

	methods := everyMethod(t)
	var rev, answered atomic.Int64
	flood := func(seed uint64, tokens ...string) (leaked bool) {
		var clients sync.WaitGroup
		answers := make([][]byte, 24)
		for w := range answers {
			r, token := odd{rand.New(rand.NewPCG(*oddSeed, seed+uint64(w))), &rev}, tokens[w%len(tokens)]
			node := r.IntN(len(s.nodes))
			conn := s.dial(node)
			clients.Go(func() {
				for left := *oddCalls; left > 0 && len(lab.Crashes()) == 0; left-- {
					m := pick(r, methods...)
					for r.IntN(4) != 0 && !slices.Contains([]protoreflect.Name{"KV", "Watch", "Lease", "Lock", "Election"}, m.Parent().Name()) {
						m = pick(r, methods...)
					}
					call, cancel := context.WithTimeout(ctx, pick(r, 2*time.Millisecond, 30*time.Millisecond, 150*time.Millisecond))
					var got []byte
					if r.IntN(4) == 0 {
						got = r.post(call, s.nodes[node].Client, token, m)
					} else {
						got = r.call(metadata.AppendToOutgoingContext(call, rpctypes.TokenFieldNameGRPC, token), conn, m)
					}
					if cancel(); bytes.Contains(got, []byte("header")) {
						answered.Add(1)
					}
					if bytes.Contains(got, []byte(secret)) || bytes.Contains(got, []byte(secretInJSON)) {
						answers[w] = got
					}
				}
			})
		}
		clients.Wait()
		return slices.ContainsFunc(answers, func(got []byte) bool { return got != nil })
	}

	put, err := root.Put(ctx, secretKey, secret)
	s.must(err)
	rev.Store(put.Header.Revision)
	if flood(0, tokenOf("ann"), tokenOf("ann"), "") {
		t.Error("the secret was shown to somebody who may not read it")
	}
	if got, err := root.Get(ctx, secretKey); err != nil || len(got.Kvs) != 1 || got.Kvs[0].ModRevision != put.Header.Revision {
		t.Errorf("the secret was changed by somebody who may not write it: %v, %v", got, err)
	}
	flood(100, tokenOf("root"))
	for i := range s.nodes {
		does(pb.NewKVClient(s.dial(i)).Put(metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, tokenOf("ann")), &pb.PutRequest{Key: []byte("a")}))
	}
	if t.Logf("%d calls were answered", answered.Load()); answered.Load() == 0 || len(lab.Crashes()) > 0 {
		t.Errorf("no call was answered, or nodes crashed: %v", lab.Crashes())
	}
}
