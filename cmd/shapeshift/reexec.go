package main

import (
	"os"
	"strconv"
	"strings"
	"syscall"
)

// Only the environment can change these settings, so the program starts itself again with them.
//
// This is in init because that runs on the first thread, whose attributes an exec keeps.
func init() {
	self, err := os.Executable()
	if err == nil && prepareRestart() {
		_ = syscall.Exec(self, os.Args, os.Environ()) // if that fails, this one will do
	}
}

// prepareRestart puts the settings in the environment, and reports whether the program should start again. It says so once
// for a process, whose ID an exec keeps, because glibc takes its settings from a setuid or setgid program at every start.
func prepareRestart() bool {
	const name = "_SHAPESHIFT_RESTARTED"
	process := strconv.Itoa(os.Getpid())
	if os.Getenv(name) == process {
		return false
	}
	stacks, arenas := keepStacks(), shareArena()
	return (stacks || arenas) && os.Setenv(name, process) == nil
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
