package sim

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
)

// WrongLease is the check of etcd's leases, and of the locks that are built on them.
const WrongLease Check = "a lease ended early or in part, or a lock had two holders"

// leased is the bit that gives a seed tenants.
const leased = 1 << 41

// RunLeased plays a seed of one of the other kinds, with tenants.
func RunLeased(seed uint64, trace io.Writer) Report {
	kinds := []func(uint64, io.Writer) Report{Run, Run, RunCutLinks, Run, RunLagging, Run, RunCongested}
	report := kinds[seed%uint64(len(kinds))](seed|leased, trace)
	report.Seed = seed
	return report
}

// RunLeasedDisaster is RunDisaster with tenants. A recovery may lose renewals and keys, so a lease need not last through it.
// One that is granted once the survivors serve again must last. All must end, though their keepers are gone.
func RunLeasedDisaster(seed uint64, trace io.Writer) Report {
	report := RunDisaster(seed|leased, trace)
	report.Seed = seed
	return report
}

// The tenants' keys come before those of the other clients. The lock's queue is under the first prefix.
var tenantKeys, lockKeys = keys.Prefix(keys.User("L")), keys.Prefix(keys.User("L0"))

// tenants take leases, attach keys to them, and contend for one lock, by the rule of etcd's Mutex and Election: the key
// that was created first has it. Each call goes to any node. Every node runs a reaper. Nil is none.
type tenants struct {
	*cluster
	dice    *world
	tasks   tasks
	reaping map[*process]bool
	leases  []*tenancy
	active  int // tenants
	// lossUntil is a time by which the survivors of a disaster were serving again, or zero.
	lossUntil time.Duration

	settling, stopped bool
}

// A tenancy is what a tenant has been told of its lease.
type tenancy struct {
	ttl.Lease
	asked    time.Duration
	until    time.Duration   // it lasts until then, unless it is revoked
	endedBy  time.Duration   // when it was first seen to have ended, or zero
	attached []time.Duration // when the put of each key was acknowledged
	keys     []string
	revoked  bool // or may have been
	holds    bool // the lock
}

func startTenants(o *operator, seed uint64) *tenants {
	if seed&leased == 0 {
		return nil
	}
	ts := &tenants{cluster: o.cluster, dice: &world{Rand: rand.New(rand.NewPCG(seed, leased))}, reaping: make(map[*process]bool)}
	ts.tasks.all = make(map[*task]bool)
	ts.startReapers()
	ts.scatter(o)
	for range 5 {
		ts.active++
		ts.tasks.start(func() {
			for !ts.settling && ts.sleep(500*time.Millisecond) {
				ts.rent()
			}
			ts.active--
		})
	}
	ts.tasks.start(ts.observe)
	return ts
}

const lookForReapers = 50 * time.Millisecond

func (ts *tenants) startReapers() {
	ts.noteLoss()
	for _, m := range ts.machines {
		if p := m.process; p != nil && !ts.reaping[p] {
			ts.reaping[p] = true
			taskNode{&ts.tasks, p, &ts.stopped}.reap()
		}
	}
	if !ts.stopped {
		ts.after(lookForReapers, ts.startReapers)
	}
}

// scatter keeps splitting the lock's queue and the rows of leases, and moving their leaders.
func (ts *tenants) scatter(o *operator) {
	if ts.settling {
		return
	}
	rows := keys.Leases.Start
	key := pick(ts.dice, keys.User("L05"), keys.User("L1"), keys.User("L2"), rows+"i", rows+"l", rows+"l\x80")
	if _, goal := o.leaderOf(key); ts.dice.chance(0.5) {
		o.splitAt(key)
	} else if !slices.ContainsFunc(goal.Replicas, o.retired) && !ts.scenario.timed {
		o.aim(key, o.layout(pick(ts.dice, plan.Protocols...), goal.Replicas))
	}
	ts.after(ts.dice.between(0, 2*time.Second), func() { ts.scatter(o) })
}

func (ts *tenants) sleep(most time.Duration) bool {
	return ts.tasks.wait(func(wake func()) { ts.after(ts.dice.between(0, most), wake) }) && !ts.stopped
}

// node returns some node, once there is one.
func (ts *tenants) node() (n taskNode, found bool) {
	for ts.sleep(20 * time.Millisecond) {
		if m := pick(ts.dice, ts.machines...); m.process != nil && !m.disk.lost {
			return taskNode{&ts.tasks, m.process, &ts.stopped}, true
		}
	}
	return n, false
}

// rent takes one lease, uses it for a while, and then revokes or abandons it.
func (ts *tenants) rent() {
	n, found := ts.node()
	if !found {
		return
	}
	l, sent := &tenancy{Lease: ttl.Lease{ID: ttl.NewID(n.Membership(), n.Self(), ts.dice.Uint64), TTL: pick[int64](ts.dice, 2, 3)}}, ts.now
	if _, _, err := ttl.Grant(n, l.Lease); err != nil {
		return
	}
	l.asked = sent
	if ts.lossUntil != 0 && !ts.excused(l) {
		ts.counts["lease granted after a recovery"]++
	}
	ts.leases = append(ts.leases, l)
	ts.confirm(l, sent)
	for step := range 2 + ts.dice.IntN(12) {
		if n, found = ts.node(); !found || l.endedBy != 0 {
			return
		}
		switch choice := ts.dice.IntN(5); {
		case step == 0:
			ts.attach(n, l, fmt.Sprintf("L0%d/%x", ts.dice.IntN(10), l.ID))
		case choice == 0: // beside whatever comes next
			key := fmt.Sprintf("L%d/%x/%d", 1+ts.dice.IntN(2), l.ID, step)
			ts.tasks.start(func() { ts.attach(n, l, key) })
		case choice <= 2:
			ts.contend(n, l)
		default:
			ts.keepAlive(n, l)
			ts.sleep(pick(ts.dice, time.Second, time.Duration(l.TTL+1)*time.Second)) // so that some race with their expiry
		}
	}
	if n, found = ts.node(); found && ts.dice.chance(0.6) {
		l.revoked = true
		_, _ = ttl.Revoke(n, l.ID) // or else it expires
	}
}

func (ts *tenants) attach(n taskNode, l *tenancy, key string) {
	t, err := ttl.Attaching(n, &kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: keys.Point(keys.User(key)), Lease: l.ID}}})
	if err == nil {
		_, err = n.Do(t)
	}
	if err == nil {
		l.keys, l.attached = append(l.keys, keys.User(key)), append(l.attached, ts.now)
	} else if errors.Is(err, kv.ErrNoSuchLease) {
		ts.ended(l)
	}
}

// keepAlive renews a lease a few times at one node, which thus becomes its keeper. Some renewals are sent again, there or
// elsewhere, before they have an answer. Some are a restricted user's.
func (ts *tenants) keepAlive(n taskNode, l *tenancy) {
	for range pick(ts.dice, 0, 0, 2, 5) {
		if ts.dice.chance(0.2) {
			ts.vet(n, l)
		}
		ts.tasks.start(func() { ts.renew(n, l) })
		if other, found := ts.node(); found && ts.dice.chance(0.2) {
			ts.tasks.start(func() { ts.renew(pick(ts.dice, n, other), l) })
		}
		ts.sleep(1500 * time.Millisecond)
	}
	ts.renew(n, l)
}

// vet checks a lease for a user who may write only the lock's keys. While the lease lasts, it must find any other.
func (ts *tenants) vet(n taskNode, l *tenancy) {
	allowed, forbidden := keys.Set{lockKeys}, false
	has := slices.ContainsFunc(l.keys, func(key string) bool { return !lockKeys.Contains(key) })
	left, err := ttl.VetUnconfined(ttl.Renewing(n), l.ID, allowed, ttl.Anywhere, func(key string) error {
		forbidden = forbidden || !lockKeys.Contains(key)
		return nil
	})
	if err != nil || len(left.Spans) > 0 {
		return
	}
	scanned, err := ttl.FindForbidden(ttl.Renewing(n), []int64{l.ID}, keys.Set{tenantKeys}, allowed)
	if err != nil || !has {
		return
	}
	ts.counts["lease vetted"]++
	if !forbidden || scanned[l.ID] == "" {
		ts.ended(l)
	}
}

func (ts *tenants) renew(n taskNode, l *tenancy) {
	sent := ts.now
	if renewal, err := n.renew(l.ID); err == nil && renewal.TTL == 0 {
		ts.ended(l)
	} else if err == nil {
		ts.counts["lease renewed"]++
		ts.confirm(l, sent)
	}
}

func (ts *tenants) contend(n taskNode, l *tenancy) {
	result, err := n.Do(&kv.Txn{Then: []kv.Op{{Span: lockKeys, Query: &kv.Query{SortBy: kv.TargetCreated, Limit: 1}}}})
	if err == nil && !l.holds && len(result.Ops[0].Records) == 1 && result.Ops[0].Records[0].Lease == l.ID {
		l.holds = true
		ts.counts["lock taken by a tenant"]++
		ts.judge(l)
	}
}

func (ts *tenants) confirm(l *tenancy, sent time.Duration) {
	l.until = max(l.until, sent+time.Duration(l.TTL)*time.Second)
	ts.judge(l)
}

func (ts *tenants) ended(l *tenancy) {
	if l.endedBy == 0 {
		l.endedBy = ts.now
		ts.counts[fmt.Sprint("lease ended; revoked: ", l.revoked)]++
		ts.judge(l)
	}
}

// excused reports whether there has been a disaster, and a lease was asked for before its survivors were serving again.
func (ts *tenants) excused(l *tenancy) bool {
	ts.noteLoss()
	return l.asked < ts.lossUntil
}

func (ts *tenants) noteLoss() {
	if !ts.scenario.disaster || ts.loss.served {
		return
	}
	if slices.ContainsFunc(ts.machines, func(m *machine) bool { return m.disk.lost }) {
		ts.lossUntil = ts.now + lookForReapers
	}
}

func (ts *tenants) judge(l *tenancy) {
	if ts.excused(l) {
		return
	}
	if !l.revoked && l.endedBy != 0 && l.endedBy < l.until {
		ts.fail(WrongLease, "lease %x was to last until %v, and had ended by %v", l.ID, l.until, l.endedBy)
	}
	holds := func(l *tenancy) bool { return l.holds && !l.revoked && ts.now < l.until && !ts.excused(l) }
	for _, other := range ts.leases {
		if other != l && holds(l) && holds(other) {
			ts.fail(WrongLease, "leases %x and %x both hold the lock", l.ID, other.ID)
		}
	}
}

// observe keeps reading all the tenants' keys. Of each lease's, it must find all that were attached before, or none at all.
func (ts *tenants) observe() {
	for n, found := ts.node(); found && ts.sleep(300*time.Millisecond); n, found = ts.node() {
		began := ts.now
		ts.tasks.start(func() {
			result, err := n.Do(&kv.Txn{Then: []kv.Op{{Span: tenantKeys}}})
			for _, l := range ts.leases {
				if ts.excused(l) {
					continue
				}
				for i := 0; err == nil && i < len(l.keys) && l.attached[i] < began; i++ {
					records := result.Ops[0].Records
					if slices.ContainsFunc(records, func(r kv.Record) bool { return r.Key == l.keys[i] && r.Lease == l.ID }) {
						continue
					}
					if ts.ended(l); slices.ContainsFunc(records, func(r kv.Record) bool { return r.Lease == l.ID }) {
						ts.fail(WrongLease, "at %d, lease %x has lost %q, and kept another key", result.Revision, l.ID, l.keys[i])
					}
				}
			}
		})
	}
}

// finish checks that, once the faults have ended and nobody renews them, all leases end and leave nothing.
func (ts *tenants) finish(o *operator) {
	if ts == nil {
		return
	}
	if ts.scenario.disaster {
		o.sleep(5 * time.Second) // or few leases would be judged after the recovery
	}
	ts.settling = true
	o.tuning.restore()
	o.endChecks()
	o.watchForDisputes()
	left := errors.New("the tenants have not stopped")
	ts.tasks.start(func() {
		rows := keys.Span{Start: keys.Leases.Start + "i", End: keys.Leases.Start + "m"}
		for n, found := ts.node(); found && left != nil && ts.sleep(300*time.Millisecond); n, found = ts.node() {
			if result, err := n.Do(&kv.Txn{Then: []kv.Op{{Span: tenantKeys}, {Span: rows}}}); err == nil && ts.active == 0 {
				if left = fmt.Errorf("leases have left %+v", result.Ops); result.Size() == 0 {
					left = nil
				}
			}
		}
	})
	within := recoverWithin
	if ts.scenario.disaster {
		within += 2 * ttl.LostTTL * time.Second // for the leases that the repair has made again
	}
	ts.await(within, func() error { return left })
	ts.stopped = true
	ts.tasks.stop()
}
