package hugepages

import (
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	pageBytes = 2 << 20
	// A process that allocates less than this between two looks is left as small as it is.
	lookEvery = 100 * time.Millisecond
	busyBytes = 4 << 20
	// Clearing a page takes a fifth of a millisecond. Where many take far longer, the hypervisor is
	// finding them, and every other process on the machine waits for its memory meanwhile.
	slowPage, mostSlowPages = 3 * time.Millisecond, 4
)

// Use applies to the program, and to the next bytes by which the heap grows. Call it once, before the heap has.
func Use(bytes int) {
	start := reserve(bytes)
	debug.FreeOSMemory()
	go useForProgram()
	go follow(start, uintptr(bytes))
}

// reserve returns where the heap's next bytes will lie. Go has no call for that, but it keeps for reuse the addresses that one
// large allocation maps, and fills them from the lowest.
//
// The allocation must be one that Go does not clear. It clears all of a slice if any page of that has been used before.
func reserve(bytes int) uintptr {
	var room strings.Builder
	room.Grow(bytes)
	room.WriteByte(0)
	return uintptr(unsafe.Pointer(unsafe.StringData(room.String())))
}

func follow(start, bytes uintptr) {
	next, before := roundUp(start), uintptr(0)
	for slow := 0; next+pageBytes <= start+bytes; {
		time.Sleep(lookEvery)
		held, allocated := heap()
		busy := before != 0 && allocated-before > busyBytes
		before = allocated
		for end := start + min(held+held/4, bytes); busy && next+pageBytes <= end; next += pageBytes {
			// Neither call changes what the memory holds. Without them the process is only slower.
			began := time.Now()
			if advise(next, unix.MADV_HUGEPAGE) != 0 || advise(next, unix.MADV_POPULATE_WRITE) != 0 {
				return
			}
			if time.Since(began) > slowPage {
				slow++
			}
			if slow > mostSlowPages+int((next-start)/pageBytes/16) {
				return
			}
		}
	}
}

func advise(page, advice uintptr) unix.Errno {
	_, _, errno := unix.Syscall(unix.SYS_MADVISE, page, pageBytes, advice)
	return errno
}

// heap returns how much memory the runtime holds now, and how much has ever been allocated.
func heap() (held, allocated uintptr) {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/gc/heap/allocs:bytes"},
	}
	metrics.Read(samples)
	return uintptr(samples[0].Value.Uint64() - samples[1].Value.Uint64()), uintptr(samples[2].Value.Uint64())
}
