package etcdapi

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
)

const (
	// mostVettings bounds the attempts at a write whose leases keep gaining keys that must be checked.
	mostVettings = 8
	// Each user who joins a writer list fails the puts that are under way. So those make up to mostListings, within longestAttachLock.
	mostListings = 128
	// Whoever has waited longestAttachLock for an attach lock ends it, since its holder may have died. It first looks after attachLockPoll.
	longestAttachLock, attachLockPoll = 3 * time.Second, 20 * time.Millisecond
)

// revoke ends a lease, if the caller may write all its keys. Once a put has overtaken that check, it takes an attach lock.
func (s *service) revoke(ctx context.Context, id int64) (kv.Revision, error) {
	var lock ttl.AttachLock
	defer func() { _ = lock.End(s.leaseStore(context.WithoutCancel(ctx))) }() // or else a put does
	store := s.leaseStore(ctx)
	for range mostVettings {
		cleared, err := s.vet(ctx, store, id)
		if err != nil {
			return 0, err
		}
		if rev, err := cleared.Revoke(store, id); !errors.Is(err, ttl.ErrUncleared) {
			return rev, err
		}
		if lock, err = ttl.LockAttaching(store, id); err != nil {
			return 0, unapplied(err)
		}
	}
	return 0, ttl.ErrUncleared
}

// unapplied returns the error of a step that comes before the caller's own write.
func unapplied(err error) error {
	if errors.Is(err, kv.ErrUnknown) {
		return kv.ErrUnavailable
	}
	return err
}

// writeAttaching is write for a transaction whose puts may name leases.
func (s *service) writeAttaching(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
	ids := ttl.Named(txn)
	if len(ids) == 0 {
		return s.write(ctx, txn)
	}
	for attempt, began := 0, time.Now(); attempt < mostVettings || attempt < mostListings && time.Since(began) < longestAttachLock; attempt++ {
		switch result, err := s.attach(ctx, txn, ids, attempt > 0); {
		case errors.Is(err, kv.ErrUnrehearsed), attempt == 0 && errors.Is(err, kv.ErrTooCostly): // a writer list compares less
			if err := outwaitAttachLock(s.leaseStore(ctx), ids); err != nil {
				return result, unapplied(err)
			}
		case errors.Is(err, kv.ErrNoSuchLease):
			shared := context.WithValue(ctx, pendingKey{}, nil) // anybody may finish a lease, and others wait for that
			if ended, err := s.ended(shared, ids...); ended || err != nil {
				return result, cmp.Or(err, kv.ErrNoSuchLease)
			}
		default:
			return result, err
		}
	}
	return kv.Result{}, ttl.ErrUncleared
}

// attach fails with kv.ErrUnrehearsed during an attach lock, or if a lease has gained a key that must be checked. Few leases have a
// writer list, so unless listing is set, it fails if one does.
func (s *service) attach(ctx context.Context, txn *kv.Txn, ids []int64, listing bool) (result kv.Result, err error) {
	var lists ttl.WriterLists
	var writer ttl.Writer
	store := s.leaseStore(ctx)
	if listing {
		if writer, lists, err = s.joinLists(ctx, ids); err != nil {
			return result, unapplied(err)
		}
	}
	cleared, err := s.vet(ctx, store, ids...)
	if err != nil {
		return result, err
	}
	allowed := func(who ttl.Writer) keys.Set { return s.allowedTo(ctx, who) }
	attaching, err := lists.Attaching(store, txn, allowed, s.opts.Auth.Cell)
	if err != nil {
		return result, err
	}
	if !listing && cleared.EndedBy(attaching) {
		return s.attach(ctx, txn, ids, true)
	}
	if cleared = cleared.Listed(lists, writer); !s.opts.Auth.Open() { // or else nobody takes attach locks
		cleared = cleared.WhileUnlocked(ids)
	}
	if writer != (ttl.Writer{}) && writer == s.writerOf(ctx) { // or else the check may have gone by other rights
		cleared.Pass(attaching, writer)
	}
	cleared.Require(attaching)
	if result, err = s.write(ctx, attaching); err == nil {
		ttl.Unwrap(txn, &result)
	}
	return result, err
}

// joinLists returns the writer lists of some leases. A caller who may not write every key joins them.
func (s *service) joinLists(ctx context.Context, ids []int64) (who ttl.Writer, lists ttl.WriterLists, err error) {
	if s.opts.Auth.Version().Permits(callerOf(ctx), auth.ToWrite(keys.Clients)) {
		lists, err = ttl.ReadWriterLists(s.leaseStore(ctx), ids)
	} else {
		who = s.writerOf(ctx)
		lists, err = who.Join(s.leaseStore(ctx), ids)
	}
	return who, lists, err
}

// writerOf returns the caller, with the rights that it has now.
func (s *service) writerOf(ctx context.Context) ttl.Writer {
	user := callerOf(ctx).Name()
	return ttl.NewWriter(user, s.opts.Auth.Writable(user))
}

// allowedTo returns the keys that a writer may write, or none if its rights have changed since it joined.
func (s *service) allowedTo(ctx context.Context, who ttl.Writer) keys.Set {
	if s.opts.Auth.Open() {
		return nil
	}
	for fresh := false; ; fresh = true {
		if allowed := s.opts.Auth.Writable(who.User); who.HasRights(allowed) {
			return allowed
		}
		if fresh || s.opts.Auth.Refresh(ctx) != nil { // its node may have had newer rules
			return nil
		}
	}
}

func outwaitAttachLock(store ttl.Store, ids []int64) error {
	lock, err := ttl.CurrentAttachLock(store, ids...)
	if lock.Began == 0 {
		return err
	}
	for began := time.Now(); time.Since(began) < longestAttachLock; {
		time.Sleep(attachLockPoll + time.Since(began)/4)
		if current, err := ttl.CurrentAttachLock(store, lock.Lease); err != nil || current.Began != lock.Began {
			return err
		}
	}
	return lock.End(store)
}
