package main

import (
	"os"
	"strings"
	"syscall"
)

// Go 1.26 shrinks the stack of a goroutine that waits for a mutex by walking all those behind it. With
// tens of thousands waiting, as under overload, one collection then stops the process for a minute.
// Only the environment can turn shrinking off, so the program starts itself again with that set.
//
// This is in init because that runs on the first thread, whose attributes an exec keeps.
func init() {
	const name = "gcshrinkstackoff"
	settings := os.Getenv("GODEBUG")
	self, err := os.Executable()
	if err != nil || strings.Contains(settings, name) {
		return
	}
	if os.Setenv("GODEBUG", strings.TrimPrefix(settings+","+name+"=1", ",")) == nil {
		_ = syscall.Exec(self, os.Args, os.Environ()) // if that fails, this one will do
	}
}
