package operating_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestARestartIsWarmThoughItsTokenWasOnceDeleted(t *testing.T) {
	t.Parallel()
	memory, err := os.MkdirTemp("/dev/shm", "token")
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { os.RemoveAll(memory) })
	dir := t.TempDir()
	startFounder(t, dir, "a").end(syscall.SIGTERM)
	restart := func() *process { return startMember(t, dir, "a", "--join", "127.0.0.1:0", "--run-dir", memory) }
	a := restart()
	tokens, _ := filepath.Glob(filepath.Join(memory, "*"))
	must(t, os.Remove(tokens[0]))
	eventually(t, func() error {
		_, err := os.Stat(tokens[0])
		return err
	})
	dial(t, a.client, nil).put("key", "value")
	a.end(syscall.SIGKILL)
	restart().logs("warm=true")
}
