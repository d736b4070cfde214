package sim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

var largeFlag = flag.Int("large", 60, "the nodes of TestALargeClusterAsksLittleOfAnyNode; with -v it lists their messages")

// A largeCluster is five sites of idle nodes, and what each has been sent.
type largeCluster struct {
	*cluster
	t        *testing.T
	joined   []*machine
	received map[string][]int // by kind of message, and then by machine
	dialled  []map[int]bool   // by machine: those that it has sent anything to
	beating  []map[int]bool   // those that have sent it heartbeats
	reads    []int            // of the system group, that have been answered
}

func newLargeCluster(t *testing.T, nodes int) *largeCluster {
	scene := &scenario{sites: slices.Repeat([]int{nodes / 5}, 5), sturdy: true, controlled: true, fullSize: true}
	for site := range scene.sites {
		scene.rtt = append(scene.rtt, slices.Repeat([]time.Duration{120 * time.Millisecond}, 5))
		scene.rtt[site][site] = time.Millisecond
	}
	c := &largeCluster{cluster: newCluster(newWorld(1, nil), scene), t: t}
	closeAfter(t, c.cluster)
	c.network.tap = c.count
	return c
}

// grow has the machines join one at a time, as the registry would admit them.
func (c *largeCluster) grow(every time.Duration) {
	perSite := len(c.machines) / 5
	for i := range c.machines {
		c.after(time.Duration(i)*every, func() {
			m := c.machines[i%5*perSite+i/5]
			c.joined = append(c.joined, m)
			view := *c.members
			view.Revision = kv.Revision(len(c.joined))
			view.Members = slices.DeleteFunc(slices.Clone(view.Members), func(member membership.Member) bool {
				return !slices.Contains(c.joined, c.byID[member.ID])
			})
			m.disk.members = &view
			c.boot(m, i == 0)
			c.readRecords(m)
		})
	}
}

// readRecords reads from the system group as often as a real node does, for its holds and its loan of revisions.
func (c *largeCluster) readRecords(m *machine) {
	if p := m.process; p.host.Serving() {
		read := &kv.Txn{Then: []kv.Op{{Kind: kv.OpRange, Span: keys.Point(keys.System.Start + "record")}}}
		p.enqueue(read, 0, func() {}, func(_ kv.Result, err error) {
			if err == nil {
				c.reads[m.index]++
			}
		})
	}
	c.after(c.between(2*time.Second, 3*time.Second), func() { c.readRecords(m) })
}

func (c *largeCluster) count(from, to *machine, packet *wire.Packet) {
	c.dialled[from.index][to.index] = true
	for _, message := range packet.Messages {
		if _, is := message.(*wire.Heartbeat); is && packet.Detour == nil {
			c.beating[to.index][from.index] = true
		}
		_, kind, _ := strings.Cut(fmt.Sprintf("%T", message), ".")
		if c.received[kind] == nil {
			c.received[kind] = make([]int, len(c.machines))
		}
		c.received[kind][to.index]++
	}
}

// A spread is the median node's count of something, and the highest.
type spread struct{ median, most int }

func spreadOf(counts []int) spread {
	counts = slices.Sorted(slices.Values(counts))
	return spread{counts[len(counts)/2], counts[len(counts)-1]}
}

func spreadOfSizes(sets []map[int]bool) spread {
	var sizes []int
	for _, set := range sets {
		sizes = append(sizes, len(set))
	}
	return spreadOf(sizes)
}

// A stretch is what the nodes did for some seconds.
type stretch struct {
	dialled, beating spread
	rates            map[string]spread // of each kind of message, received in a second
}

func (c *largeCluster) measure(name string, lasts time.Duration) stretch {
	c.received, c.dialled, c.beating, c.reads = make(map[string][]int), nil, nil, make([]int, len(c.machines))
	for range c.machines {
		c.dialled, c.beating = append(c.dialled, make(map[int]bool)), append(c.beating, make(map[int]bool))
	}
	if c.sleep(lasts); c.failure != nil {
		c.t.Fatal(c.failure)
	}
	s := stretch{spreadOfSizes(c.dialled), spreadOfSizes(c.beating), make(map[string]spread)}
	c.t.Logf("%s: sent to %v nodes, heartbeats from %v, records read %v", name, s.dialled, s.beating, spreadOf(c.reads))
	for _, kind := range slices.Sorted(maps.Keys(c.received)) {
		total := spreadOf(c.received[kind])
		s.rates[kind] = spread{total.median / int(lasts.Seconds()), total.most / int(lasts.Seconds())}
		if s.rates[kind].most > 10 {
			c.t.Logf("\t%-12s %v", kind, s.rates[kind])
		}
	}
	return s
}

func (c *largeCluster) systemVoters() plan.Nodes {
	for _, r := range c.leaders() {
		if r.State().ID == plan.SystemGroup {
			return r.State().Plan.Voters
		}
	}
	c.t.Fatal("the system group has no leader")
	return nil
}

func (c *largeCluster) atMost(what string, got, limit int) {
	c.t.Helper()
	if got > limit {
		c.t.Errorf("%s: %d, and not at most %d", what, got, limit)
	}
}

// None of the limits depends on the number of nodes. See journal/bug-lease-stampede.md.
func TestALargeClusterAsksLittleOfAnyNode(t *testing.T) {
	t.Parallel()
	const joinEvery, mostPeers = 80 * time.Millisecond, 40
	c := newLargeCluster(t, *largeFlag)
	c.grow(joinEvery)
	c.measure("growing", time.Duration(len(c.machines))*joinEvery+time.Second)
	c.measure("settling", 20*time.Second)

	idle := c.measure("idle", 5*time.Second)
	c.atMost("the peers of an idle node", idle.beating.most, mostPeers)
	c.atMost("the queries to a voter in 5 s", 5*idle.rates["MemberQuery"].most, len(c.machines)*5/4)

	const lateFor = 10 * time.Second
	voters := c.systemVoters()
	for _, id := range voters {
		c.byID[id].process.pause.until = c.now + lateFor
	}
	late := c.measure("voters paused", lateFor)
	c.atMost("the peers of a late voter", late.beating.most, mostPeers)
	c.atMost("the queries to a late voter", late.rates["MemberQuery"].most, 640)
	c.atMost("the searches that a node is sent", late.rates["Locate"].median, 10)

	back := c.measure("voters back", 4*time.Second)
	c.atMost("the peers of a voter that is back", back.beating.most, mostPeers)
	if slices.Min(c.reads) == 0 {
		t.Error("some node has yet to read from the system group")
	}
	c.joinCutOffFrom(voters)
}

// joinCutOffFrom checks that a node soon gets its lease, although it reaches no voter directly.
func (c *largeCluster) joinCutOffFrom(voters plan.Nodes) {
	votes := func(index int) bool { return voters.Has(c.machines[index].disk.id) }
	m := c.machines[slices.IndexFunc(c.machines, func(m *machine) bool { return len(m.process.hosted()) == 0 })]
	c.network.disturb(&linkFault{lanes: allLanes, loss: 1}, func(from, to int) bool {
		return from == m.index && votes(to) || to == m.index && votes(from)
	})
	c.crash(m)
	c.rejoin(m)
	began := c.now
	if !c.await(5*time.Second, func() error { return (&operator{c.cluster}).serve([]*machine{m}) }) {
		c.t.Fatal(c.failure)
	}
	c.t.Logf("a node that was cut off from the voters served after %v", c.now-began)
}
