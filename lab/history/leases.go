package history

import (
	"fmt"
	"slices"
)

// A Tenancy is what one client was told of a lease, and of the lock or election that it contended for with it.
type Tenancy struct {
	Lease int64  `json:"lease,string"`
	Lock  string `json:"lock"`
	Start Time   `json:"start"`
	End   Time   `json:"end"`
	// Until is a TTL after the sending of the last grant or renewal that succeeded, or when a revocation was first sent.
	Until    Time `json:"until"`
	Acquired Time `json:"acquired,omitempty"` // when it was told that it had the lock
	EndedBy  Time `json:"ended_by,omitempty"` // when it was first told that the lease, or the key by which it held the lock, was gone
	// Outlived says that the lease or its key was still there long after the last fault and renewal.
	Outlived bool `json:"outlived,omitempty"`
}

func (t Tenancy) String() string {
	return fmt.Sprintf("lease %x on %s, asked for at %v and good until %v", t.Lease, t.Lock, t.Start, t.Until)
}

// checkLeases leaves out the tenancies that overlap a recovery which lost writes, since those may be their renewals.
func (h *History) checkLeases(leases, locks *Verdict) {
	holders := make(map[string]Tenancy) // by lock, the one that held it latest
	for _, t := range slices.SortedFunc(slices.Values(h.Leases), func(a, b Tenancy) int { return int(a.Acquired - b.Acquired) }) {
		if t.Outlived {
			leases.violate("a lease did not end", t.String())
		}
		if h.era(t.Start, max(t.End, t.Until)) < 0 {
			continue
		}
		if leases.Checked++; t.EndedBy != 0 && t.EndedBy < t.Until {
			leases.violate(fmt.Sprintf("a lease had ended by %v", t.EndedBy), t.String())
		}
		if t.Acquired == 0 || t.Acquired >= t.Until {
			continue
		}
		locks.Checked++
		before := holders[t.Lock]
		if t.Acquired < before.Until {
			locks.violate(fmt.Sprintf("a lock had two holders at %v", t.Acquired), before.String(), t.String())
		}
		if t.Until > before.Until {
			holders[t.Lock] = t
		}
	}
}
