package etcd

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/embed"

	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// A jsonClient calls one store's gateway.
type jsonClient struct {
	t *testing.T
	*http.Client
	base   string
	header http.Header
}

func (c *jsonClient) open(method, path string, body io.Reader) *http.Response {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	c.t.Cleanup(cancel)
	request := sure(http.NewRequestWithContext(ctx, method, c.base+path, body))(c.t)
	request.Header = c.header.Clone()
	return sure(c.Do(request))(c.t)
}

// call takes a method, a path and any body, and returns the status and the answer.
func (c *jsonClient) call(request string) string {
	parts := strings.SplitN(request+" ", " ", 3)
	response := c.open(parts[0], parts[1], strings.NewReader(parts[2]))
	defer response.Body.Close()
	answer := sure(io.ReadAll(response.Body))(c.t)
	if token := regexp.MustCompile(`"token": ?"(.*?)"`).FindSubmatch(answer); token != nil {
		c.header.Set("Authorization", string(token[1]))
	}
	return fmt.Sprint(response.StatusCode, " ", general(answer))
}

var particular = regexp.MustCompile(`"(\w*revision|rev|cluster_id|member_id|raft_term|token)":"[^"]+"`)

// general takes out of an answer the values that are of one store alone, and the spaces that protojson adds at random.
func general(answer []byte) string {
	text := strings.Join(strings.Fields(string(answer)), "")
	if len(text) > 1<<20 { // none so long is compared, and under the race detector the search takes seconds
		return text
	}
	return particular.ReplaceAllString(text, "$1")
}

func (c *jsonClient) stream(path string, body io.Reader) (next func() string) {
	lines := bufio.NewReader(c.open("POST", path, body).Body)
	return func() string { return general(sure(lines.ReadBytes('\n'))(c.t)) }
}

// byBothVersions runs a test with a client of HTTP/1.1, and with one of HTTP/2.
func byBothVersions(t *testing.T, test func(*testing.T, *http.Client)) {
	t.Parallel()
	second := &http.Transport{Protocols: new(http.Protocols)}
	second.Protocols.SetUnencryptedHTTP2(true)
	t.Run("1", func(t *testing.T) { test(t, new(http.Client)) })
	t.Run("2", func(t *testing.T) { test(t, &http.Client{Transport: second}) })
}

func TestTheGatewayIsTheSameAsEtcds(t *testing.T) { byBothVersions(t, compareGateways) }

func compareGateways(t *testing.T, ours *http.Client) {
	etcd := runEtcd(t, func(c *embed.Config) {
		c.EnableGRPCGateway, c.ListenClientUrls = true, []url.URL{{Scheme: "http", Host: labtest.Address(t)}}
	})
	var answers [2][]string
	for i, address := range []string{etcd, startStore(t, 1, "genoa").Nodes()[0].Client} {
		c := &jsonClient{t, []*http.Client{{}, ours}[i], "http://" + address, make(http.Header)}
		calls := func(requests string) {
			for request := range strings.Lines(strings.TrimSpace(requests)) {
				request = strings.TrimSpace(request)
				answers[i] = append(answers[i], request+": "+c.call(request))
			}
		}
		// The keys are a, b and z: YQ==, Yg== and eg==.
		watch := c.stream("/v3/watch", strings.NewReader(`{"create_request":{"key":"YQ==","prev_kv":true}}`))
		answers[i] = append(answers[i], watch())
		calls(`
			GET /version
			GET /health
			GET /livez
			GET /readyz
			GET /nothing
			POST /v3/nothing
			GET /v3/kv/range
			POST /v3/kv/range
			POST /v3/kv/range {"key":
			POST /v3/kv/range {"key":"!"}
			POST /v3/lease/grant {"ID":5,"TTL":"1000"}
			POST /v3/lease/grant {"ID":5}
			POST /v3/kv/put {"key":"YQ==","value":"dg==","lease":"5","unknown":1}
			POST /v3/kv/put {"key":"YQ==","lease":6}
			POST /v3beta/kv/range {"key":"AA==","rangeEnd":"AA==","sort_order":"DESCEND"}
			POST /v3/kv/txn {"compare":[{"key":"YQ==","target":"LEASE","lease":5}],"success":[{"requestPut":{"key":"Yg=="}},{"request_range":{"key":"Yg=="}}]}
			POST /v3/kv/deleterange {"key":"Yg==","prev_kv":true}
			POST /v3/lease/keepalive {"ID":5} {"ID":6}
			POST /v3/lease/leases {}
			POST /v3/kv/lease/timetolive {"ID":6}
			POST /v3/maintenance/alarm {}
			POST /v3/lock/lock {"name":"Yg==","lease":5}
			POST /v3/election/leader {"name":"eg=="}
			POST /v3/election/campaign {"name":"eg==","lease":5,"value":"dg=="}`)
		answers[i] = append(answers[i], c.stream("/v3/election/observe", strings.NewReader(`{"name":"eg=="}`))(), watch())
		calls(`POST /v3/lease/revoke {"ID":5}`)
		answers[i] = append(answers[i], watch())
		calls(`
			POST /v3/auth/user/add {"name":"root","password":"p"}
			POST /v3/auth/user/add {"name":"ann","password":"p"}
			POST /v3/auth/user/grant {"user":"root","role":"root"}
			POST /v3/auth/enable
			GET /health
			POST /v3/kv/range {"key":"YQ=="}
			POST /v3/auth/authenticate {"name":"ann","password":"p"}
			POST /v3/kv/range {"key":"YQ=="}
			POST /v3/lock/lock {"name":"Yg=="}`)
		answers[i] = append(answers[i], c.stream("/v3/watch", strings.NewReader(`{"create_request":{"key":"YQ=="}}`))())
		calls(`
			POST /v3/auth/authenticate {"name":"root","password":"p"}
			POST /v3/kv/range {"key":"YQ=="}`)
	}
	for i, want := range answers[0] {
		if got := answers[1][i]; got != want {
			t.Errorf("\ngot:  %s\nwant: %s", got, want)
		}
	}
}

func TestNoPathOfTheGatewayServesAKeyToAStranger(t *testing.T) {
	t.Parallel()
	c := &jsonClient{t, new(http.Client), "http://" + startStore(t, 1, "genoa").Nodes()[0].Client, make(http.Header)}
	expect := func(want, requests string) {
		for request := range strings.Lines(strings.TrimSpace(requests)) {
			if got := c.call("POST /v3/" + strings.TrimSpace(request)); !regexp.MustCompile(want).MatchString(got) {
				t.Errorf("%s gave %s", request, got)
			}
		}
	}
	// The election is z, and its leader's key z/5: eg== and ei81.
	expect("^200", `
		lease/grant {"ID":5,"TTL":1000}
		election/campaign {"name":"eg==","lease":5}
		auth/user/add {"name":"root","password":"p"}
		auth/user/add {"name":"ann","password":"p"}
		auth/user/grant {"user":"root","role":"root"}
		auth/enable`)
	for _, refusal := range []string{"usernameisempty", "permissiondenied"} {
		expect(refusal, `
			kv/put {"key":"ei81"}
			kv/deleterange {"key":"ei81"}
			kv/txn {"compare":[{"key":"ei81"}]}
			lease/revoke {"ID":5}
			lease/keepalive {"ID":5}
			lease/timetolive {"ID":5,"keys":true}
			lease/leases
			lock/lock {"name":"eg==","lease":5}
			lock/unlock {"key":"ei81"}
			election/campaign {"name":"eg==","lease":5}
			election/leader {"name":"eg=="}
			election/observe {"name":"eg=="}
			election/proclaim {"leader":{"name":"eg==","key":"ei81","lease":5}}
			election/resign {"leader":{"name":"eg==","key":"ei81","lease":5}}
			auth/user/list
			auth/disable`)
		expect("token", `auth/authenticate {"name":"ann","password":"p"}`)
	}
}

func TestTheGatewayIsBounded(t *testing.T) { byBothVersions(t, tryGatewaysBounds) }

func tryGatewaysBounds(t *testing.T, client *http.Client) {
	node := startStore(t, 1, "genoa").Nodes()[0]
	c := &jsonClient{t, client, "http://" + node.Client, make(http.Header)}
	expect := func(request, want string) {
		t.Helper()
		if got := c.call(request); !strings.Contains(got, want) {
			t.Errorf("%.50s gave %.200s, want %s", request, got, want)
		}
	}
	put := func(bytes int) string {
		return `POST /v3/kv/put {"key":"YQ==","value":"` + strings.Repeat("AAAA", bytes/3) + `"}`
	}
	expect(put(1600<<10), "requestistoolarge")
	expect(put(3100<<10), "requestistoolarge")
	expect(`POST /v3/kv/txn {"compare":[`+strings.Repeat("{},", 10_000)+`{}]}`, "toomanyoperations")
	expect(`POST /v3/auth/role/add {"name":"`+strings.Repeat("a", 20_000)+`"}`, "requestistoolarge")

	// A stream takes requests for as long as it lasts, and what it has sent holds no memory.
	requests, sender := io.Pipe()
	defer sender.Close()
	go fmt.Fprint(sender, `{"create_request":{"key":"YQ=="}}`)
	watch := c.stream("/v3/watch", requests)
	watch()
	rounds := 5
	if labtest.Race() { // each then takes seconds, and the stream has a deadline
		rounds = 3
	}
	for range rounds {
		expect(put(1<<20), "200")
		expect(`POST /v3/kv/range {"key":"YQ=="}`, "AAAA")
		if event := watch(); len(event) < 1<<20 {
			t.Errorf("the event is %s", event)
		}
		fmt.Fprint(sender, strings.Repeat(" ", 30_000), `{"progress_request":{}}`)
		watch()
	}
	metrics := &jsonClient{t, new(http.Client), "http://" + node.Admin, make(http.Header)}
	labtest.Eventually(t, timeout, "answers hold no memory", func() bool { return strings.Contains(metrics.call("GET /metrics"), "answer_memory_bytes0#") })

	c.header.Set("Origin", "http://elsewhere.invalid")
	expect(put(3), "403")
}

func TestOnlyConnectionsThatAskNothingAreClosed(t *testing.T) {
	t.Parallel()
	address := startStore(t, 1, "genoa").Nodes()[0].Client
	dial := func(first string) net.Conn {
		conn := sure(net.Dial("tcp", address))(t)
		t.Cleanup(func() { conn.Close() })
		sure(0, conn.SetDeadline(time.Now().Add(timeout)))(t)
		sure(io.WriteString(conn, first))(t)
		return conn
	}
	silent, prober := []net.Conn{dial(""), dial("P")}, dial("")
	answers := bufio.NewReader(prober)
	for i := range 100 {
		fmt.Fprintf(prober, "GET /health HTTP/1.1\r\nHost: node\r\nUser-Agent: %0500d\r\n\r\n", 0)
		response, err := http.ReadResponse(answers, nil)
		if err != nil {
			t.Errorf("probe %d: %v", i, err)
			break
		}
		response.Body.Close()
	}
	for bytes, conn := range silent {
		if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a connection that has sent %d bytes is still open", bytes)
		}
	}
}
