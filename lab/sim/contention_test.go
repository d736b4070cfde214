package sim

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"text/tabwriter"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// The keys are those of package chaos: on each shelf, the accounts and then the registers.
const (
	shelves, accounts, registers, deletable = 6, 4, 16, 4
	forcedShelves                           = 4
	shelfSize                               = accounts + registers
)

var fiveRegions = [][]time.Duration{
	{0, 20, 80, 140, 150}, {20, 0, 95, 150, 135}, {80, 95, 0, 65, 150}, {140, 150, 65, 0, 120}, {150, 135, 150, 120, 0},
}

// A crowd is clients in five regions who want the same few keys, and do not wait for each other.
type crowd struct {
	*clients
	operator *operator
	tally    *tally
	recent   []*operation // acknowledged writes
}

// A tally is what came of a crowd's requests.
type tally struct {
	latencies        map[string][]time.Duration // by kind
	declined, failed map[string]int
	counts           map[string]int
}

func newTally() *tally {
	return &tally{map[string][]time.Duration{}, map[string]int{}, map[string]int{}, map[string]int{}}
}

// gather starts a cluster with a group or two for each shelf, under random protocols and leaders.
func gather(seed uint64) *crowd { return gatherApart(seed, 0) }

// gatherApart adds to the round trip between each two regions.
func gatherApart(seed uint64, further time.Duration) *crowd {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), counts: make(map[string]int)}
	s := &scenario{sites: []int{1, 1, 1, 1, 1}, keys: shelves * shelfSize, sturdy: true, segmentBytes: 48 << 10}
	for _, row := range fiveRegions {
		row = slices.Clone(row)
		for i := range row {
			if row[i] != 0 {
				row[i] = row[i]*time.Millisecond + further
			}
		}
		s.rtt = append(s.rtt, row)
	}
	o := &operator{newCluster(w, s)}
	c := &crowd{clients: newClients(o.cluster), operator: o, tally: newTally()}
	for i, m := range o.machines {
		o.boot(m, i == 0)
	}
	settle := func() {
		o.sleep(time.Second)
		o.await(recoverWithin, o.settled)
	}
	o.await(recoverWithin, o.allServe)
	o.sleep(time.Second)
	o.aim(keys.System.Start, o.layout(plan.Quorum, nil))
	o.aim(keyName(0), o.layout(plan.Rowaa, nil))
	settle()
	split := func(key int) {
		p := o.machines[0].process
		p.split(keyName(key), func(error) {})
		settle()
	}
	for shelf := 1; shelf < shelves; shelf++ {
		split(shelf * shelfSize)
	}
	for shelf := range shelves {
		c.switchShelf(shelf)
	}
	settle()
	for shelf := range forcedShelves {
		split(register(shelf, 1+c.IntN(registers-1)))
	}
	return c
}

func (c *crowd) switchShelf(shelf int) {
	goal := c.operator.layout(pick(c.world, plan.Rowaa, plan.Quorum, plan.Owner), nil)
	c.operator.aim(keyName(shelf*shelfSize), goal)
	c.operator.aim(keyName(register(shelf, registers-1)), goal)
}

// every does something at random times until the clients stop.
func (c *crowd) every(mean time.Duration, do func()) {
	c.after(time.Duration(c.ExpFloat64()*float64(mean)), func() {
		if !c.stopped {
			do()
			c.every(mean, do)
		}
	})
}

// play runs tasks for a time, and then checks the history.
func (c *crowd) play(rate int, lasts time.Duration, task func(*machine)) *Failure {
	defer c.close()
	c.every(time.Second/time.Duration(rate), func() { task(pick(c.world, c.machines...)) })
	c.sleep(lasts)
	complete := checkRecovery(c.operator, c.clients)
	c.tally.counts = c.counts
	if c.failure != nil {
		return c.failure
	}
	return checkHistory(c.history, c.witness.versions, complete)
}

// ask sends the operation that build makes, and passes it to then if it is answered.
func (c *crowd) ask(m *machine, kind string, build, then func(*operation)) {
	if m.process == nil {
		return
	}
	o := c.workload.blank()
	build(o)
	c.send(m.process, o, func() {
		struck := func(p period) bool { return p.machine == m && p.from <= o.endedAt && o.sentAt < p.to }
		if !slices.ContainsFunc(c.excused, struck) {
			c.tally.add(kind, o)
		}
		if o.err == nil && o.result.Succeeded && o.then[len(o.then)-1].kind == kv.OpPut {
			c.recent = append(c.recent, o)
		}
		if o.err == nil && then != nil {
			c.after(0, func() { then(o) })
		}
	})
}

func (t *tally) add(kind string, o *operation) {
	t.latencies[kind] = append(t.latencies[kind], o.endedAt-o.sentAt)
	if o.err != nil {
		t.failed[kind]++
	} else if !o.result.Succeeded {
		t.declined[kind]++
	}
}

func (c *crowd) gets(keys []int) (steps []step) {
	for _, key := range keys {
		steps = append(steps, c.workload.get(key))
	}
	return steps
}

func (c *crowd) puts(o *operation, keys []int) {
	for _, key := range keys {
		o.then = append(o.then, c.workload.put(o, key))
	}
}

func (c *crowd) read(m *machine, keys []int, then func(*operation)) {
	kind := "read-many"
	if len(keys) == 1 {
		kind = "get"
	}
	c.ask(m, kind, func(o *operation) { o.then = c.gets(keys) }, then)
}

// update reads keys, and writes the first few of them provided that none has changed.
func (c *crowd) update(m *machine, kind string, keys []int, writes int, orElse []step) {
	c.read(m, keys, func(read *operation) {
		c.ask(m, kind, func(o *operation) {
			for i, key := range keys {
				o.conditions = append(o.conditions, condition{key: key})
				for _, record := range read.result.Ops[i].Records {
					o.conditions[i].modified = record.Modified
				}
			}
			c.puts(o, keys[:writes])
			o.els = orElse
		}, nil)
	})
}

func register(shelf, n int) int { return shelf*shelfSize + accounts + n }

// shelf picks a shelf. Those that are not forced to switch are used less.
func (c *crowd) shelf() int {
	for {
		if shelf := c.IntN(shelves); shelf < forcedShelves || c.chance(0.28) {
			return shelf
		}
	}
}

func (c *crowd) someRegisters(n int) (keys []int) {
	for len(keys) < n {
		if key := register(c.shelf(), c.IntN(registers)); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

func between(from, to int) step { return step{kind: kv.OpRange, from: from, to: to, ranged: true} }

// mixed is the mix of package chaos, less the tasks that share no keys.
func (c *crowd) mixed(m *machine) {
	two, start := c.Perm(shelves), register(c.shelf(), 0)
	all := between(start, start+registers)
	only := func(kind string, steps ...step) { c.ask(m, kind, func(o *operation) { o.then = steps }, nil) }
	switch n := c.IntN(100); {
	case n < 34:
		c.read(m, c.someRegisters(1), nil)
	case n < 44:
		c.ask(m, "put", func(o *operation) { c.puts(o, c.someRegisters(1)) }, nil)
	case n < 46:
		only("delete", c.workload.deletion(register(c.shelf(), c.IntN(deletable))))
	case n < 51:
		keys := c.someRegisters(1)
		c.update(m, "compare-and-swap", keys, 1, c.gets(keys))
	case n < 59:
		first := register(c.shelf(), c.IntN(registers/2))
		only("scan", between(first, first+registers/2+1))
	case n < 71:
		c.read(m, c.someRegisters(2+c.IntN(4)), nil)
	case n < 76:
		keys := c.someRegisters(2 + c.IntN(3))
		c.ask(m, "read-write", func(o *operation) { o.then = c.gets(keys[2:]); c.puts(o, keys[:2]) }, nil)
	case n < 79:
		same := deletable + c.IntN(2)
		keys := []int{register(two[0], same), register(two[1], same)}
		c.update(m, "skew", keys, 1, c.gets(keys))
	case n < 82:
		keys := []int{two[0]*shelfSize + c.IntN(accounts), two[1]*shelfSize + c.IntN(accounts)}
		c.update(m, "transfer", keys, 2, c.gets(keys))
	case n < 84:
		var steps []step
		for shelf := range shelves {
			steps = append(steps, between(shelf*shelfSize, shelf*shelfSize+accounts))
		}
		only("audit", steps...)
	case n < 87:
		only("scan", all)
	case n < 92 && len(c.recent) > 0:
		at := c.recent[len(c.recent)-1].result.Revision
		c.ask(m, "snapshot", func(o *operation) { o.then, o.at = []step{all}, at }, nil)
	}
}

// hotAccounts returns what picks two of a number of accounts, with a skew of 0.9.
func (c *crowd) hotAccounts(size int) func() []int {
	places := c.Perm(c.scenario.keys)
	return func() (keys []int) {
		for len(keys) < 2 {
			rank := math.Pow(1+c.Float64()*(math.Pow(float64(size+1), 0.1)-1), 10)
			if key := places[int(rank)-1]; !slices.Contains(keys, key) {
				keys = append(keys, key)
			}
		}
		return keys
	}
}

// settlement is the transfers of workloads/hot-accounts.yaml, each tried once.
func (c *crowd) settlement(size int) func(*machine) {
	two := c.hotAccounts(size)
	return func(m *machine) { c.update(m, "transfer", two(), 2, nil) }
}

func (t *tally) merge(other *tally) {
	for kind, latencies := range other.latencies {
		t.latencies[kind] = append(t.latencies[kind], latencies...)
		t.declined[kind] += other.declined[kind]
		t.failed[kind] += other.failed[kind]
	}
	for what, n := range other.counts {
		t.counts[what] += n
	}
}

// late returns the median of some latencies, and how many exceed it by more than the bound.
func late(latencies []time.Duration) (median time.Duration, count int) {
	slices.Sort(latencies)
	median = latencies[len(latencies)/2]
	within, _ := slices.BinarySearch(latencies, median+bound)
	return median, len(latencies) - within
}

func (t *tally) print(title string) {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "\n%s\tsent\tdeclined\tfailed\tp50 ms\tp99\tmost\tlate\t\n", title)
	for _, kind := range slices.Sorted(maps.Keys(t.latencies)) {
		latencies := t.latencies[kind]
		median, over := late(latencies)
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t\n", kind, len(latencies), t.declined[kind], t.failed[kind],
			median.Milliseconds(), latencies[len(latencies)*99/100].Milliseconds(), slices.Max(latencies).Milliseconds(), over)
	}
	table.Flush()
	n := t.counts
	fmt.Printf("%d locks held for %d ms on average; %d votes refused; %d locks given up\n",
		n["lock"], n["lock ms"]/max(n["lock"], 1), n["Refuse entry"], n["lock given up"])
}

// crowds plays a script on several seeds side by side.
func crowds(t testing.TB, seeds uint64, script func(*crowd) *Failure) *tally {
	total := newTally()
	var mu sync.Mutex
	var running sync.WaitGroup
	for seed := *firstFlag; seed < *firstFlag+seeds; seed++ {
		running.Go(func() {
			c := gather(seed)
			failure := script(c)
			mu.Lock()
			defer mu.Unlock()
			total.merge(c.tally)
			if failure != nil {
				t.Errorf("seed %d: %v", seed, failure)
			}
		})
	}
	running.Wait()
	return total
}

func switching(rate int, lasts time.Duration) func(*crowd) *Failure {
	return func(c *crowd) *Failure {
		c.every(1500*time.Millisecond, func() { c.switchShelf(c.IntN(forcedShelves)) })
		return c.play(rate, lasts, c.mixed)
	}
}

// crashing kills a node every ten seconds, and starts it again four seconds later.
func crashing(rate int, lasts time.Duration) func(*crowd) *Failure {
	const down = 4 * time.Second
	return func(c *crowd) *Failure {
		for at := 3 * time.Second; at < lasts-down; at += 10 * time.Second {
			m := pick(c.world, c.machines...)
			c.after(at, func() { c.excuse([]*machine{m}, down); c.crash(m) })
			c.after(at+down, func() { c.boot(m, false) })
		}
		return c.play(rate, lasts, c.mixed)
	}
}

// failing has a node fail every ten seconds, in one way after another, while groups switch.
func failing(rate int, lasts time.Duration) func(*crowd) *Failure {
	const down = 4 * time.Second
	return func(c *crowd) *Failure {
		n := &nemesis{operator: c.operator, clients: c.clients}
		kinds := shuffled(c.world, []fault{crash, isolate, pauseProcess, cutOneWay})
		for at := 3 * time.Second; at < lasts-down; at += 10 * time.Second {
			strike, victims := kinds[int(at/(10*time.Second))%len(kinds)], []*machine{pick(c.world, c.machines...)}
			c.after(at, func() { c.excuse(victims, down); strike(n, victims, down) })
		}
		return switching(rate, lasts)(c)
	}
}

// bridging cuts only the link between the first two sites, while groups switch.
func bridging(rate int, lasts time.Duration) func(*crowd) *Failure {
	return func(c *crowd) *Failure {
		c.after(3*time.Second, func() {
			mend := c.network.disturb(&linkFault{lanes: allLanes, loss: 1}, func(from, to int) bool { return from+to == 1 })
			c.after(lasts/2, mend)
		})
		return switching(rate, lasts)(c)
	}
}

// severing cuts one link after another, for seven seconds in every ten, while groups switch.
func severing(rate int, lasts time.Duration) func(*crowd) *Failure {
	const down = 7 * time.Second
	return func(c *crowd) *Failure {
		n := &nemesis{operator: c.operator, clients: c.clients}
		for at := time.Second; at < lasts-down; at += 10 * time.Second {
			ends := shuffled(c.world, c.machines)
			c.after(at, func() { c.after(down, n.cutLink(ends[0], ends[1])) })
		}
		return switching(rate, lasts)(c)
	}
}

// TestHotKeysHoldNobodyUp has the rate that shapeshift chaos has by default, and a lighter one, at which
// the median that a delay is measured from is lower.
func TestHotKeysHoldNobodyUp(t *testing.T) {
	t.Parallel()
	const whole = 20 * time.Second
	lasts := min(time.Duration(share()/4)*time.Second, whole)
	scripts := map[string]func(*crowd) *Failure{
		"switching": switching(400, lasts), "crashing": crashing(400, lasts), "failing": failing(400, lasts),
		"switching lightly": switching(150, whole), "crashing lightly": crashing(150, whole),
	}
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			crowds(t, cmp.Or(*seedsFlag, max(share()/250, 1)), func(c *crowd) *Failure {
				return cmp.Or(script(c), c.tally.judge())
			})
		})
	}
}

// judge fails one seed's tally if any request in it was late or failed.
func (t *tally) judge() *Failure {
	for _, kind := range slices.Sorted(maps.Keys(t.latencies)) {
		latencies := t.latencies[kind]
		if median, over := late(latencies); over > 0 || t.failed[kind] > 0 {
			return failure(TooSlow, "%s: %d of %d were late, and %d failed; the median took %v, and the slowest %v",
				kind, over, len(latencies), t.failed[kind], median, slices.Max(latencies))
		}
	}
	return nil
}

func TestGoodputLevelsOff(t *testing.T) {
	t.Parallel()
	goodput := func(rate int) int {
		total := crowds(t, 1, func(c *crowd) *Failure {
			return c.play(rate, time.Duration(min(share(), 10))*time.Second, c.settlement(20))
		})
		return len(total.latencies["transfer"]) - total.declined["transfer"] - total.failed["transfer"]
	}
	if light, heavy := goodput(15), goodput(150); heavy < light {
		t.Errorf("%d transfers succeeded under a light load, but only %d under ten times as much", light, heavy)
	}
}

// BenchmarkContention prints waits on virtual time, so a busy machine does not change them.
func BenchmarkContention(b *testing.B) {
	const lasts = 30 * time.Second
	run := func(name string, script func(*crowd) *Failure) {
		b.Run(name, func(b *testing.B) { crowds(b, max(*seedsFlag, 4), script).print(name) })
	}
	for _, rate := range []int{100, 200, 300, 400, 800, 1200} {
		run(fmt.Sprint("switching-", rate), switching(rate, lasts))
		run(fmt.Sprint("crashing-", rate), crashing(rate, lasts))
		run(fmt.Sprint("failing-", rate), failing(rate, lasts))
		run(fmt.Sprint("bridging-", rate), bridging(rate, lasts))
		run(fmt.Sprint("severing-", rate), severing(rate, lasts))
	}
	for _, size := range []int{120, 50, 10} {
		for _, rate := range []int{25, 200} {
			run(fmt.Sprint("accounts-", size, "-", rate), func(c *crowd) *Failure {
				return c.play(rate, lasts, c.settlement(size))
			})
		}
	}
}
