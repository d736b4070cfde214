package fastget

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/permit"
)

// A get that lacks only its key in the cache is given a goroutine, which waits for the disk and then tries it again.
// With more data than memory, that is most gets.

// maxFetches bounds those goroutines. Further gets take the ordinary path, which queues or refuses them.
const maxFetches = 32

// mayFetch reports whether a get may wait for the disk. If so, fetch must follow.
func (s *Service) mayFetch(outcome permit.Outcome) bool {
	if outcome != permit.Uncached {
		return false
	}
	if s.fetches.Add(1) > maxFetches {
		s.fetches.Add(-1)
		return false
	}
	return true
}

// fetch brings a key into the cache, and reads it in a new pass.
func (s *Service) fetch(pass *permit.Pass, key string, at kv.Revision, a *Answer) permit.Outcome {
	s.config.Permits.Fetch(key)
	s.fetches.Add(-1)
	if _, serving := s.begin(pass); !serving {
		return permit.NotServing
	}
	own, _ := pass.Find(key)
	return read(pass, own, key, at, a)
}

// A slowGet is a client's get that waits for a disk, here or at a neighbour. It takes the ordinary path if that is slow.
type slowGet struct {
	service *Service
	waiter  Waiter
	tag     uint64
	key     string
	began   time.Time

	timer *time.Timer
}

// start sets the get's time limit. expired, which may be nil, is called if that passes.
func (g *slowGet) start(expired func()) {
	g.timer = time.AfterFunc(permit.Patience, func() {
		if expired != nil {
			expired()
		}
		g.end(permit.Unanswered, nil)
	})
}

// finish ends the get, unless its time has run out.
func (g *slowGet) finish(outcome permit.Outcome, a *Answer) {
	if g.timer.Stop() {
		g.end(outcome, a)
	}
}

func (g *slowGet) end(outcome permit.Outcome, a *Answer) {
	var counts Counts
	if counts[outcome]++; outcome != permit.OK {
		a = nil
	}
	g.service.report(&counts, g.began)
	g.waiter.Got(g.tag, []byte(keys.Bare(g.key)), a)
	g.waiter.Flush()
}

// fetchHere runs a get whose reader is on this node.
func (g *slowGet) fetchHere(at kv.Revision) {
	var (
		pass   permit.Pass
		answer Answer
	)
	g.start(nil)
	g.finish(reveal(&pass, g.service.fetch(&pass, g.key, at, &answer), &answer), &answer)
}
