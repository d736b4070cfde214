// Package certs makes a cluster's certificates, and the TLS settings that enforce their roles.
//
// One authority signs them all, and writes each holder's role into its certificate. A node may do
// anything; an admin may administer and use the store; a client may only use the store; a monitor
// may only read health and metrics. Only a node's certificate can serve. Everything speaks TLS 1.3,
// and every caller must show a certificate.
//
// A directory holds ca.crt, ca.key, and NAME.crt and NAME.key for each holder. Only the making of
// certificates needs ca.key, which should be kept away from the nodes.
package certs

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"
)

// A Role is what a certificate's holder may do. It is the subject's organizational unit.
type Role string

// The roles.
const (
	Node    Role = "node"
	Admin   Role = "admin"
	Client  Role = "client"
	Monitor Role = "monitor"
)

// nodeHost is a name in every node's certificate and no other. Our own diallers check for it
// instead of the address, so a node can move without a new certificate.
const nodeHost = "node.shapeshift.invalid"

const authorityName = "ca"

// Files names the PEM files of one holder.
type Files struct{ CA, Cert, Key string }

// In returns the files of a holder in a directory of certificates.
func In(dir, name string) Files {
	return Files{
		CA:   filepath.Join(dir, authorityName+".crt"),
		Cert: filepath.Join(dir, name+".crt"),
		Key:  filepath.Join(dir, name+".key"),
	}
}

// Credentials are a holder's certificate and key, and the authority that it trusts.
type Credentials struct {
	certificate tls.Certificate
	authority   *x509.CertPool
	// offset returns how far the other nodes have found the wall clock to be ahead. It is nil but for a node.
	offset func() time.Duration
	// newest is the latest start, in Unix seconds, of a node's certificate that was met while the time was unknown.
	newest atomic.Int64
}

// Load reads a holder's files, and checks that its certificate is valid and has one of the roles.
// With no roles, any will do.
func Load(files Files, roles ...Role) (*Credentials, error) { return load(files, nil, roles) }

// LoadNode is Load for a node, whose wall clock may be wrong. offset returns how far ahead it is known to be, or zero.
func LoadNode(files Files, offset func() time.Duration) (*Credentials, error) {
	return load(files, offset, []Role{Node})
}

func load(files Files, offset func() time.Duration, roles []Role) (*Credentials, error) {
	pem, err := os.ReadFile(files.CA)
	if err != nil {
		return nil, fmt.Errorf("%w: make certificates with `shapeshift certs`", err)
	}
	c := &Credentials{authority: x509.NewCertPool(), offset: offset}
	if !c.authority.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("%s holds no certificate: use the ca.crt from `shapeshift certs`", files.CA)
	}
	if c.certificate, err = tls.LoadX509KeyPair(files.Cert, files.Key); err != nil {
		return nil, fmt.Errorf("%s: %w: use a certificate and its key from `shapeshift certs`", files.Cert, err)
	}
	leaf := c.certificate.Leaf
	options := x509.VerifyOptions{
		Roots: c.authority, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}, CurrentTime: c.now(),
	}
	if _, err := leaf.Verify(options); err != nil {
		return nil, fmt.Errorf("%s: %w: check this machine's clock, or make a new one with the authority in %s", files.Cert, err, files.CA)
	}
	if len(roles) > 0 {
		if err := checkRole(leaf, roles); err != nil {
			return nil, fmt.Errorf("%s: %w", files.Cert, err)
		}
	}
	return c, nil
}

// now returns the time by which certificates are checked. That is the wall clock, unless a node's own certificate is
// not valid by it, so that no node with the same time would accept it. It then goes by the other nodes' time. If that
// is too early as well, or unknown, it goes by when its certificate was made, or the newest that a node has shown it,
// which has surely passed.
func (c *Credentials) now() time.Time {
	now, own := time.Now(), c.certificate.Leaf
	if c.offset == nil || !now.Before(own.NotBefore) && !now.After(own.NotAfter) {
		return now
	}
	if now = now.Add(-c.offset()); now.Before(own.NotBefore) {
		return time.Unix(max(own.NotBefore.Unix(), c.newest.Load()), 0).Add(backdate)
	}
	return now
}

// verifyEarly checks a node's certificate for one whose wall clock may be early. Until it has the others' time, the
// start of a certificate from the authority is the best news of the time that it has.
func (c *Credentials) verifyEarly(state tls.ConnectionState) error {
	own, leaf := c.certificate.Leaf, state.PeerCertificates[0] // TLS 1.3 lets no server show none
	options := x509.VerifyOptions{Roots: c.authority, DNSName: nodeHost, CurrentTime: c.now()}
	unknown := c.Early() && time.Now().Add(-c.offset()).Before(own.NotBefore)
	made := leaf.NotBefore.Add(backdate)
	news := unknown && leaf.NotBefore.After(options.CurrentTime) && made.Before(own.NotAfter)
	if news {
		options.CurrentTime = made
	}
	if _, err := leaf.Verify(options); err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
	}
	if err := checkRole(leaf, []Role{Node}); err != nil {
		return err
	}
	for start := leaf.NotBefore.Unix(); news; {
		known := c.newest.Load()
		news = known < start && !c.newest.CompareAndSwap(known, start)
	}
	return nil
}

// Early reports whether the wall clock is before the start of the holder's certificate.
func (c *Credentials) Early() bool { return time.Now().Before(c.certificate.Leaf.NotBefore) }

// Expiry returns when the holder's certificate runs out.
func (c *Credentials) Expiry() time.Time { return c.certificate.Leaf.NotAfter }

// PeerListener returns the settings for a node's peer address, which admits only nodes.
func (c *Credentials) PeerListener() *tls.Config { return c.listener(Node) }

// AdminListener returns the settings for a node's admin address. It admits monitors too, so all
// but health and metrics must be behind CheckAdmin.
func (c *Credentials) AdminListener() *tls.Config { return c.listener(Admin, Node, Monitor) }

// CheckAdmin returns why the other side of a connection may not administer, or nil if it may.
func CheckAdmin(state tls.ConnectionState) error { return admit(Admin, Node)(state) }

// ClientListener returns the settings for a node's client address, which admits all but monitors.
func (c *Credentials) ClientListener() *tls.Config { return c.listener(Client, Admin, Node) }

// Dialer returns the settings for reaching any address of any node.
func (c *Credentials) Dialer() *tls.Config {
	config := &tls.Config{
		MinVersion:       tls.VersionTLS13,
		Certificates:     []tls.Certificate{c.certificate},
		RootCAs:          c.authority,
		ServerName:       nodeHost,
		Time:             c.now,
		VerifyConnection: admit(Node),
	}
	if c.offset != nil && c.Early() { // package tls has no other way to let the time depend on the certificate
		config.InsecureSkipVerify, config.VerifyConnection = true, c.verifyEarly
	}
	return config
}

func (c *Credentials) listener(roles ...Role) *tls.Config {
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		Certificates:     []tls.Certificate{c.certificate},
		ClientCAs:        c.authority,
		Time:             c.now,
		ClientAuth:       tls.RequireAndVerifyClientCert,
		VerifyConnection: admit(roles...),
	}
}

// admit checks the other side's role. It runs after the chain is verified, and on resumption too.
func admit(roles ...Role) func(tls.ConnectionState) error {
	return func(state tls.ConnectionState) error {
		if len(state.VerifiedChains) == 0 {
			return errors.New("the other side showed no certificate from the cluster's authority")
		}
		return checkRole(state.VerifiedChains[0][0], roles)
	}
}

func checkRole(certificate *x509.Certificate, roles []Role) error {
	units := certificate.Subject.OrganizationalUnit
	if len(units) == 1 && slices.Contains(roles, Role(units[0])) {
		return nil
	}
	return fmt.Errorf("the certificate of %q has the role %v: use one from `shapeshift certs --%s NAME`",
		certificate.Subject.CommonName, units, roles[0])
}
