package history

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// ChangeLimit is how long a change may take, not counting the time in which a fault was in force.
	ChangeLimit = 10 * time.Second
	// longestQuarantine is how long docs/failures.md says that a node which keeps failing may be kept from
	// leading. A new pin cuts that short, but one that was waiting when the node failed does not.
	longestQuarantine = 27 * time.Second
	// failuresRemembered is how long one failure can lengthen the quarantine after the next.
	failuresRemembered = longestQuarantine + 30*time.Second
)

// checkChanges checks that each change was carried out, soon, and was in force when the store said so.
func (h *History) checkChanges(v *Verdict) {
	if h.FaultsUnknown {
		return
	}
	var longest time.Duration
	for i := range h.Changes {
		c := &h.Changes[i]
		took := h.faultFree(c.Start, c.End)
		nearFault := took < c.End.Sub(c.Start)
		if !c.Gradual {
			longest = max(longest, took)
		}
		switch {
		case c.Unsafe != "":
			v.violate("a change put data at risk", c.String())
		case took > h.limit(c) && (!c.Gradual || c.Error != ""):
			v.violate(fmt.Sprintf("a change hung for %v with no fault in force", round(took)), c.String())
		case c.Unmet != "" && !nearFault: // a fault may move a leader straight after it was pinned
			v.violate("a change was reported as done, and was not in force", c.String())
		case c.Error != "" && !h.excusesFailure(c):
			v.violate("a change failed, and no fault excuses it", c.String())
		case c.Error != "":
			continue
		}
		v.Checked++
	}
	if v.Checked > 0 {
		v.note("longest %v, not counting faults", round(longest))
	}
}

// limit returns how long a change may take. A pin gets longer if the site that it names failed while it
// waited, and had failed shortly before as well. One failure alone keeps a node from leading for seconds.
func (h *History) limit(c *Change) time.Duration {
	inSite := func(node string) bool { return strings.HasPrefix(node, c.Leader+"-") } // as a lab names them
	struck := func(f Fault) bool { return slices.Contains(f.Sites, c.Leader) || slices.ContainsFunc(f.Nodes, inSite) }
	for _, f := range h.Faults {
		if c.Leader == "" || !struck(f) || f.Recovered < c.Start || f.Start > c.End {
			continue
		}
		precedes := func(earlier Fault) bool {
			return struck(earlier) && earlier.Start < f.Start && f.Start.Sub(earlier.Recovered) < failuresRemembered
		}
		if f.Repeated || slices.ContainsFunc(h.Faults, precedes) {
			return ChangeLimit + longestQuarantine
		}
	}
	return ChangeLimit
}

// excusesFailure reports whether a change was allowed to fail. It is when a request would be, and
// also when it timed out while waiting for a fault to end, as a pin to a site that is down must.
func (h *History) excusesFailure(c *Change) bool {
	timedOut := c.End.Sub(c.Start) > ChangeLimit
	for i := range h.Faults {
		f := &h.Faults[i]
		if h.atOnset(f, c.Start, c.End) ||
			h.during(f, c.Start, c.End) && (timedOut || f.Severe || f.silenced(c.Site, c.Node)) {
			return true
		}
	}
	return false
}

// faultFree returns how much of a stretch of time lies outside every fault and the bound after it.
func (h *History) faultFree(start, end Time) (free time.Duration) {
	byStart := func(a, b Fault) int { return cmp.Compare(a.Start, b.Start) }
	for _, f := range slices.SortedFunc(slices.Values(h.Faults), byStart) {
		if h.during(&f, start, end) {
			free += max(0, f.Start.Add(-h.Uncertainty).Sub(start))
			start = f.Recovered.Add(Bound + h.Uncertainty)
		}
	}
	return free + max(0, end.Sub(start))
}
