package node

import (
	"sync/atomic"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
)

// A membershipSaver writes each membership that the loop adopts to the data directory.
type membershipSaver struct {
	*localMember
	notes   *noteKeeper
	adopted chan struct{}                   // there is a membership to save
	saved   atomic.Pointer[membership.View] // the last that is known to be on the disk
}

// adopt is called on the loop.
func (s *membershipSaver) adopt(r *membership.View) {
	s.peers.SetMembership(r)
	select {
	case s.adopted <- struct{}{}:
	default:
	}
}

func (s *membershipSaver) run(running *loop.Loop) {
	var saved *membership.View
	for last := false; ; {
		if r := running.Membership(); r != saved {
			if r.Removed(s.self.ID) {
				running.Halt(errReplaced)
			}
			if err := s.floor().follow(r.Version.Target()); err != nil {
				running.Halt(err)
				return
			}
			if err := s.dir.SaveMembership(r); err != nil {
				running.Halt(diskError(s.Data, err))
				return
			}
			s.notes.noteShared(saved, r)
			saved = r
			s.saved.Store(r)
		}
		if last {
			return
		}
		select {
		case <-s.adopted:
		case <-running.Stopped():
			last = true
		}
	}
}
