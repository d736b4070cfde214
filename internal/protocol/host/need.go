package host

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// needs returns a function that says what the newest membership's policies ask of the voters of a span.
// Every leader asks that often, so the members are counted only once for each membership.
func (h *Host) needs(config Config) func(keys.Span) plan.Need {
	if config.AnyLayout {
		return func(keys.Span) plan.Need { return plan.Need{} }
	}
	var counted *membership.View
	var nodes map[plan.Site]int
	return func(span keys.Span) plan.Need {
		if r := h.node.Peers.Membership(); r != counted {
			counted, nodes = r, r.Census()
		}
		return counted.Policies.Need(span, nodes)
	}
}
