package wan

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// stampArrivals has the kernel note when each segment reaches a socket.
func stampArrivals(fd int) error {
	return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
}

// A stamp is the control message that comes with a read of such a socket.
type stamp struct {
	header  unix.Cmsghdr
	arrived unix.Timespec
}

// receive reads a socket, and says how long the last of the bytes had been waiting there.
func receive(fd int, data []byte) (n int, waited time.Duration, err error) {
	var s stamp
	control := unsafe.Slice((*byte)(unsafe.Pointer(&s)), unsafe.Sizeof(s))
	n, controlBytes, _, _, err := unix.Recvmsg(fd, data, control, 0)
	if err == nil && controlBytes > 0 && s.header.Type == unix.SCM_TIMESTAMPNS {
		waited = time.Since(time.Unix(s.arrived.Unix()))
	}
	return n, waited, err
}
