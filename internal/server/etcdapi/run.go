package etcdapi

import (
	"context"
	"errors"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/server/memory"
)

// Answers up to this size are not counted against memory. The bound on streams is enough for them.
const triflingBytes = 4 << 10

// rooms are the sizes of answer that are tried in turn, before the largest that the budget allows. An
// attempt stops as soon as it runs out of room, so those that fail cost a fraction of the last.
var rooms = [...]int{kv.SmallAnswer, 8 << 20, 16 << 20, kv.MaxGroupAnswer, kv.MaxAnswer}

// errAnswerDropped means that a transaction has written, but there was no memory to keep its answer.
var errAnswerDropped = kv.ErrAnswerLost

// A write's answer is read again up to mostRereadings times, if the node is too busy for it. rereadPause spaces those.
const mostRereadings, rereadPause = 20, 100 * time.Millisecond

// rereadWithin bounds all those attempts, with their waits for memory, even if the client has set no deadline.
const rereadWithin = mostRereadings * admission.MaxAnswerWait

// A query is a transaction that may have to be run more than once, until its answer has room.
type query struct {
	txn     func() *kv.Txn // makes it afresh, since the backend may modify it
	writes  bool
	batch   bool
	yielded bool // as in kv.Txn
	most    int  // if not zero, the largest room to try
}

// run returns a query's result, and the allocation of its memory, which may be nil. Nearly every query takes one
// attempt. One whose answer outgrows its room, the bytes that it may take, is run again with more memory reserved.
func (s *service) run(ctx context.Context, q query) (result kv.Result, allocation *memory.Allocation, err error) {
	result, allocation, err = s.attempt(ctx, q, rooms[0], nil)
	for _, room := range rooms[1:] {
		if !errors.Is(err, kv.ErrTooLarge) || q.most != 0 && room > q.most {
			break
		}
		last := room >= s.opts.Memory.Largest()
		room = min(room, s.opts.Memory.Largest())
		result, allocation, err = s.reserveAndAttempt(ctx, q, room)
		if last {
			break
		}
	}
	return result, allocation, err
}

func (s *service) reserveAndAttempt(ctx context.Context, q query, room int) (kv.Result, *memory.Allocation, error) {
	liftTimeout(ctx)
	reserved, err := s.opts.Memory.Reserve(ctx, room)
	if errors.Is(err, memory.ErrFull) {
		s.opts.count(admission.Memory)
		err = kv.ErrOverloaded
	}
	if err != nil {
		return kv.Result{}, nil, err
	}
	q.yielded = true
	return s.attempt(ctx, q, room, reserved)
}

// attempt runs a query once. It takes over the reservation, if there is one. After kv.ErrTooLarge nothing
// has changed, so the query may be tried again.
func (s *service) attempt(
	ctx context.Context, q query, room int, reserved *memory.Allocation,
) (result kv.Result, allocation *memory.Allocation, err error) {
	result, err = s.do(ctx, q, room)
	size := result.Size()
	switch {
	case err != nil || size <= triflingBytes:
		reserved.Release()
		return result, nil, err
	case reserved != nil && size <= room:
		return result, reserved, nil
	}
	reserved.Release() // a write has outgrown it
	if allocation, fits := s.opts.Memory.Charge(ctx, size); fits {
		return result, allocation, nil
	}
	// The answer is dropped while the query waits for memory.
	if txn := q.txn(); q.writes {
		if again := txn.Rereading(&result); again != nil {
			return s.reread(ctx, txn, result, again, size)
		}
	}
	return s.reserveAndAttempt(ctx, q, size)
}

// reread completes the result of a write, whose records of some size have been dropped. It is too late to refuse
// the write, so it waits for memory for as long as its client does, up to rereadWithin.
func (s *service) reread(ctx context.Context, txn *kv.Txn, result kv.Result, again *kv.Txn, size int) (kv.Result, *memory.Allocation, error) {
	liftTimeout(ctx)
	ctx, cancel := context.WithTimeout(ctx, rereadWithin)
	defer cancel()
	again.Room = 2 * size // groups send records that a limit then cuts off
	again.Urgent = true   // the reservations bound how many run at once
	for attempts := 0; attempts < mostRereadings && ctx.Err() == nil; {
		if reserved, err := s.opts.Memory.Reserve(ctx, min(size, s.opts.Memory.Largest())); err == nil {
			records, err := s.backend.Do(ctx, again.Copy())
			if err == nil {
				txn.Refill(&result, records)
				return result, reserved, nil
			}
			reserved.Release()
			attempts++
		}
		select {
		case <-ctx.Done():
		case <-time.After(rereadPause):
		}
	}
	return kv.Result{}, nil, errAnswerDropped
}

// write first finds out whether a write's answer will have room, while it can still be refused. A rehearsal whose
// branches only read is the answer. If another write sends the transaction down a branch that has not been rehearsed,
// and that may return much, it starts again, unless every branch turns out to have a small answer.
func (s *service) write(ctx context.Context, txn *kv.Txn) (result kv.Result, err error) {
	const mostRehearsals = 8
	for i := range mostRehearsals {
		rehearsal := txn.Rehearsal()
		if rehearsal == nil {
			return s.backend.Do(ctx, txn)
		}
		if result, err = s.backend.Do(ctx, rehearsal); err != nil || !result.Drafted {
			break
		}
		if result, err = s.backend.Do(ctx, txn.Confined(&result)); !errors.Is(err, kv.ErrUnrehearsed) {
			break
		}
		if i == 0 && s.surelySmall(ctx, txn) {
			return s.backend.Do(ctx, txn)
		}
	}
	return result, err
}

// surelySmall reports whether a write's answer would fit in the least room, whichever branches it took.
func (s *service) surelySmall(ctx context.Context, txn *kv.Txn) bool {
	read, added := txn.Ceiling()
	if added > kv.SmallAnswer {
		return false
	}
	result, err := s.backend.Do(ctx, read)
	return err == nil && result.Size()+added <= kv.SmallAnswer
}
