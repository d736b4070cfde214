package txn_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route/routetest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/txn"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A rig is a coordinator whose groups hold the keys b, c, n and x, as of revision 10. Its clock starts at 100,
// and gains 195,312 with each tick.
type rig struct {
	*routetest.Rig
	coordinator *txn.Coordinator
	store       kvtest.Memory
}

// TestScripts adds these commands to those of package routetest:
//
//	submit [if-absent=K] [put=(K...)] [add=(K...)] [get=(K...)] [else-get=K] [at=REV] [limit=N] [uncounted] [room=BYTES] [connection=N] [times=N]
//	compact at=REV
//	recover keys=(K...) [rev=REV]    finishes another node's transaction; with rev, it is known to have committed
//	recover keys=(K...) home=K [rev=REV]    likewise, from a record for those keys that has no list
//	await keys=(K...)
//	inquire keys=(K...)              asks for another node's prepare records, as a read that meets a lock does
//	confine prefix=P                 a policy keeps those keys to some sites
//	finalize                         the cluster's version is the latest
//	receipt n=N [declined] [from=NODE]    answers a resolve that was sent to be carried
//	epsilon                          the cluster has several sites, so answers wait 5 ms
//	knobs [headroom=N] [max-width=N] [max-open=N] [max-listings=N]
//
// A put of the key "ticket" is shown with what it lets its group forget.
// A reply may have status=done|prepared|refused|refuted, rev=REV, reveals=REV, list=(K...), shared, and compacted.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		r := &rig{Rig: routetest.New()}
		r.coordinator = txn.New(r.Router, rand.New(rand.NewPCG(1, 1)))
		r.coordinator.Begin(1)
		for _, key := range []string{"b", "c", "n", "x"} {
			_ = r.store.Put(kv.Record{Key: keys.User(key), Value: []byte("v"), Created: 10, Modified: 10, Version: 1})
		}
		r.Router.Clock.Start(100)
		r.Describe, r.Serve, r.Tick = describe, r.serve, r.coordinator.Tick
		r.Settle = func() {
			r.coordinator.Release()
			r.coordinator.AdmitWaiting()
			for _, answer := range r.coordinator.TakeAnswers(nil) {
				answer.Done(answer.Result, answer.Err)
			}
		}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			return r.Run(t, d, r.command(t, d))
		})
	})
}

func (r *rig) command(t *testing.T, d *datadriven.TestData) (handled bool) {
	c, other := r.coordinator, group.RequestID{Node: 4, Boot: 1, Seq: 99}
	switch d.Cmd {
	case "submit":
		var caller route.Caller
		if d.HasArg("connection") {
			caller = connection(number[int](t, d, "connection"))
		}
		for range max(number[int](t, d, "times"), 1) {
			c.Submit(caller, parseTxn(t, d), r.printAnswer)
		}
	case "compact":
		c.Compact(nil, number[kv.Revision](t, d, "at"), func(_ kv.Revision, err error) { r.Printf("compacted: %v", err) })
	case "recover":
		record := &group.PrepareRecord{Request: other, Everywhere: keysOf(d, "keys")}
		if home := keysOf(d, "home"); len(home) > 0 {
			record.Keys, record.Everywhere = record.Everywhere, nil
			record.Home = &group.Home{Key: home[0].Start, Cover: keys.Set{keys.Users}}
		}
		if record.Revision = number[kv.Revision](t, d, "rev"); record.Revision != 0 {
			record.Status = group.Done
		}
		c.Recover(record, func() { r.Printf("resolved everywhere") })
	case "await":
		c.Await(other, keysOf(d, "keys"), func(o group.Outcome) { r.Printf("%s at %d", statuses[o.Status], o.Revision) })
	case "inquire":
		c.Inquire(wire.StatusQuery{Request: other, Keys: keysOf(d, "keys"), At: 100, Latest: true}, func(f group.Finding) {
			r.Printf("found %s at %d, opaque=%t", statuses[f.Status], f.Revision, f.Opaque)
		})
	case "confine":
		p, members := policy.Policy{Sites: []plan.Site{"here"}}, r.Membership()
		d.ScanArgs(t, "prefix", &p.Prefix)
		members.Policies = members.Policies.With(p)
	case "finalize":
		r.Membership().Version = version.At(version.Latest)
	case "receipt":
		sent := r.Carries[number[int](t, d, "n")-1]
		from := cmp.Or(plan.NodeID(number[int](t, d, "from")), sent.To)
		c.Carried(from, &wire.Carried{Number: sent.Message.(*wire.Carry).Number, Applied: !d.HasArg("declined")})
	case "epsilon":
		r.Router.Clock.SetSize(3, 5)
	case "knobs":
		k := r.Router.Knobs
		d.MaybeScanArgs(t, "headroom", &k.Headroom)
		d.MaybeScanArgs(t, "max-width", &k.MaxWidth)
		d.MaybeScanArgs(t, "max-open", &k.MaxOpen)
		d.MaybeScanArgs(t, "max-listings", &k.MaxListings)
	default:
		return false
	}
	return true
}

// A connection is a txn.Client that never leaves.
type connection uint64

func (connection) Err() error           { return nil }
func (c connection) Connection() uint64 { return uint64(c) }

func number[T ~int | ~int64](t *testing.T, d *datadriven.TestData, name string) T {
	var n int
	d.MaybeScanArgs(t, name, &n)
	return T(n)
}

func keysOf(d *datadriven.TestData, name string) keys.Set {
	arg, _ := d.Arg(name)
	return routetest.Keys(arg.Vals...)
}

func parseTxn(t *testing.T, d *datadriven.TestData) *kv.Txn {
	x := &kv.Txn{Room: number[int](t, d, "room")}
	for _, span := range keysOf(d, "if-absent") {
		x.If = append(x.If, kv.Compare{Span: span, Target: kv.TargetVersion, Relation: kv.Equal})
	}
	for _, span := range keysOf(d, "put") {
		x.Then = append(x.Then, kv.Op{Kind: kv.OpPut, Span: span, Value: []byte("new")})
	}
	for _, span := range keysOf(d, "add") {
		x.Then = append(x.Then, kv.Op{Kind: kv.OpPut, Span: span, Value: []byte("add 1"), IgnoreValue: true, MustExist: true})
	}
	for _, span := range keysOf(d, "get") {
		x.Then = append(x.Then, kv.Op{Kind: kv.OpRange, Span: span, Query: &kv.Query{
			Revision: number[kv.Revision](t, d, "at"), Limit: number[int64](t, d, "limit"), Uncounted: d.HasArg("uncounted"),
		}})
	}
	for _, span := range keysOf(d, "else-get") {
		x.Else = append(x.Else, kv.Op{Kind: kv.OpRange, Span: span})
	}
	return x
}

func (r *rig) printAnswer(result kv.Result, err error) {
	if err != nil {
		r.Printf("client: %v", err)
		return
	}
	text := fmt.Sprintf("client: revision %d", result.Revision)
	if !result.Succeeded {
		text += ", comparison false"
	}
	for _, op := range result.Ops {
		for _, record := range op.Records {
			text += ", got " + keys.Bare(record.Key)
		}
		if op.More {
			text += fmt.Sprintf(", and more of %d", op.Count)
		}
	}
	r.Printf("%s", text)
}

var statuses = []string{"none", "done", "prepared", "refused", "refuted"}

func describe(body wire.Body) string {
	var named any = body
	detail := ""
	switch b := body.(type) {
	case *wire.Read:
		detail = fmt.Sprintf(" at %d%s", b.At, [...]string{wire.Again: ", again", wire.Past: ", in the past"}[b.Mode])
	case *wire.StatusQuery:
		if b.Request == (group.RequestID{}) {
			detail = fmt.Sprintf(", once %d is closed", b.At)
		}
	case *wire.Propose:
		named = b.Request
		if detail = fmt.Sprintf(", attempt %d", b.Request.ID().Seq); b.Request.ID().Node != 1 {
			detail = ""
		}
		if prepare, ok := b.Request.(*group.Prepare); ok && prepare.Home != nil {
			detail += ", home " + routetest.Names(prepare.Home.Keys())
		}
		if prepare, ok := b.Request.(*group.Prepare); ok && prepare.CommitsElse {
			detail += ", commits Else"
		}
		if write, ok := b.Request.(*group.Write); ok && write.Txn.Then[0].Span == keys.Point(keys.User("ticket")) {
			detail += fmt.Sprintf(", resolved from %d to below %d", write.Ticket.ResolvedFrom, write.Ticket.LowWater)
		}
		if resolve, ok := b.Request.(*group.Resolve); ok && resolve.Revision != 0 {
			detail += fmt.Sprintf(": commit at %d", resolve.Revision)
		} else if ok {
			detail += ": abort"
		}
	}
	_, kind, _ := strings.Cut(fmt.Sprintf("%T", named), ".")
	return kind + " " + routetest.Names(body.Footprint().All) + detail
}

// serve answers as a group with no locks would, unless the script says otherwise.
func (r *rig) serve(t *testing.T, d *datadriven.TestData, body wire.Body) wire.Reply {
	reply := wire.Reply{Outcome: group.Outcome{Status: group.Done}, Everywhere: keysOf(d, "list")}
	reply.Outcome.Revision = cmp.Or(number[kv.Revision](t, d, "rev"), 10)
	switch b := body.(type) {
	case *wire.Read: // it ignores Room, so that the coordinator must look after that
		reply.Outcome.Revision = max(b.At, number[kv.Revision](t, d, "rev"))
		reply.Outcome.Verdicts, _ = kv.Check(&r.store, b.Txn, b.At)
		reply.Answers, _ = kv.EvaluateAll(&r.store, &kv.Txn{If: b.Txn.If, Then: b.Txn.Then, Else: b.Txn.Else}, b.At)
		reply.Reveals = number[kv.Revision](t, d, "reveals")
	case *wire.Replay:
		reply.Answers, _ = kv.Evaluate(&r.store, b.Txn, b.Outcome.Verdicts, 10, b.Outcome.Revision)
	}
	if status, ok := d.Arg("status"); ok {
		for i, name := range statuses {
			if name == status.Vals[0] {
				reply.Outcome.Status = group.Status(i)
			}
		}
	}
	reply.Outcome.Shared = d.HasArg("shared")
	if d.HasArg("compacted") {
		reply.Failure = kv.Compacted
	}
	return reply
}
