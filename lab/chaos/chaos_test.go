package chaos

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/history"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

func TestMain(m *testing.M) { labtest.Main(m) }

func TestOutcomes(t *testing.T) {
	for err, want := range map[error]history.Outcome{
		nil:                         history.OK,
		rpctypes.ErrNoLeader:        history.NotApplied,
		rpctypes.ErrTooManyRequests: history.NotApplied,
		rpctypes.ErrCompacted:       history.NotApplied,
		rpctypes.ErrTimeout:         history.Unknown,
		context.DeadlineExceeded:    history.Unknown,

		status.Error(codes.Unimplemented, "no"):            history.NotApplied,
		status.Error(codes.Unavailable, "connection lost"): history.Unknown,
		status.Error(codes.ResourceExhausted, "too large"): history.Unknown,
	} {
		if got := outcome(err); got != want {
			t.Errorf("%v is taken as %q, not %q", err, got, want)
		}
	}
}

// TestShortRun injects one fault of each family, under load and forced changes.
func TestShortRun(t *testing.T) {
	if testing.Short() {
		t.Skip("takes a minute and a half")
	}
	checkRun(t, 80*time.Second, "kill-site", "kill-all", "pause-node", "cut-one", "cut-minority", "wipe-node", "rollback")
}

// TestCutLinks has no fault that excuses anybody, so delays are judged in all five sites throughout.
func TestCutLinks(t *testing.T) {
	if testing.Short() {
		t.Skip("takes most of a minute")
	}
	checkRun(t, 30*time.Second, "cut-link", "cut-way", "cut-two-links")
}

func checkRun(t *testing.T, lasts time.Duration, faults ...string) {
	lab := labtest.Start(t, cluster.Options{NodesPerSite: 2})
	if err := lab.WaitSettled(t.Context()); err != nil {
		t.Fatal(err)
	}
	c := Config{
		History:  filepath.Join(t.TempDir(), "history.json.gz"),
		Prefix:   "chaos/",
		Duration: lasts,
		Rate:     100,
		Seed:     1,
		Changes:  true,
		Faults:   faults,
		Logger:   slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	if err := Run(t.Context(), lab, c); err != nil {
		t.Error(err)
	}
	h, err := history.Load(c.History)
	if err != nil {
		t.Fatal(err)
	}
	report := history.Check(h)
	t.Logf("\n%v", report)
	if failed := report.Failed(); failed != nil {
		t.Errorf("not kept: %q", failed)
	}
}
