package operating_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// The node has a small volume in a namespace of its own. Once it is killed, another file takes all the room that is left.
func TestANodeStartsAgainOnADiskWithNoRoomLeft(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	volume, cue, address := filepath.Join(dir, "volume"), filepath.Join(dir, "cue"), labtest.Address(t)
	must(t, os.Mkdir(volume, 0o700))
	if output, err := exec.Command("unshare", "-rmpf", "--kill-child", "mount", "-t", "tmpfs", "none", volume).CombinedOutput(); err != nil {
		t.Skipf("this system lets no user mount: %v: %s", err, output)
	}
	const script = `volume=$0 cue=$1; shift
		mount -t tmpfs -o size=128m none "$volume" || exit
		"$@" &
		while [ -e "$cue" ]; do sleep 0.05; done
		kill -9 $!; wait
		cat /dev/zero > "$volume/filler"
		exec "$@"`
	must(t, os.WriteFile(cue, nil, 0o600))
	p := startCommand(t, exec.Command("unshare", "-rmpf", "--kill-child", "sh", "-c", script, volume, cue,
		labtest.Binary(t), "node", "--data", filepath.Join(volume, "data"), "--state-dir", stateDir(volume),
		"--listen-client", address, "--listen-admin", labtest.Address(t)))
	defer os.Remove(cue)
	dial(t, p.serving().client, nil).put("key", "saved")
	must(t, os.Remove(cue))
	eventually(t, func() error {
		if starts := strings.Count(p.log(), "msg=started"); starts < 2 {
			return fmt.Errorf("it has started %d times", starts)
		}
		return nil
	})
	dial(t, address, nil).expect("key", "saved")
}
