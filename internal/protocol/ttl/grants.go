package ttl

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// Rows returns the keys whose changes show each lease being granted and ending.
func Rows() keys.Span { return keys.Prefix(leaseTable) }

// Changed returns the lease that a change to Rows grants, or with no TTL the one that it ends. It reports false for any
// other change, such as a renewal.
func Changed(e *kv.Event) (Lease, bool) {
	if kindOf(e.Key) != headerRow {
		return Lease{}, false
	}
	return Lease{idOf(e.Key), decodeTTL(e.Value)}, true
}
