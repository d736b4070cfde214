package node

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"syscall"
	"time"
	"unicode"
)

const (
	reloadInterval = 500 * time.Millisecond
	// In each refusalWindow, a port logs each reason once for each machine, up to maxRefusals lines.
	refusalWindow = 10 * time.Second
	maxRefusals   = 20
)

// reloadCertificates polls the files until ctx ends. Their contents are compared, which works however they are replaced.
func (p *process) reloadCertificates(ctx context.Context) {
	var logged string // the gist of the failure, while it lasts
	for range ticks(reloadInterval, ctx.Done()) {
		changed, err := p.credentials.Reload()
		if changed {
			p.Logger.Info("reloaded the certificates", "expires", p.credentials.Expiry())
		}
		if err == nil {
			logged = ""
		} else if gist(err) != logged {
			logged = gist(err)
			p.Logger.Warn("cannot reload the certificates, so the old ones stay in use", "reason", err)
		}
	}
}

// gist returns an error's text without its times and port numbers, by which repeats of it would differ.
func gist(err error) string {
	return strings.Join(strings.FieldsFunc(err.Error(), unicode.IsDigit), "")
}

// A handshakeLog says why TLS handshakes fail, which the other side is often not told. Its zero value is ready for use.
type handshakeLog struct {
	mu     sync.Mutex
	since  time.Time
	logged map[string]map[string]bool // by port, then by machine and reason
}

// note is given the result of a handshake.
func (h *handshakeLog) note(logger *slog.Logger, port string, c net.Conn, err error) {
	// A port check hangs up without a word, and a listener that makes room says so itself.
	if err == nil || errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, net.ErrClosed) {
		return
	}
	address := c.RemoteAddr().String()
	if host, _, _ := net.SplitHostPort(address); !h.isNews(port, host+gist(err)) {
		return
	}
	args := []any{"port", port, "address", address, "reason", err}
	if refused, is := errors.AsType[*tls.CertificateVerificationError](err); is && len(refused.UnverifiedCertificates) > 0 {
		shown := refused.UnverifiedCertificates[0]
		args = append(args, "subject", shown.Subject.String(), "issuer", shown.Issuer.String())
	}
	logger.Warn("a TLS handshake failed", args...)
}

func (h *handshakeLog) isNews(port, what string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.since) > refusalWindow {
		h.since, h.logged = time.Now(), make(map[string]map[string]bool)
	}
	if h.logged[port] == nil {
		h.logged[port] = make(map[string]bool)
	}
	if h.logged[port][what] || len(h.logged[port]) >= maxRefusals {
		return false
	}
	h.logged[port][what] = true
	return true
}
