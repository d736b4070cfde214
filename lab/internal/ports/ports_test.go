package ports

import (
	"net"
	"os/exec"
	"sync"
	"testing"
)

// A child has all its parent's sockets from its fork until its exec. The one that probed a port must not be among them.
func TestAPortIsFreeWhileOtherProcessesAreBeingStarted(t *testing.T) {
	var starters sync.WaitGroup
	t.Cleanup(starters.Wait)
	for range 4 {
		starters.Go(func() {
			for t.Context().Err() == nil {
				_ = exec.Command("true").Run()
			}
		})
	}
	var pool Pool
	defer pool.Release()
	for range 1000 {
		addr, err := pool.Take()
		if err != nil {
			t.Fatal(err)
		}
		listener, err := net.Listen("tcp", addr)
		if err != nil {
			t.Fatal(err)
		}
		listener.Close()
	}
}
