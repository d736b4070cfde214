package operating_test

import (
	"errors"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// The first run is ended as soon as the survivor's disk knows of no other member. Its --join still names the lost ones.
func TestAnOnlySurvivorsInterruptedRecoveryCanBeRunAgain(t *testing.T) {
	t.Parallel()
	const waits = "waiting to hear whether this disk is old"
	for name, restart := range map[string]func(*testing.T, *process){
		"the command is killed": func(*testing.T, *process) {},
		"the machine reboots too": func(t *testing.T, a *process) {
			a.again("--run-dir", labtest.RunDir(t)).logs(waits)
		},
		"the node is killed too": func(_ *testing.T, a *process) { a.again().logs(waits) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, a, b, c := foundFleet(t)
			settled(t, a.admin, "a", "b", "c")
			eventually(t, func() error { return errorOf(cli(t, "check", "--admin", a.admin)) }) // until all have the key
			b.end(syscall.SIGKILL)
			c.end(syscall.SIGKILL)

			giveUp := []string{"recover", "--admin", a.admin, "--lost", "b,c", "--they-are-off", "--yes"}
			run := func() *process { return startCommand(t, exec.Command(labtest.Binary(t), giveUp...)) }
			first := run()
			eventually(t, func() error {
				file, err := os.ReadFile(filepath.Join(f.dir, "a", "current", "roster"))
				must(t, err)
				var saved membership.View
				must(t, codec.Unmarshal(file[crc32.Size:], &saved))
				if len(saved.Fenced) > 0 {
					return nil
				}
				select {
				case <-first.exited: // it is refused while a has lately heard the others
					first = run()
				default:
				}
				return errors.New("no node is fenced")
			})
			first.end(syscall.SIGKILL)
			restart(t, a)
			if code := run().wait(); code != 0 {
				t.Fatalf("the second run exited with %d", code)
			}
			client := dial(t, giveNewPort(t, a.admin), nil)
			client.expect("key", "0")
			client.put("key", "after")
		})
	}
}
