package node

import (
	"os"

	"golang.org/x/sys/unix"
)

// clockSynchronised reports whether the kernel says that a time service keeps the wall clock right. It only reads.
func clockSynchronised() bool {
	state, err := unix.Adjtimex(new(unix.Timex))
	return err == nil && state != unix.TIME_ERROR
}

// bootID returns the name that the running kernel drew when it started, or nothing.
func bootID() []byte {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return id
}
