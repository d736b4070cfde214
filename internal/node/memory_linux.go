package node

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// useHugePages asks for the first bytes of the heap to be backed by huge pages. A node follows
// pointers all over a large heap, and under a hypervisor each miss of the TLB is dear. Go does not
// ask by itself, and has no setting for it, but it keeps for reuse what one large allocation maps.
func useHugePages(bytes int) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // without it the node is only slower
	runtime.GC()
}
