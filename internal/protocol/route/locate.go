package route

import (
	"cmp"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// strangersAsked is how many nodes a search asks besides this one's peers.
const strangersAsked = 4

// search is what the router remembers of its searches for keys.
type search struct {
	at    clock.Instant // of the last one
	key   string
	group plan.GroupID // that was then thought to have that key,
	epoch plan.Epoch   // and as of when
	asked int          // counts the strangers asked
}

// Locate asks where a key is: of this node's peers in its site, of one in each other site, and of a
// few more of its own site. Those are taken in turn, so that asking on must reach the holder.
//
// Only a node that knows nothing of the key is told of the groups after it too. One that has lost its
// leaders asks all the time, and such answers would keep full the very link that lost them.
func (r *Router) Locate(key string) {
	if r.held.on {
		r.held.sought = cmp.Or(r.held.sought, key)
		return
	}
	if !r.searchDue() {
		return
	}
	r.search.at = r.Clock.Now()
	members := r.Peers.Membership()
	linked := r.Peers.Linked()
	group, known := r.Directory.Lookup(key)
	question, asked := &wire.Locate{Key: key, Known: known}, make(map[plan.Site]bool)
	for i := range linked {
		id := linked[(i+int(r.search.at/1e6))%len(linked)] // not the same ones each time
		site := members.SiteOf(id)
		if r.Peers.Health(id).Alive() && (!asked[site] || site == members.SiteOf(r.Self)) {
			asked[site] = true
			r.Out.Send(id, wire.Client, question)
		}
	}
	if !known || key == r.search.key {
		others := slices.DeleteFunc(members.In(members.SiteOf(r.Self)).Without(r.Self), linked.Has)
		for range min(strangersAsked, len(others)) {
			r.search.asked++
			r.Out.Send(others[(r.search.asked+int(r.Self))%len(others)], wire.Client, question)
		}
	}
	r.search.key, r.search.group, r.search.epoch = key, group.Group, group.Epoch
}

// searchDue spaces out the searches that bring no news, by the size of the cluster. They come when nodes are late, and
// each dials more strangers, which makes those later still. See journal/bug-lease-stampede.md.
func (r *Router) searchDue() bool {
	since := r.Clock.Since(r.search.at)
	if since < pause {
		return false
	}
	now, _ := r.Directory.Lookup(r.search.key)
	news := now.Group != r.search.group || now.Epoch != r.search.epoch
	return news || since >= r.Peers.Membership().Spaced(pause)
}
