package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsent bounds what the kernel holds unsent for a connection. Left alone it takes megabytes,
// which behind a full link are seconds of packets that Queued cannot show and staleness cannot drop.
const maxUnsent = 64 << 10

func tuneSocket(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		// A kernel without the option only hides more of the queue.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent)
	})
}
