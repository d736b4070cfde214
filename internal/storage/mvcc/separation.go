package mvcc

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// A value of this size or more is flushed to a blob file, which compaction seldom rewrites.
	separateBytes = 256
	// A smaller ingested table is not worth rewriting its neighbours' values for.
	minInlineBytes = 1 << 20
)

// A separation decides which compactions move values to new blob files.
//
// An ingested table holds its values itself, and Pebble leaves them so wherever they meet rows that
// are separated already. Every later compaction would then copy them, and every lookup step over
// them. So the first compaction of such a table is made to separate all that it reads.
type separation struct {
	mixed  atomic.Int32           // the compactions under way that read an ingested table, or copy the window's values
	window atomic.Pointer[window] // nil unless a table is being rewritten
	jobs   sync.Map               // the IDs of the mixed compactions
	frugal *atomic.Bool
	slack  *slack

	mu     sync.Mutex
	spared []uint64 // the sizes of the latest ingested tables that hold few large values
}

// spare notes a table that has nothing to separate. Pebble renames it, so it is known by its size. A mistake costs only time.
func (s *separation) spare(size uint64) {
	const remembered = 1024
	if size >= minInlineBytes {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.spared = append(s.spared[max(len(s.spared)-remembered, 0):], size)
	}
}

// holdsValues reports whether a table was ingested with large values in it.
func (s *separation) holdsValues(t pebble.TableInfo) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return ingested(t) && !slices.Contains(s.spared, t.Size)
}

func (s *separation) compactionBegan(c pebble.CompactionInfo) {
	if reads(c, s.holdsValues) || s.window.Load().copiesValuesOf(c) {
		s.jobs.Store(c.JobID, nil)
		s.mixed.Add(1)
	}
}

func (s *separation) compactionEnded(c pebble.CompactionInfo) {
	if _, was := s.jobs.LoadAndDelete(c.JobID); was {
		s.mixed.Add(-1)
	}
}

// ingested goes by sequence numbers: all the rows of an ingested table have the same one, and the last level's have none.
func ingested(t pebble.TableInfo) bool {
	return t.SmallestSeqNum == t.LargestSeqNum && t.LargestSeqNum != 0 && t.Size >= minInlineBytes
}

func reads(c pebble.CompactionInfo, matches func(pebble.TableInfo) bool) bool {
	return slices.ContainsFunc(c.Input, func(level pebble.LevelInfo) bool {
		return slices.ContainsFunc(level.Tables, matches)
	})
}

// policy is asked for by each compaction just after it has begun. One that begins beside a mixed one
// gets the same answer, which costs only time.
func (s *separation) policy() pebble.ValueSeparationPolicy {
	p := pebble.ValueSeparationPolicy{
		Enabled:               true,
		MinimumSize:           separateBytes,
		MaxBlobReferenceDepth: 1000,
		RewriteMinimumAge:     15 * time.Second,
		TargetGarbageRatio:    s.slack.blobShare(),
	}
	if s.frugal.Load() {
		p.TargetGarbageRatio = 0.02
	}
	if s.mixed.Load() > 0 {
		p.MaxBlobReferenceDepth = 0
	}
	return p
}
