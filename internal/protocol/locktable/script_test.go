package locktable_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group/grouptest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/locktable"
)

// The scripts play a leader, in grouptest's notation. Time starts at zero, and born= is a revision.
//
//	acquire txn=t put=a [plain] [unapplied]              a prepare or, if plain, a write; once granted it is applied
//	read txn=r get=a                                     a read, which waits for any lock against it
//	release txn=t [unapplied]                            resolves a transaction, and wakes its keys
//	wake keys=a                                          has those that wait for some keys try again
//	last txn=t                                           its other groups have all prepared
//	cancel txn=t                                         gives up a request that waits
//	advance D                                            passes time, and does what a leader does at a tick
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, newLeader().run)
	})
}

func newLeader() *leader {
	l := &leader{state: group.New(plan.FirstGroup, keys.Users, plan.Quorum, 1)}
	l.clock.Advance(1, time.Unix(0, 0))
	l.table = locktable.New[*request](&l.clock, new(knobs.Default()), l.state, l)
	return l
}

type request struct {
	locktable.Waiter[*request]
	name      string
	command   group.Request
	last      bool
	unapplied bool
	retryAt   clock.Instant
}

type leader struct {
	grouptest.Script
	t        *testing.T
	clock    clock.Clock
	state    *group.State
	store    kvtest.Memory
	table    *locktable.Table[*request]
	requests []*request
	locking  []*request
	resolved []group.RequestID
	output   strings.Builder
}

func (l *leader) Locking(f kv.Footprint) (locks []group.PrepareRecord) {
	for _, r := range l.locking {
		if group.Conflict(r.Footprint, f) {
			locks = append(locks, group.PrepareRecord{Request: r.Txn, Keys: r.Footprint.All})
		}
	}
	return locks
}

func (l *leader) Sharing(keys.Span) bool            { return false }
func (l *leader) Unlocking(id group.RequestID) bool { return slices.Contains(l.resolved, id) }
func (l *leader) Last(r *request) bool              { return r.last }
func (l *leader) Doomed(r *request) bool            { return l.state.Doomed(&l.store, r.command.(*group.Prepare)) }

func (l *leader) run(t *testing.T, d *datadriven.TestData) string {
	l.t = t
	l.output.Reset()
	switch d.Cmd {
	case "acquire", "read":
		r := l.newRequest(d)
		return l.try(r)
	case "release":
		l.release(l.named(d), d.HasArg("unapplied"))
	case "wake":
		l.wake(grouptest.Keys(d, "keys"), true)
	case "last":
		l.named(d).last = true
		l.table.Touch(l.named(d).Footprint.All)
	case "cancel":
		l.table.Remove(&l.named(d).Waiter)
		l.table.Touch(l.named(d).Footprint.All)
	case "advance":
		by, err := time.ParseDuration(d.CmdArgs[0].Key)
		if err != nil {
			t.Fatal(err)
		}
		l.clock.Advance(l.clock.Now().Add(by), time.Unix(0, 0))
		l.tick()
	default:
		d.Fatalf(t, "unknown command")
	}
	return l.output.String()
}

func (l *leader) named(d *datadriven.TestData) *request {
	name := l.Name(l.ID(l.t, d, "txn"))
	return l.requests[slices.IndexFunc(l.requests, func(r *request) bool { return r.name == name })]
}

func (l *leader) newRequest(d *datadriven.TestData) *request {
	id := l.ID(l.t, d, "txn")
	r := &request{name: l.Name(id), unapplied: d.HasArg("unapplied")}
	r.Owner, r.Arrived = r, l.clock.Now()
	r.Footprint = grouptest.Txn(l.t, d).Footprint()
	switch {
	case d.Cmd == "read":
		if r.Mode = locktable.Read; len(slices.Collect(l.state.Prepared(id))) > 0 {
			r.Txn = id
		}
	case d.HasArg("plain"):
		w := l.Request(l.t, d, "write", l.clock.Reading()).(*group.Write)
		r.Mode, r.Txn, r.Age, r.command = locktable.Write, id, w.Age, w
	default:
		p := l.Request(l.t, d, "prepare", l.clock.Reading()).(*group.Prepare)
		r.Mode, r.Txn, r.Age, r.command = locktable.Prepare, id, p.Age, p
	}
	l.requests = append(l.requests, r)
	return r
}

// try asks the table, acts on its decision, and describes it.
func (l *leader) try(r *request) string {
	var d locktable.Decision
	switch {
	case r.Writes():
		d = l.table.Acquire(&r.Waiter)
	case len(l.state.LocksAgainst(r.Footprint)) > 0:
		d.Result = l.table.Await(&r.Waiter)
	}
	r.retryAt = d.RetryAt
	text := [...]string{"granted", "waits", "refuse: stuck", "refuse: overdue", "refuse: doomed"}[d.Result]
	switch {
	case d.Result == locktable.Granted && r.unapplied:
		l.locking = append(l.locking, r)
	case d.Result == locktable.Granted && r.Writes():
		if p, prepares := r.command.(*group.Prepare); prepares && r.last {
			p.Others = &group.Outcome{Status: group.Prepared}
		}
		l.apply(r.command)
		l.table.Touch(r.Footprint.Writes)
	case d.Result == locktable.Wait && d.Ahead > 0:
		text += fmt.Sprintf(" behind %d", d.Ahead)
		if d.Longest > 0 {
			text += fmt.Sprintf(", the longest for %v", d.Longest)
		}
	case d.Result == locktable.Wait:
		for _, holder := range d.Holders {
			text += " for " + l.Name(holder.Request)
		}
	}
	return text
}

func (l *leader) apply(command group.Request) {
	e := group.Entry{Stamp: l.clock.Reading(), Command: command}
	if err := l.state.Apply(&l.store, e, command.Footprint()); err != nil {
		l.t.Fatal(err)
	}
}

func (l *leader) retry(r *request) {
	l.table.Remove(&r.Waiter)
	fmt.Fprintf(&l.output, "%s: %s\n", r.name, l.try(r))
}

func (l *leader) release(r *request, unapplied bool) {
	if unapplied {
		l.resolved = append(l.resolved, r.Txn)
	} else {
		l.apply(&group.Resolve{Request: r.Txn, Keys: r.Footprint.All, Revision: l.state.Closed + l.clock.Reading() + 1})
	}
	if !unapplied {
		l.wakeReaders(r.Footprint.All)
	}
	for woken := range l.table.WakeUncrowded(r.Footprint.All) {
		l.retry(woken)
	}
}

func (l *leader) wakeReaders(set keys.Set) {
	for _, w := range l.table.Readers(set) {
		l.retry(w.Owner)
	}
}

func (l *leader) wake(set keys.Set, readers bool) {
	if readers {
		l.wakeReaders(set)
	}
	for woken := range l.table.Wake(set) {
		l.retry(woken)
	}
}

func (l *leader) tick() {
	for _, r := range l.requests {
		if r.Queued() && r.retryAt != 0 && l.clock.Now() >= r.retryAt {
			l.retry(r)
		}
	}
	l.wake(l.table.Changed(), false)
	for _, lock := range l.state.Locks() {
		if l.table.Wanted(lock.Keys) && l.table.Wounds(lock) {
			fmt.Fprintf(&l.output, "wound %s\n", l.Name(lock.Request))
		}
	}
}
