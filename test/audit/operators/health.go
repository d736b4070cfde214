package main

import (
	"bytes"
	"crypto/tls"
	"os"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	health "google.golang.org/grpc/health/grpc_health_v1"
)

func init() {
	register("probe", "P125 P65", "`probe` under TLS, of a node that serves, is cut off, is paused and is dead", probes)
	register("renewal", "P92", "each node's certificate is renewed under load, beside an open stream", renewal)
	register("stuck-loop", "P93 P125", "a node's event loop spins for some seconds; needs amd64", stuckLoop)
}

// probe gives the command a few seconds, as a kubelet does.
func (n *Node) probe(args ...string) Output {
	_, wait := launchOf("timeout", "", append([]string{"3", binary, "probe", "--admin", n.admin()}, args...)...)
	return wait()
}

func probes(t *T) {
	c, _ := t.secured()
	l := c.load()
	for _, n := range c.nodes {
		gives := func(when string, alive, ready bool) {
			for _, name := range []string{n.name, "admin"} {
				for check, want := range map[string]bool{"healthz": alive, "readyz": ready} {
					o := n.probe(check, "--as", name)
					t.expect((o.rc == 0) == want, "P125", "%s of %s, which %s, as %s: %v", check, n.name, when, name, o)
				}
			}
		}
		gives("serves", true, true)
		t.expect(n.probe("healthz", "--as", "app").rc != 0, "P63", "a client's certificate may probe")
		c.cut(n.site)
		sleep(4)
		n.show("probe", "readyz")
		gives("is cut off", true, false)
		c.cut()
		n.pause()
		gives("is paused", false, false)
		n.kill()
		gives("is dead", false, false)
		c.ready(append(c.all(), n.start())...)
	}
	l.stop()
	c.verify()
}

func renewal(t *T) {
	c, config := t.secured()
	l := c.load()
	for _, n := range c.nodes {
		key := receipt("x/")
		stream, err := pb.NewWatchClient(n.conn).Watch(within(60)) // which would end with its connection
		t.must(err)
		t.must(stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(key)}}}))
		_, err = stream.Recv()
		t.must(err)
		old := config(n.name)
		t.must(os.Remove(t.path("certs/" + n.name + ".crt")))
		t.must(os.Remove(t.path("certs/" + n.name + ".key")))
		shows := func(t *T, want *tls.Config) {
			for _, address := range []string{n.client(), n.admin()} {
				conn, err := tls.Dial("tcp", address, config("admin"))
				if t.expect(err == nil, "P92", "%s: %v", address, err) {
					t.expect(conn.ConnectionState().PeerCertificates[0].Equal(want.Certificates[0].Leaf), "P92", "%s shows the wrong certificate", address)
					conn.Close()
				}
			}
		}
		sleep(2)
		shows(t, old)
		command("certs", "--dir", t.path("certs"), "--node", n.name, "--hosts", n.ip)
		sleep(1)
		shows(t, config(n.name))
		t.notices("the old certificate", func(t *T) { shows(t, old) })
		n.put(key, nil)
		_, err = stream.Recv()
		t.expect(err == nil, "P92", "a stream ended: %v", err)
	}
	c.faults(4) // so that peers connect with the new ones
	l.stop()
	c.verify()
}

func stuckLoop(t *T) {
	c := t.cluster("a,b,c", 1)
	c.spread()
	l := c.load()
	for i, n := range c.nodes {
		checks := func(t *T, want bool) {
			r, _ := health.NewHealthClient(n.conn).Check(within(2), &health.HealthCheckRequest{})
			passed := map[string]bool{"gRPC": r.GetStatus() == health.HealthCheckResponse_SERVING}
			for _, check := range []string{"healthz", "readyz"} {
				passed["probe "+check] = n.probe(check).rc == 0
			}
			for _, path := range []string{"/health", "/livez", "/readyz"} {
				r, err := web.Get("http://" + n.client() + path)
				if passed[path] = err == nil && r.StatusCode == 200; err == nil {
					r.Body.Close()
				}
			}
			for check, ok := range passed {
				t.expect(ok == want, "P93", "at %s, %s passes: %v", n.name, check, ok)
			}
		}
		sleep(2)
		t.notices("checks that pass", func(t *T) { checks(t, false) })
		at, frame := t.symbol("loop.(*Loop).iterate"), []byte{0x55, 0x48, 0x89, 0xe5} // the runtime can preempt from here on
		n.edit(func(read func(int64, int) []byte, write func(int64, []byte)) {
			offset := bytes.Index(read(at, 48), frame)
			if offset < 0 {
				t.stop("not tested: the loop begins otherwise")
			}
			at += int64(offset) + 1
			write(at, []byte{0xeb, 0xfe}) // a jump to itself
		})
		sleep(3.5)
		code, why := n.fetch("/healthz")
		t.logf("%s's /healthz: %d %s", n.name, code, why)
		checks(t, false)
		c.nodes[(i+1)%3].mustServe("P13", "beside a stuck node", 20*time.Second)
		n.edit(func(_ func(int64, int) []byte, write func(int64, []byte)) { write(at, frame[1:]) })
		n.mustServe("P35", "once its loop runs again", 20*time.Second)
		c.ready(n)
		checks(t, true)
	}
	l.stop()
	c.verify()
}
