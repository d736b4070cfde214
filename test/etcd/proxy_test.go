package etcd

import (
	"net/http"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/network/certs"
)

// A reverse proxy offers both versions of HTTP, whatever it is about to forward.
func TestAProxyThatOffersBothVersionsOfHTTPCanForwardGRPC(t *testing.T) {
	etcd, ours, issue := runBothWithTLS(t)
	transport := &http.Transport{TLSClientConfig: sure(certs.Load(issue(certs.Client, "proxy")))(t).Dialer(), ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	for name, address := range map[string]string{"etcd": etcd, "ours": ours} {
		const emptyMessage = "\x00\x00\x00\x00\x00"
		url := "https://" + address + "/etcdserverpb.Maintenance/Status"
		r := sure((&http.Client{Transport: transport}).Post(url, "application/grpc", strings.NewReader(emptyMessage)))(t)
		if r.Body.Close(); r.StatusCode != http.StatusOK {
			t.Errorf("%s answered %s %s", name, r.Proto, r.Status)
		}
	}
}
