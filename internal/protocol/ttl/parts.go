package ttl

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// Between slow polls a reaper follows its span in parts, each with a feed of its own. An obstacle stops only one of those. That
// part is cut again at the leases that the polls have shown, until the lease with the obstacle has a part to itself.
const (
	// firstParts is how many there are at first, and maxParts bounds all that are ever made. Polls serve for those that stay stopped.
	firstParts, maxParts = 64, 1024
	// leasesPerCut is how many leases get a part of their own when one is cut. So does each gap between them.
	leasesPerCut = 16
)

// parts is those of one series of polls.
type parts struct {
	reaper *reaper
	source int
	all    []*part
	count  atomic.Int64
}

type part struct {
	span             keys.Span
	followed, probed atomic.Bool             // by a task that is running
	pieces           atomic.Pointer[[]*part] // nil until it has been cut
}

func newParts(r *reaper, source int) *parts {
	first, last := positionAt(r.span.Start), positionAt(r.span.End)
	var cuts []string
	for i := range position(firstParts - 1) {
		cuts = append(cuts, (first + (last-first)/firstParts*(i+1)).in(leaseTable))
	}
	p := &parts{reaper: r, source: source, all: cutAt(r.span, cuts)}
	p.count.Store(firstParts)
	return p
}

// cutAt cuts a span at those of some keys, which are in order, that lie inside it.
func cutAt(rest keys.Span, cuts []string) (pieces []*part) {
	for _, key := range cuts {
		if rest.Start < key && key < rest.End {
			pieces, rest.Start = append(pieces, &part{span: keys.Span{Start: rest.Start, End: key}}), key
		}
	}
	return append(pieces, &part{span: rest})
}

// follow starts a feed after a revision for each of some parts that has none, and cuts those that are stopped.
func (p *parts) follow(some []*part, after kv.Revision) {
	r := p.reaper
	for _, one := range some {
		if pieces := one.pieces.Load(); pieces != nil {
			p.follow(*pieces, after)
			continue
		}
		if !one.followed.Swap(true) {
			r.Go(func() {
				defer one.followed.Store(false)
				r.followSpan(one.span, p.source, after, func() bool { return one.pieces.Load() == nil })
			})
		}
		if p.count.Load() < maxParts && !one.probed.Swap(true) {
			r.Go(func() {
				defer one.probed.Store(false)
				if p.stopped(one) && p.cut(one) {
					p.follow([]*part{one}, after)
				}
			})
		}
	}
}

// stopped reports whether a read of a part meets an obstacle, or is clearly overtaken by one that passes them.
func (p *parts) stopped(one *part) bool {
	r := p.reaper
	var free atomic.Bool
	r.Go(func() { free.Store(!IsObstacle(touch(r, one.span))) })
	lasts := func() bool { return r.rest(leastRest) && !free.Load() }
	return lasts() && touch(passing{r}, one.span) == nil && lasts()
}

// cut reports false if a part cannot be cut, or the polls are over.
func (p *parts) cut(one *part) bool {
	var inside []position
	first, last := positionAt(one.span.Start), positionAt(one.span.End)
	add := func(id int64) {
		if at := positionOf(id); first <= at && at <= last {
			inside = append(inside, at)
		}
	}
	p.reaper.update(p.source, func(clock.Instant) {
		for id := range p.reaper.leases {
			add(id)
		}
		for id := range p.reaper.others {
			add(id)
		}
	})
	slices.Sort(inside)
	var cuts []string
	for i := 0; i < len(inside); i += 1 + len(inside)/leasesPerCut {
		rows := rowsOf(inside[i].id())
		cuts = append(cuts, rows.Start, rows.End)
	}
	pieces := cutAt(one.span, cuts)
	return len(pieces) > 1 && p.count.Add(int64(len(pieces))) <= maxParts && one.pieces.CompareAndSwap(nil, &pieces)
}

// positionAt returns the position at which a span of leaseTable starts or ends.
func positionAt(bound string) position {
	rest, inTable := strings.CutPrefix(bound, leaseTable)
	if !inTable {
		return math.MaxUint64
	}
	var bytes [8]byte
	copy(bytes[:], rest)
	return position(binary.BigEndian.Uint64(bytes[:]))
}
