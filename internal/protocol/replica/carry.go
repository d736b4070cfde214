package replica

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// A leader holds the resolves of committed transactions until its next entry, which carries them. If it has proposed none by
// the time that its proposals are due to be sent, they go together in an Advance. So a resolve leaves at the very moment
// at which an entry of its own would have.

// maxCarried bounds the resolves of one entry, and so the work of applying it.
const maxCarried = 32

// Carry has a commit applied by the leader's next entry, and returns the index of that. It is lost if the term changes.
func (l *Leadership) Carry(resolve *group.Resolve) uint64 {
	invariant.Check(l.accepting() && resolve.Revision != 0, "only a leader that takes proposals carries, and only commits")
	index := l.Next().Index
	carried := *resolve
	carried.Keys = nil
	l.carried = append(l.carried, carried)
	l.out.Wake = true
	if len(l.carried) == maxCarried {
		l.ProposeCarried()
	}
	return index
}

// ProposeCarried gives the resolves that are being held, if any, an entry now.
func (l *Leadership) ProposeCarried() {
	if len(l.carried) > 0 {
		l.Propose(&group.Advance{})
	}
}

// carriedRevision returns the highest revision of the resolves that are being held. Their entry's stamp must be above it.
func (l *Leadership) carriedRevision() (highest kv.Revision) {
	for i := range l.carried {
		highest = max(highest, l.carried[i].Revision)
	}
	return highest
}
