package admission_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env/envtest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
)

// TestScripts runs one node's controller, with the limits of production, one queue, and the gates of two replicas.
//
//	advance DURATION
//	load COUNT busy=PERCENT [late=DURATION]    so many load reports, each after one request that was so late
//	start late=DURATION [exempt]               a client's request reaches the loop
//	push [count=N] [late=DURATION] [part] | pop
//	sync BYTES takes=DURATION
//	sweep LENGTH                               how long until a queue of that length is searched again
//	collect | report | server REFUSALS
//	RULE FACT=VALUE... [count=N] [other-gate]  ask a gate so many times; see decide
func TestScripts(t *testing.T) {
	envtest.Walk(t, func() func(envtest.Command) {
		s := new(script)
		s.advance(time.Hour)
		s.node = admission.New(&s.clock, new(knobs.Default()))
		s.gate, s.other = admission.NewGate(s.node), admission.NewGate(s.node)
		return s.run
	})
}

type script struct {
	clock       clock.Clock
	node        *admission.Controller
	gate, other admission.Gate
	queue       admission.Queue[struct{}]
}

func (s *script) advance(d time.Duration) { s.clock.Advance(s.clock.Now().Add(d), time.Time{}) }

func (s *script) run(c envtest.Command) {
	switch c.Name {
	case "advance":
		s.advance(c.Arg(0).Duration())
	case "load":
		for range c.Arg(0).Int() {
			s.node.Start(c.Option("late", "").Duration(), func() bool { return true })
			s.node.ReportLoad(float64(c.Option("busy", "").Int())/100, c.Option("waited", "10ms").Duration())
		}
		c.Printf("saturated=%v overloaded=%v batch-delay=%v", s.node.Saturated(), s.node.Overloaded(), s.node.BatchDelay())
	case "sync":
		s.node.SyncBegan(c.Arg(0).Int())
		s.advance(c.Option("takes", "").Duration())
		meanwhile := s.gate.Backlogged()
		s.node.SyncEnded()
		c.Printf("backlogged=%v, and then %v", meanwhile, s.gate.Backlogged())
	case "pop":
		var verdicts tally
		for verdict := admission.Admit; verdict != admission.Hold; verdicts.add(verdict) {
			_, verdict = s.queue.Pop(s.node)
		}
		s.queue.EndIteration()
		c.Printf("%v; %d left", verdicts, s.queue.Len())
	case "sweep":
		var sweep admission.Sweep
		began := s.clock.Now()
		for sweep.Due(s.node, c.Arg(0).Int()); !sweep.Due(s.node, 0); {
			s.advance(time.Millisecond)
		}
		c.Printf("%v", s.clock.Since(began))
	case "collect":
		s.node.Collect(&s.gate)
		s.node.Collect(&s.other)
	case "server":
		s.node.Add(&admission.Counts{admission.Overload: c.Arg(0).Int()})
	case "report":
		for _, e := range s.node.Report() {
			c.Printf("refused %d for %s", e.Count, e.Reason)
		}
	default:
		var verdicts tally
		for range c.Option("count", "1").Int() {
			verdicts.add(s.decide(c))
		}
		c.Printf("%v", verdicts)
	}
}

func (s *script) decide(c envtest.Command) any {
	n := func(key string) int { return c.Option(key, "").Int() }
	d := func(key string) time.Duration { return c.Option(key, "").Duration() }
	g, wait := &s.gate, admission.Wait{For: d("waited"), Refusable: !c.Has("sent")}
	if c.Has("other-gate") {
		g = &s.other
	}
	rule := map[string]func() any{
		"start":         func() any { return s.node.Start(d("late"), func() bool { return c.Has("exempt") }) },
		"push":          func() any { return s.queue.Push(s.node, struct{}{}, d("late"), c.Has("part")) },
		"window":        func() any { return g.Window(wait, c.Has("queues-there")) },
		"contended":     func() any { return g.Contended(d("left")) },
		"replica-queue": func() any { return g.ReplicaQueue(n("waiting")) },
		"forward":       func() any { return g.Forward(n("bytes"), n("queued"), wait) },
		"scan-queue":    func() any { return g.ScanQueue(n("waiting"), n("waiting")) },
		"cold-queue":    func() any { return g.ColdQueue(n("waiting"), n("waiting")) },
		"disk-full":     func() any { return g.DiskFull(n("replicas")) },
		"log-backlog":   func() any { return g.LogBacklog(n("entries"), n("bytes")) },
		"link-backlog":  func() any { return g.LinkBacklog(wait) },
		"is-import":     func() any { return admission.IsImport(n("bytes"), n("spans")) },
		"import": func() any {
			defer s.advance(d("every"))
			return g.Import(admission.ImportTurn(c.Option("key", "").Text), wait)
		},
		"lock-queue":       func() any { return g.LockQueue(n("ahead"), d("longest"), d("since-applied")) },
		"costly-in-flight": func() any { return g.CostlyInFlight(wait) },
		"room-for-copies":  func() any { return g.RoomForCopies(n("bytes"), int64(n("room")), wait) },
		"copies": func() any {
			verdict := g.Copies(n("bytes"), n("unapplied"), wait)
			if verdict == admission.Admit {
				g.ChargeCopies(n("bytes"), int64(n("room")))
			}
			return verdict
		},
		"may-retry": func() any { return g.MayRetry(n("bytes")) },
	}[c.Name]
	if rule == nil {
		c.Unknown()
	}
	return rule()
}

// A tally is a sequence of answers, with repeats counted.
type tally []repeated

type repeated struct {
	answer any
	count  int
}

func (t *tally) add(answer any) {
	if len(*t) == 0 || (*t)[len(*t)-1].answer != answer {
		*t = append(*t, repeated{answer: answer})
	}
	(*t)[len(*t)-1].count++
}

func (t tally) String() string {
	var parts []string
	for _, r := range t {
		parts = append(parts, strings.TrimSuffix(fmt.Sprintf("%v x%d", r.answer, r.count), " x1"))
	}
	return strings.Join(parts, ", ")
}
