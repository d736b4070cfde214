package readlease

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

type node struct {
	*Table
	clock     *clock.Clock
	rate      float64
	syncCount uint64
	disk      []wire.Holder
}

type message struct {
	from, to         plan.NodeID
	fromBoot, toBoot *Table
	heartbeat        wire.Heartbeat
}

type cluster struct {
	replicas plan.Nodes
	nodes    map[plan.NodeID]*node
	inFlight []message
	random   *rand.Rand
}

func newCluster(size int, random *rand.Rand) *cluster {
	c := &cluster{nodes: make(map[plan.NodeID]*node), random: random}
	for id := range plan.NodeID(size) {
		c.replicas = c.replicas.With(id + 1)
		c.nodes[id+1] = &node{clock: new(clock.Clock), rate: 1 + 0.05*float64(random.IntN(2))}
	}
	c.pass(time.Second)
	for _, id := range c.replicas {
		c.boot(id)
	}
	return c
}

func (c *cluster) boot(id plan.NodeID) {
	n := c.nodes[id]
	n.syncCount++
	n.Table = New(id, n.clock, n.disk)
	n.RefusalsRecovered() // its disk is its own, and nothing is forgotten
	n.Begin(n.syncCount)
}

func (c *cluster) pass(d time.Duration) {
	for _, n := range c.nodes {
		n.clock.Advance(n.clock.Now().Add(time.Duration(float64(d)*n.rate)), time.Time{})
	}
}

func (c *cluster) sync(id plan.NodeID) {
	n := c.nodes[id]
	n.syncCount++
	n.disk = n.Refusals()
	n.Saved(n.disk)
	n.Renew(n.syncCount)
}

func (c *cluster) beat(from plan.NodeID) {
	n := c.nodes[from]
	for _, to := range c.replicas.Without(from) {
		heartbeat := wire.Heartbeat{Sent: n.clock.Now(), Lease: n.HeartbeatFor(to)}
		c.inFlight = append(c.inFlight, message{from, to, n.Table, c.nodes[to].Table, heartbeat})
	}
}

// deliver passes on a message, unless liveness would have dropped it for coming from an earlier boot.
func (c *cluster) deliver(i int) {
	l := c.inFlight[i]
	c.inFlight = slices.Delete(c.inFlight, i, i+1)
	if to := c.nodes[l.to]; l.fromBoot == c.nodes[l.from].Table {
		to.Hear(l.from, &l.heartbeat, l.toBoot == to.Table, c.term())
	}
}

// term varies from one grant to the next, and may be more than is allowed.
func (c *cluster) term() time.Duration {
	return time.Duration(300+c.random.IntN(600)) * time.Millisecond
}

// round is 100 ms in which every node but one syncs and is heard.
func (c *cluster) round(silent plan.NodeID) {
	c.pass(100 * time.Millisecond)
	for _, id := range c.replicas.Without(silent) {
		c.sync(id)
		c.beat(id)
	}
	c.inFlight = slices.DeleteFunc(c.inFlight, func(l message) bool { return l.to == silent })
	for len(c.inFlight) > 0 {
		c.deliver(0)
	}
}

func TestALapsedLeaseIsRenewedButAnEndedSessionIsNot(t *testing.T) {
	c := newCluster(5, rand.New(rand.NewPCG(1, 1)))
	leader, reader := c.nodes[1], c.nodes[5]
	session := reader.Session(5)
	rounds := func(n int, silent plan.NodeID, each func()) {
		for range n {
			each()
			c.round(silent)
		}
	}
	expect := func(when string, holds, ended bool) {
		t.Helper()
		if reader.Holds(session, c.replicas) != holds || leader.Ended(5, session, c.replicas) != ended {
			t.Fatalf("%s: want holds = %v and ended = %v", when, holds, ended)
		}
	}
	rounds(2, 0, func() {})
	expect("at first", true, false)
	rounds(20, 5, func() {})
	expect("after a silence", false, false)
	rounds(3, 0, func() {})
	expect("back again", true, false)
	rounds(11, 5, func() { leader.Evict(5, session) })
	expect("evicted", false, true)
	rounds(10, 0, func() {})
	expect("back after eviction", false, true)
	if next := leader.Session(5); next <= session || !reader.Holds(next, c.replicas) {
		t.Errorf("the reader has no lease in a new session (%d after %d)", next, session)
	}
}

func TestANodeThatForgotARefusalDoesNotRenewTheSession(t *testing.T) {
	for name, away := range map[string]plan.NodeID{"it learns from its peers": 0, "the other refuser is away": 1} {
		c := newCluster(3, rand.New(rand.NewPCG(1, 1)))
		leader, forgetful, reader := c.nodes[1], c.nodes[2], c.nodes[3]
		session := reader.Session(3)
		for range 12 {
			leader.Evict(3, session)
			c.round(3)
		}
		if !leader.Ended(3, session, c.replicas) {
			t.Fatalf("%s: the session has not ended", name)
		}
		forgetful.Table = New(2, forgetful.clock, nil)
		if away == 0 {
			c.round(3)
			c.round(3)
			forgetful.RefusalsRecovered()
		}
		forgetful.Begin(forgetful.syncCount)
		for range 10 {
			c.round(1)
			if reader.Holds(session, c.replicas) {
				t.Fatalf("%s: the session is held again", name)
			}
		}
		if next := reader.Session(3); !reader.Holds(next, c.replicas) {
			t.Errorf("%s: the reader has no lease in a new session", name)
		}
	}
}

func TestNobodyHoldsASessionThatHasEnded(t *testing.T) {
	held, ended := 0, 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 2))
		c := newCluster(3+random.IntN(4), random)
		var over plan.Session // node 1's newest session that anyone has seen end
		for range 2000 {
			id := c.replicas[random.IntN(len(c.replicas))]
			switch n, step := c.nodes[id], random.IntN(100); {
			case step < 60 && len(c.inFlight) > 0:
				c.deliver(random.IntN(len(c.inFlight)))
			case step < 76:
				c.beat(id)
			case step < 84:
				c.sync(id)
			case step < 96:
				c.pass(time.Duration(random.IntN(120)) * time.Millisecond)
			case id != 1 && step < 99:
				n.Evict(1, n.peer(1).current)
			case id != 1:
				c.boot(id)
			}
			lost := func(l message) bool { return l.from == 1 && seed%2 == 0 && random.IntN(8) == 0 }
			c.inFlight = slices.DeleteFunc(c.inFlight, lost)
			for _, other := range c.replicas.Without(1) {
				if s := c.nodes[other].peer(1).evict; s > over && c.nodes[other].Ended(1, s, c.replicas) {
					over = s
					ended++
				}
			}
			if over != 0 && c.nodes[1].Holds(over, c.replicas) {
				t.Fatalf("seed %d: session %d is held after it has ended", seed, over)
			}
			if c.nodes[1].Holds(c.nodes[1].current, c.replicas) {
				held++
			}
		}
	}
	if held == 0 || ended == 0 {
		t.Fatalf("the schedule proves nothing: %d holds and %d ends", held, ended)
	}
}
