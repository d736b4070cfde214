package ttl

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A transaction on a group that is down takes seconds to fail. It counts as stuck once it has waited stuckAfter with no other
// succeeding on its groups. Its worker is then replaced, and no other is tried on those groups until it has ended.
const stuckAfter = time.Second

// errPassedOver means that a transaction was not tried, because another is stuck on its groups.
var errPassedOver = errors.New("a group of the lease's keys seems to be down")

// attempts are the transactions on clients' keys that a node's workers are waiting for.
type attempts struct {
	mu  sync.Mutex
	all []*attempt
}

type attempt struct {
	ends    [2]string    // its first key of clients, and its last
	groups  [2]keys.Span // of those; looked up only once it is slow
	since   clock.Instant
	stuck   bool
	replace func() // its worker; it may be called again
}

func (a *attempt) within(touched keys.Set) bool {
	return touched.Touches(a.groups[0]) && touched.Touches(a.groups[1])
}

// A waryStore is a worker's. It keeps the others free for leases whose keys can be deleted.
type waryStore struct {
	Node
	*attempts
	replace func()
}

func (s waryStore) Do(t *kv.Txn) (kv.Result, error) {
	touched := t.Footprint().All.Within(keys.Clients)
	if len(touched) == 0 {
		return s.Node.Do(t)
	}
	mine := &attempt{ends: [2]string{touched[0].Start, touched[len(touched)-1].Start}, since: s.Now(), replace: s.replace}
	if !s.begin(mine, touched) {
		return kv.Result{}, errPassedOver
	}
	result, err := s.Node.Do(t)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all = slices.DeleteFunc(s.all, func(a *attempt) bool { return a == mine })
	for _, a := range s.all {
		if err == nil && a.within(touched) {
			a.since = s.Now()
		}
	}
	return result, err
}

func (l *attempts) begin(mine *attempt, touched keys.Set) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if slices.ContainsFunc(l.all, func(a *attempt) bool { return a.stuck && a.within(touched) }) {
		return false
	}
	l.all = append(l.all, mine)
	return true
}

func (l *attempts) anyStuck() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.all, func(a *attempt) bool { return a.stuck })
}

// review finds the attempts that have become stuck.
func (l *attempts) review(n Node) {
	l.mu.Lock()
	now := n.Now()
	slow := slices.DeleteFunc(slices.Clone(l.all), func(a *attempt) bool { return a.stuck || now.Sub(a.since) < stuckAfter/2 })
	l.mu.Unlock()
	var group keys.Span // most have the same
	var stuck []*attempt
	for _, a := range slow {
		var groups [2]keys.Span
		for i, key := range a.ends {
			if !group.Contains(key) {
				group = n.Group(key)
			}
			groups[i] = group
		}
		l.mu.Lock()
		a.groups, a.stuck = groups, now.Sub(a.since) >= stuckAfter
		if a.stuck {
			stuck = append(stuck, a)
		}
		l.mu.Unlock()
	}
	for _, a := range stuck {
		a.replace()
	}
}
