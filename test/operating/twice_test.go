package operating_test

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

func foundFleet(t *testing.T) (f fleet, a, b, c *process) {
	f = newFleet(t, "a", "b", "c", "twin")
	a, b, c = f.start("a").waiting(), f.start("b").waiting(), f.start("c").waiting()
	mustCLI(t, "init", "--admin", a.admin, "--sites", "a,b,c")
	dial(t, a.serving().client, nil).put("key", "0")
	return f, a, b.serving(), c.serving()
}

func (f fleet) startTwin() *process {
	return start(f.t, filepath.Join(f.dir, "twin"), "--listen-peer", f.peers["twin"], "--join", f.peers["a"])
}

func TestANodeStartedTwiceLosesNothing(t *testing.T) {
	t.Parallel()
	for _, story := range []string{"copied while stopped", "copied while running", "copied while a peer is down"} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			f, a, b, c := foundFleet(t)
			switch story {
			case "copied while stopped":
				b.end(syscall.SIGTERM)
			case "copied while a peer is down":
				c.end(syscall.SIGKILL)
				time.Sleep(time.Second)
			}
			_ = b.command.Process.Signal(syscall.SIGSTOP)
			time.Sleep(50 * time.Millisecond)
			must(t, os.CopyFS(filepath.Join(f.dir, "twin"), os.DirFS(filepath.Join(f.dir, "b"))))

			switch story {
			case "copied while stopped":
				f.start("b")
				f.startTwin()
			case "copied while running":
				_ = b.command.Process.Signal(syscall.SIGCONT)
				time.Sleep(time.Second)
				f.startTwin()
			default:
				_ = a.command.Process.Signal(syscall.SIGSTOP)
				f.startTwin()
				c = f.start("c")
				time.Sleep(time.Second)
				_ = b.command.Process.Signal(syscall.SIGCONT)
				_ = a.command.Process.Signal(syscall.SIGCONT)
			}
			client := dial(t, a.client, nil)
			for i := range 40 {
				client.put("key", fmt.Sprint(i))
				time.Sleep(200 * time.Millisecond)
				dial(t, c.serving().client, nil).expect("key", fmt.Sprint(i))
			}
		})
	}
}

func TestSwappedAndForeignDisksAreRefused(t *testing.T) {
	t.Parallel()
	f, a, b, c := foundFleet(t)
	g, x, y, z := foundFleet(t)
	for _, p := range []*process{b, c, x, y, z} {
		p.end(syscall.SIGKILL)
	}
	swap := func(one, other string) {
		must(t, os.Rename(one, one+".x"))
		must(t, os.Rename(other, one))
		must(t, os.Rename(one+".x", other))
	}
	swap(filepath.Join(f.dir, "b"), filepath.Join(f.dir, "c"))
	f.start("b").fails("belongs to node c")
	swap(filepath.Join(f.dir, "b"), filepath.Join(f.dir, "c"))
	swap(filepath.Join(f.dir, "b"), filepath.Join(g.dir, "b"))
	f.start("b").fails("but last held")
	f.loseNote("b")
	f.start("b").fails("to another")
	swap(filepath.Join(f.dir, "b"), filepath.Join(g.dir, "b"))
	f.start("b")
	f.start("c")
	dial(t, a.client, nil).expect("key", "0")
}

// The real node has restarted, and the peers are slow to answer it. They must not meet its twin first.
func TestATwinDoesNotDisplaceTheNodeThatItWasCopiedFrom(t *testing.T) {
	t.Parallel()
	f, a, b, c := foundFleet(t)
	id := read[admin.Status](t, b.admin, "/api/status").ID
	b.end(syscall.SIGTERM)
	must(t, os.CopyFS(filepath.Join(f.dir, "twin"), os.DirFS(filepath.Join(f.dir, "b"))))
	signal := func(s syscall.Signal) {
		must(t, a.command.Process.Signal(s))
		must(t, c.command.Process.Signal(s))
	}
	signal(syscall.SIGSTOP)
	b = f.start("b").started()
	f.startTwin().fails("a node named b is running")
	signal(syscall.SIGCONT)
	dial(t, b.serving().client, nil).expect("key", "0")
	if now := read[admin.Status](t, b.admin, "/api/status").ID; now != id {
		t.Errorf("b had the ID %d, and has %d", id, now)
	}
}
