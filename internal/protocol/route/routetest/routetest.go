// Package routetest runs a router in scripts, which play the part of the groups.
//
// The router is on node 1. Nodes 1 to 3 are in its site, and nodes 4 and 5 in sites 40 and 50 ms away. Each request
// that it sends is printed with a number, by which a script replies to it. The commands are:
//
//	groups a=2 m=(3,4)    the directory learns that groups start at these keys, on these nodes; the first node reads
//	reply N... [ARGS]     see Reply
//	advance 100ms         time passes, in ticks
//	health 2=down         a node's state changes
//	thin 4                a node's site is known to have a thin link
//	reboot 2              a node comes back with another nonce
//	remove 2              a node is removed from the membership
//	connected false       this node is cut off from a majority of the sites, or no longer is
package routetest

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A Rig is a router, and stands in for its node.
type Rig struct {
	Router *route.Router
	// Describe names a request's body, and Serve makes the reply of a group that serves it.
	Describe func(wire.Body) string
	Serve    func(*testing.T, *datadriven.TestData, wire.Body) wire.Reply
	// Tick and Settle, if set, follow the router's ticks and its progress.
	Tick, Settle func()
	// Carries has the resolves that have been sent to ride in other entries. They are numbered apart from the requests.
	Carries []wire.Envelope

	liveness.View // only the methods below are used
	members       membership.View
	health        map[plan.NodeID]liveness.Health
	nonces        map[plan.NodeID]uint32
	thin          plan.Nodes
	cutOff        bool

	epoch   plan.Epoch
	sent    []sending
	markers []func()
	out     strings.Builder
}

type sending struct {
	to plan.NodeID
	*wire.Request
}

// New returns a rig whose directory has only the system group.
func New() *Rig {
	r := &Rig{health: make(map[plan.NodeID]liveness.Health), nonces: make(map[plan.NodeID]uint32)}
	for i, site := range []plan.Site{"here", "here", "here", "near", "far"} {
		r.members.Members = append(r.members.Members, membership.Member{ID: plan.NodeID(i + 1), Site: site, Slot: clock.Slot(i + 1)})
	}
	c, k := new(clock.Clock), new(knobs.Default())
	c.Advance(clock.Instant(time.Second), time.Unix(1, 0))
	control := admission.New(c, k)
	out := outbox.New(outbox.Config{
		Self: 1, Clock: c, Network: r, Links: r, Gate: control.Gate(), Header: func() wire.Packet { return wire.Packet{} },
	})
	r.Router = route.New(route.Config{Self: 1, Clock: c, Peers: r, Watchlist: r, Links: r, Out: out, Admission: control, Knobs: k})
	r.Router.Directory.Learn(plan.Descriptor{Group: plan.SystemGroup, Span: keys.System, Replicas: plan.Nodes{2}})
	return r
}

// Printf adds a line to the output of the command that is running.
func (r *Rig) Printf(format string, args ...any) { fmt.Fprintf(&r.out, format+"\n", args...) }

// Run carries out a command, unless it has been handled already, and returns all that followed from it.
func (r *Rig) Run(t *testing.T, d *datadriven.TestData, handled bool) string {
	if !handled {
		r.command(t, d)
	}
	r.settle()
	defer r.out.Reset()
	return r.out.String()
}

func (r *Rig) command(t *testing.T, d *datadriven.TestData) {
	switch first := d.CmdArgs[0]; d.Cmd {
	case "groups":
		for _, group := range r.descriptors(t, d.CmdArgs) {
			r.Router.Directory.Learn(group)
		}
	case "reply":
		r.Reply(t, d)
	case "advance":
		length, err := time.ParseDuration(first.Key)
		if err != nil {
			t.Fatal(err)
		}
		r.advance(length)
	case "health":
		for health := range liveness.Healthy + 1 {
			if health.String() == first.Vals[0] {
				r.health[node(t, first.Key)] = health
			}
		}
	case "thin":
		r.thin = r.thin.With(node(t, first.Key))
	case "remove":
		r.members.Members[node(t, first.Key)-1].Standing = membership.Removed
	case "reboot":
		r.nonces[node(t, first.Key)]++
	case "connected":
		r.cutOff = first.Key == "false"
	default:
		t.Fatalf("unknown command %q", d.Cmd)
	}
}

var dispositions = map[string]wire.Disposition{
	"moved": wire.Moved, "busy": wire.Busy, "later": wire.Later, "doubtful": wire.Doubtful, "elsewhere": wire.Elsewhere,
}

// Reply answers some requests. They are served, unless an argument names another disposition. The others are
// no-space, leader=NODE, reader=NODE, and groups to send back, whose single-letter starts are given as for the command.
func (r *Rig) Reply(t *testing.T, d *datadriven.TestData) {
	for _, arg := range d.CmdArgs {
		n, err := strconv.Atoi(arg.Key)
		if err != nil {
			continue
		}
		if n > len(r.sent) {
			t.Fatalf("%s: only %d requests have been sent", d.Pos, len(r.sent))
		}
		request := r.sent[n-1]
		var reply wire.Reply
		for name, disposition := range dispositions {
			if d.HasArg(name) {
				reply.Disposition = disposition
			}
		}
		if reply.Disposition == wire.Served && r.Serve != nil {
			reply = r.Serve(t, d, request.Body)
		}
		if d.HasArg("no-space") {
			reply.Failure = kv.NoSpace
		}
		if leader, ok := d.Arg("leader"); ok {
			reply.Leader = node(t, leader.Vals[0])
		}
		if reader, ok := d.Arg("reader"); ok {
			reply.Reader = node(t, reader.Vals[0])
		}
		reply.ID, reply.Groups = request.ID, r.descriptors(t, d.CmdArgs)
		r.receive(request.to, &reply)
	}
}

func (r *Rig) receive(from plan.NodeID, m wire.Message) {
	if owner, awaited := r.Router.Out.Receive(from, m).(func(*wire.Reply)); awaited {
		owner(m.(*wire.Reply))
	}
}

// descriptors returns groups that are newer than any before. Each ends where the next starts.
func (r *Rig) descriptors(t *testing.T, args []datadriven.CmdArg) (groups []plan.Descriptor) {
	for _, arg := range args {
		if len(arg.Key) > 1 || len(arg.Vals) == 0 {
			continue
		}
		r.epoch++
		group := plan.Descriptor{Group: plan.GroupID(arg.Key[0]), Span: keys.Users, Epoch: r.epoch}
		if arg.Key != "a" {
			group.Span.Start = keys.User(arg.Key)
		}
		for _, id := range arg.Vals {
			group.Replicas = group.Replicas.With(node(t, id))
		}
		group.Readers = plan.Nodes{node(t, arg.Vals[0])}
		if len(groups) > 0 {
			groups[len(groups)-1].Span.End = group.Span.Start
		}
		groups = append(groups, group)
	}
	return groups
}

func node(t *testing.T, text string) plan.NodeID {
	id, err := strconv.Atoi(text)
	if err != nil {
		t.Fatal(err)
	}
	return plan.NodeID(id)
}

func (r *Rig) advance(length time.Duration) {
	const tick = 25 * time.Millisecond
	for c := r.Router.Clock; length > 0; length -= tick {
		now := c.Now().Add(min(length, tick))
		c.Advance(now, time.Unix(0, int64(now)))
		for range r.Router.Out.Resume {
		}
		if r.Router.Tick(); r.Tick != nil {
			r.Tick()
		}
		r.settle()
	}
}

// settle does what the host's loop would.
func (r *Rig) settle() {
	for progress, ok := r.Router.Next(); ok; progress, ok = r.Router.Next() {
		progress.Continue()
	}
	if r.Settle != nil {
		r.Settle()
	}
	before := len(r.sent)
	r.Send(1, wire.Client, &wire.Packet{Messages: r.Router.Out.TakeLocal()})
	r.Router.Out.Flush()
	slices.SortFunc(r.sent[before:], func(a, b sending) int { return cmp.Compare(a.ID, b.ID) })
	for i, s := range r.sent[before:] {
		r.Printf("#%d to node %d: %s", before+i+1, s.to, r.Describe(s.Body))
	}
	for _, giveBack := range r.markers {
		giveBack()
	}
	r.markers = nil
}

// Send implements outbox.Network. Links are never slow, so markers come straight back.
func (r *Rig) Send(to plan.NodeID, _ wire.Lane, packet *wire.Packet) {
	for _, message := range packet.Messages {
		switch m := message.(type) {
		case *wire.Request:
			r.sent = append(r.sent, sending{to, m})
		case *wire.Carry:
			r.Carries = append(r.Carries, wire.Envelope{To: to, Message: m})
			r.Printf("carry #%d to node %d: %s", len(r.Carries), to, r.Describe(&wire.Propose{Request: &m.Resolve}))
		case *wire.Reply:
			r.Printf("reply to node %d: served=%t", to, m.Disposition == wire.Served)
		case *wire.Locate:
			r.Printf("asks node %d where %s is", to, keys.Bare(m.Key))
		case *wire.Marker:
			returned := *m
			returned.Returned = true
			r.markers = append(r.markers, func() { r.receive(to, &returned) })
		}
	}
}

// Keys returns the set of some users' keys, of which "a-c" is a range.
func Keys(names ...string) keys.Set {
	var spans []keys.Span
	for _, name := range names {
		span := keys.Point(keys.User(name))
		if start, end, isRange := strings.Cut(name, "-"); isRange {
			span = keys.Span{Start: keys.User(start), End: keys.User(end)}
		}
		spans = append(spans, span)
	}
	return keys.NewSet(spans...)
}

// Names undoes Keys.
func Names(set keys.Set) string {
	var names []string
	for _, span := range set {
		name := keys.Bare(span.Start)
		if !span.IsPoint() {
			name += "-" + keys.Bare(span.End)
		}
		names = append(names, name)
	}
	return strings.Join(names, ",")
}

// The rest implement outbox.Network, outbox.Links, route.Peers and route.Watchlist.

func (r *Rig) Queued(plan.NodeID, wire.Lane) int         { return 0 }
func (r *Rig) Full(plan.NodeID) bool                     { return false }
func (r *Rig) ThinUplink(id plan.NodeID) bool            { return r.thin.Has(id) }
func (r *Rig) Capacity(plan.NodeID) float64              { return 0 }
func (r *Rig) Membership() *membership.View              { return &r.members }
func (r *Rig) Lost(id plan.NodeID, _ clock.Instant) bool { return r.Health(id) == liveness.Down }
func (r *Rig) RTT(id plan.NodeID) time.Duration          { return time.Duration(id) * 10 * time.Millisecond }
func (r *Rig) Nonce(id plan.NodeID) uint32               { return 1 + r.nonces[id] }
func (r *Rig) Contact(plan.NodeID) liveness.Contact      { return liveness.Fresh }
func (r *Rig) Connected() bool                           { return !r.cutOff }
func (r *Rig) Linked() plan.Nodes                        { return plan.Nodes{2, 4} }
func (r *Rig) Await(plan.NodeID, clock.Instant)          {}
func (r *Rig) Inquire(plan.NodeID) bool                  { return true }
func (r *Rig) SilentVoter(plan.NodeID) bool              { return false }
func (r *Rig) Watched(plan.NodeID) bool                  { return true }
func (r *Rig) AllLate() bool                             { return false }

func (r *Rig) Health(id plan.NodeID) liveness.Health {
	if health, set := r.health[id]; set {
		return health
	}
	return liveness.Healthy
}

func (r *Rig) AnySuspected() bool {
	return slices.ContainsFunc(r.members.Members, func(m membership.Member) bool { return r.Lost(m.ID, 0) })
}
