package inflight

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// load sends requests of one byte over a path that carries so many a second, and returns the rate and the last latency.
func load(w *Window, requests int, perSecond, roundTrip time.Duration) (rate float64, latency time.Duration) {
	var all sync.WaitGroup
	start := time.Now()
	idleAt := start
	for range requests {
		w.Enter(1)
		began := time.Now()
		if idleAt.Before(began) {
			idleAt = began
		}
		idleAt = idleAt.Add(time.Second / perSecond)
		answered := idleAt.Add(roundTrip)
		latency = answered.Sub(began)
		all.Go(func() {
			time.Sleep(time.Until(answered))
			w.Leave(1, began)
		})
	}
	all.Wait()
	return float64(requests) / time.Since(start).Seconds(), latency
}

func TestAWindowFillsAWidePathAndKeepsAThinOnesQueueShort(t *testing.T) {
	bounds := Bounds{Least: 4, Most: 1000, Bytes: 1000, Prompt: 400 * time.Millisecond}
	synctest.Test(t, func(t *testing.T) {
		w := New(bounds)
		if rate, _ := load(w, 20_000, 1000, 200*time.Millisecond); rate < 900 {
			t.Errorf("%.0f requests a second, of 1,000", rate)
		}
		if _, latency := load(w, 3000, 20, 200*time.Millisecond); latency > 3*bounds.Prompt {
			t.Errorf("once the path had narrowed, a request took %v", latency)
		}
	})
}

func TestAWindowKeepsToItsBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := New(Bounds{Least: 4, Most: 1000, Bytes: 10, Prompt: time.Hour})
		if rate, _ := load(w, 1000, 1e6, time.Second); rate > 10 || rate < 9 {
			t.Errorf("%.1f requests a second, with 10 in flight for a second each", rate)
		}
	})
}
