package operating_test

import (
	"crypto/tls"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// Node c, a client and an admin have certificates from an authority that the other nodes then stop trusting.
func TestNoConnectionOutlivesItsAuthority(t *testing.T) {
	t.Parallel()
	dir, keys, stolen := t.TempDir(), t.TempDir(), t.TempDir()
	kept, removed := signed(t, nil, "kept", "", -day, day), signed(t, nil, "removed", "", -day, day)
	for _, in := range []string{keys, stolen} {
		writePEM(t, filepath.Join(in, "ca.crt"), "CERTIFICATE", slices.Concat(kept.Certificate, removed.Certificate)...)
	}
	for name, role := range map[string]string{"a": "node", "b": "node", "admin": "admin"} {
		installCertificate(t, keys, signed(t, kept, name, role, -day, day))
	}
	installCertificate(t, stolen, signed(t, removed, "c", "node", -day, day))
	a := startFounder(t, dir, "a", "--certs", keys)
	startMember(t, dir, "b", "--certs", keys, "--join", a.peer)
	c := startMember(t, dir, "c", "--certs", stolen, "--join", a.peer)

	open := func(authority *tls.Certificate) (conns []*tls.Conn) {
		for address, first := range map[string]string{
			a.client: "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00", a.admin: "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n",
		} {
			conn, err := tls.Dial("tcp", address, showing(signed(t, authority, "admin", "admin", -day, day), kept))
			must(t, err)
			t.Cleanup(func() { conn.Close() })
			must(t, conn.SetDeadline(time.Now().Add(timeout)))
			must(t, errorOf(io.WriteString(conn, first)))
			must(t, errorOf(conn.Read(make([]byte, 1))))
			conns = append(conns, conn)
		}
		return conns
	}
	staying, going := open(kept), open(removed)
	throughC := dial(t, c.client, showing(signed(t, removed, "admin", "admin", -day, day), removed))
	throughC.put("key", "before")

	writePEM(t, filepath.Join(keys, "ca.crt"), "CERTIFICATE", kept.Certificate...)
	for _, conn := range going {
		if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("a connection to %s has outlived its authority", conn.RemoteAddr())
		}
	}
	labtest.Eventually(t, timeout, "node c is cut off", func() bool {
		_, err := pb.NewKVClient(throughC.ActiveConnection()).Range(t.Context(), &pb.RangeRequest{Key: []byte("key")})
		return err != nil && strings.Contains(err.Error(), "no leader")
	})
	for _, conn := range staying {
		must(t, conn.SetDeadline(time.Now().Add(100*time.Millisecond)))
		if _, err := io.ReadAll(conn); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a connection to %s was closed, although its authority is trusted", conn.RemoteAddr())
		}
	}
}
