package ttl

import "github.com/shapeshift-kv/shapeshift/internal/base/kv"

// Renewing returns a store for the steps of renewals, which no flood may delay. The caller must bound how many run at once.
func Renewing(s Store) Store { return waiving{s, kv.SkipsQueues} }

// Ending returns a store for the writes that end or give up something, or that an end waits for. A nearly full disk
// refuses none of them, since they are how it gets room.
func Ending(s Store) Store { return waiving{s, kv.UsesReserve} }

type waiving struct {
	Store
	waivers kv.Waivers
}

func (s waiving) Do(t *kv.Txn) (kv.Result, error) {
	t.Waivers |= s.waivers
	t.Urgent = t.Urgent || t.Waives(kv.SkipsQueues)
	return s.Store.Do(t)
}
