package mvcc

import (
	"math"
	"sync/atomic"
)

// A dead value keeps its room until the live ones in its file have been copied. The longer that is put off, the more of
// them die first, but only where keys are being overwritten. What a move or a deletion leaves behind gets no cheaper to
// remove. So a store tolerates as much garbage as it has lately overwritten, and little else. See journal/garbage.md.

const (
	// Blob files may have restingShare of garbage in any case, and never more than mostShare.
	restingShare, mostShare = 0.03, 0.3
	// Overwrites are remembered for about so many of Reclaim's intervals, which is half an hour.
	rememberedRounds = 180
	// mostFloorBytes is the garbage that is not worth any copying, on a large disk.
	mostFloorBytes = 1 << 30
)

// slack is how much garbage a store tolerates.
type slack struct {
	inBlobs, inSegments overwrites
	share               atomic.Uint64 // the bits of a float: see blobShare
}

// overwrites counts the bytes of the values that have lately been collected from under newer ones.
type overwrites struct{ atomic.Int64 }

func (o *overwrites) fade() { o.Add(-o.Load() / rememberedRounds) }

// overwritten takes account of such a value, of which Pebble had stored so many bytes.
func (k *slack) overwritten(length, stored int) {
	switch {
	case length != stored:
		k.inSegments.Add(int64(length))
	case length >= separateBytes:
		k.inBlobs.Add(int64(length))
	}
}

// blobShare returns the share of garbage from which blob files are rewritten.
func (k *slack) blobShare() float64 {
	if bits := k.share.Load(); bits != 0 {
		return math.Float64frombits(bits)
	}
	return mostShare
}

// segmentSlack returns how much garbage the borrowed segments may have, beside so many bytes of live values.
func (s *Store) segmentSlack(live int64) int64 {
	return min(live, max(s.tuning.floorBytes, s.borrowed.budget/4)+s.slack.inSegments.Load())
}

// reviewSlack sets the blob files' share, and has them rewritten the faster the further they are beyond it.
func (s *Store) reviewSlack() error {
	k := &s.slack
	k.inBlobs.fade()
	k.inSegments.fade()
	blobs := s.db.Metrics().BlobFiles
	all, live := float64(blobs.ValueSize), float64(blobs.ReferencedValueSize)
	allowed := max(restingShare*live, float64(s.tuning.floorBytes)) + float64(k.inBlobs.Load())
	k.share.Store(math.Float64bits(min(allowed/(live+allowed), mostShare)))
	excess := int64(all - live - allowed)
	s.pacer.excess.Store(max(excess, 0))
	if excess <= 0 {
		return nil
	}
	return s.flush() // Pebble looks for work only when it has just finished some
}
