// Package machine says how much of its machine a node takes when it is not told, and how busy the machine is.
package machine

import "github.com/KimMachineGun/automemlimit/memlimit"

// usualMiB is the least memory with which a node has all its usual limits, and leastMiB the least with which it runs.
const usualMiB, leastMiB = 2048, 1056

// MemoryMiB returns the default memory limit of each of so many nodes that share this machine, or this container.
func MemoryMiB(nodes int) int {
	total, _ := memlimit.FromSystem()
	if limit, err := memlimit.FromCgroup(); err == nil { // an error means that no limit is known
		total = min(total, limit)
	}
	return limitWithin(int(total>>20) / nodes)
}

// limitWithin leaves half of a large share for the kernel to cache the disk with, and a tenth of a small one.
func limitWithin(shareMiB int) int {
	return max(shareMiB/2, min(shareMiB*9/10, usualMiB), leastMiB)
}
