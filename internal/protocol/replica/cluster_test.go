package replica_test

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/closing"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env/envtest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/raftlog"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/rollback"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file is the least that can host replicas: the world of the scripts in testdata. Messages and syncs take no
// time, unless a script holds them up. All nodes share one clock, and one opinion of each other's health.

type cluster struct {
	world *envtest.Node
	nodes []*node // nodes[i] has the ID i+1
	need  plan.Need

	inFlight []packet
	blocks   []block
	passing  []string // the kinds of message that no block holds
	tracing  bool
	news     []news // since the last command
	used     []use

	revoking           bool // whether the voters refuse a closer's session when they are asked to
	gather             time.Duration
	saturated, pressed bool
}

type packet struct {
	from, to plan.NodeID
	message  wire.ToGroup
}

// A block holds up the packets that match. Empty fields match all.
type block struct {
	from, to plan.Nodes
	kind     string
}

func (b block) holds(p packet) bool {
	return (b.from == nil || b.from.Has(p.from)) && (b.to == nil || b.to.Has(p.to)) &&
		(b.kind == "" || b.kind == kindOf(p.message))
}

// news is one thing that has happened, at some replicas.
type news struct {
	what  string
	where []string
}

type node struct {
	*envtest.Node
	cluster *cluster
	id      plan.NodeID
	env     env.Node

	disk, backup disk
	stalled      bool // its syncs do not finish
	exhausted    bool // its disk has no room to spare
	logs         *raftlog.Writer
	store        *kvtest.Memory
	replicas     []*hosted
	released     map[plan.GroupID]plan.Epoch

	ended    plan.Session // its sessions up to this one; it is in the next
	grantors plan.Nodes   // those that have renewed its lease; nil for all
	evicting plan.Nodes

	*closing.Publisher
	heard   *closing.Table
	stamper clock.Stamper
	stingy  bool         // it raises nobody's ceiling,
	granted kv.Revision  // which stays at this
	revoked kv.Revision  // the ceiling that its ended sessions had
	closed  plan.Session // its sessions up to this one have been revoked
}

type disk struct {
	batches [][]byte
	states  map[plan.GroupID][]byte
}

type hosted struct {
	*replica.Replica
	node    *node
	name    string
	tickAt  clock.Instant // zero while it sleeps
	woken   bool
	waits   []env.Lane
	leader  plan.NodeID // at the last drain
	named   plan.NodeID // the last leader that it knew
	promise closing.Promise
	needy   plan.Nodes // reported to need snapshots
}

func newCluster() *cluster {
	c := &cluster{world: envtest.NewNode(), revoking: true}
	for id := range plan.NodeID(5) {
		n := &node{Node: c.world, cluster: c, id: id + 1, env: c.world.Node}
		n.env.Self, n.env.Peers, n.env.Leases, n.env.Load, n.env.Closings = n.id, n, n, n, n
		n.stamper.SetSlot(clock.Slot(n.id))
		n.env.Need = func(keys.Span) plan.Need { return c.need }
		n.disk.states = make(map[plan.GroupID][]byte)
		n.boot()
		c.nodes = append(c.nodes, n)
	}
	return c
}

// A node never thinks itself down, and is no distance from itself.

func (n *node) Health(id plan.NodeID) liveness.Health {
	if health := n.Node.Health(id); id != n.id || health != liveness.Down {
		return health
	}
	return liveness.Healthy
}

func (n *node) Contact(id plan.NodeID) liveness.Contact {
	if id == n.id {
		return liveness.Fresh
	}
	return n.Node.Contact(id)
}

func (n *node) RTT(id plan.NodeID) time.Duration {
	if id == n.id {
		return 0
	}
	return max(n.Node.RTT(id), n.Node.RTT(n.id))
}

func (n *node) Disk(id plan.NodeID) liveness.DiskReport {
	report := n.Node.Disk(id)
	report.Exhausted = n.cluster.nodes[id-1].exhausted
	return report
}

func (n *node) Boot() wire.Boot { return wire.Boot{Nonce: n.Nonce(n.id)} }

func (n *node) Session(id plan.NodeID) plan.Session { return n.cluster.nodes[id-1].ended + 1 }

func (n *node) HeldUntil(session plan.Session, replicas plan.Nodes) clock.Instant {
	refuses := func(id plan.NodeID) bool { return n.grantors != nil && !n.grantors.Has(id) }
	if session > n.ended && len(slices.DeleteFunc(slices.Clone(replicas), refuses)) >= plan.MajorityOf(replicas).Size() {
		return math.MaxInt64
	}
	return 0
}

func (n *node) Ended(id plan.NodeID, session plan.Session, _ plan.Nodes) bool {
	return session <= n.cluster.nodes[id-1].ended
}

func (n *node) Sure(plan.NodeID, uint32, plan.Nodes) bool { return true }

func (n *node) Closer() plan.Session { return n.ended + 1 }

// Ceiling is a second ahead of the clock, unless so many of the voters are stingy that it has stuck.
func (n *node) Ceiling(session plan.Session, voters plan.Nodes, _ ...uint32) kv.Revision {
	var held []kv.Revision
	for _, id := range voters {
		if voter := n.cluster.nodes[id-1]; voter.stingy {
			held = append(held, voter.granted)
		} else {
			held = append(held, n.Clock.Reading()+clock.Revisions(time.Second))
		}
	}
	if session <= max(n.ended, n.closed) {
		return 0
	}
	slices.Sort(held)
	return held[len(held)-plan.MajorityOf(voters).Size()]
}

func (n *node) Revoked(h wire.Holder, _ uint32, voters plan.Nodes, _ func(plan.NodeID) bool, _ ...uint32) (kv.Revision, bool) {
	holder := n.cluster.nodes[h.Node-1]
	return holder.revoked, len(voters) > 0 && h.Session <= holder.closed
}

// revoke stops a node's closings in a session. It may have closed as far ahead as any leader stamps.
func (n *node) revoke(session plan.Session) {
	if n.cluster.revoking && session > n.closed {
		n.closed, n.revoked = session, n.Clock.Reading()+clock.Revisions(clock.MaxLead/2)
	}
}

func (n *node) Best(id plan.GroupID, log closing.Log) closing.Closing { return n.heard.Best(id, log) }

func (n *node) Base(from plan.NodeID) kv.Revision { return n.heard.Base(from) }

func (n *node) Running(id plan.GroupID, log closing.Log) (plan.NodeID, kv.Revision) {
	return n.heard.Running(id, log)
}

// publish sends the node's closings to all the others.
func (n *node) publish() {
	n.Publisher.Advance(0)
	for _, to := range n.cluster.nodes {
		if m := n.For(to.id); !n.cluster.blocked(packet{n.id, to.id, nil}) {
			to.heard.Receive(n.id, &m)
		}
	}
}

func (n *node) Released(id plan.GroupID, since plan.Epoch) bool { return since <= n.released[id] }
func (n *node) BatchDelay() time.Duration                       { return n.cluster.gather }
func (n *node) Saturated() bool                                 { return n.cluster.saturated }
func (n *node) HasTurn() bool                                   { return true }
func (n *node) Pressed() bool                                   { return n.cluster.pressed }

func (n *node) HasGap(id plan.GroupID) bool { return n.replica(id) != nil && n.replica(id).HasGap() }

func (n *node) CanSurrender(m *group.Merge) bool {
	right := n.replica(m.Right)
	return right != nil && right.Log().At(m.FrozenAt.Index) == m.FrozenAt
}

func (n *node) replica(id plan.GroupID) *hosted {
	for _, h := range n.replicas {
		if h.State().ID == id {
			return h
		}
	}
	return nil
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func decodeState(data []byte) *group.State {
	state := new(group.State)
	return must(state, codec.Unmarshal(data, state))
}

// boot starts a node from its disk.
func (n *node) boot() {
	n.logs, n.store, n.replicas = new(raftlog.Writer), new(kvtest.Memory), nil
	wall := n.Clock.(*clock.Clock)
	n.Publisher, n.heard = closing.NewPublisher(wall, n, n.Nonce(n.id)), closing.NewTable(wall)
	n.released = make(map[plan.GroupID]plan.Epoch)
	for _, batch := range n.disk.batches {
		must(batch, n.logs.Replay(batch))
	}
	for _, id := range slices.Sorted(maps.Keys(n.disk.states)) {
		n.open(decodeState(n.disk.states[id]), 0, rollback.NewCheck())
	}
}

func (n *node) open(state *group.State, firstLeader plan.NodeID, check rollback.Check) *hosted {
	h := &hosted{node: n, name: fmt.Sprint("n", n.id), woken: true, named: firstLeader}
	if state.Span.Start != keys.Users.Start {
		h.name += "/" + keys.Bare(state.Span.Start)
	}
	h.Replica = must(replica.Open(replica.Config{
		Node: &n.env, Around: n, Store: n.store, Stamper: &n.stamper,
		Rand:  rand.New(rand.NewPCG(uint64(n.id), uint64(state.ID))),
		State: state, Log: must(n.logs.Open(state.ID, state.Applied)), FirstLeader: firstLeader, Check: check,
	}))
	n.replicas = append(n.replicas, h)
	h.save()
	h.wake()
	return h
}

func (n *node) remove(h *hosted) {
	n.replicas = slices.DeleteFunc(n.replicas, func(other *hosted) bool { return other == h })
	delete(n.disk.states, h.State().ID)
}

func (n *node) sync() bool {
	if n.stalled {
		return false
	}
	batch, ok := n.logs.Next(false)
	if ok {
		n.disk.batches = append(n.disk.batches, bytes.Clone(batch.Data))
		n.logs.Synced()
	}
	return ok
}

func (n *node) receive(p packet) {
	id := p.message.GroupID()
	h := n.replica(id)
	switch release, _ := p.message.(*wire.Release); {
	case kindOf(p.message) == "Depose":
		term := p.message.(*wire.Depose).Term
		if h != nil {
			h.Depose(term)
			h.drain()
		}
		n.send(p.from, &wire.Deposed{Group: id, Term: term, Nonce: n.Nonce(n.id), Closed: n.Bound()})
	case release != nil && !release.Done:
		n.released[id] = max(n.released[id], release.Since)
		n.send(p.from, &wire.Release{Group: id, Since: release.Since, Done: true})
	case h != nil:
		h.Receive(p.from, p.message)
		h.drain()
	case kindOf(p.message) == "App":
		n.send(p.from, &wire.Missing{Group: id})
	}
}

func (n *node) send(to plan.NodeID, m wire.ToGroup) {
	n.cluster.inFlight = append(n.cluster.inFlight, packet{n.id, to, m})
}

func (h *hosted) save() { h.node.disk.states[h.State().ID] = codec.Marshal(h.State()) }

func (h *hosted) wake() { h.woken, h.tickAt = true, h.node.env.Clock.Now() }

// report adds to the news. Replicas share a line where that keeps the news of each in order.
func (h *hosted) report(format string, args ...any) {
	c, what := h.node.cluster, fmt.Sprintf(format, args...)
	for i := len(c.news) - 1; i >= 0 && !slices.Contains(c.news[i].where, h.name); i-- {
		if c.news[i].what == what {
			c.news[i].where = append(c.news[i].where, h.name)
			return
		}
	}
	c.news = append(c.news, news{what, []string{h.name}})
}

func (h *hosted) drain() {
	n, out := h.node, h.Output()
	must(out, out.Err)
	n.logs.Stage(h.Log())
	for _, m := range out.Messages {
		n.send(m.To, m.Message.(wire.ToGroup))
	}
	if ticket := out.Sync; ticket != 0 {
		n.logs.AfterSync(func() {
			h.Synced(ticket)
			h.drain()
		})
	}
	if out.Promised {
		h.promise = out.Promise
		n.Promise(h.State().ID, out.Promise)
	}
	h.waits = append(h.waits, out.Waits...)
	n.released[h.State().ID] = max(n.released[h.State().ID], out.Released)
	h.reportOutput(out)
	if out.Wake {
		h.wake()
	}
	out.Reset()
}

func (h *hosted) reportOutput(out *replica.Output) {
	for _, reader := range out.Evictions {
		h.node.cluster.nodes[reader.Node-1].revoke(reader.Session)
		if !h.node.evicting.Has(reader.Node) {
			h.node.evicting = h.node.evicting.With(reader.Node)
			h.report("asks for the session of n%d to be ended", reader.Node)
		}
	}
	for _, id := range out.Snapshots {
		if !h.needy.Has(id) {
			h.needy = h.needy.With(id)
			h.report("wants a snapshot sent to n%d", id)
		}
	}
	for _, e := range out.Events {
		var about []string
		if e.Peer != 0 {
			about = append(about, fmt.Sprint("n", e.Peer))
		}
		if e.Reason != "" {
			about = append(about, e.Reason)
		}
		h.report("%s", strings.TrimSuffix(fmt.Sprintf("%v (%s)", e.Kind, strings.Join(about, ", ")), " ()"))
	}
	if leader := h.Leader(); leader != h.leader {
		if h.leader = leader; !out.LeaderChanged {
			h.report("BUG: its requests are not told of the change")
		}
		if leader != 0 && leader != h.named && leader != h.node.id {
			h.report("sends requests to n%d", leader)
		}
		h.named = cmp.Or(leader, h.named)
	}
}

func (h *hosted) flush() {
	h.woken = false
	h.Stabilize()
	for e := h.Next(); e != nil && h.apply(e); e = h.Next() {
		h.node.cluster.checkReaders(h, e)
		h.checkStamp(e)
		h.drain()
	}
	h.Flush()
	h.drain()
}

func (h *hosted) apply(e *replica.Entry) bool {
	var right *group.State
	if merge, ok := e.Command.(*group.Merge); ok {
		if right = h.node.surrender(merge); right == nil {
			return false
		}
	}
	born := must(h.Apply(e, right))
	h.report("applied %d: %s", e.Index, describeCommand(e.Command))
	if born != nil {
		h.node.open(born.State, born.FirstLeader, born.Check)
	}
	if born != nil || right != nil {
		h.save()
	}
	return true
}

func (n *node) surrender(merge *group.Merge) *group.State {
	right := n.replica(merge.Right)
	if right == nil {
		return nil
	}
	right.LearnFreeze(merge.FrozenAt)
	for right.State().FrozenAt != merge.FrozenAt {
		if e := right.Next(); e == nil || !right.apply(e) {
			return nil
		}
	}
	n.remove(right)
	return right.State()
}

// checkReaders holds every script to the point of the stability rule: whatever has been applied anywhere is in the
// log of each replica that may answer reads by itself.
func (c *cluster) checkReaders(by *hosted, e *replica.Entry) {
	for _, n := range c.nodes {
		h := n.replica(by.State().ID)
		if h != nil && h.Reads() && h.State().Applied.Index < e.Index && h.Log().At(e.Index) != e.Position {
			h.report("BUG: reads without entry %d", e.Index)
		}
	}
}

// checkStamp holds every script to the point of closings: no replica has ever taken the revision of an entry for
// closed while it lacked that entry.
func (h *hosted) checkStamp(e *replica.Entry) {
	for _, u := range h.node.cluster.used {
		if e.Command != nil && u.group == h.State().ID && e.Stamp <= u.closed && !slices.Contains(u.log, e.Position) && e.Index > u.applied {
			h.report("BUG: entry %d has a revision that was closed", e.Index)
			return
		}
	}
}

// A use is a revision that some replica has taken for closed, and what its log had then.
type use struct {
	group   plan.GroupID
	closed  kv.Revision
	applied uint64
	log     []group.Position
}

func (h *hosted) useClosed() kv.Revision {
	u := use{group: h.State().ID, closed: h.Closed(clock.MaxReading), applied: h.State().Applied.Index}
	for _, e := range h.Tail().Entries() {
		u.log = append(u.log, e.Position)
	}
	h.node.cluster.used = append(h.node.cluster.used, u)
	return u.closed
}

func (c *cluster) all() (all []*hosted) {
	for _, n := range c.nodes {
		all = append(all, n.replicas...)
	}
	return all
}

// settle runs the cluster until nothing more happens without time passing.
func (c *cluster) settle() {
	for round, busy := 0, true; busy; round++ {
		if round > 1000 {
			panic("the cluster never runs out of work")
		}
		busy = c.deliver()
		for _, h := range c.all() {
			h.resume()
			if h.woken && h.node.replica(h.State().ID) == h {
				h.SendEarly()
				h.flush()
				busy = true
			}
		}
		for _, n := range c.nodes {
			busy = n.sync() || busy
		}
	}
	for _, n := range c.nodes {
		n.publish()
	}
	for _, h := range c.all() {
		h.useClosed()
	}
}

func (h *hosted) resume() {
	waits := h.waits
	h.waits = nil
	for _, lane := range waits {
		if h.node.Room(lane.To, lane.Lane) > 0 {
			h.Resume(lane)
			h.drain()
		} else {
			h.waits = append(h.waits, lane)
		}
	}
}

func (c *cluster) blocked(p packet) bool {
	return slices.ContainsFunc(c.blocks, func(b block) bool { return b.holds(p) }) && !slices.Contains(c.passing, kindOf(p.message))
}

func (c *cluster) deliver() (any bool) {
	packets := c.inFlight
	c.inFlight = nil
	var held []packet
	for _, p := range packets {
		if c.blocked(p) {
			held = append(held, p)
			continue
		}
		if any = true; c.tracing {
			c.news = append(c.news, news{what: describeMessage(p.message), where: []string{fmt.Sprintf("n%d->n%d", p.from, p.to)}})
		}
		c.nodes[p.to-1].receive(p)
	}
	c.inFlight = append(held, c.inFlight...)
	return any
}

// step is the resolution of the scripts' clock. It is their own, so that revisions do not depend on the host's tick.
const step = 25 * time.Millisecond

// tick lets time pass, and ticks only the replicas that have asked for that.
func (c *cluster) tick(d time.Duration) {
	for ; d > 0; d -= step {
		c.world.Advance(step)
		now := c.world.Clock.Now()
		for _, h := range c.all() {
			if h.tickAt == 0 || h.tickAt > now {
				continue
			}
			h.tickAt, h.woken = 0, true
			if next := h.Tick(); next > 0 {
				h.tickAt = now.Add(next)
			}
			h.drain()
		}
		c.settle()
	}
}

func kindOf(m wire.Message) string {
	if m == nil {
		return "Closings"
	}
	if raft, ok := m.(*wire.Raft); ok {
		return strings.TrimPrefix(raftpb.MessageType(raft.Type).String(), "Msg")
	}
	return strings.TrimPrefix(fmt.Sprintf("%T", m), "*wire.")
}

func describeMessage(message wire.Message) string {
	kind := kindOf(message)
	switch m := message.(type) {
	case *wire.Raft:
		switch {
		case m.Reject:
			return kind + " rejected"
		case len(m.Entries) > 0:
			return fmt.Sprintf("%s %d..%d", kind, m.Index+1, m.Index+uint64(len(m.Entries)))
		case kind == "AppResp":
			return fmt.Sprint(kind, " ", m.Index)
		}
	case *wire.DirectAck:
		return fmt.Sprint(kind, " ", m.Index)
	case *wire.Notice:
		return fmt.Sprint(kind, " stable=", m.Stable, map[bool]string{true: " asks"}[m.Ask])
	case *wire.Release:
		return kind + map[bool]string{true: " done"}[m.Done]
	}
	return kind
}

func describeCommand(command group.Command) string {
	switch c := command.(type) {
	case nil:
		return "empty"
	case *group.Write:
		return "put " + keys.Bare(c.Txn.Then[0].Span.Start)
	case *group.Replan:
		return describePlan(c.Plan)
	case *group.Lead:
		if c.Closer.Node == 0 {
			return "nobody closes"
		}
		return fmt.Sprintf("n%d closes in session %d", c.Closer.Node, c.Closer.Session)
	case *group.Split:
		return "split at " + keys.Bare(c.Key)
	}
	return strings.ToLower(strings.TrimPrefix(fmt.Sprintf("%T", command), "*group."))
}

func describePlan(p *plan.Plan) string {
	text := "voters=" + list(p.Voters)
	if len(p.Outgoing) > 0 {
		text += " outgoing=" + list(p.Outgoing)
	}
	if learners := slices.DeleteFunc(slices.Clone(p.Replicas), p.Votes); len(learners) > 0 {
		text += " learners=" + list(learners)
	}
	return text + " readers=" + list(p.ReaderNodes())
}

func list(nodes plan.Nodes) string {
	return cmp.Or(strings.ReplaceAll(strings.Trim(fmt.Sprint(nodes), "[]"), " ", ","), "none")
}
