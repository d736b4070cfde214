package mvcc

import (
	"iter"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

const (
	// At least preloaders goroutines share a preload, since each may be waiting for the disk.
	preloaders = 16
	// keysPerPreload is how many neighbouring keys one of them takes at a time.
	keysPerPreload = 1024
)

// Preload caches the newest versions of some keys, and their values if those are small. It takes only the first keys if
// all would not fit. It affects only speed, and a small store does nothing.
//
// It is for a node that is about to replay its log, with nothing cached. Each write there needs its key's last version. In
// key order a search starts from the last one's place, and the searches can be made on every core.
func (s *Store) Preload(wanted iter.Seq[string]) error {
	if s.tuning.replayable {
		return nil
	}
	var sorted []string
	room := s.tuning.newestBytes / 2
	for key := range wanted {
		if room -= int64(entryHeaderBytes + len(key) + cachedBytes); room < 0 {
			break
		}
		sorted = append(sorted, key)
	}
	slices.Sort(sorted)
	return s.drained(func() error {
		var group errgroup.Group
		group.SetLimit(max(preloaders, runtime.GOMAXPROCS(0)))
		for part := range slices.Chunk(slices.Compact(sorted), keysPerPreload) {
			group.Go(func() error { return s.preload(part) })
		}
		return group.Wait()
	})
}

func (s *Store) preload(sorted []string) error {
	asOf := s.now()
	c, err := s.present().openPoints()
	if err != nil {
		return err
	}
	for i := 0; i < len(sorted) && err == nil; i++ {
		f := finding{key: s.hashed(sorted[i])}
		if f.newest, err = c.find(f.key.key, latest); err == nil && f.newest.put && c.valueLength() < separateBytes {
			err = f.takeValue(&c)
		}
		if err == nil {
			s.keep(f, asOf)
		}
	}
	return c.close(err)
}
