package labtest

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"testing"
)

// warm says that a node which a test restarts finds its machine's memory as it left it. By default it does not, so that no
// test passes only because its restarts are warm.
var warm = os.Getenv("SHAPESHIFT_WARM") != ""

// RunDir returns the --run-dir for one start of a node that is not in a lab.
func RunDir(t testing.TB) string {
	machine := rand.Text()
	if warm {
		machine = fmt.Sprint(os.Getpid(), t.Name())
	}
	dir := fmt.Sprintf("/dev/shm/shapeshift-test-%.8x", sha256.Sum256([]byte(machine)))
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir
}
