package mvcc

import "slices"

const (
	// maxExpected bounds the keys that wait to be prefetched. The others are looked up when they are used.
	maxExpected = 16384
	// A prefetch is short, since none of its keys is cached until it ends, and the longer it takes the more
	// of them may have changed. A few run at once, for a disk that has to be waited for.
	keysPerPrefetch, maxPrefetches = 128, 4
)

// Even a blind write needs its key's last version, and finding one that the cache lacks costs the loop
// more than all the rest of applying an entry. But an entry is known a round trip before it is applied,
// which is time enough to look its keys up elsewhere.

// Expect notes that a key is likely to be used soon. It is for the loop.
func (s *Store) Expect(key string) {
	s.live()
	if _, cached := s.cache.newest(key); !cached && len(s.fetching) < maxExpected && !s.fetching[key] {
		s.expected, s.fetching[key] = append(s.expected, key), true
	}
}

// Fetching reports whether a key is expected, and its prefetch has yet to finish. It is for the loop.
func (s *Store) Fetching(key string) bool { return s.fetching[key] }

// A Prefetch brings the expected keys' newest versions into the cache. It affects only speed.
type Prefetch struct {
	store  *Store
	keys   []string
	newest []version // of the first keys
	asOf   moment
}

// A moment counts the changes that Pebble is sure to have had, for whatever is read from it afterwards.
type moment struct{ settled, generation uint64 }

func (s *Store) now() moment { return moment{s.backlog.settled.Load(), s.overlay.Load().generation} }

// unchangedSince reports whether a key's newest version is sure to be what it was. It is for the loop.
func (s *Store) unchangedSince(m moment, key string) bool {
	s.live()
	return s.cache.generation == m.generation && *s.backlog.slot(key) <= m.settled
}

// Prefetch returns the next prefetch, or nil if there is nothing to fetch or enough are under way. It is
// for the loop, which must have Run called on any goroutine, and then call Finish.
func (s *Store) Prefetch() *Prefetch {
	n := min(len(s.expected), keysPerPrefetch)
	if n == 0 || s.prefetches == maxPrefetches || s.prefetches > 0 && n < keysPerPrefetch {
		return nil
	}
	p := &Prefetch{store: s, keys: s.expected[:n:n]}
	s.prefetches, s.expected = s.prefetches+1, s.expected[n:]
	return p
}

// Run reads the versions. An error stops the store.
func (p *Prefetch) Run() {
	s := p.store
	slices.Sort(p.keys)
	p.asOf = s.now()
	_ = s.health.do(func() error {
		c, err := reader{rows: s.db}.openPoints()
		if err != nil {
			return err
		}
		for _, key := range p.keys {
			v, err := c.find(key, latest)
			if err != nil {
				return c.close(err)
			}
			p.newest = append(p.newest, v)
		}
		return c.close(nil)
	})
}

// Finish caches those of the versions that are sure to be the newest still.
func (p *Prefetch) Finish() {
	s := p.store
	s.prefetches--
	for _, key := range p.keys {
		delete(s.fetching, key)
	}
	for i, v := range p.newest {
		if key := p.keys[i]; s.unchangedSince(p.asOf, key) {
			s.cache.setNewest(key, v)
		}
	}
}
