// Package socket reads and writes TCP connections without telling Go's scheduler.
//
// The runtime takes every system call for one that may block. It wakes its monitor thread, and if the
// call lasts 20 µs, as a write that wakes its reader does, it gives the processor to another thread.
// A non-blocking socket never blocks, so all that waking is waste, and in a virtual machine it costs
// more than the call. Waiting, deadlines and closing are still the runtime's, until a [Poller] takes a connection over.
//
// It also bounds the connections that a listener accepts: see [Limit].
package socket

import "net"

// Listener returns l, with Quiet applied to each connection that it accepts.
func Listener(l net.Listener) net.Listener { return listener{l} }

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Quiet(c), nil
}

// innermost follows methods named NetConn, as far as they go.
func innermost(c net.Conn) net.Conn {
	if wrapper, ok := c.(interface{ NetConn() net.Conn }); ok {
		return innermost(wrapper.NetConn())
	}
	return c
}
