package revisions_test

import (
	"context"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

func TestMain(m *testing.M) { labtest.Main(m) }

const (
	timeout = 30 * time.Second

	// The two sites that race. What far sends can be stalled.
	near, far = "rotterdam", "singapore"

	// A stall is too short for anybody to suspect its site, so the groups keep their leaders and readers. Stalls are
	// stallsApart, or the site would count as flapping.
	stallFor, stallsApart = 200 * time.Millisecond, 700 * time.Millisecond
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// succeeded is must for any goroutine.
func succeeded(t *testing.T, err error) bool {
	t.Helper()
	if err != nil {
		t.Error(err)
	}
	return err == nil
}

// A store is five regions, with a client in each.
type store struct {
	lab     *cluster.Lab
	clients map[string]*clientv3.Client
	stalls  bool
}

// A pin puts the keys with a prefix under one protocol and leader.
type pin struct{ prefix, protocol, leader string }

// split gives the keys below a directory that begin with 1 a leader in near, and those with 7 a leader in far. So near
// commits to the first group with no word from far, and reads the second from its own replica.
func split(directory string) []pin {
	return []pin{{directory + "/1", "owner", near}, {directory + "/7", "rowaa", far}}
}

// whole puts a directory in one group, which is led from far and read everywhere.
func whole(directory string) []pin { return []pin{{directory + "/", "rowaa", far}} }

func start(t *testing.T, pins []pin) *store {
	s := &store{
		lab:     labtest.Start(t, cluster.Options{NodeFlags: []string{"--no-merging", "--check-interval=0"}, MaxProcs: 2}),
		clients: map[string]*clientv3.Client{},
	}
	must(t, s.lab.WaitSettled(t.Context()))
	operator := admin.Client{Addr: s.lab.Nodes()[0].Admin}
	var pinning sync.WaitGroup
	for _, p := range pins {
		request := map[string]string{"prefix": p.prefix, "protocol": p.protocol, "leader": p.leader}
		pinning.Go(func() { succeeded(t, operator.Post(t.Context(), "/api/pin", request)) })
	}
	pinning.Wait()
	must(t, s.lab.WaitSettled(t.Context()))
	for _, node := range s.lab.Nodes() {
		s.clients[node.Site] = dial(t, node.Client)
	}
	return s
}

func dial(t *testing.T, address string) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{
		Endpoints: []string{address}, Logger: zap.NewNop(),
		DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(dropLeases)},
	})
	must(t, err)
	t.Cleanup(func() { client.Close() })
	client.Lease, client.Watcher = endlessLeases{client.Lease}, pollingWatcher{client.Watcher, client.KV}
	_, err = client.Get(t.Context(), "connect")
	must(t, err)
	return client
}

// stall runs a function, and holds up what far sends for the first part of that, if this store is to have stalls.
func (s *store) stall(t *testing.T, during func()) {
	if !s.stalls {
		during()
		return
	}
	var running sync.WaitGroup
	succeeded(t, s.lab.CutOneWay([]string{far}, []string{near, "genoa", "newark", "longbeach"}))
	running.Go(during)
	time.Sleep(stallFor)
	s.lab.Heal()
	time.Sleep(stallsApart)
	running.Wait()
}

// repeat calls each function again and again for a while, all at once, through one stall after another.
func (s *store) repeat(t *testing.T, duration time.Duration, steps ...func()) {
	end := time.Now().Add(duration)
	var running sync.WaitGroup
	for _, step := range append(steps, func() { s.stall(t, func() { time.Sleep(stallsApart) }) }) {
		running.Go(func() {
			for time.Now().Before(end) && !t.Failed() {
				step()
			}
		})
	}
	running.Wait()
}

// put returns the revision of a write, or zero if it has failed the test.
func (s *store) put(t *testing.T, site, key string) int64 {
	t.Helper()
	response, err := s.clients[site].Put(t.Context(), key, site)
	if !succeeded(t, err) {
		return 0
	}
	return response.Header.Revision
}

// counter returns the sum of a metric over all the nodes.
func (s *store) counter(t *testing.T, name string) (sum float64) {
	t.Helper()
	for _, node := range s.lab.Nodes() {
		response, err := http.Get("http://" + node.Admin + "/metrics")
		must(t, err)
		text, err := io.ReadAll(response.Body)
		response.Body.Close()
		must(t, err)
		found := regexp.MustCompile(`(?m)^` + name + ` (\S+)$`).FindSubmatch(text)
		if found == nil {
			t.Fatalf("%s has no metric %s", node.Name, name)
		}
		value, err := strconv.ParseFloat(string(found[1]), 64)
		must(t, err)
		sum += value
	}
	return sum
}

func limited(t *testing.T) (context.Context, context.CancelFunc) {
	return context.WithTimeout(t.Context(), timeout)
}
