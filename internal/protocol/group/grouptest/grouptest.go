// Package grouptest reads commands from datadriven scripts, and prints what became of them. It is for the tests of the
// packages that work with a group's state, so that their scripts share one notation:
//
//	write   txn=t put=(a,b) get=c del=d if=a@10 else-put=e born=5
//	prepare txn=t put=a elsewhere=z others=50 attempt=2
//	refuse  txn=t keys=a
//	resolve txn=t keys=a rev=60        (with no rev it aborts)
//	compact txn=t rev=40
//
// A key may be a range, a..z. The comparison a@10 holds if a was last modified at revision 10, and a:v if its value is v.
// Transactions are numbered
// in the order in which they are first named, and come from boot 1 of node 1 unless boot= or node= is given then.
// rows=N puts row0000 and so on, bytes=N pads each value, and count=a..z counts keys. take=a adds -1 down to 0, and give=a adds 1.
// low-water= and resolved-from= name the transactions that go in the ticket's fields.
package grouptest

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// A Script remembers the names of one script's transactions.
type Script struct {
	names []string
	ids   []group.RequestID
}

// Int returns the value of an argument, or a default if it is not there.
func Int(t testing.TB, d *datadriven.TestData, name string, otherwise int) int {
	d.MaybeScanArgs(t, name, &otherwise)
	return otherwise
}

// Spans returns the keys and ranges of an argument.
func Spans(d *datadriven.TestData, name string) (spans []keys.Span) {
	arg, _ := d.Arg(name)
	for _, text := range arg.Vals {
		spans = append(spans, span(text))
	}
	return spans
}

// Keys is Spans as a set.
func Keys(d *datadriven.TestData, name string) keys.Set { return keys.NewSet(Spans(d, name)...) }

func span(text string) keys.Span {
	if from, to, isRange := strings.Cut(text, ".."); isRange {
		return keys.Span{Start: keys.User(from), End: keys.User(to)}
	}
	return keys.Point(keys.User(text))
}

// Txn returns the transaction that a command describes. Each put writes the value of txn=.
func Txn(t testing.TB, d *datadriven.TestData) *kv.Txn {
	var value string
	d.MaybeScanArgs(t, "txn", &value)
	ops := func(name string, op kv.Op) (ops []kv.Op) {
		for _, op.Span = range Spans(d, name) {
			ops = append(ops, op)
		}
		return ops
	}
	add := func(text string) kv.Op {
		return kv.Op{Kind: kv.OpPut, Value: []byte(text), IgnoreValue: true, MustExist: true}
	}
	put := kv.Op{Kind: kv.OpPut, Value: []byte(value + strings.Repeat(".", Int(t, d, "bytes", 0)))}
	txn := &kv.Txn{
		Then: slices.Concat(ops("get", kv.Op{Kind: kv.OpRange}), ops("put", put), ops("del", kv.Op{Kind: kv.OpDelete}),
			ops("count", kv.Op{Kind: kv.OpRange, Query: &kv.Query{CountOnly: true}}), ops("take", add("add -1 min 0")), ops("give", add("add 1"))),
		Else: ops("else-put", put),
	}
	for i := range Int(t, d, "rows", 0) {
		put.Span = span(fmt.Sprintf("row%04d", i))
		txn.Then = append(txn.Then, put)
	}
	conditions, _ := d.Arg("if")
	for _, text := range conditions.Vals {
		if key, value, ok := strings.Cut(text, ":"); ok {
			txn.If = append(txn.If, kv.Compare{Span: span(key), Target: kv.TargetValue, Value: []byte(value)})
			continue
		}
		key, at, _ := strings.Cut(text, "@")
		rev, _ := strconv.ParseInt(at, 10, 64)
		txn.If = append(txn.If, kv.Compare{Span: span(key), Target: kv.TargetModified, Number: rev})
	}
	txn.CompareBounds()
	return txn
}

// ID returns the transaction that an argument names.
func (s *Script) ID(t testing.TB, d *datadriven.TestData, arg string) group.RequestID {
	var name string
	if !d.MaybeScanArgs(t, arg, &name) {
		return group.RequestID{}
	}
	if i := slices.Index(s.names, name); i >= 0 {
		return s.ids[i]
	}
	id := group.RequestID{Node: plan.NodeID(Int(t, d, "node", 1)), Boot: plan.Session(Int(t, d, "boot", 1))}
	id.Seq = uint64(len(s.ids) + 1)
	s.names, s.ids = append(s.names, name), append(s.ids, id)
	return id
}

// Name is the inverse of ID.
func (s *Script) Name(id group.RequestID) string { return s.names[id.Seq-1] }

// Request returns a command of the given kind. Its transaction is born now, unless born= is given.
func (s *Script) Request(t testing.TB, d *datadriven.TestData, kind string, now kv.Revision) group.Request {
	id, rev := s.ID(t, d, "txn"), kv.Revision(Int(t, d, "rev", 0))
	ticket := group.Ticket{RequestID: id, LowWater: s.ID(t, d, "low-water").Seq}
	ticket.ResolvedFrom = s.ID(t, d, "resolved-from").Seq
	if !d.HasArg("resolved-from") {
		ticket.ResolvedFrom = ticket.LowWater
	}
	age := group.Age{Born: kv.Revision(Int(t, d, "born", int(now))), Node: id.Node}
	switch kind {
	case "write":
		return &group.Write{Ticket: ticket, Age: age, Txn: Txn(t, d)}
	case "prepare":
		p := &group.Prepare{Ticket: ticket, Age: age, Txn: Txn(t, d), Attempt: uint8(Int(t, d, "attempt", 0))}
		p.Everywhere = keys.NewSet(append(Spans(d, "elsewhere"), p.Footprint().All...)...)
		if d.HasArg("home") {
			p.Everywhere, p.Home = nil, &group.Home{Key: Keys(d, "home")[0].Start, Cover: keys.Set{keys.Users}}
		}
		if d.HasArg("others") {
			p.Others = &group.Outcome{Status: group.Prepared, Revision: kv.Revision(Int(t, d, "others", 0))}
		}
		return p
	case "refuse":
		return &group.Refuse{Request: id, Keys: Keys(d, "keys")}
	case "resolve":
		return &group.Resolve{Request: id, Keys: Keys(d, "keys"), Revision: rev}
	case "compact":
		return &group.Compact{Request: id, Keys: keys.Set{span("a")}, Revision: rev}
	}
	d.Fatalf(t, "unknown command %q", kind)
	return nil
}

// ShowKeys prints a set as a script would write it.
func ShowKeys(set keys.Set) string {
	var parts []string
	for _, s := range set {
		text := strings.TrimPrefix(s.Start, keys.Users.Start)
		if !s.IsPoint() {
			text += ".." + strings.TrimPrefix(strings.TrimPrefix(s.End, keys.Users.End), keys.Users.Start)
		}
		parts = append(parts, text)
	}
	return strings.Join(parts, ",")
}

// ShowOutcome prints a status, with its revision if it has one.
func ShowOutcome(o group.Outcome) string {
	name := [...]string{"undecided", "done", "prepared", "refused", "refuted", "in doubt"}[o.Status]
	if o.Revision == 0 || o.Status == group.Refuted {
		return name
	}
	return fmt.Sprintf("%s at %d", name, o.Revision)
}
