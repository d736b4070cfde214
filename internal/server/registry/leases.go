package registry

import (
	"context"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
)

var leasesKey = records + "leases"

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
