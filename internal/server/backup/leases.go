package backup

import (
	"cmp"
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

// leasesToRestore returns those that keys have, given how many each has, and if whole is set all the listed ones too.
// One that no backup lists, as it was brief or a backup is partial, gets ttl.LostTTL.
func leasesToRestore(listed, later []ttl.Lease, attached map[int64]int64, whole bool) (leases []ttl.Lease) {
	ttls := make(map[int64]int64)
	for _, lease := range slices.Concat(later, listed) {
		ttls[lease.ID] = lease.TTL
	}
	for _, lease := range listed {
		if whole && attached[lease.ID] <= 0 {
			leases = append(leases, lease)
		}
	}
	for id, count := range attached {
		if count > 0 {
			leases = append(leases, ttl.Lease{ID: id, TTL: cmp.Or(ttls[id], ttl.LostTTL)})
		}
	}
	return leases
}

func (c *cluster) postLeases(ctx context.Context, path string, leases []ttl.Lease) error {
	for page := range slices.Chunk(leases, admin.LeasePage) {
		if err := c.post(ctx, path, page); err != nil {
			return err
		}
	}
	return nil
}
