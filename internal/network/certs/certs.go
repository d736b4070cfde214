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

// now returns the time by which certificates are checked. That is the other nodes' time, if they have outvoted a node's
// wall clock. But no node would accept one whose own certificate is not valid by its time. So it then goes by the wall
// clock, or by the others' time as it last knew that. If it is still too early, it goes by when its certificate was made,
// or the newest that a node has shown it, which has surely passed.
func (c *Credentials) now() time.Time {
	wall, own := time.Now(), c.current().certificate.Leaf
	if c.offset == nil {
		return wall
	}
	valid := func(t time.Time) bool { return !t.Before(own.NotBefore) && !t.After(own.NotAfter) }
	offset := c.offset()
	if offset != 0 || valid(wall) || c.hasTime() {
		c.lastOffset.Store(int64(offset))
	}
	now := wall.Add(-offset)
	for _, t := range []time.Time{now, wall, wall.Add(-time.Duration(c.lastOffset.Load()))} {
		if valid(t) {
			return t
		}
	}
	if now.Before(own.NotBefore) {
		return time.Unix(max(own.NotBefore.Unix(), c.newest.Load()), 0).Add(backdate)
	}
	return now
}

func (c *Credentials) hasTime() bool { return c.HasTime != nil && c.HasTime() }

// verifyNode checks another node's certificate. A node needs its peers to learn the time. So while it has none by which its
// own certificate is valid, it accepts one that has been valid together with that. If its wall clock is early, the start of
// the certificate of a node that it has dialled is also the best news of the time that it has.
func (c *Credentials) verifyNode(state tls.ConnectionState, usage x509.ExtKeyUsage) error {
	own, leaf := c.current().certificate.Leaf, state.PeerCertificates[0] // each side must show one
	options := c.current().options(state.PeerCertificates[1:], usage, c.now())
	unknown := c.Early() && time.Now().Add(-c.offset()).Before(own.NotBefore)
	made := leaf.NotBefore.Add(backdate)
	news := unknown && usage == x509.ExtKeyUsageServerAuth && leaf.NotBefore.After(options.CurrentTime) && made.Before(own.NotAfter)
	if news {
		options.CurrentTime = made
	} else if both := laterStart(own, leaf); c.lost() && both.Before(own.NotAfter) {
		options.CurrentTime = both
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

// laterStart returns when the later of two certificates was made.
func laterStart(a, b *x509.Certificate) time.Time {
	return time.Unix(max(a.NotBefore.Unix(), b.NotBefore.Unix()), 0).Add(backdate)
}

// lost reports whether a node cannot tell if its certificate has run out, or its wall clock is ahead.
func (c *Credentials) lost() bool { return c.offset != nil && c.Late() && !c.hasTime() }

// Late reports whether the holder's certificate has run out, by the best time that it has.
func (c *Credentials) Late() bool { return c.now().After(c.current().certificate.Leaf.NotAfter) }

// Early reports whether the wall clock is before the start of the holder's certificate.
func (c *Credentials) Early() bool { return time.Now().Before(c.current().certificate.Leaf.NotBefore) }

// Expiry returns when the holder's certificate runs out, or one that it depends on, the root included.
func (c *Credentials) Expiry() time.Time { return c.current().expiry }

// PeerListener returns the settings for a node's peer address, which admits only nodes.
func (c *Credentials) PeerListener() *tls.Config {
	config := c.listener(nil, Node)
	forClient := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		one, err := forClient(hello)
		if err == nil && c.lost() {
			one.ClientAuth = tls.RequireAnyClientCert
			one.VerifyConnection = func(state tls.ConnectionState) error { return c.verifyNode(state, x509.ExtKeyUsageClientAuth) }
		}
		return one, err
	}
	return config
}

// AdminListener returns the settings for a node's admin address. It admits monitors too, so all
// but health and metrics must be behind CheckAdmin.
func (c *Credentials) AdminListener() *tls.Config { return c.listener(nil, Admin, Node, Monitor) }

// CheckAdmin returns why the other side of a connection may not administer, or nil if it may.
func CheckAdmin(state tls.ConnectionState) error { return admit(Admin, Node)(state) }

// ClientListener returns the settings for a node's client address, which admits all but monitors. A proxy offers both
// versions of HTTP, and only HTTP/2 carries both gRPC and JSON.
func (c *Credentials) ClientListener() *tls.Config {
	return c.listener([]string{"h2", "http/1.1"}, Client, Admin, Node)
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
		VerifyConnection:   func(state tls.ConnectionState) error { return c.verifyNode(state, x509.ExtKeyUsageServerAuth) },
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
