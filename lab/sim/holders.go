package sim

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// WrongHold is the check of holds on history.
const WrongHold Check = "held history was dropped in silence, or was wrong"

// withHolders is the bit that gives a seed holders.
const withHolders = 1 << 38

// RunHolds plays a long seed of one of the other kinds, with holders and watchers.
func RunHolds(seed uint64, trace io.Writer) Report {
	kinds := []struct {
		run  func(uint64, io.Writer) Report
		with uint64
	}{{Run, 0}, {RunRanges, 0}, {RunDisaster, 0}, {Run, restored}, {RunWarm, 0}, {RunCongested, 0}, {Run, 0}}
	kind := kinds[seed%uint64(len(kinds))]
	report := kind.run(seed|withHolders|watched|kind.with, trace)
	report.Seed = seed
	return report
}

// holders take, advance and release holds, and read at their revisions. They also stand in for the system group's records, as the
// operator does for those of the members: a change commits at one instant, and a node hears of it when it next confirms its view, or
// from a peer. Nil is none.
type holders struct {
	*clients
	dice     *world
	stamp    kv.Revision // the system group's last revision
	recorded kv.Revision // the highest Compact that it has let through
	deafTill time.Duration
	reads    []heldRead
	restores bool // the seed has restorers
	settling bool
}

// A heldRead is what a key was found to have at a held revision.
type heldRead struct {
	hold  membership.Hold
	key   int
	at    kv.Revision
	found version
}

func startHolders(c *clients, seed uint64) *holders {
	if seed&withHolders == 0 {
		return nil
	}
	hs := &holders{clients: c, dice: &world{Rand: rand.New(rand.NewPCG(seed, withHolders))}, restores: seed&restored != 0}
	for _, m := range c.machines {
		hs.every(time.Second, func() { hs.confirm(m.process) })
	}
	hs.every(2*time.Second, hs.change)
	hs.every(time.Second, hs.read)
	hs.every(200*time.Millisecond, hs.checkVoters)
	return hs
}

func (hs *holders) every(longest time.Duration, do func()) {
	hs.after(hs.dice.between(longest/10, longest), func() {
		do()
		hs.every(longest, do)
	})
}

// serving reports whether a process, which may be nil, can reach the records.
func (hs *holders) serving(p *process) bool {
	return p != nil && !p.machine.disk.old && !p.machine.disk.lost && p.host.Status().Serving
}

// next returns the revision of a node's next read or write of the records.
func (hs *holders) next(p *process) kv.Revision {
	hs.stamp = max(hs.stamp+1, p.host.Reading())
	return hs.stamp
}

// record replaces the hold of some name. One that has ended is deleted.
func (hs *holders) record(h membership.Hold) {
	next := hs.nextMembership()
	next.Holds = slices.DeleteFunc(slices.Clone(next.Holds), func(old membership.Hold) bool { return old.Name == h.Name })
	if h.Until != 0 {
		next.Holds = append(next.Holds, h)
	}
	hs.tracef("the records have %+v", h)
}

// confirm has a node read the records, and mark the holds that it has broken. The answer may be slow.
func (hs *holders) confirm(p *process) {
	if !hs.serving(p) || hs.now < hs.deafTill && !hs.settling {
		return
	}
	view, at := hs.members, hs.next(p)
	hs.after(hs.dice.between(0, 300*time.Millisecond), func() {
		p.input(func() {
			for _, s := range p.host.ConfirmHolds(view, at) {
				hs.noteShortfall(p, s)
			}
		})
	})
}

func (hs *holders) noteShortfall(p *process, s membership.Shortfall) {
	h, found := hs.members.Hold(s.Hold.Name, hs.stamp)
	if !found || !s.Breaks(h) {
		return
	}
	if !hs.excused(h) {
		hs.fail(WrongHold, "node %d has broken %+v below %d for no reason: %v", p.id, h, s.Below, s.Why)
	}
	hs.counts["hold broken: "+s.Why.String()]++
	h.Broken = s.Why
	hs.record(h)
}

// excused reports whether something has happened that may break a hold.
func (hs *holders) excused(h membership.Hold) bool {
	restoring := hs.restores && h.Span().Overlaps(keys.Prefix(keys.User("R")))
	return hs.counts["full disk"] > 0 || hs.scenario.disaster || restoring
}

// change sets or releases a hold. Half of the new ones are at about the oldest revision that can be had.
func (hs *holders) change() {
	d := hs.dice
	p := pick(d, hs.machines...).process
	if !hs.serving(p) || hs.settling {
		return
	}
	now := hs.next(p)
	q := membership.HoldRequest{Holder: membership.Holder{Root: true}, Name: fmt.Sprint(d.IntN(4))}
	q.Prefix, q.TTL = keys.Bare(keyName(d.IntN(hs.scenario.keys))), pick(d, 3*time.Second, 20*time.Second, time.Hour, time.Hour)
	q.Revision = max(now-clock.Revisions(pick(d, d.between(0, retention), d.between(retention-time.Second, retention))), 1)
	if d.chance(0.1) {
		q.Prefix = pick(d, "", "R")
	}
	if old, exists := hs.members.Hold(q.Name, now); exists {
		if old.Broken != 0 || d.chance(0.05) {
			hs.counts["hold released"]++
			hs.record(membership.Hold{Name: q.Name})
			return
		}
		q.Prefix, q.Revision = old.Prefix, pick(d, 0, 0, 0, old.Revision+d.revisionUpTo(now-old.Revision))
	}
	h, err := hs.members.Grant(q, membership.Horizon{Now: now, Compacted: hs.recorded, Retention: retention})
	if err != nil {
		hs.counts["hold refused"]++
		return
	}
	if d.chance(0.3) { // the nodes are slow to hear of it
		hs.deafTill = hs.now + d.between(0, 8*time.Second)
	}
	view, recorded := hs.members, hs.recorded
	hs.after(pick(d, 0, 0, d.between(0, 6*time.Second)), func() {
		if hs.serving(p) && slices.Equal(view.Holds, hs.members.Holds) && recorded == hs.recorded {
			hs.counts["hold set"]++
			hs.record(h.Committed(hs.next(p)))
		}
	})
}

func (w *world) revisionUpTo(most kv.Revision) kv.Revision {
	return kv.Revision(w.Int64N(int64(max(most, 1))))
}

// allowCompact returns how far a client's Compact may go, or zero.
func (hs *holders) allowCompact(p *process, asked kv.Revision) kv.Revision {
	if hs == nil {
		return asked
	}
	if !hs.serving(p) {
		return 0
	}
	allowed := hs.members.LowerToHolds(asked, hs.next(p))
	if allowed < asked {
		hs.counts["compaction stopped at a hold"]++
	}
	hs.recorded = max(hs.recorded, allowed)
	return allowed
}

// inForce returns the holds that no node's clock can take to have ended.
func (hs *holders) inForce() []membership.Hold {
	if hs == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(hs.members.Holds), func(h membership.Hold) bool { return !h.InForce(hs.stamp) })
}

// covers reports whether some keys must be readable at a revision because they are held.
func (hs *holders) covers(span keys.Span, at kv.Revision) bool {
	return slices.ContainsFunc(hs.inForce(), func(h membership.Hold) bool {
		return h.Revision <= at && h.Span().Covers(span) && !hs.excused(h)
	})
}

// read has some node read a held key at a revision that is held.
func (hs *holders) read() {
	d, all := hs.dice, hs.inForce()
	p := pick(d, hs.machines...).process
	if len(all) == 0 || !hs.serving(p) || hs.settling {
		return
	}
	r := heldRead{hold: pick(d, all...), key: d.IntN(hs.scenario.keys)}
	if len(r.hold.Prefix) == 1 && r.hold.Prefix != "R" {
		r.key = keyNumber(keys.User(r.hold.Prefix))
	}
	r.at = r.hold.Revision + pick(d, 0, d.revisionUpTo(min(hs.stamp, p.host.Reading())-r.hold.Revision))
	span := keys.Point(keyName(r.key))
	read := &kv.Txn{Then: []kv.Op{{Kind: kv.OpRange, Span: span, Query: &kv.Query{Revision: r.at}}}}
	p.input(func() {
		p.host.Submit(nil, read, func(result kv.Result, err error) {
			if errors.Is(err, kv.ErrCompacted) && hs.covers(span, r.at) {
				hs.fail(WrongHold, "node %d calls %v compacted at %d, under %+v", p.id, span, r.at, r.hold)
			}
			if err != nil {
				return
			}
			for _, record := range result.Ops[0].Records {
				r.found = version{exists: true, record: record}
			}
			if hs.reads = append(hs.reads, r); clock.Duration(hs.stamp-r.at) > retention {
				hs.counts["held read beyond the retention"]++
			}
		})
	})
}

// stands reports whether a hold is in force, and has not moved.
func (hs *holders) stands(h membership.Hold) bool {
	now, found := hs.members.Hold(h.Name, hs.stamp)
	return found && now.Broken == 0 && now.Prefix == h.Prefix && now.Revision == h.Revision
}

// lacking returns an error for a voter that lacks some of a hold's history, if there is one.
func (hs *holders) lacking(h membership.Hold) error {
	for p, r := range hs.replicas() {
		state := r.State()
		if !r.Status().InService() || !state.Plan.Votes(p.id) || !state.Span.Overlaps(h.Span()) {
			continue
		}
		if from := max(state.ThresholdOf(h.Span()), state.Compacted); from > h.Revision {
			return fmt.Errorf("node %d votes in group %d, and has history only from %d under %+v", p.id, state.ID, from, h)
		}
	}
	return nil
}

func (hs *holders) checkVoters() {
	for _, h := range hs.inForce() {
		if err := hs.lacking(h); err != nil && !hs.excused(h) {
			hs.fail(WrongHold, "%v", err)
		}
	}
}

// check waits for every hold that has been broken to say so. It then compares the reads, and what the replicas claim to keep, with
// the versions that the witness has seen made.
func (hs *holders) check() {
	if hs == nil || hs.failure != nil {
		return
	}
	hs.settling = true
	hs.await(time.Minute, func() (err error) {
		for _, h := range hs.inForce() {
			err = errors.Join(err, hs.lacking(h))
		}
		return err
	})
	for _, r := range hs.reads {
		chain := hs.witness.versions[r.key]
		if want := chain[at(chain, r.at)]; !r.found.same(want) && (!hs.scenario.disaster || hs.stands(r.hold) && r.hold.Span().Contains(keyName(r.key))) {
			hs.fail(WrongHold, "%q was read at %d as %v, and not %v", keyName(r.key), r.at, r.found, want)
		}
	}
	for p, r := range hs.replicas() {
		if r.Status().InService() && !hs.scenario.disaster {
			hs.checkKept(p, r.State())
		}
	}
}

func (hs *holders) checkKept(p *process, state *group.State) {
	if len(state.Kept) > 0 {
		hs.counts["replica that keeps more for some keys"]++
		hs.witness.checkHistory(p, state)
	}
}
