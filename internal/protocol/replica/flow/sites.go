package flow

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// next returns the follower's next entries, up to an index and of about a size. If its site may not have them, it
// returns none, and the follower needs a snapshot.
func (f *Follower) next(upTo uint64, size int) []*raftpb.Entry {
	entries := f.leader.entries(f.sent, upTo, size)
	if f.barredFrom(entries) {
		f.Missing()
		return nil
	}
	return entries
}

// barredFrom reports whether some entries have keys that a split has since taken away, and that a policy keeps from the
// follower's site.
//
// A replica is added by the keys that its group has now. But one that was dropped and never heard of it still has its
// log, and would be sent all that was written while it was out. It gets no role until it has caught up.
func (f *Follower) barredFrom(entries []*raftpb.Entry) bool {
	if f.proven || f.hasRole() {
		return false
	}
	l, members := f.leader, f.leader.Peers.Membership()
	beyond, site := keys.Span{Start: l.State.Span.End, End: keys.Users.End}, members.SiteOf(f.ID)
	barred := func(span keys.Span) bool {
		return span.Overlaps(beyond) && !members.Policies.Permits(span.Intersect(beyond), site)
	}
	return barred(beyond) && slices.ContainsFunc(entries, func(e *raftpb.Entry) bool {
		return slices.ContainsFunc(l.Group.KeysOf(e), barred)
	})
}
