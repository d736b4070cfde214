// Package certs makes a cluster's certificates, and the TLS settings that enforce their roles.
//
// One authority signs them all, and writes each holder's role into its certificate. A node may do
// anything; an admin may administer and use the store; a client may only use the store; a monitor
// may only read health and metrics. Only a node's certificate can serve. Everything speaks TLS 1.3,
// and every caller must show a certificate.
//
// A directory holds ca.crt, ca.key, and NAME.crt and NAME.key for each holder. ca.crt may have several
// authorities, and NAME.crt has any intermediates after the holder's own. Only the making of
// certificates needs ca.key, which should be kept away from the nodes.
package certs

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"
)

// A Role is what a certificate's holder may do. It is an organizational unit of the subject.
type Role string

// The roles.
const (
	Node    Role = "node"
	Admin   Role = "admin"
	Client  Role = "client"
	Monitor Role = "monitor"
)

var allRoles = []Role{Node, Admin, Client, Monitor}

// nodeHost is a name in every node's certificate that an Authority issues. A client can check for it in place of an address.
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

// now returns the time by which certificates are checked. That is the wall clock, unless a node's own certificate is
// not valid by it, so that no node with the same time would accept it. It then goes by the other nodes' time. If that
// is too early as well, or unknown, it goes by when its certificate was made, or the newest that a node has shown it,
// which has surely passed.
func (c *Credentials) now() time.Time {
	now, own := time.Now(), c.current().certificate.Leaf
	if c.offset == nil || !now.Before(own.NotBefore) && !now.After(own.NotAfter) {
		return now
	}
	if now = now.Add(-c.offset()); now.Before(own.NotBefore) {
		return time.Unix(max(own.NotBefore.Unix(), c.newest.Load()), 0).Add(backdate)
	}
	return now
}

// verifyNode checks the certificate of a node that has been dialled. If the dialler's wall clock is early, and it does
// not have the others' time, the start of a certificate from the authority is the best news of the time that it has.
func (c *Credentials) verifyNode(state tls.ConnectionState) error {
	own, leaf := c.current().certificate.Leaf, state.PeerCertificates[0] // TLS 1.3 lets no server show none
	options := c.current().options(state.PeerCertificates[1:], x509.ExtKeyUsageServerAuth, c.now())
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
func (c *Credentials) Early() bool { return time.Now().Before(c.current().certificate.Leaf.NotBefore) }

// Expiry returns when the holder's certificate runs out, or one that it depends on, the root included.
func (c *Credentials) Expiry() time.Time { return c.current().expiry }

// PeerListener returns the settings for a node's peer address, which admits only nodes.
func (c *Credentials) PeerListener() *tls.Config { return c.listener(nil, Node) }

// AdminListener returns the settings for a node's admin address. It admits monitors too, so all
// but health and metrics must be behind CheckAdmin.
func (c *Credentials) AdminListener() *tls.Config { return c.listener(nil, Admin, Node, Monitor) }

// CheckAdmin returns why the other side of a connection may not administer, or nil if it may.
func CheckAdmin(state tls.ConnectionState) error { return admit(Admin, Node)(state) }

// ClientListener returns the settings for a node's client address, which admits all but monitors. gRPC clients offer
// only HTTP/2, so one that offers both, as curl does, is after the JSON gateway.
func (c *Credentials) ClientListener() *tls.Config {
	return c.listener([]string{"http/1.1", "h2"}, Client, Admin, Node)
}

// Dialer returns the settings for reaching any address of any node. It checks the node's chain and role, and no host
// name, so a node can move without a new certificate.
func (c *Credentials) Dialer() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		ServerName: nodeHost,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &c.current().certificate, nil
		},
		// Package tls has no other way to let the authorities change, or the time depend on the certificate.
		InsecureSkipVerify: true,
		VerifyConnection:   c.verifyNode,
	}
}

func (c *Credentials) listener(protocols []string, roles ...Role) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			b := c.current()
			return &tls.Config{
				MinVersion:       tls.VersionTLS13,
				Certificates:     []tls.Certificate{b.certificate},
				ClientCAs:        b.authority,
				Time:             c.now,
				ClientAuth:       tls.RequireAndVerifyClientCert,
				VerifyConnection: admit(roles...),
				NextProtos:       protocols,

				SessionTicketsDisabled: true, // so that every new connection is checked against the present files
			}, nil
		},
	}
}

// admit checks the other side's role. It runs after the chain is verified.
func admit(roles ...Role) func(tls.ConnectionState) error {
	return func(state tls.ConnectionState) error {
		if len(state.VerifiedChains) == 0 {
			return errors.New("the other side showed no certificate from the cluster's authority")
		}
		return checkRole(state.VerifiedChains[0][0], roles)
	}
}

func checkRole(certificate *x509.Certificate, roles []Role) error {
	if slices.Contains(roles, roleOf(certificate)) {
		return nil
	}
	return fmt.Errorf("the certificate of %q has the role %v: use one from `shapeshift certs --%s NAME`, or with OU=%[3]s in its subject",
		certificate.Subject.CommonName, certificate.Subject.OrganizationalUnit, roles[0])
}
