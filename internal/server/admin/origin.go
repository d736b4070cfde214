package admin

import (
	"fmt"
	"mime"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/network/certs"
)

// SameOriginOnly keeps other web pages from using the API through an operator's browser, which can reach
// loopback and may hold an admin certificate.
func SameOriginOnly(hosts []string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("X-Frame-Options", "DENY")
		switch {
		case r.TLS == nil && !knownHost(hosts, r.Host):
			const problem = "this node is not known as %q; use its IP address, or start it with --admin-hosts"
			http.Error(w, fmt.Sprintf(problem, r.Host), http.StatusForbidden)
		case fromAnotherPage(r) && !opensFrontPage(r):
			http.Error(w, "requests from other web pages are refused", http.StatusForbidden)
		case r.Method == http.MethodPost && strings.HasPrefix(r.URL.Path, "/api/") && !sendsJSON(r):
			// No form can send this type, and a script must first ask permission, which is never given.
			http.Error(w, "send Content-Type: application/json", http.StatusUnsupportedMediaType)
		default:
			next.ServeHTTP(w, r)
		}
	})
}

// adminsOnly turns away a monitor's certificate, which the listener lets in for probes and metrics.
func adminsOnly(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.TLS != nil {
			if err := certs.CheckAdmin(*r.TLS); err != nil {
				http.Error(w, err.Error(), http.StatusForbidden)
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}

// knownHost defeats DNS rebinding, by which a page has its own name resolve to this node and so
// becomes the same origin. Its requests still carry that name. Under TLS the certificate does this job.
func knownHost(hosts []string, hostPort string) bool {
	host, _, err := net.SplitHostPort(hostPort)
	if err != nil {
		host = strings.Trim(hostPort, "[]")
	}
	if _, err := netip.ParseAddr(host); err == nil {
		return true
	}
	same := func(known string) bool { return strings.EqualFold(known, host) }
	return same("localhost") || slices.ContainsFunc(hosts, same)
}

func fromAnotherPage(r *http.Request) bool {
	if site := r.Header.Get("Sec-Fetch-Site"); site != "" && site != "same-origin" && site != "none" {
		return true
	}
	origin := r.Header.Get("Origin")
	if origin == "" {
		return false
	}
	parsed, err := url.Parse(origin)
	return err != nil || parsed.Host != r.Host
}

// opensFrontPage reports whether the request is somebody following a link to this node.
func opensFrontPage(r *http.Request) bool {
	return r.Method == http.MethodGet && r.URL.Path == "/" && r.Header.Get("Sec-Fetch-Mode") == "navigate"
}

func sendsJSON(r *http.Request) bool {
	mediaType, _, err := mime.ParseMediaType(r.Header.Get("Content-Type"))
	return err == nil && mediaType == "application/json"
}
