package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// An overloadScript is five slow nodes in five regions, with 1,000 groups. A light client, on a connection of its own, puts
// one key after another, and a second does so in a group that keeps switching.
type overloadScript struct {
	*script
	served, unknown  int // of the load's requests
	light, switching Tally
}

const overloadGroups = 1000

func overloadKey(group int) string { return fmt.Sprint(keyName(0), 10000+group) }

func quorumLedBy(n int) plan.Layout {
	all := plan.Nodes{1, 2, 3, 4, 5}
	return plan.Layout{Protocol: plan.Quorum, Leader: all[n%len(all)], Replicas: all, Voters: all}
}

func startOverload(t *testing.T) *overloadScript {
	t.Parallel()
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	o := &overloadScript{script: startScript(t, newWorld(1, nil), []int{1, 1, 1, 1, 1}, func(from, to int) time.Duration {
		return fiveRegions[from][to] * time.Millisecond
	})}
	o.scenario.fullSize = true // the witness is not told of these writes
	o.quorum(1, 2, 3, 4, 5)
	for step := 512; step > 0; step /= 2 {
		for group := step; group < overloadGroups; group += 2 * step {
			o.byID[1].process.split(overloadKey(group), func(error) {})
		}
		o.sleep(2 * time.Second)
	}
	if n := len(o.dataReplicas(1)); n != overloadGroups {
		t.Fatalf("there are %d groups", n)
	}
	for group := range overloadGroups {
		o.aim(overloadKey(group), quorumLedBy(group))
	}
	o.sleep(10 * time.Second)
	o.scenario.cpuCost = 25

	o.trickle(1, &o.light, func() int { return 1 + o.IntN(overloadGroups-1) })
	o.trickle(2, &o.switching, func() int { return 0 })
	var keepSwitching func(n int)
	keepSwitching = func(n int) {
		o.aim(overloadKey(0), quorumLedBy(n))
		o.after(3*time.Second, func() { keepSwitching(n + 1) })
	}
	keepSwitching(1)
	return o
}

// send puts a new key in each of some groups, through any node.
func (o *overloadScript) send(c clientConnection, groups []int, done func(error)) {
	txn, p := new(kv.Txn), pick(o.world, o.machines...).process
	for _, group := range groups {
		txn.Then = append(txn.Then, kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(overloadKey(group), "/", o.Uint64()))})
	}
	p.input(func() {
		p.spend(requestCost)
		p.host.Submit(c, txn, func(_ kv.Result, err error) { done(err) })
	})
}

func (o *overloadScript) trickle(c clientConnection, tally *Tally, group func() int) {
	began := o.now
	o.send(c, []int{group()}, func(err error) {
		if err != nil {
			o.t.Errorf("client %d: %v", c, err)
		}
		tally.add(Tally{Operations: 1, Total: o.now - began, Longest: o.now - began})
		o.after(10*time.Millisecond, func() { o.trickle(c, tally, group) })
	})
}

// batch is one request of the load.
func (o *overloadScript) batch(size int, then func()) {
	groups := make([]int, size)
	for i := range groups {
		groups[i] = o.IntN(overloadGroups)
	}
	o.send(0, groups, func(err error) {
		if err == nil {
			o.served++
		} else if !errors.Is(err, kv.ErrOverloaded) {
			o.unknown++
		}
		then()
	})
}

// measure lets some time pass, and returns the load's goodput. It holds the bystanders to their limits, which are on
// top of the half a second that the farthest put takes with no load.
func (o *overloadScript) measure(name string, length time.Duration) float64 {
	const distance = 500 * time.Millisecond
	o.served, o.unknown, o.light, o.switching = 0, 0, Tally{}, Tally{}
	o.sleep(length)
	goodput, report := float64(o.served)/length.Seconds(), o.t.Logf
	if o.light.Longest > distance+time.Second || o.switching.Longest > bound || o.unknown > 0 || o.failure != nil {
		report = o.t.Errorf
	}
	report("%s: %.1f a second, and %d timed out; the light client's mean %v and longest %v; longest in a switch %v; failure %v",
		name, goodput, o.unknown, o.light.Mean(), o.light.Longest, o.switching.Longest, o.failure)
	return goodput
}

func (o *overloadScript) expectNoCollapse(peak, last float64) {
	if last < 0.8*peak {
		o.t.Errorf("goodput fell from %.1f a second to %.1f", peak, last)
	}
}

func TestEightTimesAsManyWideBatchesKeepTheirGoodput(t *testing.T) {
	o := startOverload(t)
	var again func()
	again = func() { o.batch(128, func() { o.after(10*time.Millisecond, again) }) }
	peak, last, inFlight := 0.0, 0.0, 0
	for _, n := range []int{10, 20, 160} {
		for ; inFlight < n; inFlight++ {
			again()
		}
		last = o.measure(fmt.Sprint(n, " in flight"), 8*time.Second)
		peak = max(peak, last)
	}
	o.expectNoCollapse(peak, last)
}

// The mix is of the writes in workloads/overload-steps.yaml.
func TestFourTimesTheLoadKeepsItsGoodputAndThenPasses(t *testing.T) {
	const held = 1000 // requests a second
	o := startOverload(t)
	rate, latency := held/2, new(Tally)
	var arrive func()
	arrive = func() {
		began, tally := o.now, latency
		o.batch(pick(o.world, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 4, 4), func() {
			tally.add(Tally{Operations: 1, Total: o.now - began})
		})
		o.after(time.Duration(o.ExpFloat64()*float64(time.Second))/time.Duration(rate), arrive)
	}
	arrive()
	o.measure("calm", 3*time.Second)
	calm, peak, last := latency, 0.0, 0.0
	for _, rate = range []int{held, 2 * held, 4 * held} {
		latency = new(Tally)
		last = o.measure(fmt.Sprint(rate, " offered"), 8*time.Second)
		peak = max(peak, last)
	}
	if o.expectNoCollapse(peak, last); last > 2*held {
		t.Error("the cluster was hardly overloaded")
	}
	rate = held / 2
	o.measure("falling", 8*time.Second)
	latency = new(Tally)
	after := latency
	o.measure("after", 2*time.Second)
	latency = new(Tally)
	if o.sleep(time.Second); after.Mean() > calm.Mean()*11/10 || after.Operations < held*9/10 {
		t.Errorf("the mean was %v before, and %v over %d requests after", calm.Mean(), after.Mean(), after.Operations)
	}
}

// Half of one client's puts are for a group that has lost its majority. Some node is busy, but nothing is overloaded.
func TestAGroupThatIsDownIsNoSignOfOverload(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1)
	s.scenario.fullSize = true // the witness is not told of these writes
	s.systemOn(1, 2, 3)
	s.quorum(1, 2, 3)
	s.cutAt(2)
	s.placeGroup(keyName(2), 4, 5, 3)
	s.crash(s.byID[4])
	s.crash(s.byID[5])
	s.byID[3].busyTill = s.now + time.Minute
	s.sleep(3 * time.Second)
	for i := range 5000 {
		put := kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(keyName(2), i))}
		s.after(time.Duration(i)*2*time.Millisecond, func() {
			s.byID[1].process.request(&kv.Txn{Then: []kv.Op{put}}, func(kv.Result, error) {})
		})
	}
	failed, longest := s.steadyWrites(1, 10, 5000, s.now+10*time.Second)
	if s.sleep(15 * time.Second); *failed > 0 || *longest > bound/2 {
		t.Errorf("%d puts to the healthy group failed, and the longest took %v", *failed, *longest)
	}
}

// A read gets no answer from its replica while the nodes are short of time. Its group has a leader, unless most of it is down.
func TestAReadThatRunsOutOfTimeInAnOverloadIsNotToldOfAnOutage(t *testing.T) {
	t.Parallel()
	for want, down := range map[error]plan.Nodes{kv.ErrOverloaded: nil, kv.ErrUnavailable: {4, 5}} {
		s := newScript(t, 1, 1, 1, 1, 1)
		s.systemOn(1, 2, 3)
		s.quorum(1, 2, 3)
		s.cutAt(2)
		s.placeGroup(keyName(2), 4, 5, 3)
		for _, id := range down {
			s.crash(s.byID[id])
		}
		s.network.censor(func(_ *machine, m wire.Message) bool {
			request, ok := m.(*wire.Request)
			return ok && request.Reads() != nil && request.Body.Footprint().All.Touches(keys.Point(keyName(2)))
		})
		s.byID[1].busyTill = s.now + time.Minute
		var got error
		get := kv.Op{Span: keys.Point(keyName(2)), Query: new(kv.Query)}
		s.byID[1].process.request(&kv.Txn{Then: []kv.Op{get}}, func(_ kv.Result, err error) { got = err })
		if s.sleep(10 * time.Second); got != want {
			t.Errorf("with nodes %v down, the read ended with: %v", down, got)
		}
	}
}
