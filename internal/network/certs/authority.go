package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"regexp"
	"slices"
	"time"
)

const (
	authorityLifetime = 20 * 365 * 24 * time.Hour
	// DefaultLifetime is the longest that Apple's systems accept of a server's certificate.
	DefaultLifetime = 825 * 24 * time.Hour
	// backdate lets a machine whose clock is behind accept a new certificate.
	backdate = time.Hour
)

var (
	validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)
	validHost = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)
)

// An Authority signs certificates into its directory. It never overwrites a file.
type Authority struct {
	dir    string
	signer tls.Certificate
}

// OpenAuthority loads the authority in dir, or makes one if there is none, and reports which.
func OpenAuthority(dir string) (a *Authority, created bool, err error) {
	files := In(dir, authorityName)
	created = !exists(files.Cert) && !exists(files.Key)
	if created {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return nil, false, err
		}
		template := &x509.Certificate{
			// The suffix tells one cluster's authority from another's in a browser or a trust store.
			Subject:               pkix.Name{CommonName: "Shapeshift CA " + rand.Text()[:8]},
			KeyUsage:              x509.KeyUsageCertSign,
			BasicConstraintsValid: true,
			IsCA:                  true,
			MaxPathLenZero:        true,
		}
		if err := create(files, template, authorityLifetime, nil); err != nil {
			return nil, false, err
		}
	}
	signer, err := tls.LoadX509KeyPair(files.Cert, files.Key)
	if err != nil {
		return nil, false, fmt.Errorf("%w: adding certificates needs both ca.crt and ca.key in %s", err, dir)
	}
	return &Authority{dir: dir, signer: signer}, created, nil
}

// A Request describes a certificate to make.
type Request struct {
	Role     Role
	Name     string
	Hosts    []string      // for a node: the names and IP addresses that clients reach it by, besides loopback
	Lifetime time.Duration // zero means DefaultLifetime
}

// Check reports what would keep the request from being met in dir.
func (r Request) Check(dir string) error {
	if !validName.MatchString(r.Name) || r.Name == authorityName {
		return fmt.Errorf("%q cannot name a certificate: use letters, digits, '.', '_' and '-', and not %q",
			r.Name, authorityName)
	}
	if !slices.Contains(allRoles, r.Role) {
		return fmt.Errorf("%q is not a role: use node, admin, client or monitor", r.Role)
	}
	if r.Lifetime < 0 {
		return errors.New("a certificate's lifetime must be positive")
	}
	for _, host := range r.Hosts {
		if net.ParseIP(host) == nil && !validHost.MatchString(host) {
			return fmt.Errorf("%q is not a host: give a DNS name or an IP address, without a port", host)
		}
	}
	files := In(dir, r.Name)
	if exists(files.Cert) || exists(files.Key) {
		return fmt.Errorf("%s already has a certificate: choose another name, or delete %s and %s to renew it",
			r.Name, files.Cert, files.Key)
	}
	return nil
}

// Issue makes a key and a certificate.
func (a *Authority) Issue(r Request) (Files, error) {
	if err := r.Check(a.dir); err != nil {
		return Files{}, err
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: r.Name, OrganizationalUnit: []string{string(r.Role)}},
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
	if r.Role == Node {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		for _, host := range append([]string{nodeHost, "localhost", "127.0.0.1", "::1"}, r.Hosts...) {
			if ip := net.ParseIP(host); ip != nil {
				template.IPAddresses = append(template.IPAddresses, ip)
			} else {
				template.DNSNames = append(template.DNSNames, host)
			}
		}
	}
	if r.Lifetime == 0 {
		r.Lifetime = DefaultLifetime
	}
	files := In(a.dir, r.Name)
	return files, create(files, template, r.Lifetime, &a.signer)
}

// create writes a new key and its certificate, which signs itself if there is no signer. Keys are
// P-256, since browsers do not take Ed25519.
func create(files Files, template *x509.Certificate, lifetime time.Duration, signer *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-backdate)
	template.NotAfter = template.NotBefore.Add(lifetime)
	certificate, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := writePEM(files.Key, 0o600, "PRIVATE KEY", private); err != nil {
		return err
	}
	return writePEM(files.Cert, 0o644, "CERTIFICATE", certificate)
}

func writePEM(path string, mode fs.FileMode, kind string, der []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	return errors.Join(pem.Encode(file, &pem.Block{Type: kind, Bytes: der}), file.Sync(), file.Close())
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
