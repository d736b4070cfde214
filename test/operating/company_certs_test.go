package operating_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/network/certs"
)

const day = 24 * time.Hour

// signed returns a certificate as a company would issue it, with the chain of its issuer. With no role it is an
// authority, and with no issuer a root.
func signed(t *testing.T, issuer *tls.Certificate, name, role string, from, until time.Duration, usages ...x509.ExtKeyUsage) *tls.Certificate {
	t.Helper()
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(t, err)
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: name, OrganizationalUnit: []string{"Platform", role}},
		NotBefore: time.Now().Add(from), NotAfter: time.Now().Add(until), IPAddresses: []net.IP{{127, 0, 0, 1}},
		BasicConstraintsValid: true, IsCA: role == "", ExtKeyUsage: usages,
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	must(t, err)
	leaf, err := x509.ParseCertificate(der)
	must(t, err)
	return &tls.Certificate{Certificate: append([][]byte{der}, issuer.Certificate...), Leaf: leaf, PrivateKey: key}
}

func writePEM(t *testing.T, path, kind string, blocks ...[]byte) {
	t.Helper()
	var text []byte
	for _, block := range blocks {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: block})...)
	}
	must(t, os.WriteFile(path, text, 0o600))
}

func installCertificate(t *testing.T, dir string, c *tls.Certificate) {
	t.Helper()
	files := certs.In(dir, c.Leaf.Subject.CommonName)
	key, err := x509.MarshalPKCS8PrivateKey(c.PrivateKey)
	must(t, err)
	writePEM(t, files.Cert, "CERTIFICATE", c.Certificate...)
	writePEM(t, files.Key, "PRIVATE KEY", key)
}

// showing returns the settings of an ordinary client, which shows its certificate whatever the server asks for.
func showing(c, root *tls.Certificate) *tls.Config {
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AddCert(root.Leaf)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c, nil }
	return config
}

func TestACompanysCertificatesWorkAndAreReplacedWithNoRestart(t *testing.T) {
	t.Parallel()
	dir, keys := t.TempDir(), t.TempDir()
	deploy := func(issuerLasts time.Duration) (root, issuer, operator *tls.Certificate) {
		root = signed(t, nil, "root", "", -day, 900*day)
		issuer = signed(t, root, "issuer", "", -day, issuerLasts)
		operator = signed(t, issuer, "admin", "admin", -day, 90*day)
		writePEM(t, filepath.Join(keys, "ca.crt"), "CERTIFICATE", root.Certificate...)
		installCertificate(t, keys, operator)
		for _, name := range []string{"a", "b", "c"} {
			installCertificate(t, keys, signed(t, issuer, name, "node", -day, 90*day))
		}
		return root, issuer, operator
	}
	oldRoot, oldIssuer, oldOperator := deploy(10 * day)
	a := startFounder(t, dir, "a", "--certs", keys)
	expiresIn := func(config *tls.Config, want time.Duration) {
		t.Helper()
		client := http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
		eventually(t, func() error {
			response, err := client.Get("https://" + a.admin + "/metrics")
			if err != nil {
				return err
			}
			defer response.Body.Close()
			text, _ := io.ReadAll(response.Body)
			found := regexp.MustCompile(`(?m)^shapeshift_certificate_remaining_seconds (\S+)`).FindSubmatch(text)
			if left, _ := strconv.ParseFloat(string(found[1]), 64); (time.Duration(left) * time.Second).Round(day) != want {
				return fmt.Errorf("the metric says %v s, want %v", left, want)
			}
			return nil
		})
	}
	dial(t, a.client, showing(oldOperator, oldRoot)).put("key", "kept")
	expiresIn(showing(oldOperator, oldRoot), 10*day)

	must(t, os.WriteFile(filepath.Join(keys, "a.key"), nil, 0o600))
	a.logs("cannot reload the certificates")
	installCertificate(t, keys, signed(t, oldIssuer, "a", "node", day, 2*day))
	a.logs("is not valid until")
	installCertificate(t, keys, signed(t, oldIssuer, "a", "node", -day, 2*day, x509.ExtKeyUsageClientAuth))
	a.logs("serverAuth")
	expiresIn(showing(oldOperator, oldRoot), 10*day)

	root, issuer, operator := deploy(500 * day)
	expiresIn(showing(operator, root), 90*day)
	b := startMember(t, dir, "b", "--certs", keys, "--join", a.peer)
	dial(t, b.client, showing(operator, root)).expect("key", "kept")

	for reason, shown := range map[string]*tls.Certificate{
		"unknown authority.*CN=issuer": oldOperator,
		"has expired.*CN=late":         signed(t, issuer, "late", "admin", -2*day, -day),
		"guest.* has the role":         signed(t, issuer, "guest", "Sales", -day, day),
		"didn't provide a certificate": {},
	} {
		for port, address := range map[string]string{"client": a.client, "admin": a.admin} {
			eventually(t, func() error {
				if c, err := tls.Dial("tcp", address, showing(shown, root)); err == nil {
					c.SetDeadline(time.Now().Add(time.Second))
					c.Read(make([]byte, 1))
					c.Close()
				}
				if !regexp.MustCompile("WARN.* port=" + port + " .*" + reason).MatchString(a.log()) {
					return fmt.Errorf("the %s port has not logged %q", port, reason)
				}
				return nil
			})
		}
	}
}
