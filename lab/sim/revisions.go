package sim

import (
	"cmp"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// This file checks what is promised of revisions. An answer's header says where in the serial order it belongs, so
// nothing has to be searched for. That writes are serialized in the order of their revisions is left to checkWrite.

// checkUnique checks that no two operations have written at one revision, even on different keys.
func (c *checker) checkUnique(history []*operation) *Failure {
	writers := make(map[kv.Revision]*operation)
	for _, o := range history {
		if revision, wrote := c.written[o.id]; wrote {
			if other := writers[revision]; other != nil {
				return failure(BadStamp, "%v and %v both took effect at %d", other, o, revision)
			}
			writers[revision] = o
		}
	}
	return nil
}

// checkSnapshot checks that an answer which made no version is exactly the snapshot at its header.
func (c *checker) checkSnapshot(o *operation) *Failure {
	succeeded := true
	for key, chain := range c.versions {
		succeeded = succeeded && o.holds(key, chain[at(chain, o.result.Revision)])
	}
	if succeeded != o.result.Succeeded {
		return failure(WrongAnswer, "%v, but at its header its conditions were %v", o, succeeded)
	}
	for key, chain := range c.versions {
		v := chain[at(chain, o.result.Revision)]
		if left, fits := o.play(succeeded, key, v, 0); !fits || !left.same(v) {
			return failure(WrongAnswer, "%v, but at its header key %c held %v", o, 'a'+key, v)
		}
	}
	return nil
}

// sees returns the revision of the version of a key that an answer has shown or made, and whether there is one. A
// comparison that has failed shows no version in particular.
func (c *checker) sees(o *operation, key int) (kv.Revision, bool) {
	covers := func(s step) bool { return s.covers(key) }
	if !slices.ContainsFunc(o.branch(o.result.Succeeded), covers) && !(o.result.Succeeded && o.touches(key, true)) {
		return 0, false
	}
	chain := c.versions[key]
	return chain[at(chain, cmp.Or(o.at, o.result.Revision))].revision, true
}

// refutedAt returns what an answer discloses if it says only that a comparison has failed. A transaction that could have
// written waits out its header. A read does not, so its header may be up to epsilon above a later one. It waits out
// the versions that it has compared.
func (c *checker) refutedAt(o *operation) (newest kv.Revision) {
	if slices.ContainsFunc(o.then, func(s step) bool { return s.kind != kv.OpRange }) {
		return o.result.Revision
	}
	for _, compared := range o.conditions {
		chain := c.versions[compared.key]
		newest = max(newest, chain[at(chain, o.result.Revision)].revision)
	}
	return newest
}

// A disclosure is the highest revision that any answer so far has shown.
type disclosure struct {
	revision kv.Revision
	by       *operation
}

func (d *disclosure) raise(revision kv.Revision, by *operation) {
	if revision > d.revision {
		*d = disclosure{revision, by}
	}
}

// checkRealTime holds each answered operation against all the answers that were given before it was sent.
func (c *checker) checkRealTime(answered []*operation) *Failure {
	byEnd := slices.SortedFunc(slices.Values(answered), func(a, b *operation) int { return cmp.Compare(a.end, b.end) })
	onKey := make([]disclosure, len(c.versions))
	var anywhere disclosure
	var anywhereBy []disclosure // at each moment so far
	for _, o := range answered {
		for ; len(byEnd) > 0 && byEnd[0].end < o.start; byEnd = byEnd[1:] {
			earlier := byEnd[0]
			for len(anywhereBy) < earlier.end {
				anywhereBy = append(anywhereBy, anywhere)
			}
			for key := range onKey {
				if revision, seen := c.sees(earlier, key); seen {
					onKey[key].raise(revision, earlier)
					anywhere.raise(revision, earlier)
				}
			}
			anywhere.raise(earlier.result.Revision-clock.Revisions(widestEpsilon), earlier)
			if !earlier.result.Succeeded && len(earlier.els) == 0 {
				anywhere.raise(c.refutedAt(earlier), earlier)
			}
		}
		for key, known := range onKey {
			if revision, seen := c.sees(o, key); seen && o.at == 0 && revision < known.revision {
				return failure(Stale, "%v misses key %c at %d, which was known from %v", o, 'a'+key, known.revision, known.by)
			}
		}
		known := anywhere
		if from := o.start - o.slack; from < len(anywhereBy) {
			known = anywhereBy[from]
		}
		if o.result.Revision < known.revision {
			return failure(Backwards, "%v, although %d was known from %v", o, known.revision, known.by)
		}
	}
	return nil
}
