//go:build !linux || race

package socket

import "net"

// Quiet returns c: only Linux promises that system calls may be made directly, and the race detector
// would not see that a read follows the write that it receives.
func Quiet(c net.Conn) net.Conn { return c }
