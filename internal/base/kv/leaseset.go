package kv

import (
	"encoding/binary"
	"slices"
	"sort"
)

// A LeaseSet is the IDs of some leases, in order, at eight bytes each. It is a string so that a Query can be compared.
type LeaseSet string

// NewLeaseSet returns the set of some IDs.
func NewLeaseSet(ids []int64) LeaseSet {
	var set []byte
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		set = binary.BigEndian.AppendUint64(set, uint64(id))
	}
	return LeaseSet(set)
}

// Has reports whether an ID is in the set.
func (s LeaseSet) Has(id int64) bool {
	at := func(i int) int64 { return int64(binary.BigEndian.Uint64([]byte(s[8*i:][:8]))) }
	i := sort.Search(len(s)/8, func(i int) bool { return at(i) >= id })
	return i < len(s)/8 && at(i) == id
}
