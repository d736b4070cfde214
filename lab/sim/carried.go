package sim

import (
	"cmp"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file is for the resolves that ride in other entries.

// asRequest returns the request that a wire.Carry stands in for, and any other message as it is. A fault that loses the
// one loses the other.
func asRequest(m wire.Message) wire.Message {
	if carry, ok := m.(*wire.Carry); ok {
		return &wire.Request{Body: &wire.Propose{Request: &carry.Resolve}}
	}
	return m
}

// recordCarried adds the versions that an entry's carried resolves have made. Each is at its transaction's revision, which
// is below that of any version that the entry's command has made.
func (w *witness) recordCarried(p *process, state *group.State, carried []group.Resolve) {
	byRevision := func(a, b group.Resolve) int { return cmp.Compare(a.Revision, b.Revision) }
	for _, resolve := range slices.SortedFunc(slices.Values(carried), byRevision) {
		w.counts["carried resolve"]++
		w.noteCommit(state, &resolve)
		w.timeResolve(state, &resolve)
		w.look(p, state, func(key int, newest version) {
			last := w.versions[key][len(w.versions[key])-1]
			if newest.same(last) || resolve.Revision <= max(last.revision, state.GCThreshold) {
				return
			}
			v, made := madeAt(p, key, resolve.Revision)
			if !made {
				return
			}
			v.writer, v.revision, v.group, v.entry = w.prepared[resolve.Request], resolve.Revision, state.ID, state.Applied
			if v.writer == 0 {
				w.fail(WrongWrite, "on node %d, key %c went from %v to %v", p.id, 'a'+key, last, v)
			}
			w.versions[key] = append(w.versions[key], v)
		})
	}
}

// resolves is the cue of a resolve, in any of its forms.
func resolves(happening any) bool {
	return is[*group.Resolve](happening) || is[*wire.Carry](happening) || is[*wire.Carried](happening)
}
