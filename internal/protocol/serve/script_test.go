package serve_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group/grouptest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// The scripts send requests to a cluster, and print what its handlers do until it is quiet. Requests are in grouptest's
// notation, are named by txn=, and arrive at the node at=, or at node 1. Revisions count from the start.
//
//	group [nodes=3] [readers=(1,2)]           starts afresh
//	write, prepare, refuse, resolve, compact  commands
//	carry txn=t keys=K rev=N                  the resolve of a commit, for the next entry to carry
//	read [from=N] [width=N] [reveals]         a read of the present, whose coordinator's clock reads N, or else the node's
//	read rev=N [again]                        one at a revision that its client has named, or its second round
//	replay rev=N, status [rev=N] [whole], await, ping, order    other requests
//	withdraw txn=r, recall, close             other inputs of a handler
//	heard txn=t [rev=N|nothing]               other groups have prepared a transaction, or with neither, refused it
//	found txn=t rev=N|above=N|refused|opaque|nothing    what the oldest inquiry about a transaction has found
//	clock rev=N                               the clocks jump to a reading, though no time passes
//	log freeze|thaw|key=K|voters=(1,2)        the leader proposes a change of span or plan
//	elect, collect rev=N [gap]                the node at= wins an election; it drops old history
//	log dismiss=N                             the leader closes the requests of a node that has been removed
//	joint voters=(1,2)                        the node at= is halfway through a change to those voters
//	set FLAG, clear FLAG                      of the nodes at=; see cluster_test.go
//	hold KIND [at=(2,3)], release KIND, lose KIND    log, closings, requests, replies or evaluations
//	finalize                                  the cluster's version is the latest
//	knob NAME=N, refusals
//	advance D, then D                         time passes; "then" carries on with the advance before it
//
// With the argument "quietly" a command prints nothing. With "and", the next comes in the same iteration.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := new(script)
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			if s.lines = nil; d.Cmd != "then" {
				s.repeated = make(map[string]bool)
			}
			s.run(t, d)
			if !d.HasArg("and") {
				s.settle()
			}
			if d.HasArg("quietly") || d.Cmd == "group" {
				return ""
			}
			return strings.Join(s.lines, "\n")
		})
	})
}

type script struct {
	trace
	*cluster
}

func nodesOf(t *testing.T, d *datadriven.TestData, arg string) (nodes plan.Nodes) {
	var ids []int
	d.MaybeScanArgs(t, arg, &ids)
	for _, id := range ids {
		nodes = nodes.With(plan.NodeID(id))
	}
	return nodes
}

func (s *script) run(t *testing.T, d *datadriven.TestData) {
	if d.Cmd == "group" {
		s.trace = trace{names: make(map[wire.Body]string), ids: make(map[string]uint64), reveals: make(map[string]bool)}
		s.cluster = newCluster(t, &s.trace, grouptest.Int(t, d, "nodes", 3), nodesOf(t, d, "readers"))
		return
	}
	at := nodesOf(t, d, "at")
	n := s.nodes[append(at, 1)[0]]
	switch d.Cmd {
	case "set", "clear":
		for _, id := range append(at, n.id) {
			s.nodes[id].flags[d.CmdArgs[0].Key] = d.Cmd == "set"
		}
	case "hold":
		if s.held[d.CmdArgs[0].Key] = at; at == nil {
			s.held[d.CmdArgs[0].Key] = n.replica.State().Plan.Replicas
		}
	case "lose":
		s.queue = slices.DeleteFunc(s.queue, func(m delivery) bool { return m.kind == d.CmdArgs[0].Key })
		fallthrough
	case "release":
		delete(s.held, d.CmdArgs[0].Key)
	case "finalize":
		s.members.Version = version.At(version.Latest)
	case "knob":
		name := d.CmdArgs[0].Key
		reflect.ValueOf(&s.knobs).Elem().FieldByName(name).SetInt(int64(grouptest.Int(t, d, name, 0)))
	case "advance", "then":
		by, err := time.ParseDuration(d.CmdArgs[0].Key)
		s.check(err)
		s.advance(by)
	default:
		s.input(t, d, n)
	}
	n.drain()
}

// step is the resolution of the scripts' clock. It is their own, so that revisions do not depend on the host's tick.
const step = 25 * time.Millisecond

// advance lets time pass. What happens before its last step is printed as early, so a script's input says when each
// outcome is due, and its output has no times.
func (s *script) advance(by time.Duration) {
	for ; by > 0; by -= step {
		s.early = by > step
		s.clock.Advance(s.clock.Now().Add(step), time.Unix(0, 0))
		for _, n := range s.nodes[1:] {
			if n.handler.Busy() && !n.flags["down"] {
				n.handler.Tick()
				n.drain()
			}
		}
		s.settle()
	}
}

func (s *script) input(t *testing.T, d *datadriven.TestData, n *node) {
	id, rev := s.ID(t, d, "txn"), kv.Revision(grouptest.Int(t, d, "rev", 0))
	switch d.Cmd {
	case "withdraw":
		n.handler.Withdraw(n.id, s.ids[s.Name(id)])
	case "carry":
		resolve := s.body(t, d, "resolve", id, rev).(*wire.Propose).Request.(*group.Resolve)
		s.carried = append(s.carried, s.Name(id))
		n.handler.Carry(id.Node, &wire.Carry{Number: uint64(len(s.carried) - 1), Resolve: *resolve})
	case "recall":
		n.handler.Recall(func(*serve.Request) (wire.Reply, bool) { return wire.Reply{Disposition: wire.Elsewhere}, true })
	case "close":
		n.handler.Close()
	case "elect":
		n.replica.Stand()
	case "collect":
		if n.replica.State().GCThreshold = rev; !d.HasArg("gap") {
			n.replica.State().Collected = rev
		}
	case "joint":
		p := *n.replica.State().Plan
		p.Voters, p.Outgoing = nodesOf(t, d, "voters"), p.Voters
		n.replica.State().Plan = &p
	case "log":
		s.reshape(t, d, n)
	case "heard":
		outcome := group.Outcome{Status: group.Prepared, Revision: rev}
		if d.HasArg("nothing") {
			outcome.Status = 0
		} else if rev == 0 {
			outcome.Status = group.Refused
		}
		i := slices.IndexFunc(n.resolutions, func(r *serve.Resolution) bool { return r.Txn == id })
		r := n.resolutions[i]
		n.resolutions = slices.Delete(n.resolutions, i, i+1)
		n.handler.Resolved(r, outcome)
	case "found":
		i := slices.IndexFunc(n.inquiries, func(q *serve.Inquiry) bool { return q.Request == id })
		q := n.inquiries[i]
		n.inquiries = slices.Delete(n.inquiries, i, i+1)
		n.handler.Inquired(q, finding(t, d, rev))
	case "clock":
		s.clock.Hear(rev)
	case "refusals":
		for _, e := range n.admission.Report() {
			s.printf(n, "%s: %d", e.Reason, e.Count)
		}
	default:
		s.lastID++
		body := s.body(t, d, d.Cmd, id, rev)
		s.names[body], s.ids[s.Name(id)] = s.Name(id), s.lastID
		s.reveals[s.Name(id)] = d.HasArg("reveals")
		n.receive(n.id, &wire.Request{ID: s.lastID, Origin: id.Node, Width: uint16(grouptest.Int(t, d, "width", 1)), Body: body})
	}
}

func finding(t *testing.T, d *datadriven.TestData, rev kv.Revision) group.Finding {
	found := group.Finding{Opaque: d.HasArg("opaque")}
	switch {
	case rev != 0:
		found.Outcome = group.Outcome{Status: group.Prepared, Revision: rev}
	case d.HasArg("refused"):
		found.Status = group.Refused
	default:
		found.Revision = kv.Revision(grouptest.Int(t, d, "above", 0))
	}
	return found
}

func (s *script) body(t *testing.T, d *datadriven.TestData, kind string, id group.RequestID, rev kv.Revision) wire.Body {
	txn, set := grouptest.Txn(t, d), grouptest.Keys(d, "keys")
	txn.Room = grouptest.Int(t, d, "room", 0)
	switch kind {
	case "read":
		if d.HasArg("again") {
			return &wire.Read{Txn: txn, At: rev, Mode: wire.Again}
		} else if rev != 0 {
			return &wire.Read{Txn: txn, At: rev, Mode: wire.Past}
		}
		return &wire.Read{Txn: txn, At: kv.Revision(grouptest.Int(t, d, "from", int(max(s.clock.Reading(), 1))))}
	case "replay":
		done := group.Outcome{Status: group.Done, Revision: rev}
		return &wire.Replay{Txn: txn, Request: id, Outcome: done, Changed: kv.Decide(txn, nil).Writes}
	case "status":
		return &wire.StatusQuery{Request: id, Keys: set, At: rev, Latest: !d.HasArg("again"), Whole: d.HasArg("whole")}
	case "await":
		return &wire.Await{Request: id, Keys: set}
	case "ping":
		return &wire.Ping{Keys: keys.Set{keys.Point(keys.User("a"))}}
	case "order":
		return &wire.Inspect{Key: keys.User("a")}
	}
	request := s.Request(t, d, kind, s.clock.Reading())
	if resolve, ok := request.(*group.Resolve); ok && rev != 0 { // its coordinator would have had these from the record
		record, _ := s.nodes[1].replica.State().QueryStatus(id, set)
		resolve.Verdicts = record.Verdicts
	}
	return &wire.Propose{Request: request}
}

func (s *script) reshape(t *testing.T, d *datadriven.TestData, n *node) {
	switch lead := n.replica.Leadership(); {
	case d.HasArg("freeze"):
		lead.Propose(&group.Freeze{})
	case d.HasArg("thaw"):
		lead.Propose(&group.Thaw{})
	case d.HasArg("dismiss"):
		lead.Propose(&group.Dismiss{Node: nodesOf(t, d, "dismiss")[0]})
	case d.HasArg("key"):
		moved := keys.Set{{Start: grouptest.Keys(d, "key")[0].Start, End: keys.Users.End}}
		lead.Propose(&group.Split{Key: moved[0].Start, Right: 9})
	default:
		goal := n.replica.Steering().Goal()
		goal.Voters = nodesOf(t, d, "voters")
		n.replica.Steering().SetGoal(goal)
	}
}

// A trace prints what handlers do.
type trace struct {
	grouptest.Script
	names    map[wire.Body]string
	ids      map[string]uint64
	reveals  map[string]bool // the reads for which that is printed
	carried  []string        // the names of the transactions, by the numbers of their resolves
	lines    []string
	early    bool            // an advance has yet to reach its last step
	repeated map[string]bool // lines that are printed once in a command
}

func (t *trace) printf(n *node, format string, args ...any) {
	line := fmt.Sprintf("n%d: ", n.id) + fmt.Sprintf(format, args...)
	if t.early {
		line = "early " + line
	}
	t.lines = append(t.lines, line)
}

func (t *trace) logged(n *node, e *replica.Entry) {
	if e.Command == nil {
		t.printf(n, "leads")
		return
	}
	text := strings.ToLower(reflect.TypeOf(e.Command).Elem().Name())
	if request, ok := e.Command.(group.Request); ok {
		text += " " + t.Name(request.ID())
	}
	switch c := e.Command.(type) {
	case *group.Prepare:
		if c.Others != nil {
			text += ", which commits"
		}
	case *group.Resolve:
		text += fmt.Sprintf(" at %d", c.Revision)
	case *group.Advance, *group.Lead:
		text += fmt.Sprintf(" at %d", e.Stamp)
	}
	for _, resolve := range e.Carried {
		text += ", carrying " + t.Name(resolve.Request)
	}
	if e.Direct != 0 {
		text += fmt.Sprintf(", direct to n%d", e.Direct)
	}
	t.printf(n, "log %s", text)
}

func (t *trace) evaluated(n *node, e *serve.Evaluation, records int) {
	if e.Effort == serve.Heavy {
		t.printf(n, "scan for %s, over %d records", t.names[e.Request.Message.Body], records)
	}
}

func (t *trace) output(n *node, out *serve.Output) {
	for _, call := range out.Calls {
		if name, named := t.names[call.Message.Body]; named {
			t.printf(n, "send %s to n%d", name, call.To)
		} else if query, ok := call.Message.Body.(*wire.StatusQuery); ok {
			t.names[query] = "the closing"
			t.printf(n, "ask n%d to close %d", call.To, query.At)
		} else {
			t.printf(n, "probe n%d", call.To)
		}
	}
	for _, r := range out.Resolutions {
		t.printf(n, "ask about %s on %s", t.Name(r.Txn), grouptest.ShowKeys(r.Keys))
	}
	for _, q := range out.Inquiries {
		round := map[bool]string{true: ", as of now"}[q.Latest]
		t.printf(n, "inquire about %s on %s at %d%s", t.Name(q.Request), grouptest.ShowKeys(q.Keys), q.At, round)
	}
	for _, lock := range out.Recover {
		line := "recover " + t.Name(lock.Request)
		if !t.repeated[line] {
			t.repeated[line] = true
			t.printf(n, "%s", line) // it is repeated at every tick
		}
	}
	for _, e := range out.Receipts {
		receipt := e.Message.(*wire.Carried)
		t.printf(n, "receipt for %s: applied=%t", t.carried[receipt.Number], receipt.Applied)
	}
	for _, req := range out.Pending {
		t.printf(n, "%s is pending", t.names[req.Message.Body])
	}
	for _, req := range out.Redispatch {
		t.printf(n, "hand back %s", t.names[req.Message.Body])
	}
	for _, reply := range out.Replies {
		verb := "answer"
		if reply.Request.Message.Hops > 0 {
			verb = fmt.Sprintf("reply to n%d on", reply.Request.From)
		}
		name, text := t.names[reply.Request.Message.Body], t.describe(&reply.Reply)
		if t.reveals[name] {
			text += fmt.Sprint(", reveals ", reply.Reveals)
		}
		t.printf(n, "%s %s: %s", verb, name, text)
	}
}

func (t *trace) describe(reply *wire.Reply) string {
	var parts []string
	switch {
	case reply.Disposition != wire.Served:
		parts = append(parts, [...]string{wire.Moved: "moved", wire.Later: "later", wire.Busy: "busy", wire.Doubtful: "doubtful", wire.Elsewhere: "elsewhere"}[reply.Disposition])
	case reply.Outcome.Status != 0:
		parts = append(parts, grouptest.ShowOutcome(reply.Outcome))
	case reply.Outcome.Revision != 0:
		parts = append(parts, fmt.Sprint("no record up to ", reply.Outcome.Revision))
	}
	if reply.Failure != 0 {
		failures := map[kv.Failure]string{
			kv.Locked: "locked", kv.Compacted: "compacted", kv.NoSpace: "no space", kv.TooLarge: "too large",
			kv.Contended: "contended",
		}
		parts = append(parts, failures[reply.Failure])
	}
	for _, answer := range reply.Answers {
		for _, r := range answer.Records {
			parts = append(parts, fmt.Sprintf("%s=%.10s", grouptest.ShowKeys(keys.Set{keys.Point(r.Key)}), r.Value))
		}
		if int(answer.Count) > len(answer.Records) {
			parts = append(parts, fmt.Sprint(answer.Count, " keys"))
		}
	}
	if parts == nil {
		return "ok"
	}
	return strings.Join(parts, ", ")
}
