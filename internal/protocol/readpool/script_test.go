package readpool_test

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group/grouptest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/readpool"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// The scripts play the loop of node 1, over a real store whose cache holds only a few dozen keys. Transactions are in
// grouptest's notation. Jobs are numbered as they start, and run only when the script says so.
//
//	write txn=v put=a                          writes to the store
//	read txn=r get=a [heavy|urgent] [from=2] [times=N] [large] [ahead] [broken]    an evaluation; a broken one meets a bad disk
//	append txn=e put=a [if=a..z@0]             an entry reaches the log of a replica that has the same name
//	ready txn=e, applied txn=e                 asks whether it may be applied; it has been, without asking
//	flush                                      ends an iteration of the loop, and begins the next
//	run [job=(1,2)]                            finishes those jobs, or all that have started
//	withdraw txn=r [from=2], stop, advance D, queued bytes=N, knob NAME=N
//
// With the argument "quietly" a command prints nothing. At the end, every view of the store must have been closed.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		l := newLoop(t)
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			l.lines = nil
			l.run(t, d)
			if l.drain(); d.HasArg("quietly") {
				return ""
			}
			return strings.Join(l.lines, "\n")
		})
		for l.pool.Flush(); l.drain(); l.pool.Flush() {
			l.finish(nil)
		}
		if err := l.store.Close(); err != nil {
			t.Error(err)
		}
	})
}

type loop struct {
	grouptest.Script
	clock  clock.Clock
	knobs  knobs.Knobs
	store  *mvcc.Store
	pool   *readpool.Pool[string]
	newest kv.Revision
	queued int

	jobs    map[int]readpool.Job
	lastJob int
	entries map[string]*replica.Entry
	states  map[string]*group.State
	lines   []string
}

func newLoop(t *testing.T) *loop {
	store, err := mvcc.Open("store", mvcc.Options{FS: vfs.NewMem(), Small: true})
	if err != nil {
		t.Fatal(err)
	}
	l := &loop{knobs: knobs.Default(), store: store, newest: 1, jobs: make(map[int]readpool.Job)}
	l.entries, l.states = make(map[string]*replica.Entry), make(map[string]*group.State)
	l.clock.Advance(1, time.Unix(0, 0))
	l.pool = readpool.New[string](readpool.Config{
		Self: 1, Knobs: &l.knobs, Store: store, Gate: admission.New(&l.clock, &l.knobs).Gate(), Clock: &l.clock, Lanes: l,
	})
	l.pool.BeginIteration()
	return l
}

func (l *loop) Queued(plan.NodeID, wire.Lane) int { return l.queued }

// printf adds a line to the output, or counts a repeat of the last one.
func (l *loop) printf(format string, args ...any) {
	line, times := fmt.Sprintf(format, args...), 1
	if n := len(l.lines); n > 0 {
		if last, count, _ := strings.Cut(l.lines[n-1], " × "); last == line {
			_, _ = fmt.Sscan(count, &times)
			l.lines[n-1] = fmt.Sprint(line, " × ", times+1)
			return
		}
	}
	l.lines = append(l.lines, line)
}

func (l *loop) run(t *testing.T, d *datadriven.TestData) {
	var name string
	d.MaybeScanArgs(t, "txn", &name)
	switch d.Cmd {
	case "write":
		l.newest++
		if _, _, err := kvtest.Run(l.store, grouptest.Txn(t, d), []keys.Span{keys.Users}, l.newest); err != nil {
			t.Fatal(err)
		}
	case "read":
		for range grouptest.Int(t, d, "times", 1) {
			l.read(t, d, name)
		}
	case "append", "ready", "applied":
		l.entry(t, d, name)
	case "flush":
		l.pool.Flush()
		l.pool.BeginIteration()
	case "run":
		var numbers []int
		d.MaybeScanArgs(t, "job", &numbers)
		l.finish(numbers)
	case "withdraw":
		l.pool.Withdraw(plan.NodeID(grouptest.Int(t, d, "from", 1)), l.ID(t, d, "txn").Seq)
	case "stop":
		l.pool.Stop()
	case "advance":
		by, err := time.ParseDuration(d.CmdArgs[0].Key)
		if err != nil {
			t.Fatal(err)
		}
		l.clock.Advance(l.clock.Now().Add(by), time.Unix(0, 0))
		l.pool.Tick()
	case "queued":
		d.ScanArgs(t, "bytes", &l.queued)
	case "knob":
		knob := d.CmdArgs[0].Key
		reflect.ValueOf(&l.knobs).Elem().FieldByName(knob).SetInt(int64(grouptest.Int(t, d, knob, 0)))
	default:
		d.Fatalf(t, "unknown command")
	}
}

func (l *loop) read(t *testing.T, d *datadriven.TestData, name string) {
	const at = 1 << 40 // above every write, so that only the view of the store hides the later ones
	txn, broken := grouptest.Txn(t, d), d.HasArg("broken")
	if d.HasArg("ahead") {
		txn.Waivers = kv.SkipsQueues
	}
	if d.HasArg("large") {
		txn.Room = kv.MaxGroupAnswer
	}
	message := &wire.Request{ID: l.ID(t, d, "txn").Seq, Connection: uint16(grouptest.Int(t, d, "connection", 0)), Body: &wire.Read{Txn: txn}}
	req := serve.NewRequest(plan.NodeID(grouptest.Int(t, d, "from", 1)), message, l.clock.Now())
	e := &serve.Evaluation{Request: req, Spans: req.Footprint.All, Work: func(store kv.Reader) (wire.Reply, error) {
		answers, err := kv.EvaluateAll(store, txn, at)
		if err == nil && broken {
			err = errors.New("bad disk")
		}
		return wire.Reply{Answers: answers}, err
	}}
	switch {
	case d.HasArg("heavy"):
		e.Effort = serve.Heavy
	case d.HasArg("urgent"):
		e.Effort = serve.Urgent
	}
	if reply, done := l.pool.Evaluate(name, e); done {
		l.printf("%s, at once: %s", name, describe(&reply))
	}
}

func (l *loop) entry(t *testing.T, d *datadriven.TestData, name string) {
	e, state := l.entries[name], l.states[name]
	switch d.Cmd {
	case "append":
		command := l.Request(t, d, "write", 0)
		e, state = &replica.Entry{Footprint: command.Footprint(), At: l.clock.Now()}, new(group.State)
		e.Command, e.Index, state.Closed = command, 1, l.newest
		l.entries[name], l.states[name] = e, state
		l.pool.Expect(e)
	case "applied":
		state.Applied = e.Position
	default:
		switch {
		case !l.pool.Ready(name, e, state):
			l.printf("waits")
		case e.Checked == nil:
			l.printf("ready")
		default:
			l.printf("ready, and its comparisons hold: %t", !e.Checked.Refutes(group.TxnOf(e.Command)))
		}
	}
}

// finish runs some jobs, or all if none is named.
func (l *loop) finish(numbers []int) {
	if numbers == nil {
		numbers = slices.Sorted(maps.Keys(l.jobs))
	}
	for _, n := range numbers {
		l.jobs[n].Run()
		l.jobs[n].Done()
		delete(l.jobs, n)
	}
}

// drain takes the pool's output, and reports whether any job is unfinished.
func (l *loop) drain() bool {
	out := l.pool.Output()
	for _, result := range out.Results {
		l.printf("%s: %s", result.Replica, describe(&result.Reply))
	}
	for _, name := range out.Resume {
		l.printf("resume %s", name)
	}
	if out.Err != nil {
		l.printf("stop the node: %v", out.Err)
	}
	first := l.lastJob + 1
	for _, job := range out.Jobs {
		l.lastJob++
		l.jobs[l.lastJob] = job
	}
	if first == l.lastJob {
		l.printf("start job %d", first)
	} else if first < l.lastJob {
		l.printf("start jobs %d to %d", first, l.lastJob)
	}
	*out = readpool.Output[string]{}
	return len(l.jobs) > 0
}

func describe(reply *wire.Reply) string {
	if reply.Disposition == wire.Busy {
		return "busy"
	}
	answer := reply.Answers[0]
	if len(answer.Records) != 1 {
		return fmt.Sprint(answer.Count, " keys")
	}
	r := answer.Records[0]
	return fmt.Sprintf("%s=%s", grouptest.ShowKeys(keys.Set{keys.Point(r.Key)}), strings.TrimRight(string(r.Value), "."))
}
