package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
)

// checkHeaders checks what is promised of the revisions in answers' headers. The order between unrelated keys assumes
// that the nodes' clocks were good.
func (x *index) checkHeaders(v *Verdict) {
	x.checkUnique(v)
	x.checkHeaderSnapshots(v)
	x.checkRealTime(v)
}

// checkUnique checks that no two writes have one revision, even if they have no key in common.
func (x *index) checkUnique(v *Verdict) {
	writers := make(map[int64]opID)
	for i, revision := range x.revision {
		if other, taken := writers[revision]; taken && revision != 0 {
			v.violate("two writes share a revision", x.describe(other), x.describe(opID(i)))
		}
		writers[revision] = opID(i)
	}
}

// checkHeaderSnapshots checks that each answer shows its keys as they were at its header, or just below if it wrote
// them. So revisions are the order of serialization.
func (x *index) checkHeaderSnapshots(v *Verdict) {
	for _, c := range x.chains {
		for _, s := range c.sightings {
			op := &x.Ops[s.reader]
			at := op.Revision
			if own := x.revision[s.reader]; own != 0 {
				at = own - 1
			} else if op.At != 0 || op.Outcome != OK {
				continue
			}
			after := sort.Search(len(c.versions), func(i int) bool { return c.versions[i].revision > at })
			want := c.versions[max(after, 1)-1]
			if s.value != want.value && (s.value != "" || !x.mayBeDeleted(c, s.reader)) {
				v.violate(fmt.Sprintf("%s was read as %q, but at the header it was %q", c.key, s.value, want.value),
					x.describe(want.writer), x.describe(s.reader, c.key))
			}
		}
	}
}

// checkRealTime checks that no header is below a write that was acknowledged, or read, before its request began.
func (x *index) checkRealTime(v *Verdict) {
	var byCall []opID
	for i := range x.Ops {
		if x.Ops[i].Outcome == OK {
			byCall = append(byCall, opID(i))
		}
	}
	byEnd := slices.Clone(byCall)
	slices.SortFunc(byCall, func(a, b opID) int { return cmp.Compare(x.began(a), x.began(b)) })
	slices.SortFunc(byEnd, func(a, b opID) int { return cmp.Compare(x.ended(a), x.ended(b)) })
	known, from := int64(0), nobody
	for _, id := range byCall {
		for ; len(byEnd) > 0 && x.ended(byEnd[0]) < x.began(id); byEnd = byEnd[1:] {
			shown := x.revision[byEnd[0]]
			for _, read := range x.Ops[byEnd[0]].Reads {
				shown = max(shown, read.Revision)
			}
			if shown > known {
				known, from = shown, byEnd[0]
			}
		}
		if v.Checked++; x.Ops[id].Revision < known {
			v.violate(fmt.Sprintf("a header is below %d, which was already known", known), x.describe(from), x.describe(id))
		}
	}
}
