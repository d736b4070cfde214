package faults

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/chaos"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/history"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

const (
	// timeout is far more than anything should take, for the steps that are not about speed.
	timeout = 90 * time.Second
	// owned is the shelf that is pinned to an owner in this site.
	owned, owner = 0, "rotterdam"
)

var keys = chaos.Keys{Prefix: "story/"}

// coresPerStory leaves some slack: a story of ten nodes keeps one core busy, and more as they restart.
const coresPerStory = 2

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", fmt.Sprint(max(1, runtime.GOMAXPROCS(0)/coresPerStory))); err != nil {
		panic(err)
	}
	labtest.Main(m) // which parses the command line, so -parallel still counts
}

// A story is the five regions, with a group under each protocol and the rest left to the controller.
type story struct {
	*testing.T
	lab      *cluster.Lab
	recorder *history.Recorder // while it is told
}

func newStory(t *testing.T, opts cluster.Options) *story {
	if testing.Short() {
		t.Skip("takes up to a minute")
	}
	s := &story{T: t, lab: labtest.Start(t, opts)}
	must(t, s.lab.WaitSettled(t.Context()))
	for shelf, protocol := range []string{owned: "owner", "rowaa", "quorum"} {
		pin := map[string]string{"prefix": keys.Shelf(shelf), "protocol": protocol, "leader": owner}
		must(t, s.admin().Post(t.Context(), "pin", pin))
	}
	must(t, s.lab.WaitSettled(t.Context()))
	return s
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// tell runs a script under load, checks the history and that no lock is left, and returns the history.
func (s *story) tell(script func() error) *history.History {
	c := chaos.Config{
		History: filepath.Join(s.TempDir(), "history.json.gz"), Prefix: keys.Prefix,
		Duration: time.Minute, Rate: 60, Seed: 1, Logger: slog.New(slog.DiscardHandler),
	}
	err := chaos.Script(s.Context(), s.lab, c, func(recorder *history.Recorder) error {
		s.recorder = recorder
		time.Sleep(history.Bound) // so that there is something to lose
		defer time.Sleep(history.Bound)
		return script()
	})
	must(s.T, err)
	h, err := history.Load(c.History)
	must(s.T, err)
	report := history.Check(h)
	s.Logf("\n%v", report)
	if failed := report.Failed(); failed != nil {
		s.Errorf("not kept: %q", failed)
	}
	must(s.T, s.await("no lock is left", timeout, s.unlocked))
	return h
}

// during records a fault that lasts for the steps, after which its victims must serve again.
func (s *story) during(f history.Fault, steps ...func() error) error {
	f.Start = s.recorder.Now()
	for _, step := range steps {
		f.End = s.recorder.Now()
		if err := step(); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(s.Context(), timeout)
	defer cancel()
	err := on(func(target string) error { return s.lab.WaitReady(ctx, target) }, slices.Concat(f.Sites, f.Nodes)...)()
	f.Recovered = s.recorder.Now()
	s.recorder.Fault(f)
	return err
}

// on returns a step that does something to each target.
func on(action func(target string) error, targets ...string) func() error {
	return func() (err error) {
		for _, target := range targets {
			err = errors.Join(err, action(target))
		}
		return err
	}
}

// hold is a step that outlasts the bound, by enough to see what comes after.
func hold() error {
	time.Sleep(2 * history.Bound)
	return nil
}

// until returns a step that awaits something.
func (s *story) until(what string, limit time.Duration, obstacle func() error) func() error {
	return func() error { return s.await(what, limit, obstacle) }
}

func (s *story) await(what string, limit time.Duration, obstacle func() error) error {
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		err := obstacle()
		if err == nil {
			s.Logf("%s, after %v", what, time.Since(began).Round(100*time.Millisecond))
			return nil
		}
		if time.Since(began) > limit {
			return fmt.Errorf("waited %v until %s: %w", limit, what, err)
		}
	}
}

// within returns a context for one call. Without a deadline, etcd's client waits for ever for a node that is not there.
func (s *story) within(limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(s.Context(), limit)
	s.Cleanup(cancel)
	return ctx
}

func (s *story) running() []cluster.Node {
	return slices.DeleteFunc(s.lab.Nodes(), func(n cluster.Node) bool { return n.State != cluster.Running })
}

func admin(n cluster.Node) chaos.Admin { return chaos.Admin(n.Admin) }

func (s *story) admin() chaos.Admin { return admin(s.running()[0]) }

// group returns the one that has the first keys of a shelf.
func (s *story) group(shelf int) (chaos.Group, error) {
	groups, err := s.admin().Groups(s.Context())
	if i := slices.IndexFunc(groups, func(g chaos.Group) bool { return g.Start == keys.Shelf(shelf) }); i >= 0 {
		return groups[i], err
	}
	return chaos.Group{}, errors.Join(err, errors.New("no group starts at the shelf"))
}

// whole checks that every group has stopped switching, with one replica on a running node of each site
// that has any.
func (s *story) whole() error {
	groups, err := s.admin().Groups(s.Context())
	nodes := s.running()
	sites := cluster.File{Nodes: nodes}.Sites()
	stopped := func(name string) bool {
		return !slices.ContainsFunc(nodes, func(n cluster.Node) bool { return n.Name == name })
	}
	for _, g := range groups {
		lacks := func(site string) bool { return !slices.Contains(g.Replicas, site) }
		if g.Switching || slices.ContainsFunc(sites, lacks) || slices.ContainsFunc(g.Nodes, stopped) {
			return fmt.Errorf("a group is %+v", g)
		}
	}
	return err
}

func (s *story) remove(name string) error {
	return s.await(name+" is removed", timeout, func() error {
		return s.admin().Post(s.Context(), "nodes/remove", map[string]string{"name": name})
	})
}

func (s *story) unlocked() error {
	for _, n := range s.running() {
		response, err := http.Get("http://" + n.Admin + "/metrics")
		if err != nil {
			return err
		}
		metrics, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil || !strings.Contains(string(metrics), "\nshapeshift_locks 0\n") {
			return errors.Join(err, fmt.Errorf("%s holds locks", n.Name))
		}
	}
	return nil
}
