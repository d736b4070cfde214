package upkeep

import (
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

const (
	// A group is being loaded while it gains loadRate bytes of new keys a second.
	loadRate = 1 << 20

	// A trail has one key for each TrailSpacing bytes, cut to maxTrailKey bytes. The last maxTrail are kept.
	TrailSpacing          = 128 << 10
	maxTrail, maxTrailKey = 256, 256
)

// A Growth is the new keys that a replica has lately been given. Overwrites do not count.
type Growth struct {
	rate     float64 // bytes a second, before the last tick
	recent   int     // bytes since then
	unmarked int     // bytes since the last key of the trail
	trail    []string
}

// Watch returns a writer that passes everything on to w, and counts the new keys in the size's Growth.
func (s *Size) Watch(w kv.Writer) kv.Writer { return &growthWriter{w, &s.Growth} }

type growthWriter struct {
	kv.Writer
	growth *Growth
}

func (w *growthWriter) Update(r kv.Record) (kv.Record, error) {
	r, err := w.Writer.Update(r)
	if r.Created == r.Modified {
		w.growth.add(r.Key, len(r.Key)+len(r.Value))
	}
	return r, err
}

func (g *Growth) add(key string, bytes int) {
	g.recent += bytes
	for g.unmarked += bytes; g.unmarked >= TrailSpacing; g.unmarked -= TrailSpacing {
		g.trail = append(g.trail[max(len(g.trail)+1-maxTrail, 0):], strings.Clone(key[:min(len(key), maxTrailKey)]))
	}
}

func (g *Growth) tick(elapsed time.Duration) {
	// The rate falls by degrees, so that a load which is being held back still counts as one.
	g.rate, g.recent = max(float64(g.recent)/elapsed.Seconds(), g.Rate()/2), 0
	if !g.Loading() {
		g.trail = nil
	}
}

// Rate returns about how many bytes of new keys come in a second.
func (g *Growth) Rate() float64 { return max(g.rate, float64(g.recent)) }

// Loading reports whether that is so many that the group is the target of a bulk load.
func (g *Growth) Loading() bool { return g.Rate() >= loadRate }

// Trail returns evenly spaced samples of the latest new keys, oldest first. The caller must not keep or change it.
func (g *Growth) Trail() []string { return g.trail }
