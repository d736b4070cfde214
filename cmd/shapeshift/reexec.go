package main

import (
	"os"
	"strings"
	"syscall"
)

// Only the environment can change these settings, so the program starts itself again with them.
//
// This is in init because that runs on the first thread, whose attributes an exec keeps.
func init() {
	self, err := os.Executable()
	if err != nil {
		return
	}
	if stacks, arenas := keepStacks(), shareArena(); stacks || arenas {
		_ = syscall.Exec(self, os.Args, os.Environ()) // if that fails, this one will do
	}
}

// Go 1.26 shrinks the stack of a goroutine that waits for a mutex by walking all those behind it. With
// tens of thousands waiting, as under overload, one collection then stops the process for a minute.
func keepStacks() (changed bool) {
	const name = "gcshrinkstackoff"
	settings := os.Getenv("GODEBUG")
	return !strings.Contains(settings, name) && os.Setenv("GODEBUG", strings.TrimPrefix(settings+","+name+"=1", ",")) == nil
}

// With cgo, Pebble's blocks come from malloc. glibc gives threads arenas of their own, and what is freed in one is of no use
// to another. So the cache would come to take far more than its size. See journal/bug-malloc-arenas.md.
func shareArena() (changed bool) {
	const name = "MALLOC_ARENA_MAX"
	return os.Getenv(name) == "" && os.Setenv(name, "1") == nil
}
