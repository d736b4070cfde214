package faults

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/chaos"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/history"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
	"github.com/shapeshift-kv/shapeshift/lab/wallclock"
)

// A reader is far beyond the majority, and its reads get no help from the clocks. Each write is read back there at once,
// while its routes are lopsided, its clock is wrong and it is paused.
func TestAFarReaderKeepsItsPledges(t *testing.T) {
	t.Parallel()
	symbols := wallclock.Symbols(labtest.Binary(t))
	if testing.Short() || len(symbols) == 0 {
		t.Skip("takes half a minute, and needs Linux on amd64")
	}
	const trip = 300 * time.Millisecond
	s := &story{T: t, lab: labtest.Start(t, cluster.Options{
		Topology: &topology.Topology{
			Sites: []string{"near", "beside", "far"}, RTTMillis: [][]float64{{0, 2, 300}, {2, 0, 300}, {300, 300, 0}},
		},
		NodesPerSite: 1, NodeFlags: []string{"--clock-error=5ms", "--read-lag=5s"},
	})}
	must(t, s.lab.WaitSettled(t.Context()))
	must(t, s.admin().Post(t.Context(), "pin", map[string]string{"prefix": keys.Prefix, "protocol": "rowaa", "leader": "near"}))

	path := filepath.Join(t.TempDir(), "history.json.gz")
	recorder, err := history.Create(path)
	must(t, err)
	load, err := chaos.NewLoad([]cluster.Node{s.node("near-1"), s.node("far-1")}, keys.Prefix, recorder)
	must(t, err)
	defer load.Close()
	near, far, key := load.Clients[0], load.Clients[1], keys.Prefix+"pledged"
	writeAndRead := func() error {
		began := time.Now()
		write := near.Do(chaos.Request{Kind: "put", Writes: []history.Write{{Key: key, Value: load.Value()}}})
		took := time.Since(began)
		if read := far.Do(chaos.Request{Kind: "get", Gets: []string{key}}); write.Outcome != history.OK || read.Outcome != history.OK {
			return fmt.Errorf("a request failed: %s%s", write.Error, read.Error)
		}
		if took >= trip {
			return fmt.Errorf("the write took %v", took)
		}
		return nil
	}
	awaitPledges := func() {
		ctx, stop := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		defer writers.Wait()
		defer stop()
		for i := range 32 { // the controller chooses pledges once they would have saved enough
			writers.Go(func() {
				for ctx.Err() == nil {
					near.Do(chaos.Request{Kind: "put", Writes: []history.Write{{Key: fmt.Sprint(key, i), Value: load.Value()}}})
				}
			})
		}
		must(t, s.await("a write takes less than the round trip", timeout, writeAndRead))
	}
	rounds := func() {
		for range 3 {
			_ = writeAndRead() // it may be slow; the history shows whether it was right
		}
	}
	skew := func(by time.Duration) { must(t, wallclock.Skew(s.node("far-1").PID, symbols, by)) }

	awaitPledges()
	for _, pause := range []time.Duration{30 * time.Millisecond, 200 * time.Millisecond} {
		must(t, s.lab.Pause("far"))
		resumed := make(chan error)
		time.AfterFunc(pause, func() { resumed <- s.lab.Resume("far") })
		rounds()
		must(t, <-resumed)
	}
	for by := time.Duration(0); by > -25*time.Millisecond; by -= time.Millisecond / 2 { // too gently to be noticed
		skew(by)
		time.Sleep(30 * time.Millisecond)
	}
	rounds()
	for _, by := range []time.Duration{-25 * time.Millisecond, 25 * time.Millisecond, 0} {
		skew(by)
		rounds()
	}
	for _, share := range []float64{0.42, 0.02, 0.5} {
		must(t, s.lab.Tilt("far", share))
		rounds()
	}
	for _, by := range []time.Duration{-400 * 24 * time.Hour, time.Hour} {
		skew(by)
		rounds()
	}
	must(t, s.await("the far node says why it has fallen back", timeout, func() error {
		var nodes []struct{ Name, Pledges string }
		err := admin(s.node("near-1")).Get(t.Context(), "nodes", &nodes)
		if listed := fmt.Sprint(nodes); err == nil && listed != "[{beside-1 on} {far-1 clock-disagrees} {near-1 on}]" {
			err = errors.New(listed)
		}
		return err
	}))
	if writeAndRead() == nil {
		t.Error("a write did not wait for a reader that has fallen back")
	}
	skew(0)
	awaitPledges()

	must(t, recorder.Close(true))
	h, err := history.Load(path)
	must(t, err)
	report := history.Check(h)
	if slices.ContainsFunc(report.Failed(), func(p history.Promise) bool { return slices.Contains(chaos.ReaderPromises, p) }) {
		t.Error(report.Of(chaos.ReaderPromises...))
	}
}
