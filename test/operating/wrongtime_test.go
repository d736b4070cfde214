package operating_test

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/network/certs"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

// No clock follows a reading above clock.MaxReading, so /api/advance must leave the cluster room to run.
func TestAClusterWorksAfterAnyAdvanceThatItAccepts(t *testing.T) {
	if testing.Short() {
		t.Skip("takes half a minute")
	}
	t.Parallel()
	dir := t.TempDir()
	a := startFounder(t, dir, "a")
	b := startMember(t, dir, "b", "--join", a.peer)
	c := startMember(t, dir, "c", "--join", a.peer)
	settled(t, a.admin, "a", "b", "c")
	advance := func(to kv.Revision) error {
		return admin.Client{Addr: a.admin}.Post(t.Context(), "/api/advance", admin.AdvanceRequest{Revision: to})
	}
	if advance(clock.MaxReading-1) != nil {
		must(t, advance(admin.FurthestAdvance(time.Now())))
	}
	time.Sleep(3 * time.Second)
	c.end(syscall.SIGKILL)
	time.Sleep(15 * time.Second)
	c = startMember(t, dir, "c", "--join", a.peer)
	time.Sleep(3 * time.Second)
	for _, p := range []*process{a, b, c} {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		client := dial(t, p.client, nil)
		began := time.Now()
		_, err := client.Put(ctx, "k", "v")
		if err == nil {
			_, err = client.Get(ctx, "k")
		}
		if err != nil || time.Since(began) > 2*time.Second {
			t.Errorf("through %s: %v, after %v", p.client, err, time.Since(began))
		}
	}
}

// A wall clock that is a day behind sees a new certificate as this test's right one sees a certificate of tomorrow.
// P42 in test/audit/promises.md: "no node refuses work for its clock".
func TestAWrongWallClockDoesNotKeepANodeWithCertificatesFromServing(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "certs")
	mustCLI(t, "certs", "--dir", dir, "--node", "genoa-1")
	files, authorityFiles := certs.In(dir, "genoa-1"), certs.In(dir, "ca")
	own, err := tls.LoadX509KeyPair(files.Cert, files.Key)
	must(t, err)
	authority, err := tls.LoadX509KeyPair(authorityFiles.Cert, authorityFiles.Key)
	must(t, err)
	const day = 24 * time.Hour
	own.Leaf.NotBefore, own.Leaf.NotAfter = own.Leaf.NotBefore.Add(day), own.Leaf.NotAfter.Add(day)
	der, err := x509.CreateCertificate(rand.Reader, own.Leaf, authority.Leaf, own.Leaf.PublicKey, authority.PrivateKey)
	must(t, err)
	must(t, os.WriteFile(files.Cert, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600))
	start(t, t.TempDir(), "--name", "genoa-1", "--certs", dir, "--cache-mib", "64").serving()
}

// After 20 s alone a node cannot tell the cluster time. It says so, and how to end that.
func TestANodeWhoseClockIsUncheckedSaysSoUntilItIsRecovered(t *testing.T) {
	if testing.Short() {
		t.Skip("takes half a minute")
	}
	t.Parallel()
	dir := t.TempDir()
	a := startFounder(t, dir, "a")
	b := startMember(t, dir, "b", "--join", a.peer, "--site", "a")
	c := startMember(t, dir, "c", "--join", a.peer, "--site", "a")
	settled(t, a.admin, "a", "b", "c")
	client := dial(t, a.client, nil)
	client.put("k", "v")
	eventually(t, func() error { // b and c may have committed that by themselves, and are about to be lost
		_, err := cli(t, "check", "--admin", a.admin)
		return err
	})
	b.end(syscall.SIGKILL)
	c.end(syscall.SIGKILL)
	time.Sleep(24 * time.Second)
	a.logs("waiting for another to check its clock")

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if empty, err := client.Txn(ctx).Commit(); err == nil {
		t.Errorf("it answered alone, at revision %d", empty.Header.Revision)
	}
	before := clock.FromTime(time.Now().Add(-5 * time.Millisecond))
	status, err := client.Status(t.Context(), a.client)
	if must(t, err); status.Leader != 0 || kv.Revision(status.Header.Revision) < before {
		t.Errorf("at revision %d, its status is %v", before, status)
	}

	mustCLI(t, "recover", "--admin", a.admin, "--lost", "b,c", "--they-are-off", "--yes")
	client = dial(t, giveNewPort(t, a.admin), nil)
	client.expect("k", "v")
	client.put("k", "w")
}
