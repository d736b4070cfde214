package serve

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// recent is the keys that the last few entries may have changed. It is kept while a group is read
// firsthand, so that each of those many rounds need not scan the store.
type recent struct {
	above   kv.Revision // every version above this is in changes
	changes []change
}

type change struct {
	keys     keys.Set
	revision kv.Revision // at least that of its versions
}

func (r *recent) forget(state *group.State) { *r = recent{above: state.LastWrite} }

// note follows each entry that is applied.
func (r *recent) note(state *group.State, e *replica.Entry) {
	switch command := e.Command.(type) {
	case *group.Write:
		r.add(change{e.Footprint.Writes, state.LastWrite})
	case *group.Prepare:
		if command.Others != nil { // it commits every prepare record here, and after a merge there may be several
			for _, set := range state.Prepared(command.ID()) {
				r.add(change{set, state.LastWrite})
			}
		}
	case *group.Resolve:
		for _, set := range state.Prepared(command.Request) {
			r.add(change{set, command.Revision})
		}
	case *group.Merge:
		r.forget(state)
	}
}

func (r *recent) add(c change) { r.changes = append(r.changes, c) }

// trim forgets all but the newest changes.
func (r *recent) trim(kept int) {
	for len(r.changes) > kept {
		r.above, r.changes = max(r.above, r.changes[0].revision), r.changes[1:]
	}
}

// doubts returns the spans in which the store must be searched for versions later than those seen.
func (r *recent) doubts(body *wire.Confirm, lastWrite kv.Revision) (doubts []wire.Piece) {
	for _, piece := range body.Seen {
		add := func(within keys.Span) {
			for _, span := range body.Keys.Within(within.Intersect(piece.Span)) {
				doubts = append(doubts, wire.Piece{Span: span, At: piece.At})
			}
		}
		switch {
		case piece.At >= lastWrite:
		case piece.At < r.above:
			add(piece.Span)
		default:
			for _, c := range r.changes {
				for i := 0; i < len(c.keys) && c.revision > piece.At; i++ {
					add(c.keys[i])
				}
			}
		}
	}
	return doubts
}
