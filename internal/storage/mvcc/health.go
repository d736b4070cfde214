package mvcc

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/storage/durable"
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

// fail stops the store if err is not nil, and then returns the first reason why it stopped. A damaged row is no such reason.
func (h *health) fail(err error) error {
	if err == nil || errors.Is(err, kv.ErrDamaged) {
		return err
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

// Behind reports whether flushes or compactions have fallen so far behind that writes will soon stall, or reads are
// slow. It takes Pebble's lock, so it is not for the loop.
func (s *Store) Behind() bool {
	const mostTablesToRead = 24
	return s.UnflushedBytes() > (maxMemtables-2)*memtableBytes || s.Metrics().ReadAmplification > mostTablesToRead
}

// A damageError is one that no restart will mend, though Pebble has not marked it so.
type damageError struct{ error }

func (e damageError) Unwrap() error { return e.error }

func damagef(format string, args ...any) error { return damageError{fmt.Errorf(format, args...)} }

// explain returns one line for the operator.
func explain(dir string, err error) error {
	switch {
	case errors.Is(err, durable.ErrDamaged):
		return fmt.Errorf("the store in %s: %w", dir, err)
	case pebble.IsCorruptionError(err) || errors.As(err, new(damageError)):
		first, _, _ := strings.Cut(err.Error(), "\n")
		return fmt.Errorf("the store in %s %w: %s", dir, durable.ErrDamaged, first)
	}
	return fmt.Errorf("the store in %s failed; check its disk and free space, then restart the node: %w",
		dir, err)
}
