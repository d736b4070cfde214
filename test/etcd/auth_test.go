package etcd

import (
	"context"
	"encoding/base64"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/embed"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/shapeshift-kv/shapeshift/internal/network/certs"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// A visitor is one caller of both stores: etcd first, and then ours.
type visitor struct {
	name   string
	conns  [2]*grpc.ClientConn
	tokens [2]string
}

func connect(t *testing.T, address string, security credentials.TransportCredentials) *grpc.ClientConn {
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(security))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

// invoke calls the unary method that takes a request.
func invoke(ctx context.Context, conn *grpc.ClientConn, token string, request proto.Message) (proto.Message, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "token", token)
	}
	if r, ok := request.(*pb.RangeRequest); ok && r.Serializable {
		return receiveAll(ctx, pb.NewKVClient(conn), r)
	}
	if r, ok := request.(*pb.WatchCreateRequest); ok {
		return firstWatchResponse(ctx, conn, r)
	}
	services := pb.File_rpc_proto.Services()
	for i := range services.Len() {
		for methods, j := services.Get(i).Methods(), 0; j < methods.Len(); j++ {
			if m := methods.Get(j); m.Input() == request.ProtoReflect().Descriptor() {
				kind, _ := protoregistry.GlobalTypes.FindMessageByName(m.Output().FullName())
				answer := kind.New().Interface()
				return answer, conn.Invoke(ctx, fmt.Sprintf("/%s/%s", m.Parent().FullName(), m.Name()), request, answer)
			}
		}
	}
	panic("no method takes that")
}

// An authPair sends both stores the same calls, from the same callers.
type authPair struct {
	t        *testing.T
	g        *generator
	outcomes map[string]int
}

// both fails the test unless the stores give the same error, and to a call of Auth or Watch the same answer.
func (p *authPair) both(v visitor, request proto.Message) (answers [2]proto.Message, ok bool) {
	p.t.Helper()
	var errs [2]error
	var compared [2]proto.Message
	for i := range 2 {
		answers[i], errs[i] = invoke(p.t.Context(), v.conns[i], v.tokens[i], request)
		name := string(proto.MessageName(request).Name())
		if errs[i] == nil && (strings.HasPrefix(name, "Auth") || strings.HasPrefix(name, "Watch")) {
			compared[i] = proto.Clone(answers[i])
			for _, name := range []protoreflect.Name{"header", "token", "authRevision"} {
				if m := compared[i].ProtoReflect(); m.Descriptor().Fields().ByName(name) != nil {
					m.Clear(m.Descriptor().Fields().ByName(name))
				}
			}
		}
	}
	if fmt.Sprint(errs[0]) != fmt.Sprint(errs[1]) || !proto.Equal(compared[0], compared[1]) {
		p.t.Fatalf("%s sent %T %v\netcd: %v, %v\nours: %v, %v", v.name, request, request, answers[0], errs[0], answers[1], errs[1])
	}
	p.outcomes[status.Convert(errs[0]).Message()]++
	return answers, errs[0] == nil
}

func (p *authPair) login(v visitor, name, password string) (visitor, bool) {
	p.t.Helper()
	v.tokens = [2]string{}
	answers, ok := p.both(v, &pb.AuthenticateRequest{Name: name, Password: password})
	for i := range 2 {
		v.tokens[i] = answers[i].(*pb.AuthenticateResponse).Token
	}
	v.name += " as " + name
	return v, ok
}

func (p *authPair) bounds() (key, end []byte) {
	points := []string{"a", "a\x00", "b", "c", "d"}
	i := p.g.IntN(len(points))
	return []byte(points[i]), []byte(pick(p.g, append(points[i+1:], "", "", "\x00")...))
}

func (p *authPair) op(depth int) (proto.Message, *pb.RequestOp) {
	key, end := p.bounds()
	switch flag := p.g.IntN(2) == 0; p.g.IntN(5 - depth) {
	case 0:
		r := &pb.RangeRequest{Key: key, RangeEnd: end, Limit: p.g.Int64N(2), CountOnly: flag, Serializable: p.g.IntN(3) == 0}
		return r, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: r}}
	case 1:
		r := &pb.PutRequest{Key: key, PrevKv: flag}
		return r, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: r}}
	case 2:
		r := &pb.DeleteRangeRequest{Key: key, RangeEnd: end, PrevKv: flag}
		return r, &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: r}}
	}
	r := new(pb.TxnRequest)
	if p.g.IntN(2) == 0 {
		r.Compare = []*pb.Compare{{Key: key, RangeEnd: end}}
	}
	for r.Compare == nil && r.Success == nil && r.Failure == nil || p.g.IntN(2) == 0 {
		_, op := p.op(depth + 1)
		*pick(p.g, &r.Success, &r.Failure) = []*pb.RequestOp{op}
	}
	return r, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: r}}
}

// cheaply returns the change of a password, with a hash that takes no time to check.
func cheaply(name, password string) proto.Message {
	hash, _ := bcrypt.GenerateFromPassword([]byte(password), bcrypt.MinCost)
	return &pb.AuthUserChangePasswordRequest{Name: name, HashedPassword: base64.StdEncoding.EncodeToString(hash)}
}

func (p *authPair) management() proto.Message {
	user := pick(p.g, "ann", "ann", "ann", "bob", "bob", "cy", "root", "")
	role := pick(p.g, "r", "r", "r", "r", "s", "s", "s", "t", "root", "")
	key, end := p.bounds()
	switch p.g.IntN(8) {
	case 0:
		return pick[proto.Message](p.g, &pb.AuthUserDeleteRequest{Name: pick(p.g, "cy", "root")},
			&pb.AuthRoleDeleteRequest{Role: role}, cheaply(pick(p.g, "ann", "cy"), pick(p.g, "one", "two")),
			&pb.AuthUserRevokeRoleRequest{Name: user, Role: role}, &pb.AuthUserRevokeRoleRequest{Name: user, Role: "root"})
	case 1:
		return pick[proto.Message](p.g, &pb.AuthUserRevokeRoleRequest{Name: user, Role: "root"},
			&pb.AuthRoleRevokePermissionRequest{Role: role, Key: key, RangeEnd: end})
	case 2, 3:
		return pick[proto.Message](p.g, &pb.AuthRoleAddRequest{Name: role}, &pb.AuthUserGrantRoleRequest{User: user, Role: role},
			&pb.AuthUserAddRequest{Name: user, Options: &authpb.UserAddOptions{NoPassword: true}})
	case 4:
		good := &authpb.Permission{PermType: authpb.Permission_Type(p.g.IntN(4)), Key: key, RangeEnd: end}
		bad := pick(p.g, nil, &authpb.Permission{RangeEnd: end}, &authpb.Permission{Key: key, RangeEnd: []byte("a")})
		return &pb.AuthRoleGrantPermissionRequest{Name: role, Perm: pick(p.g, good, good, good, bad)}
	}
	return pick[proto.Message](p.g, &pb.AuthUserGetRequest{Name: user}, &pb.AuthRoleGetRequest{Role: role},
		new(pb.AuthUserListRequest), new(pb.AuthRoleListRequest), new(pb.AuthStatusRequest), new(pb.AuthEnableRequest),
		new(pb.StatusRequest), new(pb.MemberListRequest), new(pb.AlarmRequest),
		&pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE}, &pb.CompactionRequest{Revision: 1 << 60})
}

// play has the visitors, and those that they log in as, make random calls while root changes the rules.
func (p *authPair) play(steps int, visitors ...visitor) {
	first := visitors[0]
	for _, request := range []proto.Message{
		new(pb.AuthEnableRequest), new(pb.AuthDisableRequest), &pb.AuthenticateRequest{Name: "root"},
		&pb.AuthUserAddRequest{Name: "root", Password: strings.Repeat("long", 20)},
		&pb.AuthUserAddRequest{Name: "root", Password: "zero"}, new(pb.AuthEnableRequest),
		&pb.AuthUserAddRequest{Name: "ann", Password: "zero"}, &pb.AuthUserChangePasswordRequest{Name: "root", Password: "secret"},
		&pb.AuthUserAddRequest{Name: "bob"}, &pb.AuthUserChangePasswordRequest{Name: "bob", HashedPassword: "?"},
		cheaply("bob", "one"), cheaply("ann", "one"), &pb.AuthUserGrantRoleRequest{User: "root", Role: "root"},
	} {
		p.both(first, request)
	}
	sessions := []visitor{first, first, first, first}
	for range 2 { // the second time, the first one's tokens are still about
		p.both(first, new(pb.AuthEnableRequest))
		root, _ := p.login(first, "root", "secret")
		for range steps / 2 {
			v := pick(p.g, slices.Concat(sessions, visitors)...)
			if v.tokens[1] != "" {
				v.conns = pick(p.g, visitors...).conns // a token holds on every node, and counts before a certificate
			}
			switch n := p.g.IntN(16); {
			case n == 0:
				name, password := pick(p.g, "ann", "ann", "bob", "bob", "cy"), pick(p.g, "one", "one", "two")
				if session, ok := p.login(pick(p.g, visitors...), name, password); ok {
					sessions[p.g.IntN(len(sessions))] = session
				}
			case n < 5:
				request := p.management()
				// Where a role has several ranges from one key, etcd may list one twice, and keep the access that it had.
				if r, ok := request.(*pb.AuthRoleGrantPermissionRequest); ok && string(r.Perm.GetKey()) != "" {
					p.both(root, &pb.AuthRoleRevokePermissionRequest{Role: r.Name, Key: r.Perm.Key, RangeEnd: r.Perm.RangeEnd})
				}
				p.both(root, request)
			case n < 7:
				p.both(v, p.management())
			case n == 7:
				key, end := p.bounds()
				p.both(v, &pb.WatchCreateRequest{Key: key, RangeEnd: end})
			default:
				request, _ := p.op(0)
				if _, ok := p.both(v, request); ok {
					p.outcomes["keys were served"]++
				}
			}
		}
		p.both(root, new(pb.AuthDisableRequest))
		for _, v := range slices.Concat(sessions, visitors) {
			p.both(v, &pb.PutRequest{Key: []byte("z")})
		}
	}
	for _, outcome := range slices.Sorted(maps.Keys(p.outcomes)) {
		p.t.Logf("%5d %s", p.outcomes[outcome], outcome)
	}
	for _, outcome := range []string{"keys were served", rpctypes.ErrPermissionDenied.Error(), rpctypes.ErrInvalidAuthToken.Error()} {
		if p.outcomes[outcome] < steps/100 {
			p.t.Errorf("too few calls ended with %q", outcome)
		}
	}
}

func newAuthPair(t *testing.T) *authPair {
	return &authPair{t, &generator{Rand: rand.New(rand.NewPCG(*seed, 2))}, make(map[string]int)}
}

func TestAuthIsEtcdsByPassword(t *testing.T) {
	t.Parallel()
	etcd := connect(t, runEtcd(t, func(c *embed.Config) { c.BcryptCost = uint(bcrypt.MinCost) }), insecure.NewCredentials())
	var visitors []visitor
	for _, node := range startStore(t, 1, "genoa", "newark", "rotterdam").Nodes() {
		conns := [2]*grpc.ClientConn{etcd, connect(t, node.Client, insecure.NewCredentials())}
		visitors = append(visitors, visitor{name: "a stranger", conns: conns})
	}
	newAuthPair(t).play(1500+requestsPerRound**rounds, visitors...)
}

func TestAuthIsEtcdsByCertificate(t *testing.T) {
	t.Parallel()
	etcd, ours, issue := runBothWithTLS(t)
	var visitors []visitor
	for _, name := range []string{"ann", "bob", "cy", "nobody"} {
		holder, err := certs.Load(issue(certs.Client, name))
		if err != nil {
			t.Fatal(err)
		}
		security := credentials.NewTLS(holder.Dialer())
		visitors = append(visitors, visitor{name: name, conns: [2]*grpc.ClientConn{connect(t, etcd, security), connect(t, ours, security)}})
	}
	p := newAuthPair(t)
	p.play(3000+requestsPerRound**rounds, visitors...)

	// etcd's gateway refuses a certificate that has a name. Ours goes by it, even from a client that would rather speak HTTP/2.
	p.both(visitors[0], new(pb.AuthEnableRequest))
	for name, want := range map[string]string{"root": "200", "anybody": "403"} {
		transport := &http.Transport{TLSClientConfig: sure(certs.Load(issue(certs.Client, name)))(t).Dialer(), ForceAttemptHTTP2: true}
		c := &jsonClient{t, &http.Client{Transport: transport}, "https://" + ours, make(http.Header)}
		if got := c.call(`POST /v3/kv/range {"key":"YQ=="}`); !strings.HasPrefix(got, want) {
			t.Errorf("by JSON, %s got %s", name, got)
		}
	}
}

// runBothWithTLS returns the two stores' addresses, and a maker of certificates that they trust.
func runBothWithTLS(t *testing.T) (string, string, func(certs.Role, string) certs.Files) {
	dir := t.TempDir()
	authority, _, err := certs.OpenAuthority(dir)
	if err != nil {
		t.Fatal(err)
	}
	issue := func(role certs.Role, name string) certs.Files {
		files, err := authority.Issue(certs.Request{Role: role, Name: name})
		if err != nil {
			t.Fatal(err)
		}
		return files
	}
	files, ours := issue(certs.Node, "a"), labtest.Address(t)
	etcd := runEtcd(t, func(c *embed.Config) {
		c.ListenClientUrls = slices.Clone(c.ListenClientUrls)
		c.ListenClientUrls[0].Scheme = "https"
		tls := &c.ClientTLSInfo
		tls.CertFile, tls.KeyFile, tls.TrustedCAFile, tls.ClientCertAuth = files.Cert, files.Key, files.CA, true
	})
	node := exec.CommandContext(t.Context(), labtest.Binary(t), "node", "--name", "a", "--data", t.TempDir(),
		"--certs", dir, "--listen-client", ours, "--listen-admin", labtest.Address(t))
	if err := node.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = node.Wait() })
	conn := connect(t, ours, credentials.NewTLS(sure(certs.Load(files))(t).Dialer()))
	labtest.Eventually(t, timeout, "the node serves", func() bool {
		_, err := invoke(t.Context(), conn, "", &pb.RangeRequest{Key: []byte("a")})
		return err == nil
	})
	return etcd, ours, issue
}
