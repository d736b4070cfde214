package clients

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

func TestMain(m *testing.M) { labtest.Main(m) }

// timeout is far more than anything should take: these tests are not about speed.
const timeout = 3 * time.Minute

// tour makes all six switches among the three protocols, when it is repeated.
var tour = []string{"rowaa", "quorum", "owner", "rowaa", "owner", "quorum"}

// A store is five regions in which some prefixes never stop switching.
type store struct {
	nodes []cluster.Node
	steps atomic.Int64 // each switches every prefix
}

func startStore(t *testing.T, prefixes ...string) *store {
	lab := labtest.Start(t, cluster.Options{MaxProcs: 4})
	if err := lab.WaitSettled(t.Context()); err != nil {
		t.Fatal(err)
	}
	s := &store{nodes: lab.Nodes()}
	s.step(t, prefixes)
	var switcher sync.WaitGroup
	switcher.Go(func() {
		for t.Context().Err() == nil {
			s.step(t, prefixes)
		}
	})
	t.Cleanup(switcher.Wait)
	return s
}

// step gives each prefix its next protocol and leader, which differ from those of the one before it.
func (s *store) step(t *testing.T, prefixes []string) {
	var pins sync.WaitGroup
	for i, prefix := range prefixes {
		turn := int(s.steps.Load()) + i
		request := admin.PinRequest{
			Prefix: admin.Quote(prefix), Protocol: tour[turn%len(tour)], Leader: plan.Site(s.node(turn).Site),
		}
		pins.Go(func() {
			err := admin.Client{Addr: s.nodes[0].Admin}.Post(t.Context(), "/api/pin", request)
			if err != nil && t.Context().Err() == nil {
				t.Errorf("pin %+v: %v", request, err)
			}
		})
	}
	pins.Wait()
	s.steps.Add(1)
}

func (s *store) node(i int) cluster.Node { return s.nodes[i%len(s.nodes)] }

func (s *store) endpoints() (all []string) {
	for _, n := range s.nodes {
		all = append(all, n.Client)
	}
	return all
}

// throughout repeats a round, at least so many times, until every switch has been made beneath it.
func (s *store) throughout(t *testing.T, least int, round func(n int)) {
	first, n := s.steps.Load(), 0
	for ; (n < least || s.steps.Load() <= first+int64(len(tour))) && !t.Failed(); n++ {
		round(n)
	}
	t.Logf("%d rounds, during %d switches of each group", n, s.steps.Load()-first)
}

// try runs a program, and returns all that it prints.
func try(t *testing.T, input, program string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	command := exec.CommandContext(ctx, program, args...)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	return string(output), err
}

func run(t *testing.T, program string, args ...string) string {
	t.Helper()
	output, err := try(t, "", program, args...)
	if err != nil {
		t.Fatalf("%s %q: %v\n%s", program, args, err, output)
	}
	return output
}

// build compiles the Go program in a directory, which may be a module of its own.
func build(t *testing.T, dir string) string {
	t.Helper()
	if _, err := os.ReadDir(dir); err != nil { // so that `go test` notices when it changes
		t.Fatal(err)
	}
	binary := filepath.Join(t.TempDir(), filepath.Base(dir))
	command := exec.Command("go", "build", "-C", dir, "-buildvcs=false", "-o", binary)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("build %s: %v\n%s", dir, err, output)
	}
	return binary
}
