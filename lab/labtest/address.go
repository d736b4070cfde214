package labtest

import (
	"sync"
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/internal/ports"
)

var (
	poolsMu sync.Mutex
	pools   = map[testing.TB]*ports.Pool{}
)

// Address returns a loopback address for a process that a test starts by hand. Until the test ends no other test or
// lab is given it, and nor is an outgoing connection. So the process can come back there, and while it is down nobody
// answers in its place, or hears the calls that are meant for it.
func Address(t testing.TB) string {
	t.Helper()
	poolsMu.Lock()
	defer poolsMu.Unlock()
	if pools[t] == nil {
		pools[t] = new(ports.Pool)
		t.Cleanup(func() {
			poolsMu.Lock()
			defer poolsMu.Unlock()
			pools[t].Release()
			delete(pools, t)
		})
	}
	address, err := pools[t].Take()
	if err != nil {
		t.Fatal(err)
	}
	return address
}
