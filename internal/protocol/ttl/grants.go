package ttl

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// Rows returns the keys whose changes show each lease being granted and ending.
func Rows() keys.Span { return keys.Prefix(leaseTable) }

// A Saved lease is one as a backup has it.
type Saved struct {
	Lease
	// Ending is set if its end has deleted some of its keys, but not yet all. It must never be alive again.
	Ending bool `json:"ending,omitempty"`
}

// endingMark follows the TTL in the header of such a lease.
const endingMark = 'e'

func savedOf(header *kv.Record) Saved {
	seconds := decodeTTL(header.Value)
	return Saved{Lease{idOf(header.Key), seconds}, len(header.Value) > len(encodeTTL(seconds))}
}

// Changed returns the lease that a change to Rows grants or marks, or with no TTL the one that it ends. It reports false for any
// other change, such as a renewal.
func Changed(e *kv.Event) (Saved, bool) {
	if kindOf(e.Key) != headerRow {
		return Saved{}, false
	}
	return savedOf(&e.Record), true
}
