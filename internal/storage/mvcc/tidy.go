package mvcc

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// borrowFor is how long a value stays in a segment at most. In Pebble it lies beside those of the next keys.
	borrowFor = time.Hour
	// A pass rests for restFactor times as long as it works, and copies at most copyPace bytes a second.
	restFactor, copyPace = 3, 32 << 20
	// While the log offers heavyOffers bytes between two calls of Tidy, and the disk has room, a replica that comes or goes
	// makes no pass due.
	heavyOffers = 1 << 20
	// muchChanged is enough to make a pass due, whatever the store has borrowed.
	muchChanged = math.MaxInt64 / 1024
)

// Tidy gives up the borrowed segments that no row needs. It first copies to Pebble the values in those that are mostly
// garbage, old, or beyond the budget. It should be called every ten seconds or so, and seldom has anything to do.
func (s *Store) Tidy(ctx context.Context) error { return s.tidy(ctx, nil) }

// Vacate returns once the store has given up every segment that it has now, but for an import that is being installed. The keys
// that have been erased are then in none of its files, if the log has been scrubbed first. It waits while the store is frugal.
func (s *Store) Vacate(ctx context.Context) error {
	b := &s.borrowed
	b.Scrub()
	unwanted := slices.DeleteFunc(b.all(), b.importing)
	for _, segment := range unwanted {
		if err := s.health.do(func() error { return b.closeSegment(segment) }); err != nil {
			return err
		}
	}
	for {
		s.awaitRoom(ctx)
		b.Scrub() // the log may have retired one of them just before it was closed
		if err := s.tidy(ctx, unwanted); err != nil {
			return err
		}
		left := b.all()
		if !slices.ContainsFunc(unwanted, func(u *segment) bool { return slices.Contains(left, u) }) {
			return nil
		}
		if err := pause(ctx, 100*time.Millisecond); err != nil { // for views to close
			return err
		}
	}
}

// A tally is a closed segment, with the bytes of the values that a pass has found in it.
type tally struct {
	*segment
	size, live int64
	rows       int
	overdue    bool // it is old or unwanted
	copying    bool // its values are to be copied to Pebble
}

func (s *Store) tidy(ctx context.Context, unwanted []*segment) error {
	b := &s.borrowed
	b.tidying.Lock()
	defer b.tidying.Unlock()
	return s.interruptible(ctx, func(ctx context.Context) error {
		// While readers keep the segments that were last emptied, more copies would only take more room.
		if err := b.giveUp(); err != nil || len(b.ended) > 0 {
			return err
		}
		if closed := b.due(unwanted); len(closed) > 0 {
			if err := s.empty(ctx, closed); err != nil {
				return err
			}
		}
		return b.giveUp()
	})
}

// due returns the closed segments, oldest first, if a pass may be worth its cost.
func (b *borrowed) due(unwanted []*segment) (closed []*tally) {
	all, roomy := b.all(), b.spareRoom() > b.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	var total int64
	busy := b.offered.Swap(0) >= heavyOffers
	pressing := b.frugal.Load() || b.cleared.Load() && !(busy && roomy)
	for _, s := range all {
		if s.state == segmentClosed {
			old := !s.written.IsZero() && time.Since(s.written) > borrowFor
			t := &tally{segment: s, size: s.bytes, overdue: old || slices.Contains(unwanted, s)}
			closed, total, pressing = append(closed, t), total+t.size, pressing || t.overdue
		}
	}
	if !pressing && b.changed.Load() < total/5 && total < b.budget/8*7 {
		return nil
	}
	b.changed.Store(0)
	b.cleared.Store(false)
	return closed
}

// empty empties those of some closed segments that it is worth emptying.
func (s *Store) empty(ctx context.Context, closed []*tally) error {
	b := &s.borrowed
	if err := s.backlog.drain(); err != nil { // a drain that is under way may have found one of them open
		return err
	}
	if err := s.count(ctx, closed); err != nil {
		return err
	}
	if s.choose(closed) {
		if err := s.copyValues(ctx, closed); err != nil {
			return err
		}
		if err := s.count(ctx, closed); err != nil {
			return err
		}
	}
	closed = slices.DeleteFunc(closed, func(t *tally) bool { return t.rows > 0 })
	if len(closed) == 0 {
		return nil
	}
	batch := s.db.NewBatch()
	var err error
	for _, t := range closed {
		err = errors.Join(err, batch.Delete(t.row(), nil))
	}
	if err := commit(batch, err); err != nil {
		return err
	}
	if err := s.flush(); err != nil { // until then a crash could bring back the rows that had places
		return err
	}
	ended := b.epoch.Swap(new(epoch))
	b.ended = append(b.ended, ended)
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, t := range closed {
		t.state, ended.emptied = segmentEmptied, append(ended.emptied, t.segment)
	}
	return nil
}

// choose marks the segments whose values should be copied, and reports whether there are any. Those that are left then have
// no more garbage than their slack, and a frugal store leaves only those of imports that have next to none. It leaves some for next
// time if there is much to copy, since a copy takes room until its original has gone.
func (s *Store) choose(closed []*tally) bool {
	var size, live, copied int64
	left := slices.DeleteFunc(slices.Clone(closed), func(t *tally) bool { return t.rows == 0 })
	for _, t := range left {
		size, live = size+t.size, live+t.live
	}
	frugal, most := s.frugal.Load(), 4*s.tuning.levelBytes
	if frugal {
		most = s.tuning.levelBytes
		left = slices.DeleteFunc(left, func(t *tally) bool { return t.number >= firstSpooled && t.live > t.size/16*15 })
	}
	room := s.borrowed.spareRoom()
	takeIf := func(wanted func(*tally) bool) {
		for _, t := range left {
			if !t.copying && copied < most && copied+t.live <= room && wanted(t) {
				t.copying, size, live, copied = true, size-t.size, live-t.live, copied+t.live
			}
		}
	}
	oldestFirst := slices.Clone(left)
	share := func(t *tally) float64 { return float64(t.live) / float64(max(t.size, 1)) }
	slices.SortStableFunc(left, func(x, y *tally) int { return cmp.Compare(share(x), share(y)) })
	takeIf(func(*tally) bool { return frugal || size-live > s.segmentSlack(live) })
	left = oldestFirst
	takeIf(func(t *tally) bool { return t.overdue || size > s.borrowed.ample() })
	if copied >= most {
		s.borrowed.changed.Store(muchChanged)
	}
	return copied > 0
}

// count finds every row that has a place in some segments.
func (s *Store) count(ctx context.Context, closed []*tally) error {
	for _, t := range closed {
		t.live, t.rows = 0, 0
	}
	return s.pass(ctx, closed, func(_ []byte, p place, in *tally) (bool, error) {
		in.live, in.rows = in.live+int64(p.length), in.rows+1
		return true, nil
	}, func() (time.Duration, error) { return 0, nil })
}

// A moving value is on its way from a segment to Pebble.
type moving struct {
	row, value []byte
	from       place
}

// copyValues gives Pebble the values in the segments that have been chosen. A damaged one is copied as it is.
func (s *Store) copyValues(ctx context.Context, closed []*tally) error {
	var moves []moving
	size := 0
	return s.pass(ctx, closed, func(row []byte, p place, in *tally) (more bool, err error) {
		if !in.copying {
			return true, nil
		}
		value, err := s.borrowed.read(p)
		moves, size = append(moves, moving{clone(row), value, p}), size+len(value)
		return size < s.tuning.spillBytes, err
	}, func() (time.Duration, error) {
		rest, err := time.Duration(size)*time.Second/copyPace, s.replace(ctx, moves)
		moves, size = nil, 0
		return rest, err
	})
}

// replace writes the rows of some values again, with those in place of their places. It leaves out any that has been
// dropped since it was read, which would otherwise come back.
func (s *Store) replace(ctx context.Context, moves []moving) error {
	if len(moves) == 0 {
		return nil
	}
	// To wait in Lock would hold up the loop behind an Install.
	for !s.tuning.replayable && s.Behind() || !s.dropping.TryLock() {
		if err := pause(ctx, paceStep); err != nil {
			return err
		}
	}
	defer s.dropping.Unlock()
	c, err := s.present().openRows(nil)
	if err != nil {
		return err
	}
	batch := s.db.NewBatch()
	for _, m := range moves {
		if c.hasPlace(m.row, m.from) {
			err = errors.Join(err, batch.Set(m.row, m.value, nil))
		}
		err = cmp.Or(err, c.Error())
	}
	s.pacer.note(batch)
	return commit(batch, c.close(err))
}

// hasPlace moves to a row, and reports whether that exists and has a place.
func (c *cursor) hasPlace(row []byte, want place) bool {
	if !c.SeekGE(row) || !bytes.Equal(c.Key(), row) {
		return false
	}
	p, has := c.place()
	return has && p == want
}

// pass visits every row that has a place in some segments, a piece at a time. A piece ends early if visit returns false. After
// each, it calls between, and then rests for at least as long as that says. It holds no files of Pebble's meanwhile.
func (s *Store) pass(
	ctx context.Context, closed []*tally,
	visit func(row []byte, p place, in *tally) (more bool, err error), between func() (time.Duration, error),
) error {
	byNumber := make(map[uint64]*tally, len(closed))
	for _, t := range closed {
		byNumber[t.number] = t
	}
	for from, _ := tableBounds(tableVersions); from != nil; {
		began := time.Now()
		var err error
		if from, err = s.passPiece(from, byNumber, visit); err != nil {
			return err
		}
		if s.tuning.betweenPieces != nil {
			s.tuning.betweenPieces()
		}
		rest, err := between()
		if err == nil && !s.tuning.replayable {
			err = pause(ctx, max(rest, restFactor*min(time.Since(began), time.Second)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// passPiece returns the first row that it has not looked at, or nil after the last.
func (s *Store) passPiece(from []byte, closed map[uint64]*tally, visit func([]byte, place, *tally) (bool, error)) ([]byte, error) {
	_, upper := tableBounds(tableVersions)
	c, err := s.present().openRows(&pebble.IterOptions{LowerBound: from, UpperBound: upper})
	if err != nil {
		return nil, err
	}
	more := true
	c.First()
	for left := s.tuning.passRows; c.Valid() && more && left > 0; left-- {
		if p, has := c.place(); has && closed[p.segment] != nil {
			more, err = visit(c.Key(), p, closed[p.segment])
		}
		if err != nil {
			return nil, c.close(err)
		}
		c.Next()
	}
	var next []byte
	if c.Valid() {
		next = clone(c.Key())
	}
	return next, c.close(nil)
}

// commitDrops commits a batch that drops rows.
func (s *Store) commitDrops(b *pebble.Batch) error {
	s.dropping.RLock()
	defer s.dropping.RUnlock()
	return b.Commit(pebble.NoSync)
}
