//go:build unix

package wal

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const benchSegmentBytes = 64 << 20

// BenchmarkWrite syncs batches of 1 KB entries, one every 4 ms. Start several of its processes at
// once to see nodes that share a disk.
func BenchmarkWrite(b *testing.B) {
	for i, entries := range []int{4, 80, 4, 80} {
		replicated := i < 2
		b.Run(fmt.Sprintf("%dKB/replicated=%v", entries, replicated), func(b *testing.B) {
			l, _, err := open(vfs.Default, b.TempDir())
			must(b, err)
			defer l.Close()
			l.Replicated.Store(replicated)
			measure(b, entries<<10, func(data []byte) error {
				full := l.offset >= benchSegmentBytes
				flushed := !full && l.offset >= benchSegmentBytes/2
				return l.Write(Batch{Data: data, Rotate: full, Retire: flushed})
			})
		})
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func measure(b *testing.B, batchBytes int, write func([]byte) error) {
	noise := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	var took []time.Duration
	start, cpu := time.Now(), cpuTime()
	for i := 0; b.Loop(); i++ {
		time.Sleep(time.Until(start.Add(time.Duration(i) * 4 * time.Millisecond)))
		began := time.Now()
		must(b, write(noise[rand.IntN(len(noise)-batchBytes):][:batchBytes]))
		took = append(took, time.Since(began))
	}
	slices.Sort(took)
	b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/float64(len(took)), "cpu-µs/op")
	b.ReportMetric(float64(took[len(took)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(took[len(took)*99/100].Microseconds()), "p99-µs")
}
