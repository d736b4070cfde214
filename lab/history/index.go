package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
)

// An opID is a position in History.Ops.
type opID int32

const nobody opID = -1

// A version is one state of a key, made by a write that is known to have happened: it was
// acknowledged, or one of its transaction's values was read.
type version struct {
	writer   opID // nobody for the absence with which every key begins
	value    string
	revision int64
}

// A sighting is a read of a key by an operation that is known to have happened.
type sighting struct {
	reader opID
	value  string
	puts   int64
	// The version that was read lies in versions[first:last+1]. Only an absence can leave a choice.
	// Both are negative if it cannot be placed at all.
	first, last int32
}

// A chain is all that is known about one key.
type chain struct {
	key       string
	writers   map[string]opID // of every value that was sent
	versions  []version       // in order of revision
	sightings []sighting
	// A delete whose outcome is unknown leaves no trace of its own, so it has no place in versions.
	unplacedDeletes []opID
	unseenPuts      int64 // puts whose outcome is unknown, and which nobody read
}

// An index arranges a history by key.
type index struct {
	*History
	chains   []*chain // in key order
	byKey    map[string]*chain
	revision []int64 // of each operation whose writes are known to have happened; else 0
}

// newIndex also reports the reads that no write accounts for, and leaves them out.
func newIndex(h *History, r *Report) *index {
	x := &index{History: h, byKey: map[string]*chain{}, revision: make([]int64, len(h.Ops))}
	for i := range h.Ops {
		op := &h.Ops[i]
		for _, w := range op.Writes {
			x.chain(w.Key).writers[w.Value] = opID(i)
		}
		if op.Outcome == OK && !op.Declined && len(op.Writes) > 0 {
			x.revision[i] = op.Revision
			if op.Revision <= 0 {
				r.Verdicts[Revisions].violate("a write has no revision", op.String())
			}
		} else if op.Outcome != Unknown && len(op.Writes) > 0 {
			r.Verdicts[Errors].Checked++
		}
	}
	for i := range h.Ops {
		for _, read := range h.Ops[i].Reads {
			x.sight(opID(i), read, r)
		}
	}
	for i := range h.Ops {
		if x.revision[i] != 0 {
			for _, read := range h.Ops[i].If {
				x.sight(opID(i), read, r)
			}
		}
	}
	x.chains = slices.SortedFunc(maps.Values(x.byKey), func(a, b *chain) int { return cmp.Compare(a.key, b.key) })
	for i := range h.Ops {
		x.addAbsences(opID(i))
		x.addVersions(opID(i))
	}
	for _, c := range x.chains {
		slices.SortStableFunc(c.versions, func(a, b version) int { return cmp.Compare(a.revision, b.revision) })
		x.place(c)
	}
	return x
}

func (x *index) chain(key string) *chain {
	c := x.byKey[key]
	if c == nil {
		c = &chain{key: key, writers: map[string]opID{}, versions: []version{{writer: nobody}}}
		x.byKey[key] = c
	}
	return c
}

// within returns the positions in x.chains of the keys in a span.
func (x *index) within(s Span) (from, to int) {
	from = sort.Search(len(x.chains), func(i int) bool { return x.chains[i].key >= s.Start })
	to = sort.Search(len(x.chains), func(i int) bool { return x.chains[i].key >= s.End })
	return from, max(from, to)
}

// began is the earliest that an operation can have taken effect.
func (x *index) began(id opID) Time {
	if id == nobody {
		return 0
	}
	return x.Ops[id].Call.Add(-x.Uncertainty)
}

// ended is the latest that an operation can have taken effect.
func (x *index) ended(id opID) Time {
	switch {
	case id == nobody:
		return 0
	case x.Ops[id].Outcome != OK:
		return never
	}
	return x.Ops[id].Return.Add(x.Uncertainty)
}

func (x *index) describe(id opID, keys ...string) string {
	if id == nobody {
		return "the start of the history"
	}
	return x.Ops[id].about(keys)
}

func (x *index) sight(reader opID, read Read, r *Report) {
	c := x.chain(read.Key)
	if read.Value != "" {
		writer, sent := c.writers[read.Value]
		switch {
		case !sent:
			r.Verdicts[Errors].violate("a value was read that nobody sent", x.describe(reader, c.key))
			return
		case x.Ops[writer].Outcome == NotApplied || x.Ops[writer].Declined:
			r.Verdicts[Errors].violate("a write that was not applied was read",
				x.describe(writer), x.describe(reader, c.key))
			return
		case x.revision[writer] == 0:
			x.revision[writer] = read.Revision
		case x.revision[writer] != read.Revision:
			summary := fmt.Sprintf("one write has two revisions, %d and %d", x.revision[writer], read.Revision)
			r.Verdicts[Revisions].violate(summary, x.describe(writer), x.describe(reader, c.key))
		}
	}
	c.sightings = append(c.sightings, sighting{reader: reader, value: read.Value, puts: read.Puts})
}

// addAbsences notes the keys that an operation's scans did not find.
func (x *index) addAbsences(id opID) {
	op := &x.Ops[id]
	if op.Outcome != OK || len(op.Spans) == 0 {
		return
	}
	found := make(map[string]bool, len(op.Reads))
	for _, read := range op.Reads {
		found[read.Key] = true
	}
	for _, key := range op.unjudged {
		found[key] = true
	}
	for _, span := range op.Spans {
		from, to := x.within(span)
		for _, c := range x.chains[from:to] {
			if !found[c.key] {
				c.sightings = append(c.sightings, sighting{reader: id})
			}
		}
	}
}

func (x *index) addVersions(id opID) {
	unknown := x.Ops[id].Outcome == Unknown
	for _, w := range x.Ops[id].Writes {
		c := x.byKey[w.Key]
		switch {
		case unknown && w.Value == "":
			c.unplacedDeletes = append(c.unplacedDeletes, id)
		case x.revision[id] != 0:
			c.versions = append(c.versions, version{writer: id, value: w.Value, revision: x.revision[id]})
		case unknown:
			c.unseenPuts++
		}
	}
}

// mayBeDeleted reports whether an unplaced delete can account for a reader's finding a key absent.
func (x *index) mayBeDeleted(c *chain, reader opID) bool {
	return slices.ContainsFunc(c.unplacedDeletes, func(id opID) bool { return x.began(id) <= x.ended(reader) })
}

// place finds the version that each sighting saw. A value names its version. An absence may be any
// that had begun by the end of the read, and had not been overwritten by its beginning.
func (x *index) place(c *chain) {
	n := len(c.versions)
	byWriter := make(map[opID]int32, n)
	var absences []int32
	for i, v := range c.versions {
		byWriter[v.writer] = int32(i)
		if v.value == "" {
			absences = append(absences, int32(i))
		}
	}
	overwritten := make([]Time, n) // the first acknowledgement of any later version
	overwritten[n-1] = never
	for i := n - 2; i >= 0; i-- {
		overwritten[i] = min(overwritten[i+1], x.ended(c.versions[i+1].writer))
	}
	begun := make([]Time, len(absences)) // the first call of this absence or any later one
	for i, earliest := len(absences)-1, never; i >= 0; i-- {
		earliest = min(earliest, x.began(c.versions[absences[i]].writer))
		begun[i] = earliest
	}

	for i := range c.sightings {
		s := &c.sightings[i]
		s.first, s.last = -1, -1
		if s.value != "" {
			if at, ok := byWriter[c.writers[s.value]]; ok {
				s.first, s.last = at, at
			}
			continue
		}
		if x.mayBeDeleted(c, s.reader) {
			continue
		}
		from, until := x.began(s.reader), x.ended(s.reader)
		first := sort.Search(len(absences), func(i int) bool { return overwritten[absences[i]] >= from })
		last := sort.Search(len(absences), func(i int) bool { return begun[i] > until }) - 1
		if own, writes := byWriter[s.reader]; writes {
			last = sort.Search(len(absences), func(i int) bool { return absences[i] >= own }) - 1
			first = last
		}
		s.first, s.last = absences[min(first, last)], absences[last]
	}
}
