package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
	"github.com/shapeshift-kv/shapeshift/internal/storage/durable"
)

func hasPeers(r *membership.View) bool { return len(registry.Present(r)) > 1 }

// advise adds what to do to an error that reports damage. known is the membership that the node started from.
func (m *localMember) advise(err error, known *membership.View) error {
	if !errors.Is(err, durable.ErrDamaged) {
		return err
	}
	if running := m.loop.Load(); running != nil {
		known = running.Membership()
	}
	if hasPeers(known) {
		return fmt.Errorf("%w; move %s aside and start the node with --join, and keep the old directory until the node "+
			"has been filled from the others, which may not have all its data", err, m.Data)
	}
	return fmt.Errorf("%w; no other node has this data, so keep %s as it is, and restore a backup into a new directory",
		err, m.Data)
}

// retires reports whether an error ends only the node's ID, and not its process.
func retires(err error) bool {
	return errors.Is(err, host.ErrRolledBack) || errors.Is(err, errReplaced) || errors.Is(err, registry.ErrFenced)
}

// boundFailure says at once why a loop has failed, and sees that the process ends. A stop waits for all work on
// the disk, and a node that neither serves nor exits is not restarted by its supervisor.
func (m *localMember) boundFailure(running *loop.Loop) {
	<-running.Halted()
	err := m.advise(running.Err(), running.Membership())
	if errors.Is(err, loop.ErrStopped) || retires(err) {
		return
	}
	m.Logger.Error("stopping", "because", err)
	time.AfterFunc(stopTimeout, func() { m.overdue <- err })
}
