package operating_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

func TestANodeWhoseLogIsNotReadServesAndStops(t *testing.T) {
	t.Parallel()
	for _, signal := range []os.Signal{syscall.SIGTERM, syscall.SIGQUIT} {
		pipe := filepath.Join(t.TempDir(), "pipe")
		must(t, syscall.Mkfifo(pipe, 0o600))
		fd, err := syscall.Open(pipe, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
		must(t, err)
		defer syscall.Close(fd)
		for err == nil { // until it is full
			_, err = syscall.Write(fd, []byte("."))
		}
		client, admin := labtest.Address(t), labtest.Address(t)
		command := exec.Command("sh", "-c", `exec "$@" 2>"$0"`, pipe,
			labtest.Binary(t), "node", "--listen-client", client, "--listen-admin", admin)
		command.Dir = t.TempDir()
		p := startCommand(t, command)
		c := dial(t, client, nil)
		c.put("key", "kept")
		mustCLI(t, "split", "--admin", admin, "m") // which the loop logs
		c.expect("key", "kept")
		fetch(t, admin, "/healthz")
		if code := p.end(signal); code != 0 {
			t.Errorf("on %v it exited with %d", signal, code)
		}
	}
}
