package sim

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// The witness gives the order of each key's versions, so strict serializability needs no search.
// Each operation must fit the versions that it saw, which puts it after their writers and before
// their successors'. Those constraints and real time must then have no cycle.
//
// An operation that writes saw the versions just below its revision. One that does not is placed by
// its answers. If several versions fit them, as when a key is deleted twice during one read, it is
// only placed after the first and before the end of the last.

// A checker judges one history.
type checker struct {
	versions [][]version
	byID     map[int]*operation
	written  map[int]kv.Revision // by each operation that made a version
	order    *order
}

// checkHistory returns what is wrong with a history, or nil. Unless the versions are complete, a
// transaction may still hold locks, and so be missing from them.
func checkHistory(history []*operation, versions [][]version, complete bool) *Failure {
	c := &checker{versions, make(map[int]*operation), make(map[int]kv.Revision), newOrder(history)}
	for _, o := range history {
		c.byID[o.id] = o
	}
	for _, chain := range versions {
		for _, v := range chain[1:] {
			if first, again := c.written[v.writer]; again && first != v.revision {
				return failure(WrongWrite, "%v took effect at %d and at %d", c.byID[v.writer], first, v.revision)
			}
			c.written[v.writer] = v.revision
		}
	}
	var answered []*operation
	for _, o := range history {
		var failed *Failure
		revision, wrote := c.written[o.id]
		switch {
		case wrote && o.err != nil && !o.unknown():
			failed = failure(WrongWrite, "%v, and yet it took effect at %d", o, revision)
		case o.excused, !complete && c.unfinished(o):
			continue
		case wrote:
			failed = c.checkWrite(o, revision)
		case o.err != nil || o.endedAt == 0:
		case o.at != 0:
			failed = c.checkPast(o)
		case o.blind:
			if failed = c.checkSnapshot(o); failed == nil {
				continue
			}
		default:
			failed = cmp.Or(c.checkRead(o), c.checkSnapshot(o))
		}
		if failed != nil {
			return failed
		}
		if o.answered() {
			answered = append(answered, o)
		}
	}
	if failed := cmp.Or(c.checkUnique(history), c.checkRealTime(answered)); failed != nil {
		return failed
	}
	if cycle := c.order.cycle(); cycle != "" {
		return failure(NoOrder, "each of these must come before the next, and the last before the first:%s", cycle)
	}
	return nil
}

// unfinished reports whether an operation may still hold locks, or may have been shown the writes of one that does.
func (c *checker) unfinished(o *operation) bool {
	mayLock := func(w *operation) bool { return len(w.txn().Footprint().Writes) > 0 && !w.simple() }
	if mayLock(o) {
		return true
	}
	for key, chain := range c.versions {
		if !o.touches(key, true) || o.writes(key) {
			continue
		}
		// A lock keeps later writers off its keys, so only a read of the last version can have seen past it.
		if at(chain, cmp.Or(o.at, o.result.Revision)) == len(chain)-1 {
			return true
		}
	}
	return false
}

func failure(check Check, format string, args ...any) *Failure {
	return &Failure{Check: check, Detail: fmt.Sprintf(format, args...)}
}

func (o *operation) answered() bool { return o.err == nil && o.endedAt != 0 }

func (o *operation) touches(key int, succeeded bool) bool {
	return slices.ContainsFunc(o.branch(succeeded), func(s step) bool { return s.covers(key) }) ||
		slices.ContainsFunc(o.conditions, func(c condition) bool { return c.key == key })
}

// holds reports whether the operation's conditions on a key hold for a version of it.
func (o *operation) holds(key int, v version) bool {
	return !slices.ContainsFunc(o.conditions, func(c condition) bool {
		return c.key == key && c.modified != v.record.Modified
	})
}

// play runs a branch on one key, at a revision. It returns what the key then holds, and whether
// the operation's answers, if it has any, say of the key what they should.
func (o *operation) play(succeeded bool, key int, v version, revision kv.Revision) (version, bool) {
	steps := o.branch(succeeded)
	fits := !o.answered() || (o.result.Succeeded == succeeded && len(o.result.Ops) == len(steps))
	for i, s := range steps {
		if fits && o.answered() {
			fits = s.fits(o.result.Ops[i].Answer, key, v)
		}
		switch {
		case !s.covers(key):
		case s.kind == kv.OpDelete:
			v = version{}
		case s.kind == kv.OpPut:
			created := revision
			if v.exists {
				created = v.record.Created
			}
			v = version{exists: true, record: kv.Record{
				Key: keyName(key), Value: s.value,
				Created: created, Modified: revision, Version: v.record.Version + 1,
			}}
		}
	}
	return v, fits
}

// fits reports whether a step's answer agrees with a key's having held v before it.
func (s step) fits(answer kv.Answer, key int, v version) bool {
	exists := v.exists && s.covers(key)
	if s.kind != kv.OpRange && !s.previous {
		return len(answer.Records) == 0 && (s.kind == kv.OpPut || !s.covers(key) || exists == (answer.Count == 1))
	}
	if s.kind != kv.OpPut && answer.Count != int64(len(answer.Records)) {
		return false
	}
	i := slices.IndexFunc(answer.Records, func(r kv.Record) bool { return r.Key == keyName(key) })
	return exists == (i >= 0) && (!exists || sameRecord(answer.Records[i], v.record))
}

func (c *checker) checkWrite(o *operation, revision kv.Revision) *Failure {
	if o.answered() && o.result.Revision != revision {
		return failure(WrongAnswer, "%v, but it took effect at %d", o, revision)
	}
	succeeded := true
	for key, chain := range c.versions {
		succeeded = succeeded && o.holds(key, chain[at(chain, revision-1)])
	}
	for key, chain := range c.versions {
		before := at(chain, revision-1)
		after := before
		if next := before + 1; next < len(chain) && chain[next].writer == o.id {
			after = next
		}
		want, fits := o.play(succeeded, key, chain[before], revision)
		if !want.same(chain[after]) {
			return failure(WrongWrite, "%v should at %d have left key %c with %v, not %v",
				o, revision, 'a'+key, want, chain[after])
		}
		if !fits {
			return failure(WrongAnswer, "%v, but key %c held %v", o, 'a'+key, chain[before])
		}
		if o.touches(key, succeeded) {
			c.place(o, chain, before, after)
		}
	}
	return nil
}

// place puts an operation after the writer of one version, and before the successor of another.
func (c *checker) place(o *operation, chain []version, first, last int) {
	if first > 0 {
		c.order.require(c.byID[chain[first].writer], o)
	}
	if last+1 < len(chain) {
		c.order.require(o, c.byID[chain[last+1].writer])
	}
}

func (c *checker) checkPast(o *operation) *Failure {
	for key, chain := range c.versions {
		v := chain[at(chain, o.at)]
		if _, fits := o.play(true, key, v, 0); !fits {
			return failure(WrongAnswer, "%v, but key %c then held %v", o, 'a'+key, v)
		}
	}
	return nil
}

// checkRead checks an operation that was answered, and made no version.
func (c *checker) checkRead(o *operation) *Failure {
	succeeded := o.result.Succeeded
	fitting := make([][]int, len(c.versions))
	var refuters []int // the keys whose conditions may have been false
	for key, chain := range c.versions {
		first, last := c.liveDuring(o, chain)
		for i := first; i <= last; i++ {
			v := chain[i]
			left, fits := o.play(succeeded, key, v, 0)
			if fits && left.same(v) && (!succeeded || o.holds(key, v)) {
				fitting[key] = append(fitting[key], i)
			}
		}
		if len(fitting[key]) == 0 {
			return c.explain(o, key, chain[first:last+1])
		}
		if v := chain[fitting[key][0]]; o.touches(key, succeeded) && v.exists && len(o.conditions) == 0 &&
			v.revision > o.result.Revision {
			return failure(WrongAnswer, "%v has a header below %v", o, v)
		}
		if slices.ContainsFunc(fitting[key], func(i int) bool { return !o.holds(key, chain[i]) }) {
			refuters = append(refuters, key)
		}
	}
	if !succeeded && len(refuters) == 0 {
		return failure(WrongAnswer, "%v, but its conditions held throughout", o)
	}
	for key, chain := range c.versions {
		fit := fitting[key]
		if !succeeded && len(refuters) == 1 && key == refuters[0] {
			fit = slices.DeleteFunc(fit, func(i int) bool { return o.holds(key, chain[i]) })
		}
		if o.touches(key, succeeded) {
			c.place(o, chain, fit[0], fit[len(fit)-1])
		}
	}
	return nil
}

func (c *checker) explain(o *operation, key int, live []version) *Failure {
	puts := func(s step) bool { return s.kind == kv.OpPut && s.covers(key) }
	if slices.ContainsFunc(o.branch(o.result.Succeeded), puts) {
		return failure(WrongWrite, "%v never took effect", o)
	}
	return failure(WrongAnswer, "%v, but meanwhile key %c held only %v; the first of those by %v",
		o, 'a'+key, live, c.byID[live[0].writer])
}

// liveDuring returns the first and last versions that real time allows an operation to have seen.
func (c *checker) liveDuring(o *operation, chain []version) (first, last int) {
	for i, v := range chain[1:] {
		writer := c.byID[v.writer]
		if writer.start > o.end {
			break
		}
		last = i + 1
		if writer.end < o.start {
			first = last
		}
	}
	return first, last
}
