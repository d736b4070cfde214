package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"
)

// A commit is one revision of the feed of the whole store.
type commit struct {
	rev    int64
	events []cell
	fed    time.Duration // when the feed got it
	known  time.Duration // when it was first acknowledged, read or watched
	by     *op
	ends   bool // it is the end of some leases
}

// A checker builds a model from the feed, explains every revision by one request, and holds every answer to the model.
// A write of unknown outcome excuses nothing: it is where the feed has it, or nowhere.
type checker struct {
	*record
	model
	v       verdicts
	commits []*commit
	byRev   map[int64]*commit
	horizon int64
	byVerb  map[string][]*op
	ended   map[int64]*commit // by lease
}

func checkAnswers(r *record, v verdicts) {
	c := &checker{record: r, v: v, byRev: map[int64]*commit{}, byVerb: map[string][]*op{}, ended: map[int64]*commit{}}
	for _, o := range r.Ops {
		c.byVerb[o.Verb] = append(c.byVerb[o.Verb], o)
	}
	c.build()
	c.replay()
	c.explain()
	c.checkWatches()
	c.checkOrder()
	c.checkRefusals()
	c.checkLeases()
	c.checkLocks()
	c.checkHolds()
	c.checkAuth()
	c.checkBackups()
}

// judge counts one check of some promises, and a breach if it is not ok.
func (c *checker) judge(ok bool, text func() string, promises ...string) bool {
	for _, promise := range promises {
		if c.v.checked(promise); !ok {
			c.v.broke(promise, text())
		}
	}
	return ok
}

func (c *checker) about(o *op, format string, args ...any) func() string {
	return func() string {
		text := fmt.Sprintf(format, args...)
		return text[:min(len(text), 900)] + ": " + c.describe(o)
	}
}

func (c *checker) build() {
	c.versions = map[string][]cell{}
	legs := slices.DeleteFunc(slices.Clone(c.Watches), func(w *watch) bool { return !w.Witness })
	slices.SortFunc(legs, func(a, b *watch) int { return cmp.Compare(a.Call, b.Call) })
	for _, w := range legs {
		for _, got := range w.Responses {
			for _, e := range got.Events {
				if e.Mod <= c.horizon || len(c.commits) > 0 && e.Mod < c.commits[len(c.commits)-1].rev {
					continue // checkWatches reports it
				}
				if c.byRev[e.Mod] == nil {
					c.byRev[e.Mod] = &commit{rev: e.Mod, fed: got.At, known: got.At}
					c.commits = append(c.commits, c.byRev[e.Mod])
				}
				c.byRev[e.Mod].events, c.versions[e.Key] = append(c.byRev[e.Mod].events, e), append(c.versions[e.Key], e)
			}
			c.horizon = max(c.horizon, got.Header)
		}
	}
	c.names = slices.Sorted(maps.Keys(c.versions))
}

func (c *checker) draft(rev int64) *draft { return &draft{model: &c.model, base: rev - 1, stamp: rev} }

func (c *checker) cutOff(o *op) bool {
	return slices.ContainsFunc(c.Faults, func(f *fault) bool {
		return f.CutOff && slices.Contains(f.Struck, o.Node) && o.Call >= f.Applied && o.Call < f.End
	})
}

// promisesOf returns those that a wrong answer to a request breaks.
func (c *checker) promisesOf(o *op) []string {
	all := slices.Clone(c.Also)
	for promise, applies := range map[string]bool{
		"P23": true, "P49": true, "P2": !o.Txn.lone(), "P3": o.Txn.lone() && !o.Txn.mayWrite() && o.Txn.Then[0].Span.End == "" && o.Txn.Then[0].At == 0,
		"P27": o.Txn.any(func(s *step) bool { return s.At != 0 }), "P37": o.Stream || o.Kind == "page", "P5": c.cutOff(o), "P148": o.Batch,
		"P151": o.Class == "add", "P419": o.Kind == "leased-add", "P152": o.Kind == "booking", "P127": o.Kind == "booking", "P421": o.Class == "hot" || o.Class == "add",
		"P128": o.Kind == "by-clock", "P129": o.Kind == "guarded", "P236": o.Kind == "sorted", "P100": o.Kind == "wide", "P153": o.Kind == "held", "P1": o.Class == "final", "P11": o.Class == "final",
	} {
		if applies {
			all = append(all, promise)
		}
	}
	return all
}

// replay runs each answered request on the model, at its header.
func (c *checker) replay() {
	writers := map[int64]*op{}
	for _, o := range c.byVerb[""] {
		if o.Outcome != answered {
			if c.cutOff(o) {
				c.v.checked("P5")
			}
			continue
		} else if o.Rev > c.horizon {
			c.v.checked("beyond the feed")
			continue
		}
		d, writes := c.draft(o.Rev+1), wrote(&o.Txn, o.Result)
		if writes {
			d = c.draft(o.Rev)
			c.judge(writers[o.Rev] == nil && o.Rev < 1<<53, c.about(o, "another write has its revision"), "P22")
			writers[o.Rev] = o
		}
		want := d.run(&o.Txn, o.Txn.lone())
		c.judge(d.failure == "" && want.equal(o.Result), c.about(o, "got %+v, want %+v %s", o.Result, want, d.failure), c.promisesOf(o)...)
		if writes {
			var fed []cell
			if at := c.byRev[o.Rev]; at != nil {
				fed, at.by, at.known = at.events, o, min(at.known, o.Ret)
			}
			events := d.events()
			c.judge(slices.Equal(fed, events), c.about(o, "it wrote %+v, but the feed has %+v", events, fed), "P1", "P2", "P68", "P239")
		}
		c.noteShown(o.Result, o.Ret)
	}
}

func (c *checker) noteShown(res result, when time.Duration) {
	for _, shown := range res.Cells {
		if at := c.byRev[shown.Mod]; at != nil {
			at.known = min(at.known, when)
		}
	}
	for _, inner := range res.Steps {
		c.noteShown(inner, when)
	}
}

// explain finds what made each revision that no answer names: a write of unknown outcome, a lease's end, or a lock's queue.
func (c *checker) explain() {
	byValue, used := map[string]*op{}, map[*op]bool{}
	var unknowns []*op
	for _, o := range c.byVerb[""] {
		if !o.Txn.mayWrite() || o.Error == errNotConnected {
			continue
		}
		o.Txn.visit(func(s *step) {
			if strings.HasPrefix(s.Value, "v") {
				byValue[s.Value] = o
			}
		})
		if o.Outcome == unknown {
			c.v.checked("P31")
			unknowns = append(unknowns, o)
		} else if o.Outcome == notApplied {
			c.v.checked("P30")
		}
	}
	slices.SortFunc(unknowns, func(a, b *op) int { return cmp.Compare(b.Call, a.Call) })
	makes := func(o *op, at *commit) bool {
		d := c.draft(at.rev)
		d.run(&o.Txn, o.Txn.lone())
		return d.failure == "" && slices.Equal(d.events(), at.events)
	}
	guessed := map[*op]*commit{} // several requests may explain a revision, so an earlier guess can be taken back
	var match func(*commit, map[*op]bool) bool
	match = func(at *commit, tried map[*op]bool) bool {
		latest := min(at.fed, c.timeOf(at.rev)+50*ms)
		for _, o := range unknowns {
			if o.Call < latest && !tried[o] && (!used[o] || guessed[o] != nil) && o.Txn.any(func(s *step) bool { return s.Span.has(at.events[0].Key) }) && makes(o, at) {
				if tried[o] = true; !used[o] || match(guessed[o], tried) {
					at.by, used[o], guessed[o] = o, true, at
					return true
				}
			}
		}
		return false
	}
	for _, at := range c.commits {
		if at.by != nil || len(at.events) == 1 && strings.HasPrefix(at.events[0].Key, "q/") && !c.endsLeases(at) {
			continue
		}
		var author *op
		for _, e := range at.events {
			if e.Version > 0 && e.Value != c.get(e.Key, at.rev-1).Value {
				author = cmp.Or(author, byValue[e.Value])
			}
		}
		switch {
		case author != nil && author.Outcome == notApplied:
			c.judge(false, c.about(author, "it was refused, but the feed has %+v", at.events), "P30")
		case author != nil:
			ok := author.Outcome == unknown && !used[author] && author.Call < at.fed && makes(author, at)
			c.judge(ok, c.about(author, "it was applied twice, in part, at another revision or wrongly, as %+v", at.events), "P31", "P2")
			at.by, used[author] = author, true
			c.v.checked("unknown writes that took effect")
		case c.endsLeases(at):
		default:
			if match(at, map[*op]bool{}) {
				c.v.checked("unknown writes that took effect")
			} else {
				c.judge(false, func() string {
					return fmt.Sprintf("no request of unknown outcome, and no whole lease, explains %+v at %s", at.events, c.clock(c.timeOf(at.rev)))
				}, "P30", "P31", "P97")
			}
		}
	}
}

func (c *checker) leased(lease, at int64) (keys []string) {
	for _, s := range []span{prefixSpan("a/"), prefixSpan("h/"), prefixSpan("l/"), prefixSpan("n/"), prefixSpan("q/")} {
		for _, key := range c.keysIn(s) {
			if c.get(key, at).Lease == lease {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// endsLeases reports whether a revision deletes exactly the keys of some leases.
func (c *checker) endsLeases(at *commit) bool {
	leases, n := map[int64]bool{}, 0
	for _, e := range at.events {
		lease := c.get(e.Key, at.rev-1).Lease
		if e.Version > 0 || lease == 0 {
			return false
		} else if !leases[lease] {
			leases[lease], n = true, n+len(c.leased(lease, at.rev-1))
		}
	}
	if at.ends = n == len(at.events); at.ends {
		for lease := range leases {
			c.ended[lease] = cmp.Or(c.ended[lease], at)
		}
	}
	return at.ends
}

// between returns the commits above one revision, up to another.
func (c *checker) between(after, upTo int64) []*commit {
	above := func(rev int64) int {
		return sort.Search(len(c.commits), func(i int) bool { return c.commits[i].rev > rev })
	}
	return c.commits[above(after):max(above(after), above(upTo))]
}

func (c *checker) aboutWatch(w *watch, format string, args ...any) func() string {
	return func() string {
		text := fmt.Sprintf(format, args...)
		return fmt.Sprintf("%s: a watch of %v from %d at %s, sent %s, ended %s", text[:min(len(text), 900)], w.Span, w.From, w.Node, c.clock(w.Call), c.clock(w.End))
	}
}

func (c *checker) checkWatches() {
	for _, w := range c.Watches {
		upTo := cmp.Or(w.From, w.Header+1) - 1
		if w.From == 0 && w.Made != 0 && w.Cancelled == "" {
			for _, at := range c.between(w.Header-revisions(5*second), w.Header+revisions(5*second)) {
				if at.by != nil && at.by.Outcome == answered && slices.ContainsFunc(at.events, func(e cell) bool { return w.Span.has(e.Key) }) {
					c.judge(!(at.rev > w.Header && at.by.Ret < w.Call) && !(at.rev <= w.Header && at.by.Call > w.Made), c.aboutWatch(w, "it began on the wrong side of %d", at.rev), "P241")
				}
			}
		}
		for _, got := range w.Responses {
			if got.Header > c.horizon {
				break
			}
			var want, prevs []cell
			for _, at := range c.between(upTo, got.Header) {
				for _, e := range at.events {
					if w.Span.has(e.Key) && (w.Only == "" || w.Only == "puts" == (e.Version > 0)) {
						if want, at.known = append(want, e), min(at.known, got.At); w.Prev {
							if prevs = append(prevs, c.get(e.Key, e.Mod-1)); prevs[len(prevs)-1].Version == 0 {
								prevs[len(prevs)-1] = cell{}
							}
						}
						c.v.checked("events")
					}
				}
			}
			ok := slices.Equal(want, got.Events) && slices.Equal(prevs, got.Prevs)
			c.judge(ok, c.aboutWatch(w, "at %s, up to %d, got %+v after %+v, want %+v after %+v", c.clock(got.At), got.Header, got.Events, got.Prevs, want, prevs), "P68", "P422")
			if n := len(got.Events); n > 0 {
				c.judge(got.Events[n-1].Mod == got.Header, c.aboutWatch(w, "the header %d is not the last event's", got.Header), "P239")
			}
			if upTo = max(upTo, got.Header); w.Witness {
				c.v.checked("P426")
			}
		}
		if c.v.checked("P69"); w.Cancelled != "" && !(w.User == "guest" && strings.Contains(w.Cancelled, "permission denied")) {
			why, held := c.retained(w.Span, upTo+1, w.Call, w.End)
			c.judge(w.Compacted != 0 && why == "", c.aboutWatch(w, "%s, compacted at %d, after %d: %s", w.Cancelled, w.Compacted, upTo, why), append(held, "P69")...)
		}
	}
}

type knowledge struct {
	at  time.Duration
	rev int64
}

// floors returns a function that gives the highest revision known before a time.
func floors(known []knowledge) func(time.Duration) int64 {
	slices.SortFunc(known, func(a, b knowledge) int { return cmp.Compare(a.at, b.at) })
	for i := 1; i < len(known); i++ {
		known[i].rev = max(known[i].rev, known[i-1].rev)
	}
	return func(before time.Duration) int64 {
		if i := sort.Search(len(known), func(i int) bool { return known[i].at >= before }); i > 0 {
			return known[i-1].rev
		}
		return 0
	}
}

// checkOrder holds each header to real time.
func (c *checker) checkOrder() {
	var written, read, shown []knowledge
	for _, o := range c.byVerb[""] {
		if o.Outcome == answered && wrote(&o.Txn, o.Result) {
			written = append(written, knowledge{o.Ret, o.Rev})
		} else if o.Outcome == answered {
			read = append(read, knowledge{o.Ret, o.Rev})
		}
	}
	for _, at := range c.commits {
		shown = append(shown, knowledge{at.known, at.rev})
	}
	lastWritten, lastRead, lastShown := floors(written), floors(read), floors(shown)
	for _, o := range c.byVerb[""] {
		if o.Outcome != answered {
			continue
		}
		var missed int64
		for _, at := range c.between(o.Rev, lastShown(o.Call)) {
			for _, e := range at.events {
				if at.known < o.Call && o.Txn.any(func(s *step) bool { return s.At == 0 && s.Span.has(e.Key) }) {
					missed = at.rev
				}
			}
		}
		promises := []string{"P4", "P24"}
		if slices.Contains(c.promisesOf(o), "P3") {
			promises[1] = "P3"
		}
		c.judge(missed == 0, c.about(o, "it is ordered before revision %d of its keys, which had been acknowledged or read", missed), promises...)
		if c.Skewed {
			continue
		}
		w, r := lastWritten(o.Call), lastRead(o.Call)
		c.judge(o.Rev >= w, c.about(o, "its header is %v below an acknowledged write, %d", time.Duration(w-o.Rev)*revisionUnit, w), "P25")
		c.judge(o.Rev+revisions(5*ms)+1 >= r, c.about(o, "its header is %v below an earlier read's, %d", time.Duration(r-o.Rev)*revisionUnit, r), "P26")
		when := c.timeOf(o.Rev)
		c.judge(when > o.Call-second && when < o.Ret+second, c.about(o, "its header is the time %s", c.clock(when)), "P208")
	}
}

// heldAt returns the highest revision that a hold may have had between two times, or 0 if it may not have been in force.
func (c *checker) heldAt(name string, from, to time.Duration) (rev int64, prefix string) {
	granted := false
	for _, o := range c.byVerb["hold"] {
		if o.Name == name && o.Call < to && o.Outcome != notApplied {
			rev, prefix, granted = max(rev, o.At, o.Rev), o.Key, granted || o.Outcome == answered && o.Ret < from
		}
	}
	if !granted || slices.ContainsFunc(c.byVerb["release"], func(o *op) bool { return o.Name == name && o.Call < to }) {
		return 0, ""
	}
	return rev, prefix
}

func (c *checker) holdNames() (names []string) {
	for _, o := range c.byVerb["hold"] {
		if !slices.Contains(names, o.Name) {
			names = append(names, o.Name)
		}
	}
	return names
}

// retained says why a revision of some keys had to be readable between two times, if it had.
func (c *checker) retained(s span, rev int64, from, to time.Duration) (why string, promises []string) {
	names := c.holdNames()
	for _, name := range names {
		if at, prefix := c.heldAt(name, from, to); at != 0 && at <= rev && prefixSpan(prefix).has(s.Key) && s.End <= prefixSpan(prefix).End {
			return fmt.Sprintf("%s holds %q from %d", name, prefix, at), []string{"P153"}
		}
	}
	age := to - c.timeOf(rev)
	if age > c.Retention-50*ms {
		return "", nil
	}
	for _, o := range c.byVerb["compact"] {
		if o.Call < to && o.At > rev && o.Error != errNotConnected {
			until := o.Ret
			if o.Outcome != answered {
				until = to
			}
			if !slices.ContainsFunc(names, func(name string) bool { at, _ := c.heldAt(name, o.Call, until); return at != 0 && at <= rev }) {
				return "", nil
			}
			promises = []string{"P424"}
		}
	}
	return fmt.Sprintf("it is %v old, and no Compact may have passed it", age.Round(ms)), promises
}

// checkRefusals checks that "compacted", "future", "key not found" and a broken bound are true.
func (c *checker) checkRefusals() {
	for _, o := range c.byVerb[""] {
		var past *step
		o.Txn.visit(func(s *step) {
			if s.At != 0 {
				past = s
			}
		})
		failure := map[bool]string{true: "no key"}[o.Error == errNoKey] + map[bool]string{true: "bound"}[strings.Contains(o.Error, "break its bound")]
		switch {
		case o.Error == errCompacted && past != nil:
			why, held := c.retained(past.Span, past.At, o.Call, o.Ret)
			c.judge(why == "", c.about(o, "%s", why), append(held, "P28")...)
		case past != nil:
			if c.judge(o.Error != errFuture, c.about(o, "that revision is not in the future"), "P29"); o.Outcome == answered {
				c.v.checked("P28")
				c.v.checked("P424")
			}
		case failure != "" && !c.Skewed && c.revisionAt(o.Ret+second) < c.horizon:
			from := c.revisionAt(o.Call - 10*ms)
			fails := func(at *commit) bool {
				d := c.draft(at.rev + 1)
				d.run(&o.Txn, o.Txn.lone())
				return d.failure == failure
			}
			c.judge(fails(&commit{rev: from}) || slices.ContainsFunc(c.between(from, c.revisionAt(o.Ret+10*ms)), fails), c.about(o, "that was never so while it was open"), "P418")
		}
	}
}

func (c *checker) faultsIn(from, to time.Duration) []*fault {
	return slices.DeleteFunc(slices.Clone(c.Faults), func(f *fault) bool { return !overlaps(from, to, f.Start, f.Recovered+2*second) })
}

func (c *checker) checkLeases() {
	calls := map[int64][]*op{}
	for _, o := range c.Ops {
		id := o.Lease
		o.Txn.visit(func(s *step) { id = cmp.Or(id, s.Lease) })
		if id != 0 && o.Error != errNotConnected {
			calls[id] = append(calls[id], o)
		}
	}
	lastPut := map[int64]int64{}
	for _, at := range c.commits {
		for _, e := range at.events {
			lastPut[e.Lease] = at.rev
		}
	}
	for _, grant := range c.byVerb["grant"] {
		if grant.Outcome != answered {
			continue
		}
		id, ttl, end := grant.Lease, time.Duration(grant.Left)*second, c.ended[grant.Lease]
		promised, active, revoked, tried := time.Duration(0), time.Duration(0), never, time.Duration(0)
		for _, o := range calls[id] {
			switch renews := o.Verb == "grant" || o.Verb == "renew"; {
			case o.Verb == "revoke" && o.Outcome != notApplied:
				revoked = min(revoked, o.Call)
			case renews && o.Outcome == answered && o.Left > 0:
				promised, active = max(promised, o.Call+ttl), max(active, o.Ret)
			case renews && o.Outcome != answered:
				active = max(active, o.Ret)
			}
			if o.Kind == "renew" {
				tried = max(tried, o.Call)
			}
		}
		for _, o := range calls[id] {
			gone := o.Error == errNoLease || o.Outcome == answered && (o.Verb == "renew" && o.Left <= 0 || o.Verb == "ttl" && o.Left < 0)
			if gone && o.Ret < revoked {
				c.judge(o.Ret >= promised, c.about(o, "the lease was promised until %s", c.clock(promised)), "P96")
			}
			if o.Outcome == answered && (gone || o.Verb == "revoke") && o.Rev < c.horizon && lastPut[id] != 0 {
				c.judge(end != nil && end.rev <= o.Rev || len(c.leased(id, o.Rev)) == 0, c.about(o, "the lease still had keys"), "P97")
			} else if o.Verb == "ttl" && o.Outcome == answered && o.Rev < c.horizon {
				want := c.leased(id, o.Rev)
				c.judge(slices.Equal(want, slices.Sorted(slices.Values(o.Keys))) && o.Left <= grant.Left, c.about(o, "it lists %v and %d s, and the lease had %v", o.Keys, o.Left, want), "P437")
			}
		}
		if end == nil {
			if lastPut[id] != 0 && c.timeOf(c.horizon) > active+2*ttl+15*second && len(c.faultsIn(c.timeOf(c.horizon)-25*second, never)) == 0 {
				c.judge(len(c.leased(id, c.horizon)) == 0, c.about(grant, "it never ended"), "P97")
			}
			continue
		}
		when := min(end.fed, c.timeOf(end.rev))
		c.judge(lastPut[id] < end.rev, c.about(grant, "a key was put at %d, after its end at %d", lastPut[id], end.rev), "P97")
		if when+10*ms > revoked {
			continue
		}
		c.judge(when+10*ms >= promised, c.about(grant, "it ended at %s, but was promised until %s", c.clock(when), c.clock(promised)), "P96")
		near := c.faultsIn(promised-ttl-second, when)
		if mayhem := slices.ContainsFunc(near, func(f *fault) bool { return strings.HasPrefix(f.Name, "mayhem") }); ttl >= 5*second && !mayhem {
			inTime := slices.ContainsFunc(calls[id], func(o *op) bool { return o.Kind == "renew" && o.Call > promised-ttl && o.Call < when-second })
			c.judge(tried < when || !inTime, c.about(grant, "it ended at %s while its client kept renewing, last with success at %s", c.clock(when), c.clock(promised-ttl)), "P142", "P150")
		}
		limit, promise := active+ttl+ttl/20+2*second, "P244"
		if len(near) == 1 && !near[0].Severe {
			limit, promise = max(limit, near[0].Applied)+ttl+ttl/20+4*second, "P436"
		} else if len(near) > 0 {
			continue
		}
		if c.v.timed(promise, when-active-ttl); when > limit {
			c.v.late(promise, c.record, active+ttl, when, c.about(grant, "of %v, last renewed by %s, it ended at %s", ttl, c.clock(active), c.clock(when))())
		}
	}
}

// checkLocks checks that each grant is first in its queue, and stays there until its holder lets go or its lease ends.
func (c *checker) checkLocks() {
	releases := map[string][]*op{}
	for _, o := range slices.Concat(c.byVerb["unlock"], c.byVerb["resign"]) {
		releases[o.Key] = append(releases[o.Key], o)
		if o.Outcome == answered && o.Rev < c.horizon {
			held := c.get(o.Key, o.Rev)
			c.judge(held.Version == 0 || o.Verb == "resign" && held.Create != o.At, c.about(o, "its key is still there"), "P98")
		}
	}
	for _, o := range slices.Concat(c.byVerb["lock"], c.byVerb["campaign"]) {
		if o.Outcome != answered || o.Rev > c.horizon {
			continue
		}
		queue := c.draft(o.Rev + 1).step(&step{Do: "get", Span: prefixSpan(o.Name + "/"), Sort: "create"}).Cells
		if !c.judge(len(queue) > 0 && queue[0].Key == o.Key, c.about(o, "it was granted, but the queue was %+v", queue), "P98", "P133") {
			continue
		}
		i := slices.IndexFunc(c.versions[o.Key], func(e cell) bool { return e.Mod > o.Rev && e.Version == 0 })
		if i < 0 || c.byRev[c.versions[o.Key][i].Mod].ends {
			continue
		}
		lost := c.timeOf(c.versions[o.Key][i].Mod)
		letGo := slices.ContainsFunc(releases[o.Key], func(u *op) bool { return u.Call >= o.Ret && u.Call < lost+10*ms && u.Outcome != notApplied })
		c.judge(letGo, c.about(o, "its key was deleted at %s, before its holder let go", c.clock(lost)), "P98", "P439")
	}
}

func (c *checker) checkHolds() {
	names := c.holdNames()
	for _, o := range c.byVerb["holds"] {
		for _, name := range names {
			if o.Outcome != answered {
				break
			}
			i := slices.IndexFunc(o.Holds, func(h hold) bool { return h.Name == name })
			if most, _ := c.heldAt(name, o.Call, o.Ret); most != 0 {
				c.judge(i >= 0 && o.Holds[i].Broken == "" && o.Holds[i].Revision <= most, c.about(o, "%s is missing, broken or ahead in %+v", name, o.Holds), "P153", "P425")
			} else if slices.ContainsFunc(c.byVerb["release"], func(u *op) bool { return u.Name == name && u.Outcome == answered && u.Ret < o.Call }) &&
				!slices.ContainsFunc(c.byVerb["hold"], func(u *op) bool { return u.Name == name && u.Outcome == unknown }) {
				c.judge(i < 0, c.about(o, "%s had been released", name), "P427")
			}
		}
	}
	for _, o := range c.byVerb["hold"] {
		if o.Outcome == answered {
			c.judge(o.At == 0 || o.Rev == o.At, c.about(o, "it holds another revision"), "P423")
		} else if strings.Contains(o.Error, "broken") {
			c.judge(false, c.about(o, "nothing may break a hold here"), "P425")
		} else if o.Error == errCompacted {
			why, _ := c.retained(prefixSpan(o.Key), o.At-1, o.Call, o.Ret)
			c.judge(why == "" || o.Ret-c.timeOf(o.At) > c.Retention-50*ms, c.about(o, "%s", why), "P423")
		}
	}
}
