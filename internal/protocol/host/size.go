package host

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// size is what a copy knows of how much it holds.
type size struct {
	usage     mvcc.Usage // as last measured
	measured  bool
	written   int64 // since then
	garbage   int64 // written before then, and since old versions were last collected
	sweptAt   clock.Instant
	orphansAt clock.Instant
}

func (s size) halve() (left, right size) {
	u := s.usage
	half := size{usage: mvcc.Usage{LiveBytes: u.LiveBytes / 2, LiveKeys: u.LiveKeys / 2, TotalBytes: u.TotalBytes / 2}}
	half.written, half.garbage, half.sweptAt = s.written/2, s.garbage/2, s.sweptAt
	return half, half
}

func (s size) add(other size) size {
	s.usage.LiveBytes += other.usage.LiveBytes
	s.usage.LiveKeys += other.usage.LiveKeys
	s.usage.TotalBytes += other.usage.TotalBytes
	s.written, s.garbage, s.measured = s.written+other.written, s.garbage+other.garbage, false
	return s
}

func (c *localCopy) usage() wire.Usage {
	u := c.size.usage
	return wire.Usage{LiveBytes: u.LiveBytes, LiveKeys: u.LiveKeys, TotalBytes: u.TotalBytes + c.size.written}
}
