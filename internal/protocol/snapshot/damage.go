package snapshot

import (
	"maps"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A transfer ends when it meets a row that does not match its sum, or one machine's bad memory could spread to every replica.
// The replica is then checked and rebuilt within seconds. If that has not happened after mendWithin, there is no sound copy
// to be had. The row is then sent as it is, and still fails its sum, so that the group can go on replacing its replicas.
const mendWithin = time.Minute

// refusals has the groups whose transfers have lately ended for damage.
type refusals map[plan.GroupID]refusal

type refusal struct{ first, last clock.Instant }

// refuses reports whether a transfer that has met damage must end.
func (all refusals) refuses(id plan.GroupID, now clock.Instant) bool {
	r, known := all[id]
	if !known {
		r.first = now
	}
	r.last = now
	all[id] = r
	return now.Sub(r.first) < mendWithin
}

func (all refusals) expire(now clock.Instant) {
	maps.DeleteFunc(all, func(_ plan.GroupID, r refusal) bool { return now.Sub(r.last) > mendWithin/2 })
}
