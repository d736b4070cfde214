// Package switching tests live switches from outside, with real processes and etcd's Go client.
package switching

import (
	"context"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/chaos"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/history"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

func TestMain(m *testing.M) { labtest.Main(m) }

// tour makes all six switches among the three protocols, and ends where it began.
var tour = []string{"rowaa", "quorum", "owner", "rowaa", "owner", "quorum", "rowaa"}

// A rig is five regions, and recorded clients at every node.
type rig struct {
	*chaos.Load
	t        testing.TB
	lab      *cluster.Lab
	admin    chaos.Admin
	recorder *history.Recorder
	path     string
}

func newRig(t testing.TB, nodesPerSite int) *rig {
	r := &rig{t: t, path: filepath.Join(t.TempDir(), "history.json.gz")}
	r.lab = labtest.Start(t, cluster.Options{NodesPerSite: nodesPerSite})
	r.admin = chaos.Admin(r.lab.Nodes()[0].Admin)
	err := r.lab.WaitSettled(t.Context())
	if err == nil {
		r.recorder, err = history.Create(r.path)
	}
	if err == nil {
		r.Load, err = chaos.NewLoad(r.lab.Nodes(), "test/", r.recorder)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.Close)
	return r
}

func (r *rig) change(verb string, args map[string]string) {
	if change := r.Change(r.t.Context(), r.admin, verb, verb, args); change.Error != "" {
		r.t.Error(&change)
	}
}

// groups returns the groups that begin on a shelf.
func (r *rig) groups(shelf int) []chaos.Group {
	groups, err := r.admin.Groups(r.t.Context())
	if err != nil {
		r.t.Error(err)
	}
	start := r.Keys.Shelf(shelf)
	return slices.DeleteFunc(groups, func(g chaos.Group) bool { return g.Start < start || g.Start >= start+"\xff" })
}

// pin also makes sure that the shelf really has switched.
func (r *rig) pin(shelf int, protocol, leader string) {
	r.change("pin", map[string]string{"prefix": r.Keys.Shelf(shelf), "protocol": protocol, "leader": leader})
	groups := r.groups(shelf)
	astray := func(g chaos.Group) bool { return g.Protocol != protocol || g.Leader != leader }
	if len(groups) == 0 || slices.ContainsFunc(groups, astray) {
		r.t.Errorf("shelf %d was pinned to %s in %s, but has %+v", shelf, protocol, leader, groups)
	}
}

// eachShelf does something to the first n shelves at once.
func eachShelf(n int, do func(shelf int)) {
	var doing sync.WaitGroup
	for shelf := range n {
		doing.Go(func() { do(shelf) })
	}
	doing.Wait()
}

// check makes the final reads, and fails the test on any error that a client saw or broken promise.
func (r *rig) check() (*history.History, *history.Report) {
	ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
	defer cancel()
	r.ReadEverything(ctx)
	if err := r.recorder.Close(false); err != nil {
		r.t.Fatal(err)
	}
	h, err := history.Load(r.path)
	if err != nil {
		r.t.Fatal(err)
	}
	report := history.Check(h)
	if report.Failed() != nil || report.Outcomes[history.OK] != len(h.Ops) {
		r.t.Errorf("\n%v", report)
	}
	return h, report
}

// TestEverySwitch takes three shelves through the tour at once, each from a different protocol, so
// that transactions span groups under different protocols, and groups that are switching.
func TestEverySwitch(t *testing.T) {
	const rate = 100
	r := newRig(t, 2)
	sites := r.lab.Sites()
	loading, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { r.Run(loading, rate, 1) })

	eachShelf(3, func(shelf int) {
		leader, splitAt := shelf, ""
		for step := range tour {
			protocol := tour[(shelf+step)%(len(tour)-1)]
			leader += step % 2 // every other switch moves the leader too
			r.pin(shelf, protocol, sites[leader%len(sites)])
			switch step {
			case 0, 3:
				splitAt = r.SplitKey(shelf)
				r.change("split", map[string]string{"key": splitAt})
			case 2, 5:
				r.change("merge", map[string]string{"key": splitAt})
				if slices.ContainsFunc(r.groups(shelf), func(g chaos.Group) bool { return g.Start == splitAt }) {
					t.Errorf("a group still begins at %s", splitAt)
				}
			default:
				leader += 2
				r.pin(shelf, protocol, sites[leader%len(sites)])
			}
		}
	})
	stop()
	running.Wait()

	if _, report := r.check(); !t.Failed() {
		t.Logf("\n%v", report)
	}
}
