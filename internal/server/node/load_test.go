//go:build unix

package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
)

// BenchmarkLoad loads 2 MiB at a time into the 8 groups of a cordon on one node, while a client puts a key beside it. Run
// each size alone, with -benchtime 1000x, since the peak of memory is the process's.
func BenchmarkLoad(b *testing.B) {
	for _, valueBytes := range []int{64, 1 << 10} {
		b.Run(fmt.Sprint(valueBytes, "B"), func(b *testing.B) { benchmarkLoad(b, valueBytes) })
	}
}

func benchmarkLoad(b *testing.B, valueBytes int) {
	const groups, bytes = 8, 2 << 20
	ctx, l := b.Context(), startForLoads(b)
	must := func(err error) {
		if b.Helper(); err != nil {
			b.Fatal(err)
		}
	}
	name := func(part, i int) string { return keys.User(fmt.Sprintf("loaded/%d/%010d", part, i)) }
	for part := range groups {
		must(l.Do(ctx, func(h *host.Host, done func(error)) { h.Split(name(part, 0), done) }))
	}
	cordon, err := loop.Ask(ctx, l, func(h *host.Host, done func(group.Cordon, error)) {
		h.Cordon(group.Cordon{ID: group.CordonID{Began: h.Reading()}, Keys: keys.Set{keys.Prefix(keys.User("loaded/"))}}, done)
	})
	must(err)

	var loaders errgroup.Group
	var finished atomic.Int32
	count, began, before := bytes/(valueBytes+68), time.Now(), usage()
	for part := range groups {
		loaders.Go(func() (err error) {
			defer finished.Add(1)
			for batch := part; batch < b.N && err == nil; batch += groups {
				records, noise := make([]kv.Record, count), make([]byte, count*valueBytes)
				_, _ = rand.NewChaCha8([32]byte{byte(batch), byte(batch >> 8)}).Read(noise)
				for i := range records {
					records[i] = kv.Record{
						Key: name(part, batch*count+i), Value: noise[i*valueBytes:][:valueBytes], Created: 1, Modified: cordon.Base + 1, Version: 1,
					}
					records[i].Sum = records[i].MakeSum()
				}
				for err = kv.ErrOverloaded; errors.Is(err, kv.ErrOverloaded); {
					err = l.Do(ctx, func(h *host.Host, done func(error)) { h.Load(cordon, records, done) })
				}
			}
			return err
		})
	}
	var waits []time.Duration
	for put := (&kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: keys.Point(keys.User("beside"))}}}); finished.Load() < groups; {
		sent := time.Now()
		_, err := loop.Ask(ctx, l, func(h *host.Host, done func(kv.Result, error)) { h.Submit(nil, put, done) })
		must(err)
		waits = append(waits, time.Since(sent))
	}
	must(loaders.Wait())
	took, after := time.Since(began), usage()
	slices.Sort(waits)
	b.ReportMetric(float64(b.N*count)/took.Seconds(), "keys/s")
	b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/float64(b.N*count), "cpu-ns/key")
	b.ReportMetric(float64(after.Oublock-before.Oublock)*512/float64(b.N*bytes), "written/loaded")
	b.ReportMetric(float64(after.Maxrss)/1024, "peak-MiB")
	if len(waits) > 0 {
		b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "put-p50-ms")
		b.ReportMetric(waits[len(waits)-1].Seconds()*1000, "put-max-ms")
	}
}

func usage() (u syscall.Rusage) {
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // it fails only for a bad argument
	return u
}

func startForLoads(b *testing.B) *loop.Loop {
	p := &process{Config: Config{
		Data: b.TempDir(), ListenClient: "127.0.0.1:0", ListenAdmin: "127.0.0.1:0",
		CacheMiB: 256, Retention: DefaultRetention, MaxRequestBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler),
	}}
	p.metrics = newMetrics(p.incarnation.Load)
	ctx, stop := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() { ended <- p.run(ctx) }()
	b.Cleanup(func() {
		stop()
		if err := <-ended; err != nil {
			b.Error(err)
		}
	})
	for began := time.Now(); p.incarnation.Load().ready() != nil; time.Sleep(20 * time.Millisecond) {
		if len(ended) > 0 || time.Since(began) > time.Minute {
			b.Fatal("the node has not started")
		}
	}
	return p.incarnation.Load().loop.Load()
}
