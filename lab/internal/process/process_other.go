//go:build !linux

package process

import (
	"syscall"
	"time"
)

// A process group of its own keeps the terminal's Ctrl-C from the child: its parent stops it.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}

// There is no portable way to await a stop without the risk of reaping the child.
func awaitStopped(int) {
	time.Sleep(100 * time.Millisecond)
}
