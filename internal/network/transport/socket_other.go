//go:build !linux

package transport

import (
	"net"
	"syscall"
)

func tuneSocket(bool) func(_, _ string, _ syscall.RawConn) error { return nil }

// countSegments knows of no loss, so datagrams are never sent.
func countSegments(net.Conn) (sent, retransmitted uint32) { return 0, 0 }
