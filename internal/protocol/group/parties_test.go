package group_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

var storiesFlag = flag.Uint64("stories", 300, "how many stories TestAllPartiesAgreeOnEveryRequest tells")

// Coordinators, recoverers, leaders that collect votes, and readers all judge the same requests. Any request may arrive
// any number of times and however late, and any state that a group has ever had may answer it, while groups split and merge.
func TestAllPartiesAgreeOnEveryRequest(t *testing.T) {
	counts := make(map[string]int)
	const clippedRange = 4299 // a story in which a range comparison is clipped to one key, which is then deleted
	seeds := []uint64{clippedRange}
	for seed := range *storiesFlag {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		w := &parties{Rand: rand.New(rand.NewPCG(seed, 1)), counts: counts, used: make(map[kv.Revision]bool)}
		w.fail = func(format string, args ...any) { t.Fatalf("seed %d: %s", seed, fmt.Sprintf(format, args...)) }
		w.tell()
	}
	t.Log(counts)
}

// The same holds if the coordinators pad their keys, by the bounds of any group that there has ever been.
func TestAllPartiesAgreeOnPaddedTransactions(t *testing.T) {
	counts := make(map[string]int)
	for seed := range *storiesFlag {
		w := &parties{Rand: rand.New(rand.NewPCG(seed, 2)), counts: counts, used: make(map[kv.Revision]bool), pads: true}
		w.fail = func(format string, args ...any) { t.Fatalf("seed %d: %s", seed, fmt.Sprintf(format, args...)) }
		w.tell()
	}
	t.Log(counts)
}

// It also holds if groups forget transactions whose coordinators are still waiting.
func TestAllPartiesAgreeOnTransactionsThatAreForgottenEarly(t *testing.T) {
	for seed := range *storiesFlag {
		w := &parties{Rand: rand.New(rand.NewPCG(seed, 3)), counts: make(map[string]int), used: make(map[kv.Revision]bool), hasty: true}
		w.fail = func(format string, args ...any) { t.Fatalf("seed %d: %s", seed, fmt.Sprintf(format, args...)) }
		w.tell()
	}
}

type parties struct {
	*rand.Rand
	kvtest.Memory
	fail     func(string, ...any)
	counts   map[string]int
	cold     int
	pads     bool
	hasty    bool
	groups   []*group.State
	past     []*group.State
	used     map[kv.Revision]bool
	nodes    [2]coordinator
	attempts []*try
	open     []*question
	sent     []func()
}

type coordinator struct {
	boot              plan.Session
	low, resolvedFrom uint64
	closed            []bool
}

type try struct {
	txn    *kv.Txn
	puts   int
	wrote  map[string]kv.Revision
	claims []claim
}

type claim struct {
	by string
	group.Outcome
}

// A question is a route.Job. ask answers for one part in one state, and may log an entry if that state is current.
type question struct {
	left keys.Set
	sum  group.Outcome
	over bool
	part func(keys.Span) func(s *group.State, current bool) (group.Outcome, bool)
	done func(group.Outcome)
	lost func()
}

func name(i int) string { return keys.User(string(rune('a' + i))) }

func (w *parties) Update(r kv.Record) (kv.Record, error) { return kvtest.Update(w, r) }

func (w *parties) Put(r kv.Record) error {
	a := w.attempts[int(r.Value[0])<<8|int(r.Value[1])]
	if a.wrote[r.Key] != 0 {
		w.fail("%q was written twice by one request", r.Key)
	}
	a.wrote[r.Key] = r.Modified
	return w.Memory.Put(r)
}

func (w *parties) stamp(s *group.State, c group.Command) kv.Revision {
	w.past = append(w.past, new(group.State))
	_ = codec.Unmarshal(codec.Marshal(s), w.past[len(w.past)-1])
	stamp := max(s.Closed, group.Closes(c)) + 1 + kv.Revision(w.IntN(5))
	for ; w.used[stamp]; stamp++ {
	}
	w.used[stamp] = true
	s.Applied.Index++
	return stamp
}

func (w *parties) log(s *group.State, c group.Command) {
	var f kv.Footprint
	if r, ok := c.(group.Request); ok {
		f = r.Footprint()
	}
	w.counts[fmt.Sprintf("%T", c)]++
	_ = s.Apply(w, group.Entry{Stamp: w.stamp(s, c), Command: c}, f)
}

func (w *parties) anyState() *group.State {
	if len(w.past) > 0 && w.IntN(3) == 0 {
		return w.past[len(w.past)-1-w.IntN(min(len(w.past), []int{5, 30, 1000}[w.IntN(3)]))]
	}
	return w.groups[w.IntN(len(w.groups))]
}

func (w *parties) start(q *question) *question {
	w.open = append(w.open, q)
	return q
}

func (w *parties) send(q *question, whole bool) {
	span := q.left[w.IntN(len(q.left))]
	s := w.anyState()
	for !s.Span.Overlaps(span) {
		s = w.anyState()
	}
	part := q.left.Within(s.Span)
	if whole {
		part = q.left
	}
	ask := q.part(part.Bounds())
	if ask == nil {
		return
	}
	w.sent = append(w.sent, func() {
		for range 4 {
			s := w.anyState()
			if !s.Holds(part) {
				continue
			}
			outcome, answered := ask(s, slices.Contains(w.groups, s))
			if !answered || q.over || w.IntN(4) == 0 || len(part.Without(q.left)) > 0 {
				return
			}
			if q.left = q.left.Without(part); outcome.Status != group.Prepared {
				q.over = true
				q.done(outcome)
			} else if q.sum = q.sum.With(outcome); len(q.left) == 0 {
				q.over = true
				q.done(q.sum)
			}
			return
		}
	})
}

func (w *parties) propose(r group.Request) func(*group.State, bool) (group.Outcome, bool) {
	return func(s *group.State, current bool) (group.Outcome, bool) {
		all := r.Footprint().All
		if _, decided := s.Outcome(r, all); !decided {
			if p, ok := r.(*group.Prepare); ok && w.IntN(2) == 0 && s.Doomed(w, p) {
				w.counts["doomed"]++
				w.abortEarly(p)
				return group.Outcome{Status: group.Refuted}, true
			}
			if current {
				w.log(s, r)
			}
		}
		outcome, decided := s.Outcome(r, all)
		if _, resolves := r.(*group.Resolve); resolves {
			outcome.Status = group.Prepared // so that every part must answer
		}
		return outcome, decided
	}
}

// abortEarly is a leader that has been told that a prepare is doomed.
func (w *parties) abortEarly(p *group.Prepare) {
	if own := p.Everywhere.Within(w.anyState().Span); len(own) > 0 {
		w.later(&group.Resolve{Request: p.ID(), Keys: own})
	}
}

func (w *parties) later(r group.Request) {
	w.sent = append(w.sent, func() {
		for _, s := range w.groups {
			if s.Holds(r.Footprint().All) {
				w.log(s, r)
			}
		}
	})
}

// within returns the keys of a question's part. A part that overlaps what has been answered is not sent.
func within(all keys.Set, span keys.Span, q *question) keys.Set {
	if part := all.Within(span); len(part.Without(q.left)) == 0 {
		return part
	}
	return nil
}

func (w *parties) ask(all keys.Set, request func(keys.Span, keys.Set) group.Request, done func(group.Outcome)) *question {
	q := &question{left: all, sum: group.Outcome{Status: group.Done}, done: done}
	q.part = func(span keys.Span) func(*group.State, bool) (group.Outcome, bool) {
		if part := within(all, span, q); part != nil {
			return w.propose(request(span, part))
		}
		return nil
	}
	return w.start(q)
}

func (w *parties) resolve(id group.RequestID, all keys.Set, o group.Outcome, done func()) *question {
	if o.Status != group.Done {
		o = group.Outcome{}
	}
	return w.ask(all, func(_ keys.Span, part keys.Set) group.Request {
		return &group.Resolve{Request: id, Keys: part, Revision: o.Revision, Verdicts: o.Verdicts}
	}, func(group.Outcome) { done() })
}

func (w *parties) refusals(id group.RequestID, all keys.Set, t *group.Ticket, done func(group.Outcome)) *question {
	return w.ask(all, func(_ keys.Span, part keys.Set) group.Request {
		return &group.Refuse{Request: id, Keys: part, Ticket: t}
	}, done)
}

func (w *parties) query(id group.RequestID, on keys.Set, done func(group.Outcome)) {
	q := &question{left: on, sum: group.Outcome{Status: group.Prepared}, done: done}
	q.part = func(span keys.Span) func(*group.State, bool) (group.Outcome, bool) {
		part := within(on, span, q)
		if part == nil {
			return nil
		}
		return func(s *group.State, _ bool) (group.Outcome, bool) {
			record, known := s.QueryStatus(id, part)
			return record, known && record.Status != 0
		}
	}
	w.start(q)
}

func (w *parties) submit() {
	a, n := &try{txn: new(kv.Txn), wrote: make(map[string]kv.Revision)}, len(w.attempts)
	w.attempts = append(w.attempts, a)
	chosen := w.Perm(4)
	if n > 5 && w.IntN(20) > 0 { // so that comparisons of one key stay true for long
		chosen = slices.DeleteFunc(chosen, func(key int) bool { return key == w.cold })
	}
	for i, key := range chosen[:1+w.IntN(3)] {
		op := kv.Op{Kind: kv.OpPut, Span: keys.Point(name(key)), Value: []byte{byte(n >> 8), byte(n)}}
		if i > 0 && w.IntN(3) > 0 {
			op = kv.Op{Kind: []kv.OpKind{kv.OpDelete, kv.OpDelete, kv.OpRange}[w.IntN(3)], Span: op.Span}
		} else {
			a.puts++
		}
		a.txn.Then = append(a.txn.Then, op)
	}
	if key := []int{w.cold, w.IntN(4)}[w.IntN(2)]; w.IntN(2) == 0 {
		seen, _, _ := w.Head(name(key), w.anyState().Closed)
		span := keys.Span{Start: name(key), End: keys.Point(name(min(key+w.IntN(2), 3))).End}
		a.txn.If = []kv.Compare{{Span: span, Target: kv.TargetModified, Number: int64(seen.Modified)}}
	}
	node := w.IntN(len(w.nodes))
	c, all := &w.nodes[node], a.txn.Footprint().All
	id := group.RequestID{Node: plan.NodeID(node + 1), Boot: c.boot, Seq: c.low + uint64(len(c.closed))}
	c.closed = append(c.closed, false)
	alive := func() bool { return c.boot == id.Boot }
	ticket := func() group.Ticket { return group.Ticket{RequestID: id, LowWater: c.low, ResolvedFrom: c.resolvedFrom} }
	end := func() {
		if alive() {
			for c.closed[id.Seq-c.low] = true; len(c.closed) > 0 && c.closed[0]; c.closed = c.closed[1:] {
				c.low++
			}
		}
	}
	abandon := func() {
		if alive() {
			c.resolvedFrom = max(c.resolvedFrom, id.Seq+1)
			end()
		}
	}
	own := func(q *question, lost func()) { // it ends with the coordinator's process
		part, done := q.part, q.done
		q.lost = lost
		q.part = func(span keys.Span) func(*group.State, bool) (group.Outcome, bool) {
			if q.over = q.over || !alive(); q.over {
				return nil
			}
			return part(span)
		}
		q.done = func(o group.Outcome) {
			if alive() {
				done(o)
			}
		}
	}
	if w.IntN(3) == 0 {
		wrote := func(o group.Outcome) { a.claims = append(a.claims, claim{"the coordinator of a write", o}); end() }
		q := w.ask(all, func(keys.Span, keys.Set) group.Request { return &group.Write{Ticket: ticket(), Txn: a.txn} }, wrote)
		q.sum.Status = 0 // which has it sent whole
		own(q, func() {
			if w.IntN(3) == 0 || !alive() {
				end()
			} else {
				own(w.refusals(id, keys.Set{keys.Point(all[0].Start)}, new(ticket()), wrote), end)
			}
		})
		return
	}
	if w.pads {
		all = keys.NewSet(append(slices.Clone(all), w.anyState().Span)...)
	}
	decided := func(o group.Outcome) {
		a.claims = append(a.claims, claim{"the coordinator", o})
		own(w.resolve(id, all, o, end), abandon)
	}
	own(w.ask(all, func(span keys.Span, part keys.Set) group.Request {
		p := &group.Prepare{Ticket: ticket(), Txn: a.txn.Clip(span), Everywhere: all}
		if w.pads {
			p.Padded = part
		}
		if others := all.Without(part); len(others) > 0 && w.IntN(4) == 0 {
			w.query(id, others, func(o group.Outcome) {
				if last := *p; o.Status == group.Prepared {
					last.Others = &o
					w.counts["last vote"]++
					w.later(&last)
				}
			})
		}
		return p
	}, decided), func() {
		if w.IntN(2) == 0 || !alive() {
			abandon()
		} else {
			own(w.refusals(id, all, new(ticket()), decided), abandon)
		}
	})
}

// meddle has a replica, which may be far behind, act on one of its records.
func (w *parties) meddle() {
	s := w.anyState()
	orphans := s.Orphans()
	if w.hasty {
		orphans = slices.DeleteFunc(slices.Collect(s.PrepareRecords()), func(r *group.PrepareRecord) bool { return r.Status == group.Prepared })
	}
	if len(orphans) > 0 && w.IntN(2) == 0 {
		r := *orphans[w.IntN(len(orphans))]
		forget := func() {
			for _, s := range w.groups {
				if w.IntN(2) == 0 {
					w.log(s, &group.Forget{Request: r.Request})
				}
			}
		}
		if r.Needed() {
			w.resolve(r.Request, r.Everywhere, r.Outcome, forget)
		} else {
			forget()
		}
	}
	if len(s.Locks()) == 0 {
		return
	}
	lock := *s.Locks()[w.IntN(len(s.Locks()))]
	others := lock.Everywhere.Without(lock.Keys)
	if len(others) == 0 || w.IntN(2) == 0 {
		w.refusals(lock.Request, lock.Everywhere, nil, func(o group.Outcome) {
			w.resolve(lock.Request, lock.Everywhere, o, func() {})
		})
		return
	}
	w.query(lock.Request, others, func(o group.Outcome) {
		resolve := &group.Resolve{Request: lock.Request, Keys: lock.Keys}
		if o.Status == group.Prepared || o.Status == group.Done {
			o = lock.With(o)
			o.Status, resolve.Revision, resolve.Verdicts = group.Done, o.Revision, o.Verdicts
		}
		for _, op := range lock.Commit(o).Txn.Then {
			if len(op.Value) > 0 {
				a := w.attempts[int(op.Value[0])<<8|int(op.Value[1])]
				a.claims = append(a.claims, claim{"a reader", o})
			}
		}
		w.later(resolve)
	})
}

func (w *parties) reshape() {
	i := w.IntN(len(w.groups))
	switch s, key := w.groups[i], name(1+w.IntN(3)); {
	case s.Frozen() && w.IntN(4) == 0:
		w.log(s, &group.Thaw{})
	case s.Frozen() && !w.groups[i-1].Frozen():
		w.counts["merge"]++
		right := new(group.State)
		_ = codec.Unmarshal(codec.Marshal(s), right)
		w.past = append(w.past, s)
		w.groups[i-1].Absorb(right, w.stamp(w.groups[i-1], &group.Merge{Closed: s.Closed}))
		w.groups = slices.Delete(w.groups, i, i+1)
	case s.Frozen():
	case s.Span.Start < key && key < s.Span.End:
		w.counts["split"]++
		split := &group.Split{Key: key, Right: plan.GroupID(w.counts["split"] + 2)}
		w.groups = slices.Insert(w.groups, i+1, s.Split(split, w.stamp(s, split)))
	case i > 0:
		w.log(s, &group.Freeze{})
	}
}

func (w *parties) tell() {
	w.groups, w.nodes = []*group.State{group.New(2, keys.Users, plan.Quorum, 1)}, [2]coordinator{{boot: 1}, {boot: 1}}
	cutting := []int{5, 20, 80}[w.IntN(3)]
	w.cold = w.IntN(3)
	for range 3000 {
		w.open = slices.DeleteFunc(w.open, func(q *question) bool { return q.over })
		switch n := w.IntN(1000); {
		case n < 1:
			c := &w.nodes[w.IntN(len(w.nodes))]
			*c = coordinator{boot: c.boot + 1}
		case n < 60:
			if len(w.open) < 6 {
				w.submit()
			}
		case n < 90:
			if len(w.open) < 9 {
				w.meddle()
			}
		case n < 90+cutting:
			w.reshape()
		case n < 500 && len(w.open) > 0:
			if q := w.open[w.IntN(len(w.open))]; w.IntN(15) > 0 {
				w.send(q, q.sum.Status == 0)
			} else if q.over = true; q.lost != nil {
				q.lost()
			}
		case len(w.sent) > 0:
			w.sent[len(w.sent)-1-w.IntN(min(len(w.sent), []int{2, 4, 20, 3000}[w.IntN(4)]))]()
		}
	}
	w.finish()
	w.judge()
}

// finish merges all the groups, and has a recoverer release every lock.
func (w *parties) finish() {
	s := w.groups[0]
	for _, right := range w.groups[1:] {
		s.Absorb(right, w.stamp(s, &group.Merge{Closed: right.Closed}))
	}
	for len(s.Locks()) > 0 {
		lock := s.Locks()[0]
		o, _ := w.propose(&group.Refuse{Request: lock.Request, Keys: lock.Everywhere})(s, true)
		if o.Status != group.Prepared && o.Status != group.Done {
			o = group.Outcome{}
		}
		w.log(s, &group.Resolve{Request: lock.Request, Keys: lock.Everywhere, Revision: o.Revision, Verdicts: o.Verdicts})
	}
}

func (w *parties) judge() {
	for n, a := range w.attempts {
		var at kv.Revision
		for _, revision := range a.wrote {
			if at != 0 && revision != at || len(a.wrote) != a.puts {
				w.fail("request %d, which has %d puts, wrote %v", n, a.puts, a.wrote)
			}
			at = revision
		}
		if at != 0 {
			w.counts["committed"]++
			if verdicts, _ := kv.Check(w, a.txn, at-1); !kv.Decide(a.txn, verdicts).Succeeded {
				w.fail("request %d wrote at %d, where its comparison is false", n, at)
			}
		}
		for _, c := range a.claims {
			w.counts["claim"]++
			if c.Status != group.Done || !kv.Decide(a.txn, c.Verdicts).Writes {
				c.Revision = 0
			}
			if c.Revision != at {
				w.fail("request %d wrote at %d, but %s concluded %+v", n, at, c.by, c.Outcome)
			}
		}
	}
}
