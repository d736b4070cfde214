package registry

import (
	"context"
	"fmt"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
)

// Running backups and destinations have bounds of their own, so that no pin ever takes another's place.
const maxRunningPins, maxDestinationPins = 16, 256

// ErrTooManyDestinations refuses a pin that is membership.ForNextBackup.
var ErrTooManyDestinations = refuse("%d destinations keep history already; end one's by a backup with --keep-history 0, "+
	"or wait for it to pass", maxDestinationPins)

func gcPinKey(id uint64) string { return fmt.Sprintf("%s%016x", gcPinPrefix, id) }

// SetGCPin records a GC pin in place of any with its ID, and forgets those that have expired by now,
// which may include this one. A destination's pin never goes back: its next backup builds on the highest revision,
// whichever ended last.
func (g Registry) SetGCPin(ctx context.Context, pin membership.GCPin, now kv.Revision) error {
	current := func(r *membership.View) []kv.Compare { // a deletion only makes more room
		return append(notRecovered(r), notNewer(r, keys.Prefix(gcPinPrefix)))
	}
	_, err := g.updateIf(ctx, current, func(r *membership.View) ([]kv.Op, error) {
		var writes []kv.Op
		others, recorded, kind := 0, false, pin.ID&membership.ForNextBackup
		for _, h := range r.GCPins {
			switch {
			case h.ID == pin.ID && kind != 0 && h.Until > now && h.Revision > pin.Revision:
				recorded = true
			case h.ID == pin.ID && pin.Until > now:
				recorded = h == pin
			case h.ID == pin.ID || h.Until <= now:
				writes = append(writes, kv.Op{Kind: kv.OpDelete, Span: keys.Point(gcPinKey(h.ID))})
			case h.ID&membership.ForNextBackup == kind:
				others++
			}
		}
		switch {
		case recorded || pin.Until <= now:
			return writes, nil
		case kind != 0 && others >= maxDestinationPins:
			return nil, ErrTooManyDestinations
		case kind == 0 && others >= maxRunningPins:
			return nil, refuse("%d backups are under way, or have just died; wait for one to end", others)
		}
		return append(writes, put(gcPinKey(pin.ID), &pin)), nil
	})
	return err
}
