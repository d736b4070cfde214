package certs

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"os"
	"strings"
	"testing"
	"time"
)

// These tests move the certificates' dates, and not the clock.

const day = 24 * time.Hour

// dated returns the credentials of a node whose certificate is made and runs out at these times from now, and whose wall
// clock the others have found to be ahead by offset.
func dated(t *testing.T, dir, name string, made, ends, offset time.Duration) *Credentials {
	t.Helper()
	authority, _, err := OpenAuthority(dir)
	if err != nil {
		t.Fatal(err)
	}
	signer := authority.signer
	rewrite := func(path string, certificate *x509.Certificate) []byte {
		der, err := x509.CreateCertificate(rand.Reader, certificate, signer.Leaf, certificate.PublicKey, signer.PrivateKey)
		if err != nil {
			t.Fatal(err)
		}
		os.Remove(path)
		if err := writePEM(path, 0o644, "CERTIFICATE", der); err != nil {
			t.Fatal(err)
		}
		return der
	}
	signer.Leaf.NotBefore = time.Now().Add(-100 * day) // an authority is older than what it signs
	rewrite(In(dir, name).CA, signer.Leaf)
	c := issue(t, dir, Request{Role: Node, Name: name})
	leaf := c.current().certificate.Leaf
	leaf.NotBefore, leaf.NotAfter = time.Now().Add(made-backdate), time.Now().Add(ends)
	der := rewrite(In(dir, name).Cert, leaf)
	c.current().certificate.Certificate, c.offset = [][]byte{der}, func() time.Duration { return offset }
	return c
}

// accepts reports whether a node accepts another's certificate, which it must do alike at every address and as a dialler.
func accepts(t *testing.T, node, other *Credentials) bool {
	t.Helper()
	own := []tls.Certificate{other.current().certificate}
	accepted := connects(t, &tls.Config{Certificates: own}, node.Dialer())
	for _, listener := range []*tls.Config{node.PeerListener(), node.AdminListener(), node.ClientListener()} {
		if connects(t, listener, &tls.Config{Certificates: own, InsecureSkipVerify: true}) != accepted {
			t.Errorf("it accepts it as a dialler: %v, and otherwise at some address", accepted)
		}
	}
	return accepted
}

func TestByWhatTimeANodeChecksCertificates(t *testing.T) {
	dir := t.TempDir()
	others := []*Credentials{
		dated(t, dir, "expired", -9*day, -time.Minute, 0),
		dated(t, dir, "until-tomorrow", -9*day, day, 0),
		dated(t, dir, "in-ten-days", 10*day+time.Minute, 99*day, 0),
		dated(t, dir, "in-twenty-days", 20*day, 99*day, 0),
	}
	for _, c := range []struct {
		name               string
		made, ends, offset time.Duration
		loads              bool
		want               [4]bool
	}{
		{"right", -day, 99 * day, 0, true, [4]bool{1: true}},
		{"outvoted", -day, 99 * day, -30 * day, true, [4]bool{2: true, 3: true}},
		{"outvoted-past-its-end", -day, 99 * day, -300 * day, true, [4]bool{1: true}},
		{"right-and-expired", -9 * day, -time.Minute, 0, true, [4]bool{1: true}},
		{"behind", 10 * day, 99 * day, 0, true, [4]bool{2: true, 3: true}},
		{"behind-and-short-lived", 10 * day, 15 * day, 0, true, [4]bool{2: true}},
		{"behind-and-outvoted-by-less", 10 * day, 99 * day, -15 * day, true, [4]bool{2: true}},
		{"behind-and-outvoted", 10 * day, 99 * day, -30 * day, true, [4]bool{2: true, 3: true}},
		{"ahead-and-outvoted", -9 * day, -time.Minute, 30 * time.Minute, true, [4]bool{0: true, 1: true}},
	} {
		node := dated(t, dir, c.name, c.made, c.ends, c.offset)
		node.HasTime = func() bool { return strings.HasPrefix(c.name, "right") }
		if _, err := LoadNode(In(dir, c.name), node.offset); (err == nil) != c.loads {
			t.Errorf("%s: loading: %v", c.name, err)
		}
		var got [4]bool
		for i, other := range others {
			got[i] = accepts(t, node, other)
		}
		if got != c.want {
			t.Errorf("%s accepted %v, and should %v", c.name, got, c.want)
		}
	}
	if _, err := Load(In(dir, "behind")); err == nil {
		t.Error("a holder that is no node loaded a certificate that is not yet valid")
	}
}

// It needs a peer to learn the time from, and the time to accept the peer.
func TestANodeWhoseClockIsBehindAcceptsAPeerWithALaterCertificate(t *testing.T) {
	dir := t.TempDir()
	node, peer := dated(t, dir, "behind", 10*day, 99*day, 0), dated(t, dir, "later", 20*day, 99*day, 0)
	if !connects(t, &tls.Config{Certificates: []tls.Certificate{peer.current().certificate}}, node.Dialer()) {
		t.Error("it refuses the peer")
	}
}

// Its dialler does its own checking, which must let in nothing else that package tls would refuse.
func TestANodeWhoseClockIsBehindTakesTheTimeOnlyFromANodeOfItsCluster(t *testing.T) {
	dir := t.TempDir()
	node := dated(t, dir, "behind", 10*day, 99*day, 0)
	dials := func(certificate tls.Certificate) bool {
		return connects(t, &tls.Config{Certificates: []tls.Certificate{certificate}}, node.Dialer())
	}
	later, shortLived := dated(t, dir, "later", 20*day, 99*day, 0), dated(t, dir, "short-lived", day, 15*day, 0)
	stolen := later.current().certificate
	stolen.PrivateKey = shortLived.current().certificate.PrivateKey
	for name, certificate := range map[string]tls.Certificate{
		"another cluster's node":       dated(t, t.TempDir(), "foreign", 20*day, 99*day, 0).current().certificate,
		"an admin":                     issue(t, dir, Request{Role: Admin, Name: "alice", Hosts: []string{nodeHost}}).current().certificate,
		"one that ends before its own": dated(t, dir, "expired", day, 9*day, 0).current().certificate,
	} {
		if dials(certificate) {
			t.Errorf("it accepts %s", name)
		}
	}
	if !accepts(t, node, shortLived) {
		t.Error("a certificate that it refused has moved its time")
	}
	if dials(stolen) {
		t.Error("it accepts a certificate without its key")
	}
	if !accepts(t, node, later) || accepts(t, node, shortLived) {
		t.Error("it does not go by when the later certificate was made")
	}
}

// Its clock is a month ahead. Until it has started and heard its peers, that is just as if its certificate had expired.
func TestANodeWhoseClockIsPastItsCertificateStarts(t *testing.T) {
	dir := t.TempDir()
	dated(t, dir, "ahead", -40*day, -day, 0)
	if _, err := LoadNode(In(dir, "ahead"), func() time.Duration { return 0 }); err != nil {
		t.Errorf("it does not start: %v", err)
	}
}

// After a cut of 20 s it no longer has the others' time, and needs a connection to get that again.
func TestANodeWhoseClockIsPastItsCertificateReconnectsAfterALongCut(t *testing.T) {
	dir := t.TempDir()
	node, peer := dated(t, dir, "ahead", -9*day, -time.Minute, 30*time.Minute), dated(t, dir, "peer", -9*day, -time.Minute, 0)
	if !accepts(t, node, peer) {
		t.Fatal("it does not go by the others' time")
	}
	node.offset = func() time.Duration { return 0 }
	if !accepts(t, node, peer) {
		t.Error("after the cut it refuses the peer")
	}
}

// A node makes its dialler as it starts. Then its clock goes back ten days, and it does not have the others' time.
func TestANodeWhoseClockGoesBackAcceptsAPeerWithALaterCertificate(t *testing.T) {
	dir := t.TempDir()
	node := dated(t, dir, "node", -day, 99*day, 0)
	running := node.Dialer()
	node.current().certificate.Leaf.NotBefore = node.current().certificate.Leaf.NotBefore.Add(10 * day)
	peer := &tls.Config{Certificates: []tls.Certificate{dated(t, dir, "later", 9*day+12*time.Hour, 99*day, 0).current().certificate}}
	if accepted := connects(t, peer, running); !connects(t, peer, node.Dialer()) {
		t.Error("it refuses the peer even after a restart")
	} else if !accepted {
		t.Error("since its clock went back it refuses the peer")
	}
}

// The others have outvoted its clock, which is ten days ahead or behind. Its own certificate is valid by either time.
func TestANodeWhoseClockIsOutvotedAcceptsAPeerThatIsValidByTheOthersTime(t *testing.T) {
	dir := t.TempDir()
	for offset, peer := range map[time.Duration]*Credentials{
		10 * day:  dated(t, dir, "ends-soon", -30*day, -5*day, 0),
		-10 * day: dated(t, dir, "made-lately", 5*day, 99*day, 0),
	} {
		if !accepts(t, dated(t, dir, "node"+offset.String(), -30*day, 99*day, offset), peer) {
			t.Errorf("with a clock that is %v ahead, it refuses a peer that is valid by the others' time", offset)
		}
	}
}

func TestANodeThatMayBePastItsCertificateAcceptsOnlyPeersUntilItHasTheTime(t *testing.T) {
	dir := t.TempDir()
	node, peer := dated(t, dir, "ahead", -9*day, -day, 0), dated(t, dir, "peer", -8*day, -2*day, 0)
	shows := func(listener *tls.Config, other *Credentials) bool {
		return connects(t, listener, &tls.Config{Certificates: []tls.Certificate{other.current().certificate}, InsecureSkipVerify: true})
	}
	if !shows(node.PeerListener(), peer) || !connects(t, &tls.Config{Certificates: []tls.Certificate{peer.current().certificate}}, node.Dialer()) {
		t.Error("it refuses a peer")
	}
	if shows(node.ClientListener(), peer) || shows(node.AdminListener(), peer) {
		t.Error("it serves a certificate that may have run out")
	}
	for name, other := range map[string]*Credentials{
		"one that ended before its own began": dated(t, dir, "older", -20*day, -10*day, 0),
		"another cluster's":                   dated(t, t.TempDir(), "foreign", -8*day, -2*day, 0),
		"an admin's":                          issue(t, dir, Request{Role: Admin, Name: "alice"}),
	} {
		if shows(node.PeerListener(), other) {
			t.Errorf("it accepts %s", name)
		}
	}
	if connects(t, node.PeerListener(), &tls.Config{InsecureSkipVerify: true}) {
		t.Error("it accepts a peer with no certificate")
	}
	if node.HasTime = func() bool { return true }; accepts(t, node, peer) {
		t.Error("it accepts a certificate that it knows to have run out")
	}
}
