package host_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env/envtest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// TestScripts runs whole hosts. Every command but the first two starts with the node that it is given to. A group
// is named by any of its keys, and printed as its span.
//
//	cluster SITES [log=BYTES] [segment=BYTES] [controlled]    node 1 founds it; all other nodes start empty
//	wait DURATION
//
//	put NODE KEY=VALUE... [late=DURATION]    get NODE KEY...    scan NODE    fill NODE COUNT    compact NODE
//	goal NODE KEY PROTOCOL replicas=NODES [voters=NODES] [readers=NODES] [leader=NODE]
//	split NODE KEY    merge NODE KEY    check NODE KEY    recover NODE [checkpoint]
//	crash NODES    boot NODES    cut NODES    heal NODES    leave NODE    remove NODE OTHER
//	copy-disk NODE    restore-disk NODE    corrupt NODE KEY    space NODE FREE    saturate NODE
//
//	groups NODE      what the leaders say of the users' groups
//	replicas NODES   the replicas that the nodes have
//	status NODE
//	applied NODE     the entries that it has applied since it was last asked
//	counted NODES METRIC...    the sums of the nodes' counters, and whether the events were logged
func TestScripts(t *testing.T) {
	envtest.Walk(t, func() func(envtest.Command) {
		s := &script{cluster: &cluster{t: t}}
		return s.run
	})
}

type script struct {
	*cluster
	envtest.Command
	oldDisk *vfs.MemFS
}

func (s *script) run(c envtest.Command) {
	switch s.Command = c; c.Name {
	case "cluster":
		config := defaultConfig()
		config.LogBytes, config.SegmentBytes = c.Option("log", "").Int(), c.Option("segment", "").Int()
		config.Control.Manual, config.AnyLayout = !c.Has("controlled"), !c.Has("controlled")
		s.start(strings.Split(c.Arg(0).Text, ","), config)
		s.until(time.Minute, func() bool { return !slices.ContainsFunc(s.nodes, func(n *node) bool { return !n.host.Serving() }) })
	case "wait":
		_ = s.Sleep(c.Arg(0).Duration())
	case "counted":
		s.counted()
	default:
		for _, id := range c.Arg(0).Nodes() {
			if n := s.nodes[id-1]; !s.client(n) && !s.operator(n) && !s.fault(n) && !s.show(n) {
				c.Unknown()
			}
		}
	}
}

// words returns the arguments after the first.
func (s *script) words() (words []string) {
	for i := 1; s.Arg(i).Text != ""; i++ {
		words = append(words, s.Arg(i).Text)
	}
	return words
}

func (s *script) key() string { return keys.User(s.Arg(1).Text) }

func (s *script) result(err error) {
	if err != nil {
		s.Printf("error: %v", err)
	} else {
		s.Printf("ok")
	}
}

func (s *script) client(n *node) bool {
	txn := new(kv.Txn)
	switch s.Name {
	case "put", "get":
		for _, word := range s.words() {
			key, value, writes := strings.Cut(word, "=")
			op := kv.Op{Span: keys.Point(keys.User(key))}
			if writes {
				op.Kind, op.Value = kv.OpPut, []byte(value)
			}
			if key != "late" {
				txn.Then = append(txn.Then, op)
			}
		}
	case "scan":
		txn.Then = []kv.Op{{Span: keys.Users}}
	case "fill":
		txn.Then = []kv.Op{{Kind: kv.OpPut, Span: keys.Point(keys.User("filler")), Value: make([]byte, 4<<10)}}
		for range s.Arg(1).Int() {
			_, err := n.submit(txn, 0)
			s.must(err)
		}
		return true
	case "compact":
		n.await(func(done func()) {
			n.host.Compact(n.host.Status().Reading, func(_ kv.Revision, err error) { s.result(err); done() })
		})
		return true
	default:
		return false
	}
	result, err := n.submit(txn, s.Option("late", "").Duration())
	if err != nil || s.Name == "put" {
		s.result(err)
	}
	for _, op := range result.Ops {
		for _, record := range op.Records {
			s.Printf("%s=%s", keys.Bare(record.Key), record.Value)
		}
	}
	return true
}

func (n *node) submit(txn *kv.Txn, waited time.Duration) (result kv.Result, err error) {
	n.await(func(done func()) {
		n.host.SubmitLate(nil, txn, waited, func(r kv.Result, e error) { result, err = r, e; done() })
	})
	return result, err
}

func (s *script) operator(n *node) bool {
	switch s.Name {
	case "goal":
		s.goal(n)
	case "split":
		n.await(func(done func()) { n.host.Split(s.key(), func(err error) { s.result(err); done() }) })
	case "merge":
		n.await(func(done func()) { n.host.Merge(s.key(), func(err error) { s.result(err); done() }) })
	case "check":
		order, found := wire.CheckOrder{Since: n.host.Reading()}, group.Comparison{}
		for found.At < order.Since {
			n.await(func(done func()) {
				n.host.Check(s.key(), order, func(status wire.GroupStatus, err error) { found = status.Comparison; done() })
			})
		}
		s.Printf("compared=%v outvoted=%v", found.Compared, found.Outvoted)
	case "recover":
		if s.Has("checkpoint") { // a disk that has just become full calls for one at once
			s.duringForce = func(n *node) { n.host.SetSpace(host.Space{Total: 1 << 30}) }
		}
		preview, err := recovery.Run(s.cluster, n.members, recovery.Options{})
		s.must(err)
		options := recovery.Options{TheyAreOff: true, Apply: true}
		for _, id := range preview.Lost {
			m, _ := n.members.Member(id)
			options.Named = append(options.Named, m.Name)
		}
		result, err := recovery.Run(s.cluster, n.members, options)
		s.must(err)
		s.Printf("lost=%v", result.Lost)
		for _, span := range result.Spans {
			s.Printf("%s from n%d complete=%v", describeSpan(span.Keys), span.From, span.Complete)
		}
	case "leave":
		n.do(n.host.Leave)
		s.Printf("left=%v", s.until(10*time.Second, n.host.Left))
	case "remove":
		next := *n.members
		next.Revision, next.Members = next.Revision+1, slices.Clone(next.Members)
		next.Members[s.Arg(1).Node()-1].Standing = membership.Removed
		n.members = &next
		n.do(func() { n.host.SetMembership(&next) })
	default:
		return false
	}
	return true
}

// goal gives a group's leader a layout, and waits until the group has it.
func (s *script) goal(n *node) {
	protocol, err := plan.ParseProtocol(s.Arg(2).Text)
	s.must(err)
	all, key := s.Option("replicas", "").Text, s.key()
	if s.Arg(1).Text == "system" {
		key = keys.System.Start
	}
	goal := plan.Layout{
		Protocol: protocol, Leader: s.Option("leader", "1").Node(), Replicas: s.Option("replicas", "").Nodes(),
		Voters: s.Option("voters", all).Nodes(), Readers: s.Option("readers", "").Nodes(),
	}
	for end := s.now + time.Minute; s.now < end; {
		status := n.inspect(key)
		if status.Plan.Goal.Equal(goal) && !status.Switching && len(status.Live) == len(goal.Replicas) {
			return
		}
		leader := s.nodes[status.Leader-1]
		leader.do(func() { leader.host.SetGoal(key, func(plan.Layout) plan.Layout { return goal }) })
	}
	s.Printf("the goal has not been reached")
}

func (n *node) inspect(key string) (status wire.GroupStatus) {
	n.await(func(done func()) {
		n.host.Explain(key, func(s wire.GroupStatus, err error) { n.must(err); status = s; done() })
	})
	return status
}

func (s *script) fault(n *node) bool {
	switch s.Name {
	case "crash":
		n.crash()
	case "boot":
		n.boot(false)
	case "cut", "heal":
		n.cutOff = s.Name == "cut"
	case "copy-disk":
		s.oldDisk = n.disk.CrashClone(vfs.CrashCloneCfg{})
	case "restore-disk":
		n.disk = s.oldDisk
	case "corrupt":
		record, _, err := n.store.Get(s.key(), math.MaxInt64)
		s.must(err)
		record.Value = []byte("corrupt")
		s.must(n.store.Put(record))
	case "saturate": // its loop has long been working all the time, and its clients' requests have been starting late
		for range 50 {
			_, _ = n.submit(&kv.Txn{Then: []kv.Op{{Span: keys.Point(keys.User("k"))}}}, time.Second)
			n.do(func() { n.host.Worked(1, 10*time.Millisecond) })
		}
	case "space":
		n.do(func() { n.host.SetSpace(host.Space{Total: 1 << 30, Free: int64(s.Arg(1).Int())}) })
	default:
		return false
	}
	return true
}

func (s *script) show(n *node) bool {
	switch s.Name {
	case "groups":
		for key := keys.Users.Start; key != keys.Users.End; {
			g := n.inspect(key)
			s.Printf("%s %v leader=%d %s", describeSpan(g.Descriptor.Span), g.Plan.Goal.Protocol, g.Leader, describePlan(&g.Plan))
			key = g.Descriptor.Span.End
		}
	case "replicas":
		line := fmt.Sprintf("n%d:", n.id)
		replicas, _ := n.host.Report(keys.Users, 100)
		for _, r := range replicas {
			line += " " + describeSpan(r.Descriptor.Span)
			if len(r.Overdue) > 0 {
				line += " (with an overdue lock)"
			}
		}
		s.Printf("%s", line)
	case "status":
		status := n.host.Status()
		led, _ := n.host.Led(keys.Users.Start, 100)
		s.Printf("n%d: serving=%v replicas=%d leads=%d reads=%d locks=%d",
			n.id, status.Serving, status.Replicas, len(led), status.Readers, status.Locks)
		for _, b := range status.Blocked {
			s.Printf("%d waiting: %v %v", b.Groups, b.Kind, b.Nodes)
		}
		if n.failure != nil {
			s.Printf("stopped: %v", n.failure)
		}
	case "applied":
		for _, line := range n.applied {
			s.Printf("%s", line)
		}
		n.applied = nil
	default:
		return false
	}
	return true
}

func (s *script) counted() {
	for kind := range event.Kinds {
		if !slices.Contains(s.words(), kind.Metric()) {
			continue
		}
		count, logged := 0, false
		for _, id := range s.Arg(0).Nodes() {
			n := s.nodes[id-1]
			count, logged = count+n.host.Status().Events.Total(kind), logged || slices.Contains(n.logged, kind.String())
		}
		s.Printf("%s=%d logged=%v", kind.Metric(), count, logged)
	}
}

func describeSpan(span keys.Span) string {
	if span == keys.System {
		return "system"
	}
	return fmt.Sprintf("[%s,%s)", keys.Bare(span.Start), keys.Bare(span.End))
}

func describePlan(p *plan.Plan) string {
	text := fmt.Sprintf("replicas=%v voters=%v", p.Replicas, p.Voters)
	if len(p.Outgoing) > 0 {
		text += fmt.Sprintf(" outgoing=%v", p.Outgoing)
	}
	return text + fmt.Sprintf(" readers=%v", p.ReaderNodes())
}

// describeEntry returns nothing for the entries that are only bookkeeping.
func describeEntry(command group.Command) string {
	switch command := command.(type) {
	case nil, *group.Advance, *group.Forget:
		return ""
	case *group.Replan:
		return "replan " + describePlan(command.Plan)
	}
	return strings.ToLower(strings.TrimPrefix(fmt.Sprintf("%T", command), "*group."))
}
