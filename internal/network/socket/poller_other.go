//go:build !linux

package socket

import "net"

// A Poller leaves everything to the runtime on this system.
type Poller struct{ _ byte }

// Run calls read.
func (*Poller) Run(_ net.Conn, read func()) { read() }

// NewTimer returns a timer that is not set.
func (*Poller) NewTimer(expired func()) Timer { return runtimeTimer(expired) }

// Release does nothing.
func Release(net.Conn) {}
