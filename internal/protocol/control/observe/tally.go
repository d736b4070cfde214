// Package observe measures the traffic on a group.
//
// Each replica keeps a Tally of the requests that enter through it, and now and then sends the leader
// a Report. The leader pools the reports in a Traffic. Counts are exact and keys are sampled; a
// report has a bounded size however busy the group is, and an idle group sends none.
package observe

import (
	"math/rand/v2"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

const (
	SamplesPerKind = 16  // in one report; reads and writes are sampled apart, so that the rarer is seen too
	MaxSampledKey  = 255 // bytes; no cut is made deeper into a key than this

	// A tally is reported once it has busyCount operations, or has been open for slowWindow.
	busyCount  = 2
	slowWindow = time.Second
)

// A Sample is one operation that stands for several.
type Sample struct {
	Key    string
	Site   plan.Site
	Write  bool
	Bytes  uint32  // read or written, for each key
	Weight float64 // how many operations it stands for
	Other  string  // another key of the same write, in this group or not; empty if it has only one
}

// Code implements codec.Value.
func (s *Sample) Code(c *codec.Coder) {
	codec.String(c, 1, &s.Key)
	codec.String(c, 2, &s.Site)
	codec.Bool(c, 3, &s.Write)
	codec.Uint(c, 4, &s.Bytes)
	codeAmount(c, 5, &s.Weight)
	codec.String(c, 6, &s.Other)
}

// codeAmount codes a number that is not negative, to a thousandth.
func codeAmount(c *codec.Coder, field codec.Number, v *float64) {
	thousandths := uint64(max(*v, 0)*1000 + 0.5)
	codec.Uint(c, field, &thousandths)
	if c.Decoding() {
		*v = float64(thousandths) / 1000
	}
}

type codedMix model.Mix

func (m *codedMix) Code(c *codec.Coder) {
	codeAmount(c, 1, &m.Reads)
	codeAmount(c, 2, &m.Writes)
	codeAmount(c, 3, &m.Shared)
}

// CodeFlows codes numbers that are not negative.
func CodeFlows(c *codec.Coder, field codec.Number, f *model.Flows) {
	codec.Slice(c, field, f, func(c *codec.Coder, m *model.Mix) { (*codedMix)(m).Code(c) })
}

// Counts is what happened in one site during some time. A transaction across n groups counts as 1/n.
type Counts struct {
	// Arrived is the demand. Finished is not: it bunches up after a stall, which would look like
	// a change of mix just when the group has switched.
	Arrived, Finished model.Mix
	Latency           model.Mix // by those that finished, in milliseconds
	Bytes             model.Mix // of the writes that arrived, and of the answers to the reads that finished
	SharedReads       float64   // those among the reads that arrived which span groups
	Squares           model.Mix // of the shares that the arrivals counted for: the variance of Arrived, by chance
	LockWaits         float64   // the part of Latency that was spent behind other requests for the same keys
}

// Sizes returns the mean bytes of each kind of operation.
func (c Counts) Sizes() model.Mix {
	const few = 1e-6
	return model.Mix{
		Reads:  c.Bytes.Reads / (c.Finished.Reads + few),
		Writes: c.Bytes.Writes / (c.Arrived.Writes + few),
		Shared: c.Bytes.Shared / (c.Arrived.Shared + few),
	}
}

// Grain returns how much of each kind one operation has counted for: 1, or 1/n if they span n groups. The finer it
// is, the more operations are behind a count, and the less it owes to chance.
func (c Counts) Grain() model.Mix {
	const few = 0.01 // keeps the grain coarse where rounding would decide it
	return model.Mix{
		Reads:  (c.Squares.Reads + few) / (c.Arrived.Reads + few),
		Writes: 1,
		Shared: (c.Squares.Shared + few) / (c.Arrived.Shared + few),
	}
}

// evidence returns how many whole operations would be as sure a sample as the arrivals.
func (c Counts) evidence() float64 {
	arrived := c.Arrived.Sum()
	if arrived == 0 {
		return 0
	}
	return arrived * arrived / c.Arrived.Dot(c.Grain())
}

// Plus returns c and some multiple of other.
func (c Counts) Plus(times float64, other Counts) Counts {
	return Counts{
		Arrived:     c.Arrived.Plus(times, other.Arrived),
		Finished:    c.Finished.Plus(times, other.Finished),
		Latency:     c.Latency.Plus(times, other.Latency),
		Bytes:       c.Bytes.Plus(times, other.Bytes),
		SharedReads: c.SharedReads + times*other.SharedReads,
		Squares:     c.Squares.Plus(times, other.Squares),
		LockWaits:   c.LockWaits + times*other.LockWaits,
	}
}

// Code implements codec.Value.
func (c *Counts) Code(coder *codec.Coder) {
	codec.Struct(coder, 1, (*codedMix)(&c.Arrived))
	codec.Struct(coder, 2, (*codedMix)(&c.Finished))
	codec.Struct(coder, 3, (*codedMix)(&c.Latency))
	codec.Struct(coder, 4, (*codedMix)(&c.Bytes))
	codeAmount(coder, 5, &c.SharedReads)
	codec.Struct(coder, 6, (*codedMix)(&c.Squares))
	codeAmount(coder, 7, &c.LockWaits)
}

// A Report is what one replica saw during a window of time.
type Report struct {
	Window  time.Duration
	Counts  Counts
	Longest time.Duration // the longest latency
	Samples []Sample      // their Site is left for the receiver to fill in
	Partner string        // a key in another group, from the last request that spanned several
}

// Code implements codec.Value.
func (r *Report) Code(c *codec.Coder) {
	codec.Int(c, 1, &r.Window)
	codec.Struct(c, 2, &r.Counts)
	codec.Int(c, 3, &r.Longest)
	codec.Values(c, 4, &r.Samples)
	codec.String(c, 5, &r.Partner)
	c.Require(r.Window > 0 && len(r.Samples) <= 2*SamplesPerKind)
}

// An Op is one group's part of a request.
type Op struct {
	Write   bool
	Groups  int    // how many groups the whole request spans
	Bytes   int    // of a write, or of the answer to a read
	Partner string // a key in one of the other groups

	LockWait time.Duration // known once it has finished
}

// bytes returns the operation's bytes, under its kind. They are all this group's.
func (op Op) bytes() model.Mix {
	return model.Mix{}.Plus(float64(op.Bytes*max(op.Groups, 1)), op.mix())
}

func (op Op) mix() model.Mix {
	share := 1 / float64(max(op.Groups, 1))
	switch {
	case !op.Write:
		return model.Mix{Reads: share}
	case op.Groups > 1:
		return model.Mix{Shared: share}
	}
	return model.Mix{Writes: share}
}

// A Tally gathers one replica's next report on one site's requests.
type Tally struct {
	events  int // arrivals and finishes
	counts  Counts
	longest time.Duration
	partner string
	reads   reservoir
	writes  reservoir
	opened  clock.Instant // when it was last reported or found empty
}

// A reservoir is an even sample of the operations offered to it.
type reservoir struct {
	offered int
	samples []Sample
}

// NewTally returns an empty tally.
func NewTally(now clock.Instant) Tally { return Tally{opened: now} }

// Arrive counts an operation that has just entered.
func (t *Tally) Arrive(op Op) {
	t.events++
	t.counts.Arrived = t.counts.Arrived.Plus(1, op.mix())
	t.counts.Squares = t.counts.Squares.Plus(op.mix().Sum(), op.mix())
	if op.Write {
		t.counts.Bytes = t.counts.Bytes.Plus(1, op.bytes())
	}
	if op.Groups > 1 {
		t.counts.SharedReads += op.mix().Reads
		t.partner = op.Partner
	}
}

// Finish counts an operation's latency. It returns a sample for the caller to Describe, or nil if
// this operation is not sampled, as nearly all of a busy group's are not.
func (t *Tally) Finish(op Op, latency time.Duration, random *rand.Rand) *Sample {
	mix := op.mix()
	t.events++
	t.counts.Finished = t.counts.Finished.Plus(1, mix)
	t.counts.Latency = t.counts.Latency.Plus(Millis(latency), mix)
	t.longest = max(t.longest, latency)
	if op.LockWait > 0 {
		t.counts.LockWaits += Millis(op.LockWait) * mix.Sum()
	}

	r := &t.reads
	if op.Write {
		r = &t.writes
	} else {
		t.counts.Bytes = t.counts.Bytes.Plus(1, op.bytes())
	}
	r.offered++
	slot := len(r.samples)
	if slot < SamplesPerKind {
		r.samples = append(r.samples, Sample{})
	} else if slot = random.IntN(r.offered); slot >= SamplesPerKind {
		return nil
	}
	r.samples[slot] = Sample{Write: op.Write, Weight: mix.Sum()}
	r.samples[slot].Pair(op.Partner)
	return &r.samples[slot]
}

// Describe gives the sample one of its operation's keys, and the bytes of a value.
func (s *Sample) Describe(key string, bytes int) {
	s.Key, s.Bytes = shorten(key), uint32(bytes)
}

// Pair gives the sample of a write another of its keys. Reads take no locks, so their keys are not paired.
func (s *Sample) Pair(other string) {
	if s.Write {
		s.Other = shorten(other)
	}
}

func shorten(key string) string {
	if len(key) > MaxSampledKey {
		return strings.Clone(key[:MaxSampledKey])
	}
	return key
}

// Close returns the report and empties the tally, if a report is due. Call it at a steady pace.
func (t *Tally) Close(now clock.Instant) (Report, bool) {
	if t.events == 0 {
		t.opened = now
		return Report{}, false
	}
	window := now.Sub(t.opened)
	if window <= 0 || t.events < 2*busyCount && window < slowWindow {
		return Report{}, false
	}
	report := Report{Window: window, Counts: t.counts, Longest: t.longest, Partner: t.partner}
	report.Samples = append(t.reads.weighed(), t.writes.weighed()...)
	*t = Tally{opened: now}
	return report, true
}

func (r *reservoir) weighed() []Sample {
	for i := range r.samples {
		r.samples[i].Weight *= float64(r.offered) / float64(len(r.samples))
	}
	return r.samples
}

// Millis returns d in the model's unit.
func Millis(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }
