package operating_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// mountLate has a store of one node start before its volume is mounted, and the volume arrive while it runs. The
// operator restarts it after a pause. Renaming the directories has the same effect on the process as a mount.
// Its notes are lost, or it would refuse to start.
func mountLate(t *testing.T, pause time.Duration) {
	dir := t.TempDir()
	data, volume := filepath.Join(dir, "data"), filepath.Join(dir, "volume")
	p := start(t, data).serving()
	dial(t, p.client, nil).put("key", "saved")
	p.end(syscall.SIGTERM)
	must(t, os.Rename(data, volume))
	must(t, os.RemoveAll(stateDir(data)))

	p = start(t, data).serving()
	time.Sleep(2 * time.Second)
	must(t, os.Rename(data, filepath.Join(dir, "hidden")))
	must(t, os.Rename(volume, data))
	time.Sleep(pause)
	p.end(syscall.SIGTERM)
	must(t, os.RemoveAll(stateDir(data)))

	dial(t, start(t, data).serving().client, nil).expect("key", "saved")
}

func TestAVolumeThatIsMountedUnderARunningNodeIsNotDamaged(t *testing.T) {
	t.Parallel()
	mountLate(t, time.Second)
}

// As with `mount ... && systemctl restart ...`, the node is stopped before it can notice.
func TestAVolumeThatIsMountedJustBeforeARestartIsNotDamaged(t *testing.T) {
	t.Parallel()
	mountLate(t, 0)
}

func TestANodeStopsWhenItsDirectoryIsDisplaced(t *testing.T) {
	t.Parallel()
	const line = "moved or deleted while the node ran"
	for name, displace := range map[string]func(data string) error{
		"moved":     func(data string) error { return os.Rename(data, data+".old") },
		"unlocked":  func(data string) error { return os.Remove(filepath.Join(data, "LOCK")) },
		"log moved": func(data string) error { return os.Rename(filepath.Join(data, "current", "log"), data+".log") },
	} {
		t.Run(name, func(t *testing.T) {
			data := filepath.Join(t.TempDir(), "data")
			p := start(t, data).serving()
			must(t, displace(data))
			p.fails(line)
		})
	}
	t.Run("while it waits for a cluster", func(t *testing.T) {
		dir := t.TempDir()
		p := startNode(t, dir, "a", "--join", "127.0.0.1:0").waiting()
		must(t, os.RemoveAll(filepath.Join(dir, "a")))
		p.fails(line)
	})
}
