package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
)

// A voter that has restarted waits to hear from the other voters. One whose disk was lost in the same
// power cut will never answer, and cannot be replaced while the system group is waiting for it. So a node
// that waits calls the address of each voter that it is waiting for, to see if the machine is up with no data.

const (
	emptyCheckInterval = 500 * time.Millisecond
	emptyCheckTimeout  = 2 * time.Second
)

// answerEmpty gives this node's name, if it has no disk that it may use.
func (l *incarnation) answerEmpty() ([]byte, error) {
	if !l.applying.Load() {
		return nil, errors.New("this node has a disk")
	}
	return []byte(l.Name), nil
}

// excuseEmpty tells the host which of the members that it is waiting for have come back without their disks.
func (l *incarnation) excuseEmpty(running *loop.Loop) {
	ticker := time.NewTicker(emptyCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-running.Stopped():
			return
		}
		var calls sync.WaitGroup
		for _, id := range running.Status().Awaited {
			calls.Go(func() { l.excuseIfEmpty(running, id) })
		}
		calls.Wait()
	}
}

func (l *incarnation) excuseIfEmpty(running *loop.Loop, id plan.NodeID) {
	ctx, cancel := context.WithTimeout(context.Background(), emptyCheckTimeout)
	defer cancel()
	m, _ := running.Membership().Member(id)
	if name, err := l.caller(aboutEmptyDisk)(ctx, m.Peer, nil); err != nil || string(name) != m.Name {
		return
	}
	l.Logger.Warn("a member has come back without its data, so nobody waits for it to check this disk", "member", m.Name)
	// The only errors are that the loop has stopped or is busy, and the next round tries again.
	_ = running.Do(ctx, func(h *host.Host, done func(error)) {
		h.ExcuseEmpty(id)
		done(nil)
	})
}
