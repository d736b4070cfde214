package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

// leases lists the leases at a revision. It stops if a group that holds some has been left out of the backup.
func (r *reach) leases(ctx context.Context, revision int64) (all []ttl.Lease, err error) {
	for request := (admin.ListLeasesRequest{Revision: kv.Revision(revision)}); ; request.After = all[len(all)-1].ID {
		var page []ttl.Lease
		began := time.Now()
		err := r.cluster.call(ctx, func(ctx context.Context, n node) error {
			if time.Since(began) > stalledAfter {
				r.lookAgain(ctx)
			}
			if !slices.Equal(r.within(keys.Leases), keys.Set{keys.Leases}) {
				return errOmitted
			}
			return n.admin.Exchange(ctx, "/api/leases/list", request, &page)
		})
		if errors.Is(err, errOmitted) {
			return all, nil
		}
		if all = append(all, page...); err != nil || len(page) < admin.LeasePage {
			return all, err
		}
	}
}

// withUnlisted adds to a backup's leases those that only its keys name, as they may if it is partial. It takes over named.
func withUnlisted(listed []ttl.Lease, named map[int64]bool) []ttl.Lease {
	for _, lease := range listed {
		delete(named, lease.ID)
	}
	for id := range named {
		listed = append(listed, ttl.Lease{ID: id, TTL: ttl.LostTTL})
	}
	return listed
}

func (c *cluster) postLeases(ctx context.Context, path string, leases []ttl.Lease) error {
	for page := range slices.Chunk(leases, admin.LeasePage) {
		if err := c.post(ctx, path, page); err != nil {
			return err
		}
	}
	return nil
}
