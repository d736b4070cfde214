//go:build race

package socket

import "syscall"

// systemCall goes through package syscall, which tells the race detector what memory is touched, and
// that a read follows the write that it receives. The rest of this package is the same in both builds.
func systemCall(trap, fd uintptr, p []byte) (int, syscall.Errno) {
	call := syscall.Write
	if trap == syscall.SYS_READ {
		call = syscall.Read
	}
	n, err := call(int(fd), p)
	errno, _ := err.(syscall.Errno)
	return n, errno
}
