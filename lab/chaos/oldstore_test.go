package chaos

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/history"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// firstChoice is a source of chance that picks the first of a few things.
type firstChoice struct{}

func (firstChoice) Uint64() uint64 { return 1 << 32 }

func TestARunGoesOnAfterARollbackToAStoreThatWasReplaced(t *testing.T) {
	if testing.Short() || !roomy() {
		t.Skip("takes a minute, most of it waiting")
	}
	t.Parallel()
	ctx, lab := t.Context(), labtest.Start(t, cluster.Options{NodesPerSite: 1})
	if err := lab.WaitSettled(ctx); err != nil {
		t.Fatal(err)
	}
	c := Config{
		History: filepath.Join(t.TempDir(), "history.json.gz"), Prefix: "chaos/", Duration: time.Second, Rate: 5,
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	err := record(ctx, lab.Nodes(), c, false, func(s *session) error {
		for _, client := range s.load.Clients {
			client.lab.Store(lab)
		}
		in := &injector{Rand: rand.New(rand.NewPCG(1, 0)), session: s, lab: lab, logger: c.Logger}
		if err := errors.Join(in.saveDisk(lab.Nodes()[0].Name), in.recoverCluster(ctx, history.Fault{Name: "recover-cluster"})); err != nil {
			return err
		}
		in.Rand = rand.New(firstChoice{})
		return in.rollBack(ctx, history.Fault{Name: "rollback"})
	})
	if err != nil {
		t.Fatal(err)
	}
}
