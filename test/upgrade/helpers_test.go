package upgrade

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// patience bounds every wait. No test here judges speed.
const patience = time.Minute

func TestMain(m *testing.M) { labtest.Main(m) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A store is a lab in which a test may expect a node to exit.
type store struct {
	*cluster.Lab
	t      *testing.T
	binary string // for commands
	exits  chan cluster.Crash
}

func start(t *testing.T, opts cluster.Options) *store {
	t.Helper()
	s := &store{t: t, binary: opts.Binary, exits: make(chan cluster.Crash, 100)}
	t.Cleanup(func() {
		for len(s.exits) > 0 {
			t.Error(<-s.exits)
		}
	})
	opts.OnCrash = func(crash cluster.Crash) { s.exits <- crash }
	s.Lab = labtest.Start(t, opts)
	return s
}

func (s *store) context() context.Context {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	s.t.Cleanup(cancel)
	return ctx
}

// restart stops the target cleanly, starts it with a binary, and waits until it is ready.
func (s *store) restart(target, binary string) {
	s.t.Helper()
	s.swap(target, binary)
	must(s.t, s.WaitReady(s.context(), target))
}

func (s *store) swap(target, binary string) {
	s.t.Helper()
	must(s.t, s.Stop(target))
	must(s.t, s.SetBinary(target, binary))
	must(s.t, s.Start(target))
}

// expectRefusal starts a node with a binary that must exit, and say why.
func (s *store) expectRefusal(node, binary, why string) {
	s.t.Helper()
	s.swap(node, binary)
	select {
	case exit := <-s.exits:
		lines := strings.Split(strings.TrimSpace(exit.Log), "\n")
		if exit.Node != node || !strings.Contains(lines[len(lines)-1], why) {
			s.t.Fatalf("wanted %s to say %q, but %v", node, why, exit)
		}
	case <-time.After(patience):
		s.t.Fatalf("%s runs, and has not said %q", node, why)
	}
}

// try runs a command against the first node.
func (s *store) try(args ...string) (string, error) {
	output, err := exec.CommandContext(s.context(), s.binary, append(args, "--admin", s.Nodes()[0].Admin)...).CombinedOutput()
	return string(output), err
}

func (s *store) run(args ...string) string {
	s.t.Helper()
	output, err := s.try(args...)
	if err != nil {
		s.t.Fatalf("shapeshift %q: %v\n%s", args, err, output)
	}
	return output
}

func (s *store) policies() (policies []admin.Policy) {
	s.t.Helper()
	must(s.t, admin.Client{Addr: s.Nodes()[0].Admin}.Get(s.context(), "/api/policies", &policies))
	return policies
}

// client has the endpoint of every node of a site.
func (s *store) client(site string) *clientv3.Client {
	s.t.Helper()
	config := clientv3.Config{Logger: zap.NewNop()}
	for _, n := range s.Nodes() {
		if n.Site == site {
			config.Endpoints = append(config.Endpoints, n.Client)
		}
	}
	c, err := clientv3.New(config)
	must(s.t, err)
	s.t.Cleanup(func() { c.Close() })
	return c
}

// contents returns the names and bytes of all the files under a directory, leaving out any that go meanwhile.
func contents(t *testing.T, dir string) []byte {
	t.Helper()
	var all bytes.Buffer
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if os.IsNotExist(err) {
			return nil
		}
		all.WriteString(path)
		all.Write(data)
		return err
	}))
	return all.Bytes()
}

func (s *store) metrics(n cluster.Node) string {
	s.t.Helper()
	response, err := http.Get("http://" + n.Admin + "/metrics")
	must(s.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(s.t, err)
	return string(text)
}

// checkReplicas requires a comparison in which every replica takes part and agrees. One that is moved during a
// comparison takes no part in it, so that alone is a reason to ask again.
func (s *store) checkReplicas() {
	s.t.Helper()
	labtest.Eventually(s.t, patience, "every replica takes part in a check", func() bool {
		output, err := s.try("check")
		worse := strings.Contains(output, "DIFFERS") || strings.Contains(output, "Not checked")
		if err != nil && (worse || !strings.Contains(output, "No checksum came from")) {
			s.t.Fatalf("shapeshift check: %v\n%s", err, output)
		}
		return err == nil
	})
}
