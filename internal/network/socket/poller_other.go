//go:build !linux

package socket

import "net"

// A Poller is always nil on this system.
type Poller struct{}

func newPoller() *Poller { return nil }

// Run calls read.
func (*Poller) Run(_ net.Conn, read func()) { read() }

// NewTimer returns a timer that is not set.
func (*Poller) NewTimer(expired func()) Timer { return runtimeTimer(expired) }

// Release does nothing.
func Release(net.Conn) {}
