package mvcc

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// ErrClosed is returned by whatever is asked of a store after Close, or was still running.
var ErrClosed = errors.New("the store is closed")

// health stops a store for good at its first error, wherever that happened, and keeps Close from
// pulling Pebble out from under other goroutines.
type health struct {
	dir     string
	running context.Context // its cause is the first reason to stop
	stop    context.CancelCauseFunc
	users   sync.RWMutex // read-locked by each operation in progress
}

// fail stops the store if err is not nil, and then returns the first reason why it stopped.
func (h *health) fail(err error) error {
	if err == nil {
		return nil
	}
	h.stop(explain(h.dir, err))
	return h.err()
}

func (h *health) err() error { return context.Cause(h.running) }

// enter admits an operation, which must then call leave. It never blocks, so operations may nest.
func (h *health) enter() error {
	if !h.users.TryRLock() {
		return ErrClosed
	}
	err := h.err()
	if err != nil {
		h.leave()
	}
	return err
}

func (h *health) leave() { h.users.RUnlock() }

// do runs an operation whose failure is the store's.
func (h *health) do(operation func() error) error {
	if err := h.enter(); err != nil {
		return err
	}
	defer h.leave()
	return h.fail(operation())
}

func explain(dir string, err error) error {
	if pebble.IsCorruptionError(err) {
		return fmt.Errorf("the store in %s is damaged; empty the data directory, and the node will "+
			"rejoin its cluster: %w", dir, err)
	}
	return fmt.Errorf("the store in %s failed; check its disk and free space, then restart the node: %w",
		dir, err)
}
