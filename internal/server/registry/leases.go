package registry

import (
	"context"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
)

var leasesKey, rebuiltKey = records + "leases", records + "rebuilt"

func putLeases() kv.Op { return kv.Op{Kind: kv.OpPut, Span: keys.Point(leasesKey)} }

// UseLeases sets membership.View.Leases, for good.
func (g Registry) UseLeases(ctx context.Context) error {
	_, err := g.update(ctx, func(r *membership.View) ([]kv.Op, error) {
		if r.Leases {
			return nil, nil
		}
		return []kv.Op{putLeases()}, nil
	})
	return err
}

// NoteRebuilding sets membership.View.Rebuilt to the present.
func (g Registry) NoteRebuilding(ctx context.Context) error {
	before := g.Node.Membership().Revision
	_, err := g.update(ctx, func(r *membership.View) ([]kv.Op, error) {
		if r.Rebuilt > before {
			return nil, nil
		}
		return []kv.Op{{Kind: kv.OpPut, Span: keys.Point(rebuiltKey)}}, nil
	})
	return err
}
