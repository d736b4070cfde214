package history

import (
	"fmt"
	"maps"
	"slices"
	"sort"
)

// checkRevisions checks that no two writes of a key share a revision, that a header covers what was
// read, and that a key's count of puts shows none applied twice or dropped. That revisions rise in
// the order in which writes took effect is left to checkSerializable.
func (x *index) checkRevisions(v *Verdict) {
	for i := range x.Ops {
		op := &x.Ops[i]
		for _, read := range op.Reads {
			if op.At == 0 && read.Revision > op.Revision {
				v.violate("a header is older than a key that was read", op.about([]string{read.Key}))
			}
		}
	}
	for _, c := range x.chains {
		v.Checked += len(c.versions) - 1
		for i := 1; i < len(c.versions); i++ {
			if a, b := c.versions[i-1], c.versions[i]; a.revision == b.revision {
				v.violate("two writes of "+c.key+" share a revision", x.describe(a.writer), x.describe(b.writer))
			}
		}
		x.checkPutCounts(c, v)
	}
}

func (x *index) checkPutCounts(c *chain, v *Verdict) {
	counted := make([]*sighting, len(c.versions))
	for i := range c.sightings {
		s := &c.sightings[i]
		if s.puts == 0 || s.first < 0 {
			continue
		}
		if other := counted[s.first]; other != nil && other.puts != s.puts {
			v.violate(fmt.Sprintf("one value of %s was seen as put %d and as put %d", c.key, other.puts, s.puts),
				x.describe(other.reader, c.key), x.describe(s.reader, c.key))
		}
		counted[s.first] = s
	}
	var least, most int64
	for i, version := range c.versions {
		least, most = least+1, most+1
		if version.value == "" {
			least, most = 0, 0
		} else if len(c.unplacedDeletes) > 0 {
			least = 1
		}
		if s := counted[i]; s != nil {
			if s.puts < least || s.puts > most+c.unseenPuts {
				summary := fmt.Sprintf("%s counts %d puts, but had from %d to %d",
					c.key, s.puts, least, most+c.unseenPuts)
				v.violate(summary, x.describe(version.writer), x.describe(s.reader, c.key))
			}
			least, most = s.puts, s.puts
		}
	}
}

// checkFreshness checks that no read is older than what had been acknowledged or read before it
// began. In a final read, that is a lost write.
func (x *index) checkFreshness(noGoingBack, durability *Verdict) {
	for _, c := range x.chains {
		// witness[i] is the first operation to end that showed version i, or a later one, to exist.
		witness := make([]opID, len(c.versions))
		for i, version := range c.versions {
			witness[i] = version.writer
		}
		note := func(i int32, id opID) {
			if x.ended(id) < x.ended(witness[i]) {
				witness[i] = id
			}
		}
		for _, s := range c.sightings {
			if s.first >= 0 && x.Ops[s.reader].At == 0 {
				note(s.first, s.reader)
			}
		}
		for i := int32(len(witness)) - 2; i >= 0; i-- {
			note(i, witness[i+1])
		}

		for _, s := range c.sightings {
			if s.last < 0 || x.Ops[s.reader].At != 0 {
				continue
			}
			v := noGoingBack
			if x.Ops[s.reader].Kind == Final {
				v = durability
			}
			v.Checked++
			if next := int(s.last) + 1; next < len(witness) && x.ended(witness[next]) < x.began(s.reader) {
				v.violate(fmt.Sprintf("%s was read as %q after something newer was known", c.key, s.value),
					x.describe(witness[next], c.key), x.describe(s.reader, c.key))
			}
		}
	}
}

// checkFinalReads checks that every site read every written key after its last acknowledged write.
func (x *index) checkFinalReads(v *Verdict) {
	readAt := map[string][]Time{} // for each site and key, when the last final read began
	for i := range x.Ops {
		op := &x.Ops[i]
		if readAt[op.Site] == nil {
			readAt[op.Site] = make([]Time, len(x.chains))
		}
		if op.Kind != Final || op.Outcome != OK {
			continue
		}
		for _, span := range op.Spans {
			from, to := x.within(span)
			for k := from; k < to; k++ {
				readAt[op.Site][k] = max(readAt[op.Site][k], x.began(opID(i)))
			}
		}
	}
	for _, site := range slices.Sorted(maps.Keys(readAt)) {
		missed := 0
		for k, c := range x.chains {
			if slices.ContainsFunc(c.versions, func(version version) bool {
				acknowledged := x.ended(version.writer)
				return acknowledged != never && acknowledged > readAt[site][k]
			}) {
				missed++
			}
		}
		if missed > 0 {
			v.Undecided++
			v.example(fmt.Sprintf("%s made no final read of %d keys after their last write", site, missed))
		}
	}
}

// checkSnapshots checks that a read at a revision holds exactly the writes at or below it, however
// much later they arrived. That makes it repeatable as well.
func (x *index) checkSnapshots(v *Verdict) {
	for _, c := range x.chains {
		for _, s := range c.sightings {
			at := x.Ops[s.reader].At
			if at == 0 {
				continue
			}
			v.Checked++
			after := sort.Search(len(c.versions), func(i int) bool { return c.versions[i].revision > at })
			want := c.versions[after-1]
			if s.value != want.value && (s.value != "" || !x.mayBeDeleted(c, s.reader)) {
				v.violate(fmt.Sprintf("%s at revision %d was read as %q, not %q", c.key, at, s.value, want.value),
					x.describe(want.writer), x.describe(s.reader, c.key))
			}
		}
	}
}

// checkConditions checks that no transaction was declined while its own reads met its conditions.
func (h *History) checkConditions(v *Verdict) {
	for i := range h.Ops {
		op := &h.Ops[i]
		unmet := func(condition Read) bool {
			return !slices.ContainsFunc(op.Reads, func(read Read) bool {
				return read.Key == condition.Key && read.Revision == condition.Revision
			})
		}
		if op.Declined && !slices.ContainsFunc(op.If, unmet) {
			v.violate("a transaction was declined although its conditions held", op.String())
		}
	}
}

// checkRejections checks that no request was blamed for an error. Each is valid, and reads at no
// revision but those of recent, acknowledged writes, so no fault excuses that. Only a recovery
// may make such a revision unreadable, where it has said so.
func (h *History) checkRejections(v *Verdict) {
	for i := range h.Ops {
		if op := &h.Ops[i]; op.Rejected && !h.refusedAsAnnounced(op) {
			v.violate("a valid request was rejected", op.String())
		}
	}
}

func (h *History) checkTotals(v *Verdict) {
	for i := range h.Ops {
		op := &h.Ops[i]
		if op.Kind != Audit || op.Outcome != OK {
			continue
		}
		v.Checked++
		var total int64
		for _, read := range op.Reads {
			total += Balance(read.Value)
		}
		if total != 0 {
			v.violate(fmt.Sprintf("the balances add up to %d", total), op.String())
		}
	}
}
