package shard

import (
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
)

// A lockedStamper lets the leaders in a forked step share the node's revisions.
type lockedStamper struct {
	mu      sync.Mutex
	stamper replica.Stamper
}

func (s *lockedStamper) Above(floor kv.Revision) kv.Revision {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stamper.Above(floor)
}

func (s *lockedStamper) Backlog() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stamper.Backlog()
}
