package certs

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"runtime"
	"time"
	"weak"
)

// Track has a connection closed once a Reload has removed the authority of its other side. Its handshake may be yet to come.
// drain, if not nil, is called first, and may wait for its calls to end.
func (c *Credentials) Track(conn *tls.Conn, drain func(remote net.Addr)) {
	tracked := weak.Make(conn) // servers do not say when they are done with one
	c.connections.Store(tracked, drain)
	runtime.AddCleanup(conn, c.connections.Delete, any(tracked))
}

// closeDistrusted returns at once. Each connection has a goroutine, since its state waits for any handshake.
func (c *Credentials) closeDistrusted() {
	for tracked, drain := range c.connections.Range {
		conn, drain := tracked.(weak.Pointer[tls.Conn]).Value(), drain.(func(net.Addr))
		if conn == nil {
			continue
		}
		go func() {
			if shown := conn.ConnectionState().PeerCertificates; len(shown) == 0 || c.hasAuthorityOf(shown) {
				return
			}
			if drain != nil {
				drain(conn.RemoteAddr())
			}
			_ = conn.NetConn().Close() // it may have been closed already
		}()
	}
}

// hasAuthorityOf also accepts a chain that was valid when it was made, since its expiry ends no connection.
func (c *Credentials) hasAuthorityOf(chain []*x509.Certificate) bool {
	for _, at := range []time.Time{c.now(), laterStart(chain[0], chain[0]), chain[0].NotAfter} {
		if _, err := chain[0].Verify(c.current().options(chain[1:], x509.ExtKeyUsageAny, at)); err == nil {
			return true
		}
	}
	return false
}
