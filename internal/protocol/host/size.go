package host

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// size is what a replica knows of how much it holds.
type size struct {
	usage       mvcc.Usage // as last measured
	measured    bool
	written     int64 // since then
	garbage     int64 // written before then, and since old versions were last collected
	deleted     bool  // since it was last measured; the size of a delete says nothing of the garbage that it makes
	scans       int   // the entries with ranges that it has applied
	reclaimed   bool  // its last sweep was on a full disk, and so left no dropped version taking room
	collectedAt clock.Instant
	orphansAt   clock.Instant
}

func (s size) halve() (left, right size) {
	u := s.usage
	half := size{usage: mvcc.Usage{LiveBytes: u.LiveBytes / 2, LiveKeys: u.LiveKeys / 2, TotalBytes: u.TotalBytes / 2}}
	half.written, half.garbage, half.deleted, half.collectedAt = s.written/2, s.garbage/2, s.deleted, s.collectedAt
	return half, half
}

func (s size) add(other size) size {
	s.usage.LiveBytes += other.usage.LiveBytes
	s.usage.LiveKeys += other.usage.LiveKeys
	s.usage.TotalBytes += other.usage.TotalBytes
	s.written, s.garbage, s.measured = s.written+other.written, s.garbage+other.garbage, false
	s.deleted = s.deleted || other.deleted
	return s
}

// scansPerSave bounds the entries with ranges that a restart replays over versions which came after them.
// Each such scan has to step over those, so a long run of them would take quadratic time.
const scansPerSave = 64

// note takes account of an entry that has been applied, and reports whether the state should be saved.
func (s *size) note(e *replica.Entry) (save bool) {
	s.written += int64(e.Size)
	txn := group.TxnOf(e.Command)
	if txn == nil {
		return false
	}
	s.deleted = s.deleted || txn.Has(kv.OpDelete)
	if !slices.ContainsFunc(e.Footprint.All, func(span keys.Span) bool { return !span.IsPoint() }) {
		return false
	}
	s.scans++
	return s.scans%scansPerSave == 0
}

func (rep *localReplica) usage() wire.Usage {
	u := rep.size.usage
	return wire.Usage{LiveBytes: u.LiveBytes, LiveKeys: u.LiveKeys, TotalBytes: u.TotalBytes + rep.size.written}
}

// inflow measures how fast a group is being written to.
type inflow struct {
	rate  float64 // bytes a second
	bytes int
	since clock.Instant
}

func (f *inflow) measure(now clock.Instant) {
	if elapsed := now.Sub(f.since); elapsed >= time.Second {
		*f = inflow{rate: float64(f.bytes) / elapsed.Seconds(), since: now}
	}
}
