package upkeep

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// The collector's samples are kept across restarts, or a node that restarted more often than the retention would never
// collect. The time from the last save until the next boot counts for nothing, which can only keep versions longer.

// savedSamples is about how many samples are saved.
const savedSamples = 16

// An aged sample is the cluster time as of some while ago.
type aged struct {
	age     time.Duration
	reading kv.Revision
}

// ages lists samples, oldest first.
type ages []aged

// Code implements codec.Value.
func (a *ages) Code(c *codec.Coder) {
	codec.Slice(c, 1, (*[]aged)(a), func(c *codec.Coder, s *aged) {
		codec.Int(c, 1, &s.age)
		codec.Int(c, 2, &s.reading)
	})
}

// Save gives the store the samples, for the next boot.
func (c *Collector) Save() {
	var saved ages
	for _, s := range c.history {
		next := aged{c.node.Clock.Since(s.at), s.reading}
		switch {
		case next.age > c.retention:
			saved = append(saved[:0], next)
		case len(saved) == 0 || saved[len(saved)-1].age-next.age > c.retention/savedSamples:
			saved = append(saved, next)
		}
	}
	if len(saved) > 0 {
		_ = c.store.SaveAges(&saved) // an error stops the store
	}
}

// recallSamples starts the history with what an earlier boot saved. It leaves out any reading that the cluster time has yet
// to reach again, since writes to come could lie below that.
func (c *Collector) recallSamples() {
	var saved ages
	_ = c.store.LoadAges(&saved) // an error stops the store
	now, reading := c.node.Clock.Now(), c.node.Clock.Reading()
	for _, s := range saved {
		if s.reading <= reading {
			c.history = append(c.history, sample{now.Add(-s.age), s.reading})
		}
	}
}
