package workload

import "slices"

// Bounds returns, in order, the first keys of so many equal runs of the tables' rows.
func Bounds(tables []*Table, groups int) []string {
	const keyBytes = 32
	size := func(t *Table) int { return t.Rows() * (keyBytes + t.Bytes) }
	total := 0
	for _, t := range tables {
		total += size(t)
	}
	var keys []string
	for _, t := range tables {
		share := min(max(groups*size(t)/total, 1), t.Rows())
		for i := range share {
			keys = append(keys, string(t.AppendKey(nil, Row(i*t.Rows()/share))))
		}
	}
	slices.Sort(keys)
	return keys
}
