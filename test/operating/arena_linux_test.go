package operating_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

// glibc reads the setting only from the environment that a process starts with, which is what the kernel shows.
func TestANodeHasOneArena(t *testing.T) {
	t.Setenv("MALLOC_ARENA_MAX", "")
	p := startFounder(t, t.TempDir(), "a")
	environment, err := os.ReadFile(fmt.Sprintf("/proc/%d/environ", p.command.Process.Pid))
	must(t, err)
	if !slices.Contains(strings.Split(string(environment), "\x00"), "MALLOC_ARENA_MAX=1") {
		t.Error("the node did not start with MALLOC_ARENA_MAX=1")
	}
}
