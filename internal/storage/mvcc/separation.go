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
	// Nor is any table, if those lie in more blob files than this. So many flushes are about half of a disk's reserve.
	mostNeighbours = 8
)

// A separation decides which compactions move values to new blob files.
//
// An ingested table holds its values itself, and Pebble leaves them so wherever they meet rows that
// are separated already. Every later compaction would then copy them, and every lookup step over
// them. So the first compaction of such a table is made to separate all that it reads.
//
// That copies its neighbours' values too, and their old files stay until they are rewritten. So it is done only where
// those are few, and the disk is not short of room.
type separation struct {
	// These count the compactions under way: that copy the window's values, that have too many neighbours, and the others that
	// read an ingested table.
	erasing, wide, mixed atomic.Int32

	window atomic.Pointer[window] // nil unless a table is being rewritten
	jobs   sync.Map               // by its ID, the count that a compaction is in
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
	var count *atomic.Int32
	switch {
	case s.window.Load().copiesValuesOf(c):
		count = &s.erasing
	case blobFilesOf(c) > mostNeighbours:
		count = &s.wide
	case reads(c, s.holdsValues):
		count = &s.mixed
	default:
		return
	}
	s.jobs.Store(c.JobID, count)
	count.Add(1)
}

func (s *separation) compactionEnded(c pebble.CompactionInfo) {
	if count, was := s.jobs.LoadAndDelete(c.JobID); was {
		count.(*atomic.Int32).Add(-1)
	}
}

// blobFilesOf returns how many blob files a compaction's tables refer to.
func blobFilesOf(c pebble.CompactionInfo) int {
	files := make(map[uint64]bool)
	for _, level := range c.Input {
		for _, table := range level.Tables {
			for _, id := range table.GetBlobReferenceFiles() {
				files[uint64(id)] = true
			}
		}
	}
	return len(files)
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

// policy is asked for by each compaction just after it has begun. It cannot tell which is asking, so
// nothing is separated beside a wide one.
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
	affordable := s.wide.Load() == 0 && !s.frugal.Load()
	if s.erasing.Load() > 0 || s.mixed.Load() > 0 && affordable {
		p.MaxBlobReferenceDepth = 0
	}
	return p
}
