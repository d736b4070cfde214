package route

import (
	"errors"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
)

// whyLate returns the error of a job whose part has run out of time. That is kv.ErrOverloaded too, if all the part's replicas are up
// and some node is short of time. A client that was told of an outage would try again at once, where it should back off.
func (r *Router) whyLate(p *part) error {
	group, known := r.Directory.Lookup(p.span.Start)
	unheard := func(id plan.NodeID) bool { return !r.Peers.Health(id).Alive() }
	if known && r.Peers.Connected() && !slices.ContainsFunc(group.Replicas, unheard) && r.Admission.Gate().Late() == admission.Refuse {
		return errors.Join(ErrTimeout, kv.ErrOverloaded)
	}
	return ErrTimeout
}
