package mvcc

import "slices"

const (
	// maxExpected bounds the keys that wait to be prefetched. The others are looked up when they are used.
	maxExpected = 16384
	// When more keys wait than this, they are shared among a few prefetches, for a disk that has to be waited for.
	keysPerPrefetch, maxPrefetches = 128, 4
)

// Even a blind write needs its key's last version, and finding one that the cache lacks costs the loop
// more than all the rest of applying an entry. But an entry is known a round trip before it is applied,
// which is time enough to look its keys up elsewhere.

// expectations are the keys to be prefetched. They are the loop's.
type expectations struct {
	waiting    []string        // for a prefetch
	unwritten  map[string]bool // those and the keys of the prefetches under way: false once a key has been written
	prefetches int
}

func (e *expectations) wrote(key string) {
	if e.unwritten[key] {
		e.unwritten[key] = false
	}
}

// Expect notes that a key is likely to be used soon. It is for the loop.
func (s *Store) Expect(key string) {
	s.live()
	e := &s.expected
	if _, cached := s.cache.newest(key); cached || len(e.unwritten) >= maxExpected {
		return
	}
	if _, already := e.unwritten[key]; !already {
		e.waiting, e.unwritten[key] = append(e.waiting, key), true
	}
}

// Fetching reports whether a prefetch is yet to bring a key. It is for the loop.
func (s *Store) Fetching(key string) bool { return s.expected.unwritten[key] }

// A Prefetch brings the expected keys' newest versions into the cache. It affects only speed.
type Prefetch struct {
	store      *Store
	keys       []string
	newest     []version // of the first keys
	needs      uint64    // the last batch of the backlog that may hold one of them
	generation uint64
}

// Prefetch returns the next prefetch, or nil if there is nothing to fetch or enough are under way. It is
// for the loop, which must have Run called on any goroutine, and then call Finish.
//
// Those begun in one iteration take all the keys, since a loop that has fallen behind runs few iterations.
func (s *Store) Prefetch() *Prefetch {
	e := &s.expected
	n, free := len(e.waiting), maxPrefetches-e.prefetches
	if n == 0 || free == 0 || e.prefetches > 0 && n < keysPerPrefetch {
		return nil
	}
	n /= min(max(n/keysPerPrefetch, 1), free)
	p := &Prefetch{store: s, keys: e.waiting[:0:n]}
	for _, key := range e.waiting[:n] {
		if e.unwritten[key] {
			p.keys, p.needs = append(p.keys, key), max(p.needs, *s.backlog.slot(key))
		} else {
			delete(e.unwritten, key) // the loop could not wait for it
		}
	}
	e.prefetches, e.waiting = e.prefetches+1, e.waiting[n:]
	return p
}

// Run reads the versions. An error stops the store.
func (p *Prefetch) Run() {
	s := p.store
	slices.Sort(p.keys)
	p.generation = s.overlay.Load().generation
	_ = s.health.do(func() error {
		if err := s.backlog.drainUpTo(p.needs); err != nil {
			return err
		}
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
	s, e := p.store, &p.store.expected
	s.live()
	e.prefetches--
	for i, key := range p.keys {
		if i < len(p.newest) && e.unwritten[key] && s.cache.generation == p.generation {
			s.cache.setNewest(key, p.newest[i])
		}
		delete(e.unwritten, key)
	}
}
