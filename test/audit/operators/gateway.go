package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

func init() {
	register("gateway", "P99 P67 P71", "the usual load goes by JSON, with tokens, through faults and revocations", gateway)
	register("gateway-tls", "P99 P63 P71", "the same under TLS, where certificates name the users", gatewayTLS)
}

// A Gateway is a client of one node's JSON gateway. It records its calls to KV, and leaves streams to gRPC.
type Gateway struct {
	*grpc.ClientConn
	n      *Node
	url    string
	web    *http.Client
	origin string
}

func (n *Node) gateway(config *tls.Config) Gateway {
	g := Gateway{ClientConn: n.conn, n: n, url: "http://" + n.client()}
	if config != nil {
		g.url = "https://" + n.client()
	}
	g.web = &http.Client{Transport: &http.Transport{TLSClientConfig: config.Clone(), ForceAttemptHTTP2: true, MaxIdleConnsPerHost: 16}}
	return g
}

func (g Gateway) post(ctx context.Context, path string, body []byte) ([]byte, error) {
	req, _ := http.NewRequestWithContext(ctx, "POST", g.url+path, bytes.NewReader(body))
	if md, said := metadata.FromOutgoingContext(ctx); said {
		req.Header["Authorization"] = md.Get("token")
	} else if root := g.n.c.root.Load(); root != nil {
		req.Header.Set("Authorization", *root)
	}
	if g.origin != "" {
		req.Header.Set("Origin", g.origin)
	}
	r, err := g.web.Do(req)
	if err == nil {
		defer r.Body.Close()
		body, err = io.ReadAll(r.Body)
	}
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	if r.StatusCode == http.StatusOK {
		return body, nil
	}
	failure := struct {
		Code    codes.Code
		Message string
	}{codes.Unknown, r.Status + " " + string(body)}
	json.Unmarshal(body, &failure)
	return nil, status.Error(failure.Code, failure.Message)
}

func (g Gateway) Invoke(ctx context.Context, method string, req, reply any, _ ...grpc.CallOption) error {
	began := time.Now()
	path := map[string]string{pb.KV_Range_FullMethodName: "range", pb.KV_Put_FullMethodName: "put", pb.KV_Txn_FullMethodName: "txn"}[method]
	body, _ := protojson.MarshalOptions{UseProtoNames: true}.Marshal(req.(proto.Message))
	body, err := g.post(ctx, "/v3/kv/"+path, body)
	if err == nil {
		err = protojson.Unmarshal(body, reply.(proto.Message))
	}
	g.n.c.history.add(g.n.name+" JSON", began, req, reply, err)
	return err
}

// toggle takes a user's permission away and gives it back, again and again.
func (l *Load) toggle(r *Rights, user string) {
	r.set(user, true, func() {})
	l.clients(1, 0, func(*Node) {
		sleep(0.5 + rand.Float64())
		r.set(user, false, func() { l.c.forbid(user) })
		sleep(0.5 + rand.Float64()*2)
		r.set(user, true, func() { l.c.permit(user, authpb.Permission_READWRITE) })
	})
}

func gateway(t *T) {
	c := t.cluster("a,b,c", 1)
	c.spread()
	c.addUser("app", authpb.Permission_READWRITE)
	c.enableAuth(newRights(), func() {})
	r, token := newRights(), c.login("app", "app")
	key, end := home("app")
	for _, n := range c.nodes {
		g := n.gateway(nil)
		n.kv = pb.NewKVClient(g)
		g.origin = g.url
		_, err := g.post(within(10), "/v3/kv/put", []byte(`{"key": "aw=="}`)) // the last read would find it too
		t.expect(err != nil, "P99", "a put with an Origin header was served")
	}
	l := c.load()
	l.toggle(r, "app")
	for _, n := range c.nodes {
		l.at(n, 50*time.Millisecond, func(n *Node) {
			l.wg.Go(func() { r.use(n, "app", token, key, end, true) })
			l.wg.Go(func() { r.use(n, "never", pick([]string{"", "wrong", token[:len(token)-2]}), key, end, true) })
		})
	}
	c.quickFaults(8)
	l.stop()
	r.check(t)
	c.verify()
}

// secured deploys three sites under TLS, whose load goes by JSON. The function gives a named certificate's settings.
func (t *T) secured() (*Cluster, func(name string) *tls.Config) {
	dir := t.path("certs")
	c := t.empty("--certs", dir)
	command("certs", "--dir", dir, "--admin", "admin", "--client", "app", "--monitor", "monitor")
	command("certs", "--dir", dir, "--client", "other")
	os.Setenv("SHAPESHIFT_CERTS", dir)
	t.cleanups = append(t.cleanups, func() { os.Unsetenv("SHAPESHIFT_CERTS") })
	config := func(name string) *tls.Config {
		ca, err := os.ReadFile(filepath.Join(dir, "ca.crt"))
		t.must(err)
		config := &tls.Config{RootCAs: x509.NewCertPool()}
		config.RootCAs.AppendCertsFromPEM(ca)
		if name != "" {
			cert, err := tls.LoadX509KeyPair(filepath.Join(dir, name+".crt"), filepath.Join(dir, name+".key"))
			t.must(err)
			config.Certificates = []tls.Certificate{cert}
		}
		return config
	}
	for _, site := range []string{"a", "b", "c"} {
		n := c.define(site)
		command("certs", "--dir", dir, "--node", n.name, "--hosts", n.ip)
		n.conn.Close()
		var err error
		n.conn, err = grpc.NewClient("passthrough:///"+n.client(), append(slices.Clone(dialOptions), grpc.WithTransportCredentials(credentials.NewTLS(config("admin"))))...)
		t.must(err)
		n.raw, n.kv = pb.NewKVClient(n.conn), pb.NewKVClient(n.gateway(config("admin")))
	}
	c.secure = &http.Client{Timeout: web.Timeout, Transport: &http.Transport{TLSClientConfig: config("admin"), DisableKeepAlives: true}}
	c.found("a,b,c")
	c.spread()
	return c, config
}

func gatewayTLS(t *T) {
	c, config := t.secured()
	c.addUser("app", authpb.Permission_READWRITE)
	c.addUser("other", authpb.Permission_READWRITE)
	c.enableAuth(newRights(), func() {})
	c.root.Store(nil) // the admin's certificate is enough
	r, l := newRights(), c.load()
	l.toggle(r, "app")
	key, _ := home("app")
	for _, n := range c.nodes {
		for name, right := range map[string]string{"app": "app", "other": "never", "monitor": "never", "": "never"} {
			kv := pb.NewKVClient(n.gateway(config(name)))
			l.at(n, 100*time.Millisecond, func(n *Node) {
				began := time.Now()
				_, err := kv.Range(within(8), &pb.RangeRequest{Key: key})
				r.note(right, "a get as "+name, n, began, err)
				began = time.Now()
				_, err = kv.Put(within(8), &pb.PutRequest{Key: []byte(receipt(string(key)))})
				r.note(right, "a put as "+name, n, began, err)
			})
		}
	}
	c.quickFaults(8)
	l.stop()
	r.check(t)
	c.verify()
}
