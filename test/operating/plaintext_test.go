package operating_test

import (
	"crypto/tls"
	"testing"
)

func TestATLSClientOfANodeWithoutTLSIsLogged(t *testing.T) {
	t.Parallel()
	p := start(t, t.TempDir()).serving()
	if _, err := tls.Dial("tcp", p.client, nil); err == nil {
		t.Fatal("the handshake succeeded")
	}
	p.logs("a client uses TLS")
}
