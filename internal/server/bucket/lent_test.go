package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
)

// lentBy returns what a node is lent, to put "new" in a mock store and to get "old".
func lentBy(t *testing.T, store http.HandlerFunc) Bucket {
	server := httptest.NewServer(store)
	t.Cleanup(server.Close)
	l, err := Parse("s3://name", S3{Endpoint: server.URL, AccessKey: "id", SecretKey: "hush"})
	if err == nil {
		l, err = l.Lend(t.Context(), "new", "old")
	}
	if err != nil {
		t.Fatal(err)
	}
	return l.Lent
}

// Amazon requires these to be signed if they are sent.
func TestALentPutSendsNoHeaderThatItsURLShouldSign(t *testing.T) {
	b := lentBy(t, func(w http.ResponseWriter, r *http.Request) {
		signed := strings.Split(r.URL.Query().Get("X-Amz-SignedHeaders"), ";")
		for name := range r.Header {
			if name = strings.ToLower(name); (name == "content-md5" || strings.HasPrefix(name, "x-amz-")) && !slices.Contains(signed, name) {
				t.Errorf("%s is not signed", name)
			}
		}
	})
	if err := b.Put(t.Context(), "new", []byte("piece")); err != nil {
		t.Error(err)
	}
}

func TestAnAnswerInChunksIsReadUpToItsLimit(t *testing.T) {
	b := lentBy(t, func(w http.ResponseWriter, _ *http.Request) {
		w.(http.Flusher).Flush()
		io.WriteString(w, "piece")
	})
	if data, err := b.Get(t.Context(), "old", 5); err != nil || string(data) != "piece" {
		t.Errorf("got %q and %v", data, err)
	}
	if _, err := b.Get(t.Context(), "old", 4); !errors.Is(err, ErrTooLong) {
		t.Errorf("beyond the limit, got %v", err)
	}
}

func TestOnlyARefusalOfTheRequestItselfIsFinal(t *testing.T) {
	for _, c := range []struct {
		status int
		code   string
		final  bool
	}{{403, "AccessDenied", true}, {404, "NoSuchBucket", true}, {400, "RequestTimeout", false}, {400, "Throttling", false}, {503, "SlowDown", false}} {
		b := lentBy(t, func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(c.status)
			fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", c.code)
		})
		if err := b.Put(t.Context(), "new", nil); err == nil || errors.Is(err, ErrRefused) != c.final {
			t.Errorf("%s gave %v", c.code, err)
		}
	}
}

// This only signs, and connects to nothing.
func TestARegionThatAmazonsEndpointNamesIsKept(t *testing.T) {
	was := transport
	defer func() { transport = was }()
	transport = &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		t.Error("it tried to connect")
		return nil, net.ErrClosed
	}}
	const plain, dualStack = "https://s3.eu-west-1.amazonaws.com", "https://s3.dualstack.eu-west-1.amazonaws.com"
	for _, c := range [][2]string{{plain, ""}, {plain, "us-west-2"}, {dualStack, ""}} {
		endpoint, region := c[0], c[1]
		l, err := Parse("s3://name", S3{Endpoint: endpoint, Region: region, AccessKey: "id", SecretKey: "hush"})
		if err == nil {
			l, err = l.Lend(t.Context(), "new")
		}
		if err != nil || !strings.HasPrefix(l.Lent.Base, endpoint) || !strings.Contains(l.Lent.Queries["PUT new"], "eu-west-1") {
			t.Errorf("with the region %q, a node is lent %+v (%v)", region, l.Lent, err)
		}
	}
}
