package route

import "github.com/shapeshift-kv/shapeshift/internal/base/plan"

// Nearest returns the group that is believed to hold a key, and the replica that a request for it would go to, of those
// not to be avoided. The replica is zero if there is none, and the group's span is empty if the key is unknown.
func (r *Router) Nearest(key string, avoid plan.Nodes) (plan.Descriptor, plan.NodeID) {
	group, _ := r.Directory.Lookup(key)
	return group, r.choose(group, avoid)
}
