package sim

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// booked is the bit that gives a seed bookers.
const booked = 1 << 47

// RunBookings plays a seed of one of the other kinds, with bookers.
func RunBookings(seed uint64, trace io.Writer) Report {
	kinds := []func(uint64, io.Writer) Report{Run, RunLagging, Run, RunCutLinks, RunWarm, RunBadMemory, RunPermits}
	report := kinds[seed%uint64(len(kinds))](seed|booked, trace)
	report.Seed = seed
	return report
}

// RunBookingsDisaster is RunDisaster with bookers.
func RunBookingsDisaster(seed uint64, trace io.Writer) Report {
	report := RunDisaster(seed|booked, trace)
	report.Seed = seed
	return report
}

// The bookers' keys come before those of the other clients. Each booking has a marker, on one side or the other of the
// sailings' keys.
var (
	bookerKeys = keys.Span{Start: keys.User("B"), End: keys.User("E")}
	sailings   = []string{keys.User("C0"), keys.User("C1"), keys.User("C2")}
)

// The last sailing counts its places by its key's version. The others have them as their values.
const countedByVersion = 2

// bookers take and give back places on a few sailings, through any node, and look at them in every way. bookings.go judges
// what they are told. Nil is none.
type bookers struct {
	*operator
	dice   *world
	tasks  tasks
	places int64
	active int

	bookings []*booking
	sights   []sight
	opened   kv.Revision // at which the sailings were created
	moment   int         // counts the starts and ends of requests

	settling, stopped bool
}

func startBookers(o *operator, seed uint64) *bookers {
	if seed&booked == 0 {
		return nil
	}
	b := &bookers{operator: o, dice: &world{Rand: rand.New(rand.NewPCG(seed, booked))}}
	b.tasks.all, b.places = make(map[*task]bool), pick[int64](b.dice, 3, 10, 40)
	b.scatter()
	b.background(func() {
		if o.scenario.disaster {
			b.countOnce()
			return
		}
		b.open()
		for range pick(b.dice, 3, 6, 10) {
			b.background(b.work)
		}
		b.background(b.watch)
	})
	return b
}

func (b *bookers) background(run func()) {
	b.active++
	b.tasks.start(func() {
		run()
		b.active--
	})
}

// scatter keeps splitting and merging the bookers' keys, and moving their leaders.
func (b *bookers) scatter() {
	if b.settling {
		return
	}
	key := pick(b.dice, keys.User("B5"), sailings[0], sailings[0], sailings[1], sailings[2], keys.User("D"), keys.User("D"))
	leader, goal := b.leaderOf(key)
	switch choice := b.dice.IntN(5); {
	case choice < 2:
		b.splitAt(key)
	case b.scenario.timed || leader == nil:
	case choice == 2:
		b.mergeAt(key)
	case !slices.ContainsFunc(goal.Replicas, b.retired):
		b.aim(key, b.layout(pick(b.dice, plan.Protocols...), goal.Replicas))
	}
	b.after(b.dice.between(0, 1500*time.Millisecond), b.scatter)
}

func (b *bookers) pause(most time.Duration) bool {
	return b.tasks.wait(func(wake func()) { b.after(b.dice.between(0, most), wake) }) && !b.stopped
}

// node returns some node, once there is one.
func (b *bookers) node() (n taskNode, found bool) {
	for b.pause(time.Millisecond) {
		if m := pick(b.dice, b.machines...); m.process != nil && !m.disk.lost {
			return taskNode{&b.tasks, m.process, &b.stopped}, true
		}
		b.pause(20 * time.Millisecond)
	}
	return n, false
}

// do sends a transaction through some node, and returns the moments at which that began and ended.
func (b *bookers) do(t *kv.Txn) (result kv.Result, during moments, err error) {
	n, found := b.node()
	if !found {
		return result, during, kv.ErrUnavailable
	}
	b.moment++
	during.start = b.moment
	result, err = n.Do(t)
	b.moment++
	during.end = b.moment
	if err != nil {
		b.pause(100 * time.Millisecond)
	}
	return result, during, err
}

func missing(key string) kv.Compare {
	return kv.Compare{Span: keys.Point(key), Target: kv.TargetCreated}
}

func putOp(key, value string) kv.Op {
	return kv.Op{Kind: kv.OpPut, Span: keys.Point(key), Value: []byte(value)}
}

func addOp(key, text string) kv.Op {
	return kv.Op{Kind: kv.OpPut, Span: keys.Point(key), Value: []byte(text), IgnoreValue: true, MustExist: true}
}

// open creates the sailings.
func (b *bookers) open() {
	for b.opened == 0 && !b.stopped {
		t := &kv.Txn{If: []kv.Compare{missing(sailings[0])}, Else: []kv.Op{{Span: keys.Point(sailings[0])}}}
		for _, key := range sailings {
			t.Then = append(t.Then, putOp(key, strconv.FormatInt(b.places, 10)))
		}
		switch result, _, err := b.do(t); {
		case err != nil:
		case result.Succeeded:
			b.opened = result.Revision
		default:
			b.opened = result.Ops[0].Records[0].Created
		}
	}
}

func (b *bookers) work() {
	for pause := pick(b.dice, 50*time.Millisecond, 400*time.Millisecond); !b.settling && b.pause(pause); {
		if b.dice.chance(0.25) {
			b.look()
		} else {
			b.book(b.draw())
		}
	}
}

// draw returns a booking on one sailing or two.
func (b *bookers) draw() *booking {
	d := b.dice
	made := b.newBooking()
	made.previous, made.waitlist = d.chance(0.15), d.chance(0.2)
	made.silent = !made.waitlist && d.chance(0.3)
	for _, sailing := range d.Perm(len(sailings))[:pick(d, 1, 1, 1, 2)] {
		c := change{sailing: sailing, step: pick[int64](d, -1, -1, -2, -3, 1, 2), low: pick[int64](d, 0, 0, 1), high: b.places}
		switch {
		case sailing == countedByVersion:
			c = change{sailing: sailing, overwrites: true, step: int64(len(b.bookings)), high: pick(d, 3*b.places, 4*b.places, 1<<40)}
		case d.chance(0.04):
			c = change{sailing: sailing, overwrites: true, step: d.Int64N(b.places + 1), high: 1 << 40}
		}
		c.alone = d.chance(0.03)
		made.changes = append(made.changes, c)
	}
	return made
}

func (b *bookers) newBooking() *booking {
	made := &booking{marker: keys.User(fmt.Sprint(pick(b.dice, "B0", "B9", "C0/", "D"), len(b.bookings)))}
	b.bookings = append(b.bookings, made)
	return made
}

// book sends a booking until it has an answer. Its marker makes that safe.
func (b *bookers) book(made *booking) {
	for repeated := false; !b.stopped; repeated = true {
		result, during, err := b.do(made.txn())
		if err == nil {
			made.result, made.during, made.repeated = &result, during, repeated
			return
		}
		if errors.Is(err, kv.ErrOutOfBounds) || errors.Is(err, kv.ErrNotANumber) || errors.Is(err, kv.ErrNoSuchKey) {
			b.fail(WrongAnswer, "%v: %v", made, err)
		}
	}
}

// look reads one sailing or all, at present or just beside the revision of a recent booking.
func (b *bookers) look() {
	read := kv.Op{Span: pick(b.dice, keys.Point(pick(b.dice, sailings...)), keys.Span{Start: sailings[1], End: keys.User("D")})}
	if n := len(b.bookings); n > 0 && b.dice.chance(0.4) {
		if recent := b.bookings[max(n-1-b.dice.IntN(10), 0)].result; recent != nil {
			read.Query = &kv.Query{Revision: max(recent.Revision-pick[kv.Revision](b.dice, 0, 1), b.opened)}
		}
	}
	past := read.Query
	result, during, err := b.do(&kv.Txn{Then: []kv.Op{read}})
	if err != nil {
		return
	}
	for _, record := range result.Ops[0].Records {
		if past != nil {
			b.sights = append(b.sights, sight{record: record, at: past.Revision})
		} else {
			b.sights = append(b.sights, sight{record: record, at: result.Revision, during: during})
		}
	}
}

// watch follows a sailing through one node after another. Each event must be the next version.
func (b *bookers) watch() {
	key, last := pick(b.dice, sailings...), kv.Record{Modified: b.opened, Version: 1}
	b.active-- // nobody waits for it to end
	for n, found := b.node(); found; n, found = b.node() {
		from := last.Modified
		n.Follow(keys.Point(key), from, func(events []kv.Event) bool {
			for _, e := range events {
				if e.Modified <= last.Modified && e.Modified > 0 && e.Modified <= from {
					continue // a node that is behind starts earlier
				}
				if e.Version != last.Version+1 {
					b.fail(WrongAnswer, "a watch of a sailing went from %+v to %+v", last, e.Record)
				}
				last, b.sights = e.Record, append(b.sights, sight{record: e.Record, at: e.Modified})
			}
			return true
		})
		b.pause(time.Second)
	}
	b.active++
}

// finish waits for the bookers once the faults have ended, has them sell the first sailing out, and judges the whole.
func (b *bookers) finish() {
	if b == nil {
		return
	}
	b.settling = true
	b.tuning.restore()
	b.endChecks()
	b.watchForDisputes()
	idle := func() error {
		if b.active > 0 {
			return fmt.Errorf("%d bookers have no answer", b.active)
		}
		return nil
	}
	if b.await(recoverWithin, idle) && !b.scenario.disaster {
		for range 8 {
			b.background(b.sellOut)
		}
		b.await(recoverWithin, idle)
	}
	b.background(func() {
		for !b.stopped {
			if result, _, err := b.do(&kv.Txn{Then: []kv.Op{{Span: bookerKeys}}}); err == nil {
				b.judge(result.Ops[0].Records)
				return
			}
		}
	})
	b.await(recoverWithin, idle)
	b.stopped = true
	b.tasks.stop()
}

// sellOut takes single places on the first sailing, until it is refused.
func (b *bookers) sellOut() {
	for !b.stopped {
		made := b.newBooking()
		made.changes = []change{{step: -1, high: b.places}}
		if b.book(made); made.result != nil && !made.result.Succeeded && !made.repeated {
			return
		}
	}
}
