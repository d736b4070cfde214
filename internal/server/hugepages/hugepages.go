// Package hugepages backs a process's code, and a busy one's heap, with huge pages, without making it wait for them.
//
// A node follows pointers all over a large heap, and under a hypervisor each miss of the TLB is dear:
// huge pages take a sixth off its loop's time. But the first touch of one can take 100 ms, if the
// hypervisor has to find the memory. So they are not simply asked for. A goroutine of their own
// touches them, a little ahead of the heap, and where the heap gets there first it has small pages.
// If they prove slow to come by, it gives up.
package hugepages
