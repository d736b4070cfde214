package rpc

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"time"
)

func TestAnErrorOverHTTP2FollowsTheWholeRequest(t *testing.T) {
	e := start(t, func(e *echo) { e.config.Web = http.NotFoundHandler() })
	transport := &http.Transport{Protocols: new(http.Protocols), ExpectContinueTimeout: time.Hour}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	for _, header := range []http.Header{{}, {"Expect": {"100-continue"}}} {
		const size = 16 * streamWindow
		body, sender := io.Pipe()
		sent := make(chan int64)
		go func() {
			n, _ := io.Copy(sender, bytes.NewReader(make([]byte, size)))
			sender.Close()
			sent <- n
		}()
		request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+e.address, body))
		request.Header, request.ContentLength = header, size
		response := must(transport.RoundTrip(request))
		response.Body.Close()
		if n := <-sent; n != size || response.StatusCode != http.StatusNotFound {
			t.Errorf("with the headers %v, it gave %s after %d bytes", header, response.Status, n)
		}
	}
}
