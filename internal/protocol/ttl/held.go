package ttl

import "github.com/shapeshift-kv/shapeshift/internal/base/kv"

// Hold makes those of some leases that do not exist, without timers. They take keys, but do not expire until Start.
func Hold(s Store, leases []Lease) error {
	var ops []kv.Op
	for _, l := range leases {
		ops = append(ops, when(absent(rowOf(l.ID, headerRow)), l.put(headerRow), l.put(gateRow)))
	}
	return doAll(s, ops)
}

// Start gives a timer to each of some leases that is held.
func Start(s Store, leases []Lease) error {
	var ops []kv.Op
	for _, l := range leases {
		open := kv.Compare{Span: rowOf(l.ID, gateRow), Target: kv.TargetValue, Value: encodeTTL(l.TTL)}
		ops = append(ops, when(open, when(absent(rowOf(l.ID, timerRow)), l.put(timerRow))))
	}
	return doAll(s, ops)
}
