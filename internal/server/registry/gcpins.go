package registry

import (
	"context"
	"fmt"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
)

const maxGCPins = 16

func gcPinKey(id uint64) string { return fmt.Sprintf("%s%016x", gcPinPrefix, id) }

// SetGCPin records a GC pin in place of any with its ID, and forgets those that have expired by now,
// which may include this one.
func (g Registry) SetGCPin(ctx context.Context, pin membership.GCPin, now kv.Revision) error {
	current := func(r *membership.View) []kv.Compare { // a deletion only makes more room
		return append(notRecovered(r), notNewer(r, keys.Prefix(gcPinPrefix)))
	}
	_, err := g.updateIf(ctx, current, func(r *membership.View) ([]kv.Op, error) {
		var writes []kv.Op
		var spare membership.GCPin // the oldest that may give way
		others, recorded := 0, false
		for _, h := range r.GCPins {
			switch {
			case h.ID == pin.ID && pin.Until > now:
				recorded = h == pin
			case h.ID == pin.ID || h.Until <= now:
				writes = append(writes, kv.Op{Kind: kv.OpDelete, Span: keys.Point(gcPinKey(h.ID))})
			default:
				others++
				if h.ID&membership.ForNextBackup != 0 && (spare.ID == 0 || h.Revision < spare.Revision) {
					spare = h
				}
			}
		}
		switch {
		case recorded || pin.Until <= now:
			return writes, nil
		case others >= maxGCPins && spare.ID != 0:
			writes = append(writes, kv.Op{Kind: kv.OpDelete, Span: keys.Point(gcPinKey(spare.ID))})
		case others >= maxGCPins:
			return nil, refuse("%d backups are under way, or have just died; wait for one to end", others)
		}
		return append(writes, put(gcPinKey(pin.ID), &pin)), nil
	})
	return err
}
