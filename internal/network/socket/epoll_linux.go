package socket

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// epollWait returns how many events have come. It is unix.EpollWait, except that the thread gives up its processor at
// once. An ordinary system call keeps that until the runtime's monitor notices, which can take 10 ms.
func epollWait(epoll int, events []unix.EpollEvent, milliseconds int) int {
	n, errno := blockingCall(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), uintptr(milliseconds))
	if errno == unix.EINTR {
		return 0
	} else if errno != 0 {
		panic("epoll_pwait: " + errno.Error())
	}
	return int(n)
}

// blockingCall must not grow its stack.
//
//go:nosplit
//go:norace
//go:uintptrescapes
func blockingCall(trap, a, b, c, d uintptr) (uintptr, syscall.Errno) {
	entersyscallblock()
	n, _, errno := syscall.RawSyscall6(trap, a, b, c, d, 0, 0)
	exitsyscall()
	return n, errno
}

// Go has undertaken to keep these two as they are: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
