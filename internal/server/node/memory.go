package node

import (
	"cmp"
	"os"
	"runtime/debug"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/server/hugepages"
	"github.com/shapeshift-kv/shapeshift/internal/server/machine"
)

// A node's memory is its cache and its working memory. A third of the latter is for answers to clients, a fifth
// for their open requests, and a fifth for watches. The rest is for the log, the scans under way, and the garbage between two collections.
const (
	leastWorkingMiB = 1024
	programMiB      = 64
	memtablesMiB    = 320
	mostHugeMiB     = 4096 // of the heap, to be backed by huge pages
)

// FitCache is for a node that was given no size of cache. It takes half of the memory that the node could do without.
// The memory limit, if none was given either, follows from the machine.
func (c *Config) FitCache() {
	c.MemoryMiB = cmp.Or(c.MemoryMiB, machine.MemoryMiB(1))
	c.CacheMiB = max((c.MemoryMiB-leastWorkingMiB)/2, 1)
}

func (c *Config) workingMiB() int {
	if c.MemoryMiB == 0 {
		return DefaultWorkingMiB
	}
	return max(c.MemoryMiB-c.CacheMiB, leastWorkingMiB) // check refuses less
}

func (c *Config) memoryBytes() int { return (c.CacheMiB + c.workingMiB()) << 20 }
func (c *Config) answerBytes() int { return c.workingMiB() << 20 / 3 }
func (c *Config) watchBytes() int  { return c.workingMiB() << 20 / 5 }

// mostClients bounds the connections of clients, however many files the node may open. An idle one takes 30 KiB.
func (c *Config) mostClients() int { return 10 * c.workingMiB() }

// outsideHeapMiB returns what Go's collector does not see. With cgo, Pebble has C allocate its memtables and
// its cache of blocks, which is a quarter of the whole cache.
func (c *Config) outsideHeapMiB() int {
	info, ok := debug.ReadBuildInfo()
	if ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "CGO_ENABLED", Value: "0"}) {
		return programMiB
	}
	return programMiB + memtablesMiB + c.CacheMiB/4
}

// TuneCollector sets the process's garbage collector for a node, unless the environment has. Most of
// a node's heap dies within a round trip, so it is let grow to 2.5 times, but only as far as keeps the
// whole process within its memory limit.
func TuneCollector(c Config) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(150)
	}
	heap := c.memoryBytes() - c.outsideHeapMiB()<<20
	hugepages.Use(min(heap-256<<20, (768+2*c.CacheMiB)<<20, mostHugeMiB<<20))
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(heap))
	}
}
