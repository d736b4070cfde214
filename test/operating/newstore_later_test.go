package operating_test

import (
	"context"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// Both survivors run the first recovery at once, while a client has a watch open. Node b is then lost too.
func TestNoClientOfEitherEarlierStoreReachesASecondNewOne(t *testing.T) {
	t.Parallel()
	var old client
	var watch clientv3.WatchChan
	_, nodes, giveUp := twoSurvivors(t, func(a *process) { // afterwards it may not be created
		old = dial(t, a.client, nil)
		watch = old.Watch(t.Context(), "key", clientv3.WithCreatedNotify())
		<-watch
	})
	a, b := nodes["a"], nodes["b"]
	rival := startCommand(t, exec.Command(labtest.Binary(t), slices.Concat(giveUp, []string{"--yes", "--admin", b.admin})...))
	if _, err := cli(t, append(giveUp, "--yes")...); rival.wait() != 0 && err != nil {
		t.Fatalf("neither run has finished: %v", err)
	}
	first, other := giveNewPort(t, a.admin), giveNewPort(t, b.admin)
	dial(t, other, nil).put("key", "second store")
	second := dial(t, first, nil)
	second.expect("key", "second store")

	b.end(syscall.SIGKILL)
	eventually(t, func() error { // until a no longer hears it
		_, err := cli(t, "recover", "--admin", a.admin, "--lost", "b", "--they-are-off", "--yes")
		return err
	})
	for _, address := range []string{nodes["c"].client, first, other} {
		refusedCLI(t, "that the old store did not use", "listen", "--admin", a.admin, "--port", portOf(address))
	}
	third := dial(t, giveNewPort(t, a.admin), nil)
	third.expect("key", "second store")
	third.put("key", "third store")
	for _, c := range []client{old, second} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		if got, err := c.Get(ctx, "key", clientv3.WithSerializable()); err == nil {
			t.Errorf("a client of %v got %v", c.Endpoints(), got)
		}
		cancel()
	}
	select {
	case got := <-watch:
		if len(got.Events) > 0 {
			t.Errorf("a watch of the first store got %v", got.Events)
		}
	default:
	}
}
