package transport

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shapeshift-kv/shapeshift/internal/network/fec"
)

// maxUnsent bounds what the kernel holds unsent for a connection. Left alone it takes megabytes,
// which behind a full link are seconds of packets that Queued cannot show and staleness cannot drop.
const maxUnsent = 64 << 10

// tuneSocket returns what to do to a socket before it dials. A kernel that refuses an option only works less well.
func tuneSocket(toAnotherSite bool) func(_, _ string, _ syscall.RawConn) error {
	return func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent)
			if toAnotherSite {
				// CUBIC takes every loss for congestion, which at 2% and 150 ms leaves it about 100 KB/s.
				_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
			}
		})
	}
}

func readTCPStats(c net.Conn) (stats fec.TCPStats) {
	if socket, err := c.(syscall.Conn).SyscallConn(); err == nil {
		socket.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				stats.Sent, stats.Retransmitted = info.Data_segs_out, info.Total_retrans
				stats.RoundTrip = time.Duration(info.Rtt) * time.Microsecond
			}
		})
	}
	return stats
}
