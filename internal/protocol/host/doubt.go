package host

import (
	"errors"
	"math"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Accept has some keys that a recovery has left in doubt served again, as they are.
func (h *Host) Accept(set keys.Set, done func(error)) {
	h.coordinator.Accept(group.Accept{Keys: set}, done)
}

// ErrNotFinalized refuses to apply withheld writes while a node of version 14 may be running, or be put back.
var ErrNotFinalized = errors.New("withheld writes cannot be applied until the upgrade is final; run `shapeshift finalize` first")

// ApplyWithheld is Accept, but first makes the writes that are withheld from the keys. It goes through them a group at
// a time, and continues with those that it has left in doubt, as group.State.Unappliable and group.Doubt.Lacking explain.
func (h *Host) ApplyWithheld(set keys.Set, done func(left keys.Set, err error)) {
	if !h.node.Peers.Membership().Active(version.RowChecksums) {
		done(nil, ErrNotFinalized)
		return
	}
	h.applyWithheld(set, nil, done)
}

func (h *Host) applyWithheld(set, left keys.Set, done func(keys.Set, error)) {
	if len(set) == 0 {
		done(keys.NewSet(left...), nil)
		return
	}
	h.Withheld(set.Bounds(), math.MaxInt32, func(g wire.GroupStatus, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		held := set.Without(set.Without(g.Held))
		appliable := held.Without(g.Unappliable)
		served := appliable.Without(g.Lacking)
		next := func(err error) {
			if err != nil {
				done(nil, err)
				return
			}
			h.applyWithheld(set.Without(keys.Set{g.Descriptor.Span}), append(left, held.Without(served)...), done)
		}
		if len(appliable) == 0 {
			next(nil)
		} else {
			h.coordinator.Accept(group.Accept{Keys: appliable, Apply: true, Keep: appliable.Without(served)}, next)
		}
	})
}

// Withheld is Inspect, with the nth of the transactions that are withheld from a span, if it has so many.
func (h *Host) Withheld(span keys.Span, nth int, done func(wire.GroupStatus, error)) {
	h.inspect(&wire.Inspect{Key: span.Start, End: span.End, Withheld: nth}, done)
}
