package group

import (
	"cmp"
	"math"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A PrepareRecord is a group's word on some keys of a transaction. It names keys and not groups, because
// groups split and merge while transactions are under way.
type PrepareRecord struct {
	Request RequestID
	Keys    keys.Set
	Outcome

	Everywhere keys.Set // kept while Prepared or Done
	Age        Age
	Attempt    uint8

	txn    *kv.Txn // kept while Prepared
	writes keys.Set
}

func (v *PrepareRecord) locked() bool { return v.Status == Prepared }

func (v *PrepareRecord) refusal() bool { return v.Status == Refused || v.Status == Refuted }

// Writes returns the keys that the vote has locked for writing.
func (v *PrepareRecord) Writes() keys.Set { return v.writes }

// Compare orders requests.
func (id RequestID) Compare(other RequestID) int {
	return cmp.Or(cmp.Compare(id.Node, other.Node), cmp.Compare(id.Boot, other.Boot), cmp.Compare(id.Seq, other.Seq))
}

// A txnTable is what a group remembers of requests.
//
// A request is closed once its sender's floor has passed it. A closed request that the ledger
// knows nothing of counts as refused, which is what lets the ledger forget: a write or a refusal as
// soon as it is closed, and a committed vote once no other group can still need to ask about it.
type txnTable struct {
	senders []*sender        // in order of node
	locks   []*PrepareRecord // the senders' votes that are Prepared
	// The locks, by the keys that they use and by those that they may change.
	using, writing keys.Index[*PrepareRecord]
}

// lastBoot is that of a sender that has been dismissed.
const lastBoot = plan.Session(math.MaxInt64)

type sender struct {
	node    plan.NodeID
	boot    plan.Session
	floor   uint64
	writes  []written        // of this boot, at or above floor, in order
	records []*PrepareRecord // of any boot, in order
}

type written struct {
	seq uint64
	Outcome
}

func (s *sender) closed(id RequestID) bool {
	return id.Boot < s.boot || (id.Boot == s.boot && id.Seq < s.floor)
}

// searchBack is slices.BinarySearchFunc for a target that is likely to be near the end. Most requests are
// recent, and each step of a search through older ones misses the processor's cache.
func searchBack[E, T any](sorted []E, target T, compare func(E, T) int) (int, bool) {
	from := len(sorted)
	for step := 1; from > 0 && compare(sorted[from-1], target) >= 0; step *= 2 {
		from = max(from-step, 0)
	}
	i, found := slices.BinarySearchFunc(sorted[from:], target, compare)
	return from + i, found
}

func (s *sender) findWrite(seq uint64) (int, bool) {
	return searchBack(s.writes, seq, func(w written, seq uint64) int { return cmp.Compare(w.seq, seq) })
}

// recordsBefore returns how many of the votes are on requests before the given one.
func (s *sender) recordsBefore(boot plan.Session, seq uint64) int {
	compare := func(v *PrepareRecord, id RequestID) int { return v.Request.Compare(id) }
	i, _ := searchBack(s.records, RequestID{s.node, boot, seq}, compare)
	return i
}

// recordsOn returns part of s.votes.
func (s *sender) recordsOn(id RequestID) []*PrepareRecord {
	from := s.recordsBefore(id.Boot, id.Seq)
	to := from
	for to < len(s.records) && s.records[to].Request == id {
		to++
	}
	return s.records[from:to]
}

// raise closes the requests below a new floor, and reports whether the floor was new.
func (s *sender) raise(boot plan.Session, closed uint64) bool {
	switch {
	case boot > s.boot:
		s.writes = nil
	case boot == s.boot && closed > s.floor:
		i, _ := s.findWrite(closed)
		s.writes = s.writes[i:]
	default:
		return false
	}
	s.boot, s.floor = boot, closed
	return true
}

func (l *txnTable) find(node plan.NodeID) (int, bool) {
	return slices.BinarySearchFunc(l.senders, node, func(s *sender, node plan.NodeID) int {
		return cmp.Compare(s.node, node)
	})
}

// sender returns a node's record, making one if need be.
func (l *txnTable) sender(node plan.NodeID) *sender {
	i, found := l.find(node)
	if !found {
		l.senders = slices.Insert(l.senders, i, &sender{node: node})
	}
	return l.senders[i]
}

// note forgets what a ticket says may be forgotten.
func (l *txnTable) note(t Ticket) {
	s := l.sender(t.Node)
	if !s.raise(t.Boot, t.Floor) {
		return
	}
	closed := s.recordsBefore(s.boot, s.floor)
	kept := slices.DeleteFunc(s.records[:closed], func(v *PrepareRecord) bool {
		settled := v.Request.Boot == t.Boot && v.Request.Seq >= t.Settled
		return !v.locked() && (v.Status != Done || settled)
	})
	s.records = slices.Delete(s.records, len(kept), closed)
}

// dismiss leaves only the votes that are locks, or that other groups may still ask about.
func (l *txnTable) dismiss(node plan.NodeID) {
	s := l.sender(node)
	s.raise(lastBoot, 0)
	s.records = slices.DeleteFunc(s.records, (*PrepareRecord).refusal)
}

func (l *txnTable) forget(id RequestID) {
	if s := l.sender(id.Node); s.closed(id) {
		s.records = slices.DeleteFunc(s.records, func(v *PrepareRecord) bool { return v.Request == id && !v.locked() })
	}
}

// record remembers the outcome of a write whose ticket has been noted.
func (l *txnTable) record(id RequestID, outcome Outcome) {
	s := l.sender(id.Node)
	i, _ := s.findWrite(id.Seq)
	s.writes = slices.Insert(s.writes, i, written{id.Seq, outcome})
}

func (l *txnTable) recordsOn(id RequestID) []*PrepareRecord {
	i, found := l.find(id.Node)
	if !found {
		return nil
	}
	return l.senders[i].recordsOn(id)
}

// outcome sums up what is known of a request on the given keys.
func (l *txnTable) outcome(id RequestID, on keys.Set) (Outcome, bool) {
	i, found := l.find(id.Node)
	if !found {
		return Outcome{}, false
	}
	s := l.senders[i]
	if j, found := s.findWrite(id.Seq); found && id.Boot == s.boot {
		return s.writes[j].Outcome, true
	}
	sum := Outcome{Status: Prepared}
	for _, record := range s.recordsOn(id) {
		if !record.locked() {
			return record.Outcome, true
		}
		sum.Revision = max(sum.Revision, record.Revision)
		sum.Verdicts = sum.Verdicts.Combine(record.Verdicts)
		on = on.Without(record.Keys)
	}
	if len(on) == 0 {
		return sum, true
	}
	return Outcome{Status: Refused}, s.closed(id)
}

// refuse votes against a request on those of the keys that have no vote yet.
func (l *txnTable) refuse(id RequestID, on keys.Set) {
	for _, record := range l.recordsOn(id) {
		on = on.Without(record.Keys)
	}
	if len(on) > 0 && !l.sender(id.Node).closed(id) {
		l.add(&PrepareRecord{Request: id, Keys: on, Outcome: Outcome{Status: Refused}})
	}
}

func (l *txnTable) add(record *PrepareRecord) {
	s := l.sender(record.Request.Node)
	s.records = slices.Insert(s.records, s.recordsBefore(record.Request.Boot, record.Request.Seq+1), record)
	l.index(record)
}

func (l *txnTable) index(record *PrepareRecord) {
	if record.locked() {
		l.locks = append(l.locks, record)
		l.using.Add(record.Keys, record)
		l.writing.Add(record.writes, record)
	}
}

func (l *txnTable) unlock(record *PrepareRecord, outcome Outcome) {
	i := slices.Index(l.locks, record)
	l.locks = slices.Delete(l.locks, i, i+1)
	l.using.Remove(record.Keys, record)
	l.writing.Remove(record.writes, record)
	record.Outcome, record.txn, record.writes = outcome, nil, nil
}

// within returns a copy of the ledger for the keys of span.
func (l *txnTable) within(span keys.Span) txnTable {
	var part txnTable
	for _, s := range l.senders {
		copied := part.sender(s.node)
		copied.boot, copied.floor, copied.writes = s.boot, s.floor, slices.Clone(s.writes)
		for _, record := range s.records {
			clipped := *record
			clipped.Keys, clipped.writes = record.Keys.Within(span), record.writes.Within(span)
			if record.locked() {
				clipped.txn = record.txn.Clip(span)
			}
			if len(clipped.Keys) > 0 {
				part.add(&clipped)
			}
		}
	}
	return part
}

// absorb adds all that another group's ledger knows.
func (l *txnTable) absorb(other *txnTable) {
	for _, theirs := range other.senders {
		ours := l.sender(theirs.node)
		ours.raise(theirs.boot, theirs.floor)
		for _, w := range theirs.writes {
			id := RequestID{theirs.node, theirs.boot, w.seq}
			if _, known := ours.findWrite(w.seq); !known && !ours.closed(id) {
				l.record(id, w.Outcome)
			}
		}
		for _, record := range theirs.records {
			l.add(record)
		}
	}
}

func (l *txnTable) Code(c *codec.Coder) {
	codec.Slice(c, &l.senders, codec.Required[sender])
	if !c.Decoding() {
		return
	}
	for _, s := range l.senders {
		for _, record := range s.records {
			l.index(record)
		}
	}
}

func (s *sender) Code(c *codec.Coder) {
	codec.Uint(c, &s.node)
	codec.Uint(c, &s.boot)
	codec.Uint(c, &s.floor)
	codec.Slice(c, &s.writes, func(c *codec.Coder, w *written) {
		codec.Uint(c, &w.seq)
		w.Outcome.Code(c)
	})
	codec.Slice(c, &s.records, codec.Required[PrepareRecord])
}

// Code implements codec.Value.
func (v *PrepareRecord) Code(c *codec.Coder) {
	v.Request.Code(c)
	v.Keys.Code(c)
	v.Outcome.Code(c)
	v.Everywhere.Code(c)
	v.Age.Code(c)
	codec.Uint(c, &v.Attempt)
	codec.Optional(c, &v.txn)
	v.writes.Code(c)
	c.Require(v.locked() == (v.txn != nil))
}
