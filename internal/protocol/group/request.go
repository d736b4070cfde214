package group

import (
	"iter"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// Status is how a request stands in a group.
type Status uint8

// The statuses. Only Prepared ever changes.
const (
	Done     Status = iota + 1 // it took effect; of a transaction across groups, it committed
	Prepared                   // its keys here are locked, and it commits if all groups say so
	Refused                    // it will never take effect
	Refuted                    // it writes nothing, because a comparison is false and Else only reads; that is no error
	InDoubt                    // a recovery has lost its outcome; it takes no more effect, and its keys are in doubt
)

// An Outcome is a group's answer to a request.
type Outcome struct {
	Status   Status
	Revision kv.Revision // Done: the one that it took. Prepared or InDoubt: the least that it may take
	Verdicts kv.Verdicts
	// Whole, with InDoubt, says that every group's part has survived, and that Verdicts are those of them all. It needs
	// version.RowChecksums.
	Whole bool
	// Shared says that the transaction shares the lock of some key, in one of the groups that the outcome covers.
	Shared bool
}

// A Finding is what some groups have said when asked for a transaction's prepare records, without forcing any.
type Finding struct {
	// Outcome combines their records if they all have one, or is the one that decides the transaction. If one has
	// none, Status is zero and the transaction can commit only above Revision. That too is zero if they did not answer.
	Outcome
	// Opaque says that asking is of no use: a group has forgotten the transaction, or there are too many to ask.
	Opaque bool
}

// With combines the outcome of one prepare record with that of the transaction's others. The transaction takes
// the highest of their revisions. An outcome that is Done already covers them all.
func (o Outcome) With(others Outcome) Outcome {
	o.Revision, o.Verdicts = max(o.Revision, others.Revision), o.Verdicts.Combine(others.Verdicts)
	o.Shared = o.Shared || others.Shared
	return o
}

// Resolve returns the command that gives a transaction this outcome on some keys.
func (o Outcome) Resolve(id RequestID, on keys.Set) *Resolve {
	if o.Status == Done {
		return &Resolve{Request: id, Keys: on, Revision: o.Revision, Verdicts: o.Verdicts, Shared: o.Shared}
	}
	if o.Whole && o.Shared {
		return &Resolve{Request: id, Keys: on, Verdicts: o.Verdicts, InDoubt: true, Whole: true, Shared: true, Withheld: o.Revision}
	}
	if o.Whole {
		return &Resolve{Request: id, Keys: on, Verdicts: o.Verdicts, InDoubt: true, Whole: true}
	}
	return &Resolve{Request: id, Keys: on, InDoubt: o.Status == InDoubt}
}

// Code implements codec.Value.
func (o *Outcome) Code(c *codec.Coder) {
	codec.Uint(c, 1, &o.Status)
	codec.Int(c, 2, &o.Revision)
	o.Verdicts.CodePacked(c, 150, o.Verdicts.CodePlain(c, 3))
	codec.Bool(c, 180, &o.Whole)
	codec.Bool(c, 190, &o.Shared)
}

// Outcome returns the answer to a request on the given keys, if the entries so far have decided it.
// An answer is a lasting fact, so any replica may give it, however far behind it is.
func (s *State) Outcome(request Request, on keys.Set) (Outcome, bool) {
	if !s.Holds(on) {
		return Outcome{}, false // the records of the other keys left with them
	}
	if _, ok := request.(CordonRequest); ok {
		return Outcome{}, false // it has an Answer instead
	}
	if compact, ok := request.(*Compact); ok {
		if s.CompactedBy == compact.Request {
			return Outcome{Status: Done}, true
		}
		return Outcome{Status: Refused}, s.Compacted >= compact.Revision
	}
	if accept, ok := request.(*Accept); ok {
		return Outcome{Status: Done, Revision: s.Closed}, s.Doubt.accepted(accept, on)
	}
	outcome, decided := s.txns.outcome(request.ID(), on)
	if _, ok := request.(*Resolve); ok {
		locked := slices.ContainsFunc(s.txns.recordsOn(request.ID()), (*PrepareRecord).locked)
		return Outcome{Status: Done}, decided && !locked
	}
	return outcome, decided
}

// applyRequest carries out a request, unless an earlier entry has decided it.
func (s *State) applyRequest(store kv.Writer, request Request, e Entry, f kv.Footprint) error {
	if _, decided := s.Outcome(request, f.All); decided {
		return nil
	}
	if _, cordons := request.(CordonRequest); cordons && s.tainted(f) {
		s.taint(f.All)
	}
	switch r := request.(type) {
	case *Write:
		return s.write(store, r, e, f)
	case *Prepare:
		return s.prepare(store, r, e, f)
	case *Refuse:
		if r.Ticket != nil {
			s.txns.note(*r.Ticket)
		}
		s.txns.refuse(r.Request, r.Keys)
	case *Resolve:
		return s.resolve(store, r)
	case *Accept:
		return s.accept(store, r, e.Stamp)
	case *CordonStep:
		return s.takeStep(store, r, e)
	case *Load:
		return s.load(store, r, e)
	case *Compact:
		s.Compacted, s.CompactedBy = r.Revision, r.Request
		s.Closed = max(s.Closed, r.Revision)
	default:
		invariant.Failf("group %d has no way to apply a %T", s.ID, r)
	}
	return nil
}

// check returns the verdicts on an entry's transaction, or kv.ErrDamaged if they need a row that is damaged (see taint.go).
func (s *State) check(store kv.Reader, txn *kv.Txn, e Entry) (verdicts kv.Verdicts, known bool, err error) {
	verdicts = e.Checked
	if verdicts == nil {
		verdicts, err = kv.CheckEntry(store, txn, s.Closed)
	}
	if verdicts.Damaged() {
		return nil, false, kv.ErrDamaged
	}
	return verdicts, err == nil, err
}

// judge returns an entry's shares and its verdicts, unless it meets a lock or a key that is closed to clients. It
// fails with kv.ErrDamaged if this replica cannot tell.
func (s *State) judge(store kv.Reader, txn *kv.Txn, sharing bool, e Entry, f kv.Footprint) (j judgement, known bool, err error) {
	if s.tainted(f) || s.Diverged && !e.intact() {
		return j, false, kv.ErrDamaged
	}
	if sharing {
		j.shares = txn.Shares()
	}
	free, passes := s.passLocks(f, j.shares)
	if !free || s.UsesDoubted(f) || s.Cordons.Bars(f) {
		return j, false, nil
	}
	if passes {
		store, e.Checked = atLevels{store, &s.txns.shares}, nil
	}
	j.verdicts, known, err = s.check(store, txn, e)
	return j, known, err
}

type judgement struct {
	shares   kv.Shares
	verdicts kv.Verdicts
}

// write runs a transaction at its entry's stamp. If it meets a lock it does nothing, and has no outcome. The leader's
// handler sees that when it applies the entry, and has the request wait for the lock and be proposed again.
// A key that is in doubt or cordoned stops it in the same way, and the handler then refuses it.
func (s *State) write(store kv.Writer, w *Write, e Entry, f kv.Footprint) error {
	s.txns.note(w.Ticket)
	j, known, err := s.judge(store, w.Txn, w.Shares, e, f)
	verdicts, rev := j.verdicts, max(e.Stamp, s.Closed+1)
	if err == kv.ErrDamaged {
		s.taint(f.Writes, Withheld{Revision: rev, Txn: w.Txn})
		return nil
	} else if !known {
		return err
	}
	s.txns.record(w.ID(), Outcome{Status: Done, Revision: rev, Verdicts: verdicts, Shared: w.Shares})
	if len(f.Writes) > 0 && !f.Writes.Bounds().IsPoint() {
		s.txns.ties.Joint = rev
	}
	return s.commit(store, w.Txn, verdicts, rev)
}

// prepare makes the group's part of a transaction's comparisons, and records their verdicts with a lock on its keys.
// Nothing is written until it is resolved, since the other groups' comparisons may choose the other branch.
func (s *State) prepare(store kv.Writer, p *Prepare, e Entry, f kv.Footprint) error {
	s.txns.note(p.Ticket)
	if slices.ContainsFunc(s.txns.recordsOn(p.ID()), func(v *PrepareRecord) bool { return v.Keys.Overlaps(f.All) }) {
		// Some of these keys were prepared before a merge. That is too rare to be worth piecing together.
		s.txns.refuse(p.ID(), f.All)
		return nil
	}
	j, known, err := s.judge(store, p.Txn, p.Shares, e, f)
	if err == kv.ErrDamaged {
		s.taintPrepare(p, f, max(e.Stamp, s.Closed+1))
		return nil
	} else if !known {
		return err
	}
	verdicts := j.verdicts
	if !p.Txn.HeadsIntact() { // it may be about to lock the wrong keys
		s.taintAll()
	}
	record := newRecord(p.ID(), f.All)
	if verdicts.Refutes(p.Txn) && p.Txn.ElseOnlyReads() && !p.CommitsElse {
		// Taking no lock for a transaction that has already lost keeps hot keys moving.
		record.Outcome = Outcome{Status: Refuted, Revision: max(e.Stamp, s.Closed+1)}
	} else {
		record.Outcome = Outcome{Status: Prepared, Revision: max(e.Stamp, s.Closed+1), Verdicts: verdicts, Shared: len(j.shares) > 0}
		record.Everywhere, record.Home, record.Age, record.Attempt = p.Everywhere, p.Home, p.Age, p.Attempt
		record.txn, record.writes, record.copies, record.user = p.Txn, f.Writes, e.Copies, p.User
		record.shares, record.where = j.shares, e.Where
		if err := s.openShares(store, j.shares); err != nil {
			return err
		}
	}
	s.txns.add(record)
	if !record.locked() || p.Others == nil {
		return nil
	}
	outcome := record.With(*p.Others)
	return s.resolve(store, &Resolve{Request: p.ID(), Revision: outcome.Revision, Verdicts: outcome.Verdicts, Shared: outcome.Shared})
}

// resolve releases a transaction's locks, and applies its writes if it has committed.
func (s *State) resolve(store kv.Writer, r *Resolve) error {
	for _, record := range s.txns.recordsOn(r.Request) {
		if !record.locked() {
			continue
		}
		txn := record.txn
		if r.InDoubt {
			outcome := Outcome{Status: InDoubt, Revision: max(record.Revision, r.Withheld), Verdicts: r.Verdicts, Whole: r.Whole, Shared: r.Shared}
			w := outcome.withhold(outcome.Revision, txn)
			w.Request, w.Reach, w.User = record.Request, reachOf(record.Reach()), record.user
			s.Withhold(record.writes, w)
			s.txns.unlock(record, outcome)
			continue
		}
		if r.Revision == 0 {
			s.txns.unlock(record, Outcome{Status: Refused})
			continue
		}
		s.txns.unlock(record, Outcome{Status: Done, Revision: r.Revision, Verdicts: r.Verdicts, Shared: r.Shared})
		s.txns.ties.Joint = max(s.txns.ties.Joint, r.Revision)
		if err := s.commit(store, txn, r.Verdicts, r.Revision); err != nil {
			return err
		}
	}
	if r.Revision == 0 {
		s.txns.refuse(r.Request, r.Keys) // the prepare may still be on its way
	}
	return s.writeParked(store)
}

// commit writes the branch that the verdicts choose, and closes its revision.
func (s *State) commit(store kv.Writer, txn *kv.Txn, verdicts kv.Verdicts, rev kv.Revision) error {
	s.Closed = max(s.Closed, rev)
	if !kv.Decide(txn, verdicts).Writes {
		return nil
	}
	s.LastWrite = max(s.LastWrite, rev)
	if len(s.txns.shares.keys) > 0 {
		return s.noteDamage(kv.ApplyExcept(store, txn, verdicts, rev, s.txns.shares.park))
	}
	return s.noteDamage(kv.Apply(store, txn, verdicts, rev))
}

// Conflict reports whether one of two footprints may change a key that the other uses.
func Conflict(a, b kv.Footprint) bool {
	return a.Writes.Overlaps(b.Used()) || b.Writes.Overlaps(a.Used())
}

// LocksAgainst returns the locks that conflict with f, in no order and perhaps twice. Every
// read and write must honour them, because a prepared transaction may already have been acknowledged.
func (s *State) LocksAgainst(f kv.Footprint) []*PrepareRecord {
	if len(s.txns.locks) == 0 {
		return nil
	}
	var locks []*PrepareRecord
	for lock := range s.txns.writing.Distinct(f.Used()) {
		locks = append(locks, lock)
	}
	for lock := range s.txns.using.Distinct(f.Writes) {
		locks = append(locks, lock)
	}
	return locks
}

// anyAgainst reports whether any lock conflicts with f.
func (table *txnTable) anyAgainst(f kv.Footprint) bool {
	if len(table.locks) == 0 {
		return false
	}
	for range table.writing.Overlapping(f.Used()) {
		return true
	}
	for range table.using.Overlapping(f.Writes) {
		return true
	}
	return false
}

// CountLocksAgainst returns the work of LocksAgainst for a read, in locked keys that it meets, but stops at a limit.
func (s *State) CountLocksAgainst(read kv.Footprint, limit int) (n int) {
	if len(s.txns.locks) == 0 {
		return 0
	}
	for range s.txns.writing.Overlapping(read.Used()) {
		if n++; n == limit {
			break
		}
	}
	return n
}

// Locks returns the prepare records that hold locks, in no order. The caller must not keep the slice.
func (s *State) Locks() []*PrepareRecord { return s.txns.locks }

// LockedCopies returns the most bytes of stored values that the locks may copy when they are resolved.
func (s *State) LockedCopies() int { return s.txns.copies }

// LockedBy reports whether a request holds the lock on all of set.
func (s *State) LockedBy(id RequestID, set keys.Set) bool {
	outcome, decided := s.txns.outcome(id, set)
	return decided && outcome.Status == Prepared
}

// ProtectedBy reports whether a request holds a lock that keeps other writes off all of set.
func (s *State) ProtectedBy(id RequestID, set keys.Set) bool {
	for _, record := range s.txns.recordsOn(id) {
		if !record.Shared {
			set = set.Without(record.protected)
		}
	}
	return len(set) == 0
}

// QueryStatus returns how a transaction stands on some keys, with a zero Status if they have no record yet. It
// reports false if it cannot tell, because the request is below its sender's low-water mark and may have been forgotten.
func (s *State) QueryStatus(id RequestID, on keys.Set) (record Outcome, known bool) {
	record, decided := s.txns.outcome(id, on)
	if !decided {
		return Outcome{}, true
	}
	return record, record.Status != Refused || !s.txns.sender(id.Node).closed(id)
}

// Doomed reports whether a prepare that has no Outcome yet can never succeed, whatever
// locks are held now and whatever entries come first.
func (s *State) Doomed(store kv.Reader, p *Prepare) bool {
	if len(s.Cordons.Standing) > 0 && s.Cordons.Bars(p.Footprint()) {
		return false // what has been loaded may yet be wiped
	}
	return len(p.Txn.If) > 0 && p.Txn.ElseOnlyReads() && kv.Outdated(store, p.Txn, s.Closed)
}

// Dismissed reports whether a request's sender has been dismissed. Its Outcome is then Refused even
// if it once took effect, so the sender, should it still be running, must be given no answer.
func (s *State) Dismissed(id RequestID) bool {
	i, found := s.txns.find(id.Node)
	return found && s.txns.senders[i].boot == lastBoot
}

// Outranked returns the highest boot that the group knows of a request's sender, if that is above the request's.
func (s *State) Outranked(id RequestID) plan.Session {
	if i, found := s.txns.find(id.Node); found && s.txns.senders[i].boot > id.Boot {
		return s.txns.senders[i].boot
	}
	return 0
}

// Senders yields the nodes of which a Dismiss would forget something.
func (s *State) Senders() iter.Seq[plan.NodeID] {
	return func(yield func(plan.NodeID) bool) {
		for _, sender := range s.txns.senders {
			open := sender.boot != lastBoot && len(sender.writes)+len(sender.records) > 0
			if (open || slices.ContainsFunc(sender.records, (*PrepareRecord).refusal)) && !yield(sender.node) {
				return
			}
		}
	}
}

// Orphans returns the prepare records, Done or InDoubt, whose sender will never say that they can be forgotten.
func (s *State) Orphans() []*PrepareRecord {
	var orphans []*PrepareRecord
	for _, sender := range s.txns.senders {
		for _, record := range sender.records {
			if !record.locked() && !record.refusal() && sender.closed(record.Request) {
				orphans = append(orphans, record)
			}
		}
	}
	return orphans
}
