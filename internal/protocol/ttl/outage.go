package ttl

import (
	"errors"
	"slices"
	"sync"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// maxStuck bounds the workers of a reaper that begin to wait for one group that has failed. Each may wait for seconds.
const maxStuck = maxWorkers / 2

// errPassedOver means that a transaction was not tried, because enough others wait for one of its groups.
var errPassedOver = errors.New("a group of the lease's keys has just failed")

// A waryStore keeps most of a reaper's workers free for leases whose keys can be deleted.
type waryStore struct {
	Store
	*outageList
	most int // it joins no outage for which so many wait
}

// An outageList is what a reaper's workers know of groups that fail.
type outageList struct {
	mu      sync.Mutex
	outages []*outage
}

// An outage is a group's keys of clients, from when a transaction on those fails until one succeeds.
type outage struct {
	span    keys.Span
	waiting int
}

func (s waryStore) Do(t *kv.Txn) (kv.Result, error) {
	touched := t.Footprint().All.Within(keys.Clients)
	met, ok := s.begin(touched)
	if !ok {
		return kv.Result{}, errPassedOver
	}
	result, err := s.Store.Do(t)
	var failed keys.Span
	if len(touched) > 0 && (errors.Is(err, kv.ErrUnavailable) || errors.Is(err, kv.ErrUnknown)) {
		if group := s.Group(touched[0].Start); group.Covers(touched.Bounds()) { // or else any of several may be to blame
			failed = group
		}
	}
	s.end(met, err == nil, failed)
	return result, err
}

// begin counts a transaction in the outages of its keys, unless one of those is full.
func (s waryStore) begin(touched keys.Set) (met []*outage, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	met = slices.DeleteFunc(slices.Clone(s.outages), func(o *outage) bool { return !touched.Touches(o.span) })
	if slices.ContainsFunc(met, func(o *outage) bool { return o.waiting >= s.most }) {
		return nil, false
	}
	for _, o := range met {
		o.waiting++
	}
	return met, true
}

func (s waryStore) end(met []*outage, succeeded bool, failed keys.Span) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, o := range met {
		o.waiting--
	}
	if succeeded {
		s.outages = slices.DeleteFunc(s.outages, func(o *outage) bool { return slices.Contains(met, o) })
	}
	if !failed.Empty() && !slices.ContainsFunc(s.outages, func(o *outage) bool { return o.span == failed }) {
		s.outages = append(s.outages, &outage{span: failed})
	}
}
